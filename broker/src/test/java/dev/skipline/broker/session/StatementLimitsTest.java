package dev.skipline.broker.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.error.SqlState;
import dev.skipline.sql.SqlLimits;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Statements beyond a limit fail quickly, and those within the limits take no exponential time. */
@Timeout(60)
class StatementLimitsTest extends SessionFixture {
  private static String nestText(String prefix, String core, String suffix, int depth) {
    return prefix.repeat(depth) + core + suffix.repeat(depth);
  }

  @Test
  void refusesLongText() {
    assertFails("SELECT 1" + " ".repeat(SqlLimits.MAX_LENGTH), SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertFails(
        "SELECT 1 IN (1" + ",1".repeat(SqlLimits.MAX_TOKENS) + ")",
        SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertFails("SELECT 1" + ",1".repeat(SqlLimits.MAX_COLUMNS), SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void refusesDeepNesting() {
    int depth = 20_000;
    for (String sql :
        List.of(
            "SELECT " + nestText("(", "1", ")", depth),
            "SELECT " + nestText("NOT ", "true", "", depth),
            nestText("", "SELECT 1", " + 1", depth),
            nestText("", "SELECT 1", "::int", depth),
            nestText("(", "SELECT 1", ")", depth),
            nestText("SELECT * FROM (", "SELECT 1", ") s", depth),
            nestText("", "SELECT 1 FROM towers", ", towers", depth),
            nestText("", "SELECT 1", " UNION SELECT 1 EXCEPT SELECT 2", depth))) {
      assertFails(sql, SqlState.STATEMENT_TOO_COMPLEX);
    }
  }

  @Test
  void refusesExponentialExpansion() {
    assertFails(
        "SELECT " + nestText("(", "(id > 0)", " BETWEEN false AND true)", 60) + " FROM calls",
        SqlState.STATEMENT_TOO_COMPLEX);
    assertFails(
        "SELECT " + nestText("(", "(id > 0)", " IN (id > 1, id > 2))", 60) + " FROM calls",
        SqlState.STATEMENT_TOO_COMPLEX);
    String doublings =
        IntStream.range(1, 40)
            .mapToObj(level ->
                ", t%d AS (TABLE t%d UNION ALL TABLE t%d)".formatted(level, level - 1, level - 1))
            .collect(Collectors.joining());
    assertFails("WITH t0 AS (SELECT 1)" + doublings + " TABLE t39", SqlState.STATEMENT_TOO_COMPLEX);
  }

  @Test
  void runsLargeStatementsWithinLimits() {
    assertThat(runSql("SELECT sum(id" + " + 1".repeat(250) + ") FROM calls WHERE id = 0"))
        .containsExactly("250");
    assertThat(
            runSql(
                nestText("SELECT x - x AS x FROM (", "SELECT id x FROM calls", ") s", 90)
                    + " WHERE x = 0 LIMIT 1"))
        .containsExactly("0");
    assertThat(runSql(nestText("SELECT (", "SELECT 1", ")", 90))).containsExactly("1");
    assertThat(runSql(nestText("WITH t AS (", "SELECT 1", ") TABLE t", 60))).containsExactly("1");
    assertThat(runSql("SELECT 1" + " UNION ALL SELECT 1".repeat(5000))).hasSize(5001);
    String ids =
        IntStream.range(0, 100_000)
            .mapToObj(id -> String.valueOf(2 * id))
            .collect(Collectors.joining(","));
    assertThat(runSql("SELECT count(*) FROM calls WHERE id IN (" + ids + ")"))
        .containsExactly("500");
  }

  @Test
  void joinsTwoInputsOfMoreThanOneMillionRows() {
    assertThat(
            runSql(
                "SELECT count(*) FROM generate_series(0, 1000000) a JOIN generate_series(0, 1000000) b ON a = b"))
        .containsExactly("1000001");
    assertThat(
            runSql(
                "SELECT count(*) FROM generate_series(1, 10) a JOIN generate_series(0, 1000000) b ON a = b"))
        .containsExactly("10");
  }

  @Test
  void timesOutWorkOnBroker() {
    runSql("SET statement_timeout = '50ms'");
    assertFails("SELECT pg_sleep(600)", SqlState.QUERY_CANCELED);
    assertFails("SELECT count(*) FROM calls a, calls b, calls c, calls d", SqlState.QUERY_CANCELED);
  }

  @Test
  void plansJoinsUpToTableLimit() {
    for (String kind : List.of("INNER", "LEFT", "FULL")) {
      String sql =
          "SELECT count(*) FROM towers t0"
              + IntStream.range(1, SqlLimits.MAX_JOINED_TABLES)
                  .mapToObj(index ->
                      " %s JOIN towers t%d ON t%<d.tower = t%d.tower"
                          .formatted(kind, index, index - 1))
                  .collect(Collectors.joining());
      assertThat(runSql(sql)).containsExactly("3");
      assertFails(sql + ", calls", SqlState.PROGRAM_LIMIT_EXCEEDED);
    }
  }
}
