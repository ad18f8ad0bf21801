package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyedGroupingFaultTest {
  private static final String SQL =
      "SELECT count(*), sum(total * total) FROM (SELECT account, sum(seconds) AS total FROM calls GROUP BY 1) AS accounts";

  @Test
  void anotherReplicaGroupsTheBucketsOfAPausedOrKilledNode() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1);
        var connection = cluster.connect()) {
      cluster.executeSql(
          "CREATE TABLE calls (at timestamp, account bigint, seconds int) WITH (time_column = 'at')");
      Random random = new Random(1);
      StringBuilder csv = new StringBuilder();
      for (int row = 0; row < 300_000; row++) {
        csv.append("2026-01-01,%d,%d\n".formatted(random.nextInt(90_000), random.nextInt(100)));
      }
      cluster.copyCsv("calls", csv.toString());
      TestCluster.executeSql(connection, "SET skipline.cache = off");
      List<String> expected = TestCluster.queryRows(connection, SQL);
      cluster.executeSql("CREATE INDEX by_account ON calls (account) INCLUDE (seconds)");
      assertThat(TestCluster.queryRows(connection, SQL)).isEqualTo(expected);

      cluster.pauseNode("storage-2");
      assertThat(TestCluster.queryRows(connection, SQL)).isEqualTo(expected);
      cluster.resumeNode("storage-2");
      cluster.killNodes("storage-1");
      assertThat(TestCluster.queryRows(connection, SQL)).isEqualTo(expected);

      assertThat(
              TestCluster.queryRows(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + SQL).getFirst())
          .contains("by_account");
    }
  }
}
