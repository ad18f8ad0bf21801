package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.Connection;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the plans for top-N groups with the full aggregation that pruning off selects. */
class TopGroupsTest {
  private static final int ROW_COUNT = 300_000;

  @Test
  void boundedTopGroupsEqualFullAggregation() throws Exception {
    try (TestCluster cluster = TestCluster.startWithSingleMember(3, 1);
        Connection connection = cluster.connect();
        Connection unpruned = cluster.connect()) {
      cluster.executeSql(
          "CREATE TABLE t (id bigint, name text, amount numeric(10, 2), huge bigint, sparse int, flag int)");
      cluster.copyCsv("t", generateCsv(1));
      cluster.copyCsv("t", generateCsv(2));
      TestCluster.executeSql(unpruned, "SET skipline.pruning = off");

      Random random = new Random(1);
      for (String aggregate :
          List.of(
              "count(*)",
              "count(DISTINCT flag)",
              "count(*) FILTER (WHERE amount > 20)",
              "sum(amount)",
              "sum(-abs(amount))",
              "sum(huge)",
              "sum(sparse)",
              "sum(amount) FILTER (WHERE flag = 1)")) {
        for (String ending :
            List.of("NULLS FIRST, %s LIMIT 20", "NULLS LAST, %s LIMIT 30 OFFSET 600")) {
          String keys = random.nextBoolean() ? "id" : "flag, name";
          String sql =
              "SELECT %s, %s FROM t GROUP BY %s ORDER BY 1 DESC %s"
                  .formatted(aggregate, keys, keys, ending.formatted(keys));
          assertThat(TestCluster.queryRows(connection, sql))
              .as(sql)
              .isEqualTo(TestCluster.queryRows(unpruned, sql));
        }
      }
      String filtered =
          "SELECT id + flag / 9, count(DISTINCT amount) FROM t GROUP BY 1 HAVING %s ORDER BY 2 DESC, 1 LIMIT 20";
      for (String condition :
          List.of("count(*) >= 3", "count(*) % 3 = 0", "count(*) < 100", "count(*) > 300")) {
        String sql = filtered.formatted(condition);
        assertThat(TestCluster.queryRows(connection, sql))
            .as(sql)
            .isEqualTo(TestCluster.queryRows(unpruned, sql));
      }
      assertThat(countRowsRead(cluster, filtered.formatted("count(*) >= 4")))
          .as("a sample and two passes")
          .isBetween(2L * ROW_COUNT + 1, 3L * ROW_COUNT - 1);
      assertThat(
              countRowsRead(
                  cluster, "SELECT id, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 5"))
          .as("two passes and no fallback")
          .isEqualTo(2 * ROW_COUNT);
    }
  }

  /**
   * Each day is a source of its own, with weights that drift, change sign, overflow or are NULL.
   */
  @Test
  void truncatedTopGroupsEqualFullAggregation() throws Exception {
    try (TestCluster cluster = TestCluster.startWithSingleMember(3, 1);
        Connection connection = cluster.connect();
        Connection unpruned = cluster.connect()) {
      cluster.executeSql(
          "CREATE TABLE d (time timestamp, steady text, drifting int, amount numeric(10, 2), huge bigint, sparse int, serial int) WITH (time_column = 'time')");
      cluster.executeSql(
          "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', time), drifting, count(*), sum(amount) FROM d GROUP BY 1, 2");
      cluster.copyCsv("d", generateDriftingCsv());
      TestCluster.executeSql(unpruned, "SET skipline.pruning = off");
      for (String aggregate :
          List.of(
              "count(*)",
              "count(sparse)",
              "count(DISTINCT amount)",
              "count(DISTINCT time) FILTER (WHERE amount > 3)",
              "count(DISTINCT serial)",
              "count(DISTINCT serial % 5000)",
              "count(sparse), count(DISTINCT serial)",
              "sum(amount)",
              "sum(-amount)",
              "sum(huge)",
              "sum(sparse)")) {
        for (String key : List.of("steady", "drifting", "drifting + 1")) {
          for (String ending : List.of("NULLS FIRST, 1 LIMIT 3", "NULLS LAST, 1 LIMIT 60")) {
            String sql =
                "SELECT %s, %s, avg(amount) FROM d GROUP BY 1 ORDER BY 2 DESC %s"
                    .formatted(key, aggregate, ending);
            assertThat(TestCluster.queryRows(connection, sql))
                .as(sql)
                .isEqualTo(TestCluster.queryRows(unpruned, sql));
          }
        }
      }
      String template = "SELECT %s, count(*), max(huge) FROM d GROUP BY 1 ORDER BY 2 DESC LIMIT 20";
      assertThat(countRowsRead(cluster, template.formatted("steady"))).isEqualTo(ROW_COUNT);
      assertThat(cluster.queryRows("SELECT max(bounded_top_groups) FROM system.queries"))
          .containsExactly("1");
      assertThat(countRowsRead(cluster, template.formatted("drifting")))
          .as("candidates that a day has omitted are read again")
          .isBetween(ROW_COUNT + 1L, 2L * ROW_COUNT);
      String counted =
          "SELECT steady, count(*), sum(amount) FROM d GROUP BY 1 HAVING %s ORDER BY 2 DESC, 1 LIMIT 20";
      for (String condition :
          List.of(
              "count(*) >= 5",
              "3000 < count(*)",
              "count(*) BETWEEN 5 AND 3000",
              "count(*) <> 7",
              "count(amount) > 3000")) {
        String sql = counted.formatted(condition);
        assertThat(TestCluster.queryRows(connection, sql))
            .as(sql)
            .isEqualTo(TestCluster.queryRows(unpruned, sql));
      }
      assertThat(
              cluster.queryRows(
                  "SELECT max(bounded_top_groups) FROM system.queries WHERE query = '%s'"
                      .formatted(counted.formatted("3000 < count(*)"))))
          .as("a minimum count is applied to truncated partials")
          .containsExactly("1");
      String distinct =
          "SELECT drifting, count(DISTINCT serial) FROM d GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 7";
      assertThat(TestCluster.queryRows(connection, distinct))
          .isEqualTo(TestCluster.queryRows(unpruned, distinct));
      assertThat(
              cluster.queryRows(
                  "SELECT projections FROM system.queries WHERE bounded_top_groups > 0 AND query = '"
                      + distinct
                      + "'"))
          .as("the row counts of the rollup bound the distinct counts")
          .containsExactly("daily");
    }
  }

  @Test
  void topGroupsOfASmallSeriesTakeOneScan() throws Exception {
    try (TestCluster cluster = TestCluster.startWithSingleMember(3, 1)) {
      cluster.executeSql("CREATE TABLE s (time timestamp, code int) WITH (time_column = 'time')");
      Random random = new Random(1);
      StringBuilder csv = new StringBuilder();
      for (int row = 0; row < ROW_COUNT; row++) {
        csv.append(
            "2026-01-0%d 12:00,%d\n"
                .formatted(1 + row % 4, (int) Math.pow(1800, random.nextDouble())));
      }
      cluster.copyCsv("s", csv.toString());

      assertThat(
              countRowsRead(
                  cluster,
                  "SELECT date_trunc('day', time), code, count(*) FROM s GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5"))
          .isEqualTo(ROW_COUNT);
    }
  }

  static long countRowsRead(TestCluster cluster, String sql) throws Exception {
    String plan = cluster.queryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql).getFirst();
    return Long.parseLong(plan.replaceFirst("(?s).*?\"rows_read\" ?: ?(\\d+).*", "$1"));
  }

  /** Keys are Zipf-distributed. One {@code drifting} key in five changes its rank every day. */
  private static String generateDriftingCsv() {
    Random random = new Random(1);
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < ROW_COUNT; row++) {
      int day = 1 + row % 4;
      int rank = (int) Math.pow(20_000, random.nextDouble());
      csv.append(
              String.join(
                  ",",
                  "2026-01-0" + day,
                  rank == 2 ? "" : "name" + rank,
                  rank == 3 && day > 1
                      ? ""
                      : Integer.toString(rank % 5 == 0 ? (rank + 5000 * day) % 20_000 : rank),
                  Integer.toString(rank % 7 == day ? -40 : random.nextInt(20)),
                  Long.toString(rank % 900 == 17 ? random.nextLong() : 1000),
                  rank % 11 == day && rank < 30 ? "" : "7",
                  Integer.toString(row)))
          .append('\n');
    }
    return csv.toString();
  }

  /** One row in ten has one of 500 frequent keys, one of which is NULL. */
  private static String generateCsv(int seed) {
    Random random = new Random(seed);
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < ROW_COUNT / 2; row++) {
      int id = random.nextInt(row % 10 == 0 ? 1 + random.nextInt(500) : 1_000_000);
      csv.append(
              String.join(
                  ",",
                  id == 0 ? "," : id + ",name" + id,
                  BigDecimal.valueOf(random.nextInt(-3000, 5000), 2).toString(),
                  Long.toString(random.nextLong()),
                  row % 30_000 == 1 ? "" : "7",
                  Integer.toString(random.nextInt(3))))
          .append('\n');
    }
    return csv.toString();
  }
}
