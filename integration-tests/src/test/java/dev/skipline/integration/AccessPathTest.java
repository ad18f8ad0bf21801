package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Each access path gives the answer of a full scan while reading a small share of the rows. */
class AccessPathTest {
  private static final int DAY_COUNT = 6;
  private static final int ROWS_PER_DAY = 150_000;
  private static final int ROW_COUNT = DAY_COUNT * ROWS_PER_DAY;

  private static TestCluster cluster;

  @BeforeAll
  static void loadEvents() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1, "-Xmx1500m");
    createTable("events");
    cluster.executeSql("CREATE INDEX by_account ON events (account) INCLUDE (amount)");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', ts), kind, count(*), avg(amount) FROM events GROUP BY 1, 2");
    for (int day = 0; day < DAY_COUNT; day++) {
      loadDay("events", day, ROWS_PER_DAY);
    }
    cluster.executeSql("CREATE INDEX by_token ON events (token)");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW by_site AS SELECT site, max(amount) FROM events GROUP BY 1");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  private static void createTable(String name) throws Exception {
    cluster.executeSql(
        "CREATE TABLE "
            + name
            + " (ts timestamp, site int, account bigint, token text, kind text, amount int) WITH (time_column = 'ts', cluster_by = 'site')");
  }

  /**
   * Account 7 has a row with no time and a row with no site in each load; account 1 has many rows.
   */
  private static void loadDay(String table, int day, int rowCount) throws Exception {
    Random random = new Random(day);
    LocalDateTime midnight = LocalDate.of(2026, 3, 1 + day).atStartOfDay();
    StringBuilder csv = new StringBuilder(",5,7,a,k1,1\n" + midnight + ",,7,b,,2\n");
    for (int row = 2; row < rowCount; row++) {
      csv.append(midnight.plusSeconds(random.nextInt(86_400)))
          .append(',')
          .append(random.nextInt(500))
          .append(',')
          .append(row % 10 == 0 ? 1 : random.nextInt(300_000))
          .append(',')
          .append(Long.toHexString(random.nextLong()))
          .append(",k")
          .append(random.nextInt(8))
          .append(',')
          .append(random.nextInt(1000))
          .append('\n');
    }
    cluster.copyCsv(table, csv.toString());
  }

  private static JsonNode explainQuery(Connection connection, String sql) throws SQLException {
    return JsonMapper.shared()
        .readTree(
            String.join("\n", queryRows(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + sql)));
  }

  /**
   * Compares {@code sql} with a full scan, uncached and cached, and returns its uncached rows read.
   */
  private static long verifyAndCountRowsRead(String sql) throws Exception {
    try (Connection connection = cluster.connect()) {
      List<String> firstResult = queryRows(connection, sql);
      List<String> cachedResult = queryRows(connection, sql);
      executeSql(connection, "SET skipline.cache = off");
      List<String> uncachedResult = queryRows(connection, sql);
      long rowsRead = explainQuery(connection, sql).get("rows_read").asLong();
      executeSql(connection, "SET skipline.pruning = off");
      assertThat(queryRows(connection, sql))
          .as(sql)
          .isNotEmpty()
          .isEqualTo(firstResult)
          .isEqualTo(cachedResult)
          .isEqualTo(uncachedResult);
      return rowsRead;
    }
  }

  @Test
  void coveringIndexReplacesBaseLayout() throws Exception {
    assertThat(
            verifyAndCountRowsRead(
                "SELECT site, sum(amount) FROM events WHERE account BETWEEN 100 AND 200 GROUP BY 1 ORDER BY 1"))
        .isLessThan(ROW_COUNT / 50);
  }

  @Test
  void indexHitsLocateRowsWithNullTimeOrClusterKey() throws Exception {
    assertThat(
            verifyAndCountRowsRead(
                "SELECT * FROM events WHERE account IN (7, 4711) ORDER BY 1, 2, 4"))
        .isLessThan(ROW_COUNT / 15);
  }

  @Test
  void limitedLookupOfRareKeyReadsAllDaysInOneRound() throws Exception {
    String lookup = " FROM events WHERE account = 7 ORDER BY ts DESC, amount LIMIT 100";
    String covered = "SELECT ts, amount" + lookup;
    String uncovered = "SELECT ts, amount, kind" + lookup;
    assertThat(verifyAndCountRowsRead(covered)).isLessThan(ROW_COUNT / 15);
    assertThat(verifyAndCountRowsRead(uncovered)).isLessThan(ROW_COUNT / 15);
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET skipline.cache = off");
      assertThat(explainQuery(connection, covered).get("scans").asLong()).isEqualTo(1);
      assertThat(explainQuery(connection, uncovered).get("scans").asLong()).isEqualTo(2);
    }
  }

  @Test
  void disjunctionOverTwoIndexesReturnsEachRowOnce() throws Exception {
    assertThat(
            verifyAndCountRowsRead(
                "SELECT * FROM events WHERE account = 7 OR token = 'b' OR token LIKE 'abcde%' ORDER BY 1, 2, 4"))
        .isLessThan(ROW_COUNT / 15);
  }

  @Test
  void frequentKeyFallsBackToBaseLayout() throws Exception {
    assertThat(
            verifyAndCountRowsRead(
                "SELECT kind, count(*) FROM events WHERE account = 1 GROUP BY 1 ORDER BY 1"))
        .isLessThan(ROW_COUNT * 5L / 4);
  }

  @Test
  void rollupAnswersCoarserAndConditionalAggregates() throws Exception {
    assertThat(
            verifyAndCountRowsRead(
                "SELECT ts::date, count(*) FILTER (WHERE kind = 'k1'), sum(CASE WHEN kind < 'k3' THEN amount END), sum(CASE WHEN kind = 'k2' THEN 1 ELSE 0 END), max(kind), count(amount) FROM events WHERE kind IS DISTINCT FROM 'k7' GROUP BY 1 ORDER BY 1"))
        .isLessThan(ROW_COUNT / 100);
  }

  @Test
  void rollupsLeaveUnalignedEdgesToBaseLayout() throws Exception {
    String window = " FROM events WHERE ts > '2026-03-01 10:20:30' GROUP BY 1 ORDER BY 1";
    assertThat(verifyAndCountRowsRead("SELECT kind, avg(amount)" + window))
        .isLessThan(ROW_COUNT / 5);
    assertThat(verifyAndCountRowsRead("SELECT site, max(amount)" + window))
        .isLessThan(ROW_COUNT / 5);
  }

  /** Only the query that evaluates the view's expression on the failing row raises its error. */
  @ParameterizedTest
  @ValueSource(strings = {"WITH (time_column = 'ts')", "WITH (time_column = 'day')", ""})
  void rollupErrorLeavesItsLoadUncovered(String options) throws Exception {
    cluster.executeSql("DROP TABLE IF EXISTS ratios");
    cluster.executeSql(
        "CREATE TABLE ratios (ts timestamp, day date, kind int, a int, b int) " + options);
    String view =
        "CREATE MATERIALIZED VIEW %s AS SELECT date_trunc('hour', ts), kind, count(*), sum(a) AS total, sum(a / b) AS ratio FROM ratios GROUP BY 1, 2";
    cluster.executeSql(view.formatted("ratios_hourly"));
    for (int load = 0; load < 4; load++) {
      StringBuilder csv = new StringBuilder(",,1,7,1\n");
      for (int row = 0; row < 4000; row++) {
        LocalDateTime time = LocalDate.of(2026, 3, 1 + load).atStartOfDay().plusMinutes(row);
        int divisor = load % 2 == 1 && row == 3999 ? 0 : 1 + row % 5;
        csv.append("%s,%s,%d,%d,%d\n".formatted(time, time.toLocalDate(), row % 3, row, divisor));
      }
      try (Connection connection = cluster.connect()) {
        executeSql(connection, "SET skipline.load_id = 'load" + load + "'");
        TestCluster.copyCsv(connection, "ratios", csv.toString());
      }
    }
    String totals = "SELECT kind, count(*), sum(a) FROM ratios %s GROUP BY 1 ORDER BY 1";
    verifyWindows(totals);
    assertThat(verifyAndCountRowsRead(totals.formatted(""))).isBetween(8002L, 9000L);
    assertThatThrownBy(() -> cluster.queryRows("SELECT sum(a / b) FROM ratios"))
        .hasMessageContaining("division by zero");
    assertThatThrownBy(() -> cluster.executeSql(view.formatted("ratios_later")))
        .hasMessageContaining("division by zero");
    verifyAndCountRowsRead("SELECT sum(a / b) FROM ratios WHERE ts < '2026-03-04'");

    // Compaction puts covered and uncovered loads into the same base parts.
    cluster.waitUntilResult(
        "SELECT pending_merges FROM system.compaction WHERE table_name = 'ratios'", "0");
    verifyWindows(totals);
    cluster.executeSql("ALTER TABLE ratios DROP LOAD 'load1'");
    verifyWindows(totals);
    cluster.executeSql(
        "RESTORE REMOVAL "
            + cluster.queryRows("SELECT max(removal_id) FROM system.removals").getFirst());
    verifyWindows(totals);
    assertThat(cluster.queryRows("SELECT count(*) FROM ratios WHERE kind >= 0"))
        .containsExactly("16004");
  }

  private static void verifyWindows(String sql) throws Exception {
    for (String window :
        List.of(
            "",
            "WHERE ts IS NULL",
            "WHERE ts BETWEEN '2026-03-02 10:20' AND '2026-03-05 07:00' AND kind <> 1",
            "WHERE ts >= '2026-03-03'")) {
      verifyAndCountRowsRead(sql.formatted(window));
    }
  }

  @Test
  void topNStopsAtThresholdInEveryNullOrder() throws Exception {
    for (String order : List.of("DESC", "DESC NULLS LAST", "ASC", "ASC NULLS FIRST")) {
      assertThat(
              verifyAndCountRowsRead(
                  "SELECT ts, token FROM events ORDER BY ts " + order + ", token LIMIT 20"))
          .isLessThan(ROW_COUNT / 5);
    }
  }

  @Test
  void largeGroupingsAreMergedOnStorageNodes() throws Exception {
    String key = "token || '" + "x".repeat(60) + "'";
    String topGroups =
        "SELECT "
            + key
            + ", count(*), sum(amount) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2";
    String distinctCount = "SELECT count(DISTINCT " + key + "), count(*) FROM events";
    try (Connection connection = cluster.connect()) {
      assertThat(explainQuery(connection, topGroups).get("merge_partitions").asLong())
          .isGreaterThan(1);
      assertThat(explainQuery(connection, distinctCount).get("merge_partitions").asLong())
          .isGreaterThan(1);
      assertThat(queryRows(connection, topGroups))
          .map(row -> row.replace("x", ""))
          .containsExactly("a|6|6", "b|6|12");
      assertThat(queryRows(connection, distinctCount))
          .containsExactly((ROW_COUNT - 2 * (DAY_COUNT - 1)) + "|" + ROW_COUNT);
    }
  }

  @Test
  void synopsesAnswerCountsAndExtremes() throws Exception {
    assertThat(
            verifyAndCountRowsRead(
                "SELECT count(*), count(site), min(ts), max(amount) FROM events"))
        .isZero();
  }

  @Test
  void repeatAfterLoadScansOnlyThatLoadAndWindowEdge() throws Exception {
    createTable("growing");
    String sql =
        "SELECT kind, sum(amount) FROM growing WHERE ts >= '2026-03-01 %s' GROUP BY 1 ORDER BY 1";
    for (int day = 0; day < 20; day += 4) {
      loadDay("growing", day, 5000);
    }
    try (Connection connection = cluster.connect()) {
      assertThat(explainQuery(connection, sql.formatted("10:00")).get("rows_read").asLong())
          .isGreaterThan(20_000);
      loadDay("growing", 20, 5000);
      assertThat(explainQuery(connection, sql.formatted("11:00")).get("rows_read").asLong())
          .isBetween(5000L, 10_000L);
    }
    verifyAndCountRowsRead(sql.formatted("12:00"));
  }
}
