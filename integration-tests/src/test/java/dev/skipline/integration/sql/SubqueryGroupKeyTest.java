package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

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

  /** PostgreSQL 15 runs the subquery again, and later releases read the key. */
  @Test
  void refusesAnExpressionOverASubqueryKey() throws SQLException {
    String template =
        "SELECT x, coalesce(%s, 0) FROM (VALUES (1)) v(x) GROUP BY x, ROLLUP (%s) ORDER BY 2";
    for (String key : List.of("(SELECT x + 10)", "(WITH w AS (SELECT 10 n) SELECT n + x FROM w)")) {
      assertFails(admin, "0A000", template.formatted(key, key));
    }
    assertThat(queryRows(template.formatted("(SELECT x + 10)", "(SELECT x > 0)")))
        .containsExactly("1|11", "1|11");
    assertFails(admin, "0A000", template.formatted("(SELECT v.x + 10)", "(SELECT x + 10)"));
    assertFails(admin, "0A000", template.formatted("(SELECT x + '10')", "(SELECT x + 10)"));
    assertFails(
        admin, "0A000", template.formatted("(SELECT x::numeric + 0.5)", "(SELECT x + 0.5)"));
  }

  @Test
  void qualifiedColumnMatchesInGroupKey() {
    String sql = "SELECT (SELECT v.x + 1) FROM (VALUES (1)) v(x) GROUP BY (SELECT x + 1)";
    assertThat(assertDoesNotThrow(() -> queryRows(sql))).containsExactly("2");
  }

  @Test
  void separatesDifferentKeysWithEqualValues() throws SQLException {
    String template =
        "SELECT x + (SELECT 1), x + (SELECT 3 - %d) FROM (VALUES (1)) v(x) GROUP BY ROLLUP (1, 2)";
    assertThat(queryRows(template.formatted(1))).hasSize(3).doesNotHaveDuplicates();
    assertThat(queryRows(template.formatted(2))).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void outputWithValueOfKeyIsNotNullInSubtotals() throws SQLException {
    assertThat(
            queryRows(
                "SELECT x + (SELECT 1), x + (SELECT 3 - 2) FROM (VALUES (1)) v(x) GROUP BY x, ROLLUP (x + (SELECT 1))"))
        .containsExactlyInAnyOrder("2|2", "null|2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "x + (SELECT 1); x + 1; 2",
        "x + 1; x + (SELECT 1); 2",
        "x + a; x + b; 2",
        "x + a; x + o.a; 1",
        "x IN (SELECT 1); x IN (SELECT 3 - 2); 2",
        "(SELECT x FROM abs(2) g(x)) + (SELECT x); (SELECT v.x FROM abs(2) g(x)) + (SELECT x); 2",
        "CASE WHEN true THEN x END; x; 2",
        "x + 1; CASE WHEN true THEN x + 1 END; 1",
        "t::varchar; t; 2",
        "t::varchar; v.t::varchar; 1"
      })
  void outputIsNullInSubtotalOnlyIfWrittenAsKey(String key, String output, int valueCount)
      throws SQLException {
    String sql =
        """
        SELECT count(k), count(value) FROM (VALUES (1, 1)) o(a, b), LATERAL (
          SELECT %s, %s FROM (VALUES (1, 'a')) v(x, t) GROUP BY x, t, ROLLUP (1)) q(k, value)
        """
            .formatted(key, output);
    assertThat(queryRows(sql)).containsExactly("1|" + valueCount);
  }

  @Test
  void refusesASecondOutputThatRepeatsASubqueryKey() {
    assertFails(
        admin,
        "0A000",
        "SELECT x + (SELECT g FROM abs(1) g), x + (SELECT g.g AS g FROM abs('1'::int) g) FROM (VALUES (1)) v(x) GROUP BY x, ROLLUP (1)");
  }

  @Test
  void varcharCastAndItsOperandAreDifferentKeys() throws SQLException {
    assertThat(
            queryRows(
                "SELECT t::varchar IS NULL, t IS NULL, grouping(t::varchar, t) FROM (VALUES ('a')) v(t) GROUP BY ROLLUP (t::varchar, t)"))
        .containsExactlyInAnyOrder("f|f|0", "f|t|1", "t|t|3");
  }

  @Test
  void sortKeyWithQualifiedColumnIsNullInSubtotals() throws SQLException {
    assertSortsSubtotalsLast("(SELECT v.x + 1)");
  }

  @Test
  void sortKeyWithQuotedLiteralIsNullInSubtotals() throws SQLException {
    assertSortsSubtotalsLast("(SELECT x + '1')");
  }

  @Test
  void foldedKeyIsNullInsideExpression() throws SQLException {
    String sql =
        "SELECT %1$s, %1$s IS NULL FROM (VALUES (1), (1)) v(x) GROUP BY x, ROLLUP (%1$s)"
            .formatted("CASE WHEN true THEN x END");
    assertThat(queryRows(sql)).anyMatch(row -> row.endsWith("|t"));
  }

  /** PostgreSQL 15 reads whichever of the two keys comes first in the select list. */
  @Test
  void refusesAnExpressionThatIsWrittenLikeTheSecondKey() {
    for (String outputs : List.of("x, %1$s", "%1$s, x")) {
      String sql =
          ("SELECT a FROM (SELECT x + 1 a, %1$s + 1 b, "
                  + outputs
                  + " FROM (VALUES (1)) v(x) GROUP BY x, ROLLUP (%1$s)) q WHERE b IS NULL")
              .formatted("CASE WHEN true THEN x END");
      assertFails(admin, "0A000", sql);
    }
  }

  private void assertSortsSubtotalsLast(String sortKey) throws SQLException {
    String sql =
        "SELECT x, grouping((SELECT x + 1)) FROM (VALUES (1), (2)) v(x) GROUP BY x, ROLLUP ((SELECT x + 1)) ORDER BY %s, x"
            .formatted(sortKey);
    assertThat(queryRows(sql)).containsExactly("1|0", "2|0", "1|1", "2|1");
  }

  @Test
  void differentSubqueryIsNotTheGroupKey() {
    assertFails(
        admin, "42803", "SELECT (SELECT x + 2) FROM (VALUES (1)) v(x) GROUP BY (SELECT x + 1)");
  }
}
