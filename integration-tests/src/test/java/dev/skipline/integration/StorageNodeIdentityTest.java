package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.generateCsv;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.cli.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A storage node is its directory, whatever address or process that directory appears under. */
@Execution(ExecutionMode.CONCURRENT)
class StorageNodeIdentityTest {
  private static final String ROWS = generateCsv(1000, row -> row);
  private static final String SUM_SQL = "SELECT count(*), sum(v) FROM t WHERE v % 1000 >= 0";

  @Test
  void loadIsNotAcknowledgedWithFilesOnNodesThatSwappedAddresses() throws Exception {
    try (TestCluster cluster = TestCluster.start(6, 1);
        Connection connection = cluster.connect()) {
      StorageFaults faults = new StorageFaults(cluster);
      cluster.executeSql("CREATE TABLE t (v bigint)");
      CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN");
      byte[] bytes = ROWS.getBytes(UTF_8);
      copy.writeToCopy(bytes, 0, bytes.length);
      copy.flushCopy();
      for (int index = 1; index <= 3; index++) {
        String[] pair = {"storage-" + index, "storage-" + (index + 3)};
        cluster.killNodes(pair);
        Path first = cluster.getDataDirectory(pair[0]);
        Path moved = Files.move(first, first.resolveSibling("moved"));
        Files.move(cluster.getDataDirectory(pair[1]), first);
        Files.move(moved, cluster.getDataDirectory(pair[1]));
        cluster.startNodes(pair);
      }

      copy.endCopy();

      assertThat(faults.queryUncached(SUM_SQL)).isEqualTo("1000|499500");
      String segment = faults.queryUncached("SELECT segment_id FROM system.segments");
      for (String replica : cluster.queryRows("SELECT unnest(replicas) FROM system.segments")) {
        assertThat(faults.listHolders(segment)).map(faults::readStorageNodeId).contains(replica);
      }
    }
  }

  @Test
  void wholeClusterRestartsWithStorageNodesAtNewAddresses() throws Exception {
    try (TestCluster cluster = TestCluster.configure(6, 1, List.of(), List.of())) {
      StorageFaults faults = new StorageFaults(cluster);
      LocalCluster nodes = cluster.getLocalCluster();
      nodes.startNodes(
          nodes.listNodes().stream().filter(node -> !node.id().matches("storage-[456]")).toList());
      cluster.executeSql("CREATE TABLE t (v bigint)");
      faults.loadRows("t", "a", ROWS);
      cluster.killAllNodes();
      for (int index = 1; index <= 3; index++) {
        Files.move(
            cluster.getDataDirectory("storage-" + index),
            cluster.getDataDirectory("storage-" + (index + 3)));
      }

      nodes.startNodes(
          nodes.listNodes().stream().filter(node -> !node.id().matches("storage-[123]")).toList());

      assertThat(faults.queryUncached(SUM_SQL)).isEqualTo("1000|499500");
    }
  }

  @Test
  void copyOfRunningNodeAndRemovedNodeAreNotReady() throws Exception {
    try (TestCluster cluster = TestCluster.configure(4, 1, List.of(), List.of())) {
      StorageFaults faults = new StorageFaults(cluster);
      LocalCluster nodes = cluster.getLocalCluster();
      nodes.startNodes(
          nodes.listNodes().stream().filter(node -> !node.id().equals("storage-4")).toList());
      String addressSql =
          "SELECT address FROM system.nodes WHERE storage_node_id = "
              + faults.readStorageNodeId("storage-1");
      List<String> address = cluster.queryRows(addressSql);
      cluster.pauseNode("storage-1");
      CommandResult.run(
              "cp",
              "-a",
              cluster.getDataDirectory("storage-1").toString(),
              cluster.getDataDirectory("storage-4").toString())
          .assertSuccess();
      cluster.resumeNode("storage-1");

      nodes.launchNode(nodes.getNode("storage-4"));
      waitUntil(
          "the copy is refused or ready",
          () ->
              faults.readLog("storage-4").contains("identity is refused")
                  || nodes.hasStarted(nodes.getNode("storage-4")));
      assertThat(cluster.queryRows(addressSql)).isEqualTo(address);
      assertThat(faults.readLog("storage-1")).contains("has a copy of this node's data directory");

      cluster.killNodes("storage-1");
      cluster.waitUntilResult("SELECT count(*) FROM system.nodes WHERE state = 'down'", "1");
      cluster.startNodes("storage-1");
      assertThat(cluster.queryRows(addressSql))
          .as("the copy does not take over while the original restarts")
          .isEqualTo(address);
      assertThat(faults.fetchReadinessStatus("storage-4")).isEqualTo(503);
      assertThat(faults.fetchReadinessStatus("storage-1")).isEqualTo(200);

      faults.restartWithEmptyDisks("storage-4");
      assertThat(faults.fetchReadinessStatus("storage-4")).isEqualTo(200);
      faults.runAdmin("drain", faults.readStorageNodeId("storage-4"));
      waitUntil(
          "the removed node is not ready", () -> faults.fetchReadinessStatus("storage-4") == 503);
    }
  }

  @Test
  void nodesWithoutTheirVolumesTakeNoLoads() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1)) {
      StorageFaults faults = new StorageFaults(cluster);
      String[] nodeIds = faults.listNodes();
      cluster.executeSql("CREATE TABLE t (v bigint)");
      faults.loadRows("t", "a", ROWS);
      cluster.killNodes(nodeIds);
      for (String nodeId : nodeIds) {
        Files.move(cluster.getDataDirectory(nodeId), getVolume(cluster, nodeId));
      }

      for (int start = 0; start < 2; start++) {
        cluster.startNodes(nodeIds);
        cluster.waitUntilResult("SELECT unavailable_file_count FROM system.replication", "2");
        assertThatThrownBy(() -> faults.loadRows("t", "b", ROWS))
            .isInstanceOfSatisfying(
                SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("58000"))
            .hasMessageContaining("accept-disks");
        assertThat(faults.fetchReadinessStatus("storage-1")).isEqualTo(503);
        cluster.killNodes(nodeIds);
      }

      for (String nodeId : nodeIds) {
        TestCluster.deleteRecursively(cluster.getDataDirectory(nodeId));
        Files.move(getVolume(cluster, nodeId), cluster.getDataDirectory(nodeId));
      }
      cluster.startNodes(nodeIds);
      faults.loadRows("t", "b", ROWS);
      assertThat(faults.queryUncached(SUM_SQL)).isEqualTo("2000|999000");

      // A minority of empty disks needs no operator.
      faults.restartWithEmptyDisks("storage-1", "storage-2");
      faults.waitUntilHealed();
      faults.loadRows("t", "c", ROWS);
      assertThat(faults.queryUncached(SUM_SQL)).isEqualTo("3000|1498500");
    }
  }

  @Test
  void returningNodeRestoresTheLastCopyInsteadOfDeletingIt() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      StorageFaults faults = new StorageFaults(cluster);
      cluster.executeSql("CREATE TABLE t (v bigint)");
      faults.loadRows("t", "a", ROWS);
      String segment = faults.queryUncached("SELECT segment_id FROM system.segments");
      String manifest = faults.queryUncached("SELECT part_id FROM system.parts");
      String absent =
          faults.listHolders(segment).stream()
              .filter(faults.listHolders(manifest)::contains)
              .findFirst()
              .orElseThrow();
      cluster.killNodes(absent);
      cluster.waitUntilResult("SELECT stored_bytes FROM system.nodes WHERE state = 'down'", "0");
      faults.restartWithEmptyDisks(
          Stream.of(faults.listNodes()).filter(id -> !id.equals(absent)).toArray(String[]::new));
      cluster.waitUntilResult("SELECT unavailable_file_count FROM system.replication", "2");

      cluster.startNodes(absent);

      waitUntil("the segment is copied or deleted", () -> faults.listHolders(segment).size() != 1);
      assertThat(faults.listHolders(segment)).hasSizeGreaterThan(1);
      cluster.waitUntilResult("SELECT under_replicated_file_count FROM system.replication", "0");
      assertThat(faults.queryUncached(SUM_SQL)).isEqualTo("1000|499500");
    }
  }

  @Test
  void indexBuildWaitsWhileNoNodeIsWritable() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      StorageFaults faults = new StorageFaults(cluster);
      cluster.executeSql("CREATE TABLE t (v bigint)");
      faults.loadRows("t", "a", generateCsv(400_000, row -> row));
      cluster.killNodes(faults.listNodes());
      for (String nodeId : faults.listNodes()) {
        Files.createDirectory(cluster.getDataDirectory(nodeId).resolve("new-disk"));
      }
      cluster.startNodes(faults.listNodes());

      Future<?> build =
          threads.submit(() -> {
            cluster.executeSql("CREATE INDEX by_v ON t (v)");
            return null;
          });
      assertThatThrownBy(() -> build.get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      faults.runAdmin("accept-disks", "1", "2", "3");
      build.get();
      assertThat(
              cluster.queryRows(
                  "SELECT sum(row_count) FROM system.parts WHERE projection_name = 'by_v'"))
          .containsExactly("400000");
    }
  }

  private static Path getVolume(TestCluster cluster, String nodeId) {
    return cluster.getDataDirectory(nodeId).resolveSibling(nodeId + "-volume");
  }
}
