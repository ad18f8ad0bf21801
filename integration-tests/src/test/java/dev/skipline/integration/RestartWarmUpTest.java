package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartWarmUpTest {
  private static final List<String> NODE_IDS = List.of("broker-1", "storage-1");

  @Test
  void restartedNodesReplayRecentQueriesWithoutListingThem() throws Exception {
    List<String> options = List.of("broker:--warm-up-seconds=3", "storage:--warm-up-seconds=3");
    try (TestCluster cluster = TestCluster.start(1, 1, List.of(), options)) {
      cluster.executeSql("CREATE TABLE numbers (id int)");
      cluster.copyCsv("numbers", "1\n2\n300\n");
      try (Connection connection = cluster.connect()) {
        TestCluster.executeSql(connection, "SET skipline.cache = off");
        // Nodes take a sample every 50 ms at most, and need 200.
        for (int index = 0; index < 240; index++) {
          TestCluster.queryRows(connection, "SELECT id FROM numbers WHERE id % 1000 > " + index);
          Thread.sleep(51);
        }
      }
      cluster.getLocalCluster().stopNodes(cluster.getLocalCluster().listNodes());
      cluster.startAllNodes();

      for (String nodeId : NODE_IDS) {
        assertThat(
                Files.readString(
                    cluster
                        .getLocalCluster()
                        .getLogFile(cluster.getLocalCluster().getNode(nodeId))))
            .containsPattern("Warmed up in \\d+ ms: [1-9]\\d* of");
      }
      assertThat(cluster.queryRows("SELECT query FROM system.queries WHERE state <> 'running'"))
          .noneMatch(query -> query.contains("numbers"));
    }
  }
}
