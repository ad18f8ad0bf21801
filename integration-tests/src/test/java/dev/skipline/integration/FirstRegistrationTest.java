package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.local.LocalCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class FirstRegistrationTest {
  @Test
  void newNodesWhoseRegistrationTimedOutTakeFiles() throws Exception {
    try (TestCluster cluster = TestCluster.configure(4, 1, List.of(), List.of())) {
      StorageFaults faults = new StorageFaults(cluster);
      LocalCluster nodes = cluster.getLocalCluster();
      String[] newNodes = {"storage-2", "storage-3", "storage-4"};
      nodes.startNodes(
          nodes.listNodes().stream().filter(node -> !node.id().matches("storage-[234]")).toList());
      cluster.executeSql("CREATE TABLE t (v bigint)");
      // Without the only marker holder and one member, no registration is acknowledged.
      CatalogFaults catalog = new CatalogFaults(cluster);
      cluster.killNodes("storage-1", catalog.listMembersByRole().getLast());
      catalog.launchNodes(newNodes);
      for (String nodeId : newNodes) {
        waitUntil(
            "the registration of " + nodeId + " times out",
            () -> faults.readLog(nodeId).contains("may or may not have been committed"));
      }

      cluster.startAllNodes();
      assertThat(cluster.queryRows("SELECT state FROM system.nodes WHERE role = 'storage'"))
          .doesNotContain("new_disk");
    }
  }
}
