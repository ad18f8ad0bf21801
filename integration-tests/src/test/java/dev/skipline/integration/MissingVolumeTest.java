package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.generateCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Mounting needs privileges, so a data directory is a link. Its target is deeper in the file system
 * while the volume is missing, as a directory under a mount point is.
 */
class MissingVolumeTest {
  private static final String ROWS = generateCsv(1000, row -> row);
  private static final String SUM_SQL = "SELECT count(*), sum(v) FROM t WHERE v % 1000 >= 0";

  @Test
  void volumeThatGoesMissingAloneTakesNoLoads() throws Exception {
    try (TestCluster cluster = TestCluster.configure(3, 1, List.of(), List.of())) {
      StorageFaults faults = new StorageFaults(cluster);
      Path volumes = cluster.getLocalCluster().getDirectory().resolve("volumes");
      Path mountPoints = volumes.resolve("mnt");
      for (String nodeId : faults.listNodes()) {
        linkDirectory(cluster, nodeId, volumes);
      }
      cluster.startAllNodes();
      cluster.executeSql("CREATE TABLE t (v bigint)");
      faults.loadRows("t", "a", ROWS);

      // A replaced volume needs no operator.
      cluster.killNodes("storage-2");
      TestCluster.deleteRecursively(volumes.resolve("storage-2"));
      restartIn(cluster, "storage-2", volumes);
      faults.waitUntilHealed();

      for (int start = 0; start < 2; start++) {
        restartIn(cluster, "storage-1", mountPoints);
        cluster.waitUntilResult("SELECT under_replicated_file_count FROM system.replication", "0");
        // The leader would accept the disk within about 2 s.
        Thread.sleep(5000);
        assertThatThrownBy(() -> faults.loadRows("t", "b", ROWS))
            .isInstanceOf(SQLException.class)
            .hasMessageContaining("accept-disks");
      }

      restartIn(cluster, "storage-1", volumes);
      faults.loadRows("t", "b", ROWS);
      restartIn(cluster, "storage-1", mountPoints);
      faults.runAdmin("accept-disks", faults.readStorageNodeId("storage-1"));
      faults.loadRows("t", "c", ROWS);
      assertThat(faults.queryUncached(SUM_SQL)).isEqualTo("3000|1498500");
    }
  }

  private static void restartIn(TestCluster cluster, String nodeId, Path parent) throws Exception {
    cluster.killNodes(nodeId);
    linkDirectory(cluster, nodeId, parent);
    cluster.startNodes(nodeId);
  }

  private static void linkDirectory(TestCluster cluster, String nodeId, Path parent)
      throws IOException {
    Path link = cluster.getDataDirectory(nodeId);
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, Files.createDirectories(parent.resolve(nodeId)));
  }
}
