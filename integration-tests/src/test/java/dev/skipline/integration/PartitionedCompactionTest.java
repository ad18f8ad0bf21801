package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three storage nodes and its peers cannot resolve each other's names. */
class PartitionedCompactionTest {
  @TempDir Path directory;

  @Test
  void brokerRelaysCompaction() throws Exception {
    List<String> jvmOptions =
        List.of(
            createHostsOption("isolated.test peer.test"),
            "storage-1:" + createHostsOption("isolated.test"),
            "storage-2:" + createHostsOption("peer.test"),
            "storage-3:" + createHostsOption("peer.test"));
    List<String> serverOptions =
        List.of(
            "storage-1:--advertised-host=isolated.test",
            "storage-2:--advertised-host=peer.test",
            "storage-3:--advertised-host=peer.test");
    try (TestCluster cluster = TestCluster.start(3, 1, jvmOptions, serverOptions)) {
      cluster.executeSql("CREATE TABLE numbers (n int)");
      cluster.copyCsv("numbers", "1\n");
      cluster.copyCsv("numbers", "2\n");
      // Before the merge is due, the nodes forget the relays of the loads.
      String[] storageIds = new StorageFaults(cluster).listNodes();
      cluster.killNodes(storageIds);
      cluster.startNodes(storageIds);

      cluster.waitUntilResult("SELECT count(*) FROM system.parts", "1");
      assertThat(cluster.queryRows("SELECT n FROM numbers ORDER BY n")).containsExactly("1", "2");
    }
  }

  private String createHostsOption(String hostNames) throws Exception {
    Path file = Files.createTempFile(directory, "hosts", "");
    return "-Djdk.net.hosts.file="
        + Files.writeString(file, "127.0.0.1 localhost " + hostNames + "\n");
  }
}
