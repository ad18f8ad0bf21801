package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.Connection;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Compares the two-pass plan for top-N groups with the full aggregation that pruning off selects.
 */
class TopGroupsTest {
  private static final int ROW_COUNT = 300_000;

  @Test
  void boundedTopGroupsEqualFullAggregation() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1);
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
      assertThat(
              cluster
                  .queryRows(
                      "EXPLAIN (ANALYZE, FORMAT JSON) SELECT id, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 5")
                  .getFirst())
          .as("two passes and no fallback")
          .containsPattern("\"rows_read\" ?: ?" + 2 * ROW_COUNT + "\\b");
    }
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
