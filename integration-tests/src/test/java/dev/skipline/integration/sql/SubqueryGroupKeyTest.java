package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.skipline.integration.ExpectedFailure;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubqueryGroupKeyTest extends SqlTestBase {
  @Test
  void repeatedSubqueryIsTheGroupKey() {
    String sql =
        "SELECT (SELECT x + 1), count(*) FROM (VALUES (1), (1)) v(x) GROUP BY (SELECT x + 1)";
    assertThat(assertDoesNotThrow(() -> queryRows(sql))).containsExactly("2|2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "(SELECT x + 1); 2; 3",
        "(SELECT 1) + x; 2; 3",
        "(SELECT max(g) FROM generate_series(1, 5) g WHERE g = x); 1; 2",
        "EXISTS (SELECT WHERE x BETWEEN 2 AND 3); f; t",
        "x IN (SELECT 2); f; t",
        "x > ALL (SELECT 1); f; t",
        "(x, 1) IN (SELECT 2, 1); f; t"
      })
  void repeatedSubqueryMatchesInEveryClause(String key, String first, String second)
      throws SQLException {
    String source = " FROM (VALUES (1), (2), (2)) v(x) ";
    for (String template :
        List.of(
            "SELECT $"
                + source
                + "GROUP BY $ HAVING ($) IS NOT NULL AND grouping($) = 0 ORDER BY $",
            "SELECT $" + source + "GROUP BY $ ORDER BY count($), rank() OVER (ORDER BY $)",
            "SELECT DISTINCT $" + source + "ORDER BY $",
            "SELECT DISTINCT ON ($) $" + source + "ORDER BY $")) {
      String sql = template.replace("$", key);
      assertThat(assertDoesNotThrow(() -> queryRows(sql), sql))
          .as(sql)
          .containsExactly(first, second);
    }
  }

  @Test
  void volatileSubqueriesAreSharedOnlyAsGroupKeys() throws SQLException {
    String source = " FROM (VALUES (1), (1)) v(x) ";
    assertThat(queryRows("SELECT DISTINCT (SELECT random() + x) = (SELECT random() + x)" + source))
        .containsExactly("f");
    assertThat(
            queryRows("SELECT (SELECT random() + x)" + source + "GROUP BY (SELECT random() + x)"))
        .hasSize(2);
  }

  @Test
  void subqueryKeyIsNullInSubtotalsOrRefused() throws SQLException {
    String template =
        "SELECT x, coalesce(%s, 0) FROM (VALUES (1)) v(x) GROUP BY x, ROLLUP (%s) ORDER BY 2";
    for (String key : List.of("(SELECT x + 10)", "(WITH w AS (SELECT 10 n) SELECT n + x FROM w)")) {
      assertThat(queryRows(template.formatted(key, key))).containsExactly("1|0", "1|11");
    }
    assertThat(queryRows(template.formatted("(SELECT x + 10)", "(SELECT x > 0)")))
        .containsExactly("1|11", "1|11");
    assertFails(admin, "0A000", template.formatted("(SELECT v.x + 10)", "(SELECT x + 10)"));
  }

  @Test
  @ExpectedFailure("W20")
  void qualifiedColumnMatchesInGroupKey() {
    String sql = "SELECT (SELECT v.x + 1) FROM (VALUES (1)) v(x) GROUP BY (SELECT x + 1)";
    assertThat(assertDoesNotThrow(() -> queryRows(sql))).containsExactly("2");
  }

  @Test
  void refusesDifferentKeysWithEqualValues() throws SQLException {
    String template =
        "SELECT x + (SELECT 1), x + (SELECT 3 - %d) FROM (VALUES (1)) v(x) GROUP BY ROLLUP (1, 2)";
    assertThat(queryRows(template.formatted(1))).hasSize(3).doesNotHaveDuplicates();
    assertFails(admin, "0A000", template.formatted(2));
  }

  @Test
  @ExpectedFailure("N93")
  void outputWithValueOfKeyIsNotNullInSubtotals() throws SQLException {
    assertThat(
            queryRows(
                "SELECT x + (SELECT 1) IS NULL, x + (SELECT 3 - 2) FROM (VALUES (1)) v(x) GROUP BY x, ROLLUP (x + (SELECT 1))"))
        .containsExactlyInAnyOrder("f|2", "t|2");
  }

  @Test
  void differentSubqueryIsNotTheGroupKey() {
    assertFails(
        admin, "42803", "SELECT (SELECT x + 2) FROM (VALUES (1)) v(x) GROUP BY (SELECT x + 1)");
  }
}
