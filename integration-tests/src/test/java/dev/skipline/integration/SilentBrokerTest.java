package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.local.LocalCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentBrokerTest {
  private static final List<String> STORAGE_NODES = List.of("storage-1", "storage-2", "storage-3");

  @Test
  void loadLeavesABrokerThatStopsResponding(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 2)) {
      cluster.executeSql("CREATE TABLE silent (id integer)");
      LocalCluster local = cluster.getLocalCluster();
      String otherAddress = URI.create(local.getUrl(local.getNode("broker-2"))).getAuthority();
      String url = cluster.getUrl().replace("@", otherAddress.replaceFirst(".*@", "@") + ",");
      String file = Files.writeString(directory.resolve("a.csv"), "id\n1\n").toString();
      FutureTask<CommandResult> load =
          new FutureTask<>(
              () -> CommandResult.runSkipline("load", "--url", url, "--table=silent", file));
      // Paused storage nodes keep the load waiting on broker-2.
      for (String node : STORAGE_NODES) {
        cluster.pauseNode(node);
      }
      Thread.startVirtualThread(load);
      cluster.waitUntilRowContains("SELECT query FROM system.queries", "FROM STDIN");
      cluster.pauseNode("broker-2");
      for (String node : STORAGE_NODES) {
        cluster.resumeNode(node);
      }
      try {
        load.get().assertSuccess();
      } finally {
        cluster.resumeNode("broker-2");
      }
      assertThat(load.get().errors()).contains("Retrying");
      assertThat(cluster.queryRows("SELECT id FROM silent")).containsExactly("1");
    }
  }
}
