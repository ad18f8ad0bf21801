package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.copyCsv;
import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Materialized views with deep expressions, large or overflowing states, and derived aggregates.
 */
class MaterializedViewTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1, "-Xmx512m");
    cluster.executeSql(
        "CREATE TABLE calls (tower int, plan bigint, price numeric(6, 2), gain float8, model text, dropped boolean, seconds int, bytes bigint, loss float8, fee numeric(6, 2))");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW call_totals AS SELECT tower, plan, price, gain, model, dropped, count(*), sum(seconds) s, sum(bytes) b, sum(loss) l, sum(fee) f FROM calls GROUP BY 1, 2, 3, 4, 5, 6");
    loadRows(
        "calls",
        "first",
        50_000,
        row ->
            row % 97 == 0
                ? ",,,,,,,,,"
                : "%d,%d,%d.25,%d.5,m%d,%b,%d,%d,%d.5,%d.75"
                    .formatted(
                        row % 5,
                        Long.MAX_VALUE / (1 + row % 3),
                        row % 2,
                        row % 4 - 2,
                        row % 11,
                        row % 7 == 0,
                        row,
                        row,
                        row,
                        row % 100));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static void loadRows(
      String table, String loadId, int rowCount, IntFunction<String> formatRow) throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET skipline.load_id = '" + loadId + "'");
      copyCsv(
          connection,
          table,
          IntStream.range(0, rowCount)
              .mapToObj(formatRow)
              .collect(Collectors.joining("\n", "", "\n")));
    }
  }

  private static void waitUntilCompacted(String table) throws Exception {
    cluster.waitUntilResult(
        "SELECT pending_merges FROM system.compaction WHERE table_name = '" + table + "'", "0");
  }

  /** Checks that {@code view} answers {@code sql} with the result of a full scan. */
  private static void assertViewAnswers(String view, String sql) throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET skipline.cache = off");
      String plan =
          String.join("\n", queryRows(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + sql));
      assertThat(JsonMapper.shared().readTree(plan).get("projections").toString()).contains(view);
      List<String> actual = queryRows(connection, sql);
      executeSql(connection, "SET skipline.pruning = off");
      assertThat(actual).isEqualTo(queryRows(connection, sql));
    }
  }

  @Test
  void deepestViewsSurviveLoadsAndRestart() throws Exception {
    cluster.executeSql("CREATE TABLE terms (tower int, n bigint)");
    String view = "CREATE MATERIALIZED VIEW %s AS SELECT tower, sum(n%s) FROM terms GROUP BY 1";
    // The log entry of 163 terms nests 500 levels, which is Jackson's default limit.
    for (int termCount : List.of(163, 295)) {
      cluster.executeSql(view.formatted("terms_" + termCount, " + n".repeat(termCount - 1)));
    }
    String implicitCasts = "length(".repeat(140) + "n" + " || 'x')".repeat(140);
    assertThatThrownBy(() -> cluster.executeSql(view.formatted("casts", " + " + implicitCasts)))
        .hasMessageContaining("nesting exceeds");
    loadRows("terms", "first", 1, _ -> "1,1");
    cluster.killAllNodes();
    cluster.startAllNodes();
    loadRows("terms", "second", 1, _ -> "1,2");
    assertThat(cluster.queryRows("SELECT sum FROM terms_295")).containsExactly("885");
    assertViewAnswers("terms_295", "TABLE terms_295");
    cluster.executeSql("DROP TABLE terms");
  }

  /** The sketches of each load take over 300 MB. */
  @Test
  void sketchesOfManyGroupsFitTheHeap() throws Exception {
    cluster.executeSql("CREATE TABLE visits (tower int, subscriber bigint)");
    String view =
        "CREATE MATERIALIZED VIEW visitors AS SELECT tower, count(*), approx_count_distinct(subscriber), approx_percentile(subscriber, 0.5) FROM visits GROUP BY 1";
    String query =
        "SELECT count(*), approx_count_distinct(subscriber), approx_percentile(subscriber, 0.5) FROM visits";
    cluster.executeSql(view);
    loadRows("visits", "first", 160_000, row -> row % 80_000 + "," + row);
    assertViewAnswers("visitors", query);
    cluster.executeSql("DROP MATERIALIZED VIEW visitors");
    cluster.executeSql(view);
    assertViewAnswers("visitors", query);
    cluster.executeSql("DROP TABLE visits");
  }

  /** A text function returns at most 64 MiB per call. */
  @Test
  void textFunctionCoversCompactedLoads() throws Exception {
    cluster.executeSql("CREATE TABLE handsets (model text)");
    String query = "SELECT repeat(model, 200), count(*) FROM handsets GROUP BY 1";
    cluster.executeSql("CREATE MATERIALIZED VIEW models AS " + query);
    for (String loadId : List.of("first", "second")) {
      loadRows("handsets", loadId, 100_000, row -> "model" + row % 10);
    }
    waitUntilCompacted("handsets");
    cluster.executeSql("ALTER TABLE handsets DROP LOAD 'first'");
    assertViewAnswers("models", query + " ORDER BY 1");
  }

  @Test
  void statesThatOverflowWhenMergedDoNotBlockCompaction() throws Exception {
    cluster.executeSql("CREATE TABLE readings (tower int, level float8)");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW levels AS SELECT tower, sum(level) FROM readings GROUP BY 1");
    for (String loadId : List.of("first", "second")) {
      loadRows("readings", loadId, 2, row -> row == 0 ? "0," + Double.MAX_VALUE : "1,1.5");
    }
    waitUntilCompacted("readings");
    assertViewAnswers("levels", "SELECT sum(level) FROM readings WHERE tower = 1");
    assertThatThrownBy(() -> cluster.queryRows("TABLE levels")).hasMessageContaining("overflow");
    cluster.executeSql("ALTER TABLE readings DROP LOAD 'first'");
    assertViewAnswers("levels", "SELECT * FROM levels ORDER BY 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(tower), sum(plan), avg(plan), sum(price), avg(price), avg(gain)",
        "stddev(tower), var_pop(plan), variance(price), stddev(gain)::numeric(9, 6)",
        "sum(price / 3), corr(gain, tower)::numeric(9, 6)",
        "approx_count_distinct(tower), approx_count_distinct(model), approx_percentile(gain, 0.3)",
        "sum(plan) FILTER (WHERE dropped), sum(CASE WHEN dropped THEN plan ELSE 1 END)",
        "sum(CASE WHEN dropped THEN seconds ELSE 0 END)",
        "avg(CASE WHEN dropped THEN 0 ELSE bytes END)",
        "sum(CASE WHEN dropped THEN loss ELSE 0 END)",
        "sum(CASE WHEN dropped THEN fee ELSE 0 END)",
        "avg(CASE WHEN dropped THEN seconds WHEN tower > 2 THEN tower END)",
        "count(CASE tower WHEN 1 THEN bytes WHEN 2 THEN 0 END)"
      })
  void viewAnswersAggregatesOfKeysAndCaseBranches(String aggregates) throws Exception {
    assertViewAnswers("call_totals", "SELECT " + aggregates + " FROM calls");
    assertViewAnswers(
        "call_totals",
        "SELECT model, dropped, " + aggregates + " FROM calls GROUP BY 1, 2 ORDER BY 1, 2");
  }

  @Test
  void viewHasCharColumns() throws Exception {
    cluster.executeSql("CREATE TABLE roaming (home char(3), visited char(3))");
    loadRows("roaming", "first", 1, _ -> "NO,SE");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW countries AS SELECT home, min(visited) FROM roaming GROUP BY 1");
    assertThat(cluster.queryRows("TABLE countries")).isEqualTo(cluster.queryRows("TABLE roaming"));
    assertViewAnswers("countries", "SELECT home, min(visited) FROM roaming GROUP BY 1");
  }

  @Test
  void pgDumpKeepsTheTimeZoneOfAView() throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET TimeZone = 'Asia/Tokyo'");
      executeSql(connection, "CREATE TABLE events (ts timestamptz)");
      executeSql(
          connection,
          "CREATE MATERIALIZED VIEW daily AS SELECT ts::date AS day, count(*) FROM events GROUP BY 1");
      copyCsv(connection, "events", "2026-06-01 20:00+00\n");
      String script =
          CommandResult.run("pg_dump", "--schema-only", "--table=daily", cluster.getUrl())
              .assertSuccess();
      int start = script.indexOf("CREATE MATERIALIZED VIEW");
      executeSql(connection, "DROP MATERIALIZED VIEW daily");
      executeSql(connection, "SET TimeZone = 'UTC'");
      executeSql(connection, script.substring(start, script.indexOf(';', start)));
      assertThat(queryRows(connection, "SELECT day FROM daily")).containsExactly("2026-06-02");
    }
  }
}
