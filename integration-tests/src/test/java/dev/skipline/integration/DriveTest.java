package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.generateCsv;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Storage nodes whose drives lose their files or become read-only while the nodes run. */
@Execution(ExecutionMode.CONCURRENT)
class DriveTest {
  @Test
  void loadIsNotAcknowledgedShortOfTheCopiesOnLostDrives() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1);
        Connection connection = cluster.connect()) {
      StorageFaults faults = new StorageFaults(cluster);
      cluster.executeSql("CREATE TABLE t (v bigint)");
      connection.setAutoCommit(false);
      TestCluster.copyCsv(connection, "t", generateCsv(1000, row -> row));

      // The write is open, so repair does not know its files.
      for (String nodeId : List.of("storage-1", "storage-2")) {
        Path fileDirectory = cluster.getDataDirectory(nodeId).resolve("files");
        TestCluster.deleteRecursively(fileDirectory);
        waitUntil(
            "the drive has failed", () -> faults.readLog(nodeId).contains("is out of service"));
        Files.createDirectory(fileDirectory);
        waitUntil(
            "the drive is empty and in service",
            () -> faults.readLog(nodeId).contains("is in service again"));
      }
      cluster.waitUntilResult(
          "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "3");
      faults.waitUntilHealed();

      try {
        connection.commit();
      } catch (SQLException refusal) {
        assertThat(faults.queryUncached("SELECT count(*) FROM t")).isEqualTo("0");
        faults.loadRows("t", "again", generateCsv(1000, row -> row));
      }
      String segment = faults.queryUncached("SELECT segment_id FROM system.segments");
      assertThat(faults.listHolders(segment)).hasSize(3);
    }
  }

  @Test
  void filesOfAFailedDriveAreLostOnlyOnceItsNodeIsDrained() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1)) {
      StorageFaults faults = new StorageFaults(cluster);
      faults.runAdmin("set-replicas", "1");
      cluster.executeSql("CREATE TABLE t AS SELECT 1 AS v");
      String nodeId = faults.queryUncached("SELECT replicas[1] FROM system.segments");
      String node =
          faults.readStorageNodeId("storage-1").equals(nodeId) ? "storage-1" : "storage-2";
      Path files = cluster.getDataDirectory(node).resolve("files");
      Path detached = files.resolveSibling("detached");
      String stateSql = "SELECT state FROM system.missing_files WHERE holds_rows";

      // The first query usually precedes the probe that notices the failure.
      Files.move(files, detached);
      assertThat(faults.queryUncached(stateSql)).isEqualTo("unreachable");
      waitUntil("the drive has failed", () -> faults.readLog(node).contains("is out of service"));
      assertThat(faults.queryUncached(stateSql)).isEqualTo("unreachable");
      assertThatThrownBy(() -> cluster.executeSql("ALTER TABLE t DISCARD LOST FILES"))
          .hasFieldOrPropertyWithValue("SQLState", "58000");

      Files.move(detached, files);
      cluster.waitUntilResult("SELECT count(*) FROM system.missing_files", "0");
      Files.move(files, detached);
      faults.runAdmin("drain", nodeId);
      cluster.waitUntilResult(stateSql, "lost");
    }
  }

  @Test
  void runningNodeRefusesVolumeWithoutItsIdentity() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      StorageFaults faults = new StorageFaults(cluster);
      Path directory = cluster.getDataDirectory("storage-1");
      Path original = Files.move(directory, directory.resolveSibling("original"));
      Files.createDirectories(directory.resolve("files"));
      waitUntil(
          "the node has examined the volume",
          () ->
              faults
                  .readLog("storage-1")
                  .matches("(?s).*(lacks this node's identity|in service again).*"));
      assertThat(faults.readLog("storage-1")).doesNotContain("in service again");
      Files.move(directory, directory.resolveSibling("replacement"));
      Files.move(original, directory);
      waitUntil(
          "the drive is in service",
          () -> faults.readLog("storage-1").contains("in service again"));
    }
  }

  @Test
  void recreatesMarkerDirectoryOnCopyOfItsVolume() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      Path directory = cluster.getDataDirectory("storage-1");
      Path original = Files.move(directory, directory.resolveSibling("original"));
      Files.move(original.resolve("markers"), directory.resolveSibling("original-markers"));
      Path copy = Files.createDirectory(directory.resolveSibling("copy"));
      Files.createDirectory(copy.resolve("files"));
      Files.copy(original.resolve("identity.properties"), copy.resolve("identity.properties"));
      Files.move(copy, directory);
      waitUntil("markers is recreated", () -> Files.isDirectory(directory.resolve("markers")));
    }
  }

  @Test
  void readOnlyNodeIsEmptiedWhileTheClusterServes() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      StorageFaults faults = new StorageFaults(cluster);
      cluster.executeSql("CREATE TABLE t (day timestamp, v text) WITH (time_column = 'day')");
      cluster.copyCsv(
          "t", generateCsv(28_000, row -> LocalDate.of(2026, 1, 1 + row % 28) + "," + row));
      String nodeSql =
          "FROM system.nodes WHERE storage_node_id = " + faults.readStorageNodeId("storage-1");
      assertThat(faults.queryUncached("SELECT stored_bytes > 0 " + nodeSql)).isEqualTo("t");

      try (Traffic traffic = new Traffic(cluster::connect)) {
        traffic.awaitProgress(2);
        makeReadOnly(cluster.getDataDirectory("storage-1"));
        cluster.waitUntilResult("SELECT state, stored_bytes " + nodeSql, "drive_failed|0");
        traffic.awaitProgress(2);
      }

      faults.waitUntilHealed();
      cluster.killNodes("storage-1", "storage-2", "storage-3");
      assertThat(faults.queryUncached("SELECT count(*) FROM t WHERE v LIKE '%_'"))
          .isEqualTo("28000");
    }
  }

  /** Remounting needs privileges and root ignores permissions, so a file blocks the directory. */
  private static void makeReadOnly(Path drive) throws IOException {
    Files.move(drive.resolve("temporary"), drive.resolve("former-temporary"));
    Files.createFile(drive.resolve("temporary"));
  }
}
