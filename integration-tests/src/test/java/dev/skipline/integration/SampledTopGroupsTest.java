package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares the top-N plans of large scans, by text ranges and by run bounds, with pruning off. */
class SampledTopGroupsTest {
  private static final int DAY_COUNT = 8;
  private static final int DAY_ROWS = 60_000;
  private static final int ROW_COUNT = DAY_COUNT * DAY_ROWS;
  private static final int SITE_COUNT = 9000;
  private static final String COLUMNS =
      "(time timestamp, site int, host text, kind int, ratio float8, amount bigint, signed int, sparse int, huge bigint)";

  private static TestCluster cluster;
  private static Connection connection;
  private static Connection unpruned;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1, "-Dskipline.minSampledRows=100000");
    connection = cluster.connect();
    unpruned = cluster.connect();
    TestCluster.executeSql(unpruned, "SET skipline.pruning = off");
    cluster.executeSql("ALTER SYSTEM SET skipline.learning = off");
    cluster.executeSql(
        "CREATE TABLE regular " + COLUMNS + " WITH (time_column = 'time', cluster_by = 'site')");
    cluster.copyCsv("regular", generateCsv(1, ROW_COUNT));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    connection.close();
    unpruned.close();
    cluster.close();
  }

  @Test
  void rangesTakeOneScanAndKeepTheirPartials() throws Exception {
    String sql =
        "SELECT host, count(DISTINCT amount) FROM regular WHERE kind > 0 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5";
    assertThat(countRowsRead(sql))
        .as("a scan, and a day each for the number of values and the sample")
        .isBetween(ROW_COUNT + DAY_ROWS + 0L, ROW_COUNT + 2L * DAY_ROWS);
    assertEqualsFullScan(sql);

    String windowed =
        "SELECT host, kind, sum(amount) FROM regular WHERE time >= '2026-01-0%d' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 5";
    assertThat(countRowsRead(windowed.formatted(2)))
        .as("seven days and the sample")
        .isEqualTo(ROW_COUNT);
    assertThat(countRowsRead(windowed.formatted(1))).as("only the added day").isEqualTo(DAY_ROWS);
    assertEqualsFullScan(windowed.formatted(1));
  }

  @Test
  void runBoundsReadFewPagesAgain() throws Exception {
    // The full plan has no second scan, and hash buckets have a whole one.
    for (String keys : List.of("site, host", "date_trunc('hour', time), site, host")) {
      String sql =
          "SELECT count(*), %s FROM regular GROUP BY %s ORDER BY 1 DESC LIMIT 3"
              .formatted(keys, keys);
      assertThat(countRowsRead(sql)).as(sql).isBetween(ROW_COUNT + 1L, 3L * ROW_COUNT / 2);
    }
  }

  @Test
  void lookupsStopTryingThePlans() throws Exception {
    for (String key : List.of("site", "host")) {
      String sql =
          "SELECT %s, count(*) FROM regular WHERE amount = %d AND signed = 3 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 9";
      assertEqualsFullScan(sql.formatted(key, 1));
      assertThat(
              cluster
                  .queryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql.formatted(key, 2))
                  .getFirst())
          .containsPattern("\"scans\" ?: ?1,");
    }
  }

  /** The rollup answers the whole days, and leaves half of the rows. */
  @Test
  void plansIncludeTheRowsOfRollups() throws Exception {
    cluster.executeSql(
        "CREATE TABLE r " + COLUMNS + " WITH (time_column = 'time', cluster_by = 'site')");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', time), site, host, count(*), sum(amount) FROM r GROUP BY 1, 2, 3");
    cluster.executeSql(
        "INSERT INTO r SELECT date '2026-02-01' + extract(day FROM time)::int % 3 + (time - date_trunc('day', time)), site % 5000, host, kind, ratio, amount FROM regular WHERE amount > 400 AND site % 7 <> extract(day FROM time)::int % 3");
    for (String keys : List.of("site", "host", "site, host")) {
      for (String aggregate : List.of("count(*)", "sum(amount)")) {
        assertEqualsFullScan(
            "SELECT %s, %s FROM r WHERE time > '2026-02-01 03:00' AND time < '2026-02-03 07:00' GROUP BY %s ORDER BY 1 DESC, %s LIMIT 5"
                .formatted(aggregate, keys, keys, keys));
      }
    }
  }

  /**
   * Parts are sorted by different keys, overlap in time and lack a column. The heaviest groups have
   * values that no sampled part has.
   */
  @Test
  void irregularGroupsEqualFullAggregation() throws Exception {
    cluster.executeSql(
        "CREATE TABLE t " + COLUMNS + " WITH (time_column = 'time', cluster_by = 'kind')");
    TestCluster.executeSql(connection, "SET skipline.load_id = 'unsorted'");
    TestCluster.copyCsv(connection, "t", generateCsv(2, ROW_COUNT / 16));
    TestCluster.executeSql(connection, "RESET skipline.load_id");
    cluster.executeSql("ALTER TABLE t SET (cluster_by = 'site')");
    cluster.executeSql("INSERT INTO t SELECT * FROM regular WHERE kind < 3");
    cluster.copyCsv("t", generateOutlierCsv());
    for (String key : List.of("site", "host")) {
      for (String aggregate : List.of("count(*)", "sum(signed)", "sum(sparse)")) {
        assertEqualsFullScan(
            "SELECT %s, %s FROM t GROUP BY 2 ORDER BY 1 DESC, 2 LIMIT 2".formatted(aggregate, key));
        assertEqualsFullScan(
            "SELECT %s, %s FROM t GROUP BY 2 ORDER BY 1 DESC, 2 LIMIT 25"
                .formatted(aggregate, key));
      }
    }
    assertRandomQueries(1, List.of("host", "kind", "ratio", "kind % 2", "upper(host)"));

    cluster.executeSql("ALTER TABLE t DROP LOAD 'unsorted'");
    cluster.executeSql("ALTER TABLE t ADD COLUMN added text");
    cluster.executeSql("INSERT INTO t SELECT *, host FROM regular WHERE kind = 3");
    cluster.executeSql("DELETE FROM t WHERE (host = 'h7919' OR site = 77) AND amount < 900");
    assertRandomQueries(2, List.of("host", "added", "kind"));
  }

  private static void assertRandomQueries(int seed, List<String> otherKeys) throws Exception {
    Random random = new Random(seed);
    for (int index = 0; index < 20; index++) {
      List<String> keys = new ArrayList<>(List.of(index % 2 == 0 ? "site" : "host"));
      if (random.nextInt(3) > 0) {
        keys.add(draw(random, otherKeys));
      }
      if (random.nextInt(3) == 0) {
        keys.add(
            draw(
                random,
                List.of(
                    "date_trunc('hour', time)",
                    "date_trunc('day', time)",
                    "date_trunc('day', time - interval '5 hours')",
                    "time::date")));
      }
      String keyList = String.join(", ", keys);
      assertEqualsFullScan(
          "SELECT %s, %s, max(signed) FROM t WHERE %s GROUP BY %s %s ORDER BY 1 DESC %s, %s LIMIT %d"
              .formatted(
                  draw(
                      random,
                      List.of(
                          "count(*)",
                          "count(*)",
                          "count(*) FILTER (WHERE signed > 5)",
                          "count(DISTINCT amount)",
                          "sum(amount)",
                          "sum(signed)",
                          "sum(sparse)",
                          "sum(huge)")),
                  keyList.replace("ratio", "abs(ratio)"),
                  draw(
                      random,
                      List.of(
                          "true",
                          "kind <> 1",
                          "amount > 300",
                          "site > 0",
                          "time > '2026-01-02 12:30'")),
                  keyList,
                  draw(random, List.of("", "", "HAVING count(*) >= 3", "HAVING count(*) % 4 > 0")),
                  draw(random, List.of("NULLS FIRST", "NULLS LAST")),
                  keyList,
                  draw(random, List.of(1, 3, 8, 30))));
    }
  }

  private static <T> T draw(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static void assertEqualsFullScan(String sql) throws Exception {
    assertThat(TestCluster.queryRows(connection, sql))
        .as(sql)
        .isEqualTo(TestCluster.queryRows(unpruned, sql));
  }

  private static long countRowsRead(String sql) throws Exception {
    return TopGroupsTest.countRowsRead(cluster, sql);
  }

  /** Sites and hosts are Zipf-distributed, and some are NULL. Sums of some hosts are negative. */
  private static String generateCsv(int seed, int rowCount) {
    Random random = new Random(seed);
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < rowCount; row++) {
      int siteRank = (int) Math.pow(SITE_COUNT, Math.sqrt(random.nextDouble()));
      int hostRank = (int) Math.pow(20_000, random.nextDouble());
      csv.append(
              String.join(
                  ",",
                  "2026-01-0%d %d:30".formatted(1 + row % DAY_COUNT, 2 + 4 * random.nextInt(3)),
                  siteRank == 3 ? "" : Integer.toString(siteRank * 7919 % SITE_COUNT - 100),
                  hostRank == 2 ? "" : "h" + hostRank * 7919 % 20_011,
                  Integer.toString(random.nextInt(4)),
                  draw(random, List.of("0", "-0", "0", "-0", "1.5")),
                  Integer.toString(random.nextInt(1000)),
                  Integer.toString(hostRank % 3 == 0 ? -400 : random.nextInt(20)),
                  hostRank == 700 || siteRank == 700 ? "" : "7",
                  Long.toString(row % 50_000 == 9 ? Long.MAX_VALUE : 1)))
          .append('\n');
    }
    return csv.toString();
  }

  /** A late load, also of rows with no time, and of sites beyond the range of most parts. */
  private static String generateOutlierCsv() {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < 1500; row++) {
      csv.append("2026-01-03 2:10,2147483647,h5000x,1,0,%d,9,7,1\n".formatted(row))
          .append("2026-01-03 6:10,-2147483648,h5000y,2,-0,%d,9,7,1\n".formatted(row % 700))
          .append("2026-01-02 2:10,78,h1000zz,1,0,1,-900,7,1\n")
          .append(row % 2 == 0 ? ",4321,h1,2,0,5,9,7,1\n" : "")
          .append(
              "2026-01-0%d 2:10,77,h1000z,1,%s,1,900,7,1\n"
                  .formatted(2 + row % 2, row % 4 < 2 ? "0" : "-0"));
    }
    return csv.toString();
  }
}
