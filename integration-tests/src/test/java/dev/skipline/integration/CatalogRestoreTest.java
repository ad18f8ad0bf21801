package dev.skipline.integration;

import static dev.skipline.integration.CatalogFaults.MEMBERS;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Restores that must lose nothing or be refused, on real processes. */
class CatalogRestoreTest {
  private static final String REFUSAL = "cannot restore without data loss";

  @TempDir Path directory;

  @Test
  void memberDiskFromBeforeTheRestoreIsSuperseded() throws Exception {
    try (CatalogFaults faults = CatalogFaults.startCluster(3)) {
      TestCluster cluster = faults.cluster();
      for (int load = 0; load < 8; load++) {
        faults.loadNumber(1);
      }
      for (String member : MEMBERS) {
        faults.copyDisk(member);
      }
      faults.emptyDisks(MEMBERS);
      cluster.startNodes(MEMBERS);
      faults.restoreCatalog(8);
      faults.loadNumber(20);

      String follower = faults.listMembersByRole().getLast();
      faults.rollBackDisk(follower);
      cluster.startNodes(follower);
      assertThat(cluster.getDataDirectory(follower).resolve("raft-superseded")).isDirectory();
      cluster.killNodes(faults.listMembersByRole().getFirst());
      faults.assertSum(28);
    }
  }

  @Test
  void allDisksFromBeforeTheRestoreNeedAnotherRestore() throws Exception {
    try (CatalogFaults faults = CatalogFaults.startCluster(3)) {
      TestCluster cluster = faults.cluster();
      faults.loadNumber(1);
      for (String member : MEMBERS) {
        faults.copyDisk(member);
      }
      faults.emptyDisks(MEMBERS);
      cluster.startNodes(MEMBERS);
      faults.restoreCatalog(1);
      faults.loadNumber(20);

      cluster.killNodes(MEMBERS);
      for (String member : MEMBERS) {
        faults.rollBackDisk(member);
      }
      cluster.startNodes(MEMBERS);
      assertThatThrownBy(() -> cluster.queryRows("SELECT count(*) FROM numbers"))
          .hasMessageContainingAll("joined the restored catalog", "skipline admin restore");

      faults.restoreCatalog(2);
      faults.loadNumber(300);
      faults.assertSum(321);
    }
  }

  @Test
  void formerHoldersDoNotSufficeAndAnOldBackupDoes() throws Exception {
    try (CatalogFaults faults = CatalogFaults.startCluster(6)) {
      TestCluster cluster = faults.cluster();
      String backup = directory.resolve("backup").toString();
      faults.runAdmin("backup", backup).assertSuccess();
      List<String> current = new ArrayList<>(List.of(new StorageFaults(cluster).listNodes()));
      List<String> former = new ArrayList<>();
      for (String node : current) {
        if (former.size() < 3
            && !MoreFiles.listFiles(cluster.getDataDirectory(node).resolve("markers")).isEmpty()) {
          former.add(node);
        }
      }
      current.removeAll(former);
      cluster.killNodes(former.toArray(String[]::new));
      waitUntil(
          "three nodes are down",
          () -> faults.runAdmin("status").output().split(" down", -1).length == 4);
      faults.loadNumber(1);

      cluster.killNodes(current.toArray(String[]::new));
      faults.emptyDisks(MEMBERS);
      cluster.startNodes(MEMBERS);
      launchRefusedNodes(faults, former.toArray(String[]::new));
      assertThat(faults.runAdmin("restore").errors()).contains(REFUSAL);

      faults.launchNodes(current.toArray(String[]::new));
      faults.restoreCatalog(1, backup);
      cluster.startAllNodes();
      faults.assertSum(1);
    }
  }

  @Test
  void forcedRestoreFindsFilesOnANodeAddedAfterTheBackup() throws Exception {
    try (CatalogFaults faults =
        new CatalogFaults(TestCluster.configure(4, 1, List.of(), List.of()))) {
      TestCluster cluster = faults.cluster();
      cluster.startNodes(
          "catalog-1", "catalog-2", "catalog-3", "storage-1", "storage-2", "storage-3", "broker-1");
      cluster.executeSql("CREATE TABLE numbers (n integer)");
      faults.loadNumber(1);
      String backup = directory.resolve("backup").toString();
      faults.runAdmin("backup", backup).assertSuccess();
      cluster.startNodes("storage-4");
      faults.runAdmin("drain", "1").assertSuccess();
      cluster.waitUntilResult("SELECT count(*) FROM system.nodes WHERE storage_node_id = 1", "0");

      cluster.killAllNodes();
      faults.emptyDisks(MEMBERS);
      cluster.startNodes(MEMBERS);
      faults.runAdmin("restore", "--accept-data-loss", backup).assertSuccess();
      cluster.startNodes("storage-4", "broker-1");
      waitUntil(
          "the replicas on storage-4 are readable",
          () -> {
            try {
              return cluster
                  .queryRows("SELECT sum(n) FROM numbers WHERE n % 2 = 1")
                  .equals(List.of("1"));
            } catch (SQLException _) {
              return false;
            }
          });
    }
  }

  @Test
  void emptyNodesNeitherVoteNorDefeatTheGuard() throws Exception {
    try (CatalogFaults faults = CatalogFaults.startCluster(3)) {
      TestCluster cluster = faults.cluster();
      String backup = directory.resolve("backup").toString();
      faults.runAdmin("backup", backup).assertSuccess();
      faults.loadNumber(1);
      cluster.killAllNodes();
      faults.emptyDisks("catalog-1", "catalog-2", "catalog-3", "storage-1");
      TestCluster.deleteRecursively(cluster.getDataDirectory("storage-2").resolve("markers"));

      // The empty node joins the empty catalog before any other node contacts it.
      cluster.startNodes("catalog-1", "catalog-2", "catalog-3", "storage-1");
      launchRefusedNodes(faults, "storage-2");
      assertThat(faults.runAdmin("restore", backup).errors()).contains(REFUSAL);

      launchRefusedNodes(faults, "storage-3");
      faults.restoreCatalog(1);
      cluster.startAllNodes();
      cluster.waitUntilResult(
          "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "3");
      faults.loadNumber(20);
      faults.assertSum(21);
    }
  }

  @Test
  void trialRestoreDoesNotReachTheOriginalCatalog() throws Exception {
    try (CatalogFaults faults = CatalogFaults.startCluster(4);
        CatalogFaults trial =
            new CatalogFaults(TestCluster.configure(1, 1, List.of(), List.of()))) {
      TestCluster cluster = faults.cluster();
      faults.loadNumber(1);
      String backup = directory.resolve("backup").toString();
      faults.runAdmin("backup", backup).assertSuccess();
      for (String file : List.of("secret", "password")) {
        Files.copy(
            cluster.getLocalCluster().getDirectory().resolve(file),
            trial.cluster().getLocalCluster().getDirectory().resolve(file),
            StandardCopyOption.REPLACE_EXISTING);
      }
      Path nodeDirectory = cluster.getDataDirectory("storage-1");
      Path trialNodeDirectory = trial.cluster().getDataDirectory("storage-1");
      cluster.killNodes("storage-1");
      trial.cluster().startNodes(MEMBERS);
      Files.deleteIfExists(trialNodeDirectory);
      Files.move(nodeDirectory, trialNodeDirectory);
      trial.runAdmin("restore", "--accept-data-loss", backup).assertSuccess();
      trial.cluster().startAllNodes();
      trial.cluster().executeSql("DROP TABLE numbers");
      trial.cluster().killAllNodes();

      Files.move(trialNodeDirectory, nodeDirectory);
      faults.launchNodes("storage-1");
      waitUntil("the node has contacted the catalog", () -> hasJoinedOrIsRefused(faults));
      cluster.killNodes(MEMBERS);
      cluster.startNodes(MEMBERS);
      faults.assertSum(1);
      faults.loadNumber(20);
      faults.waitUntilReadiness("storage-1", 503);
    }
  }

  private static boolean hasJoinedOrIsRefused(CatalogFaults faults) throws Exception {
    var local = faults.cluster().getLocalCluster();
    return local.hasStarted(local.getNode("storage-1")) || isRefused(faults, "storage-1");
  }

  /**
   * A load's second stream, its retry and a query all learn of the commit by reading the catalog.
   */
  @Test
  void commitIsInvisibleUntilItIsMarked() throws Exception {
    try (CatalogFaults faults = CatalogFaults.startCluster(3);
        Connection first = faults.cluster().connect();
        Connection second = faults.cluster().connect();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      TestCluster cluster = faults.cluster();
      List<Connection> streams = List.of(first, second);
      for (Connection stream : streams) {
        TestCluster.executeSql(stream, "SET skipline.load_id = 'a'; BEGIN");
        stream
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY numbers FROM STDIN (STREAM '"
                    + streams.indexOf(stream)
                    + "/2', STREAM_GROUP 'attempt')",
                new ByteArrayInputStream("1\n".getBytes(UTF_8)));
      }
      List<Future<?>> commits = new ArrayList<>();
      setMarkersBlocked(cluster, true);
      try {
        for (Connection stream : streams) {
          commits.add(
              executor.submit(() -> {
                TestCluster.executeSql(stream, "COMMIT");
                return null;
              }));
        }
        for (int attempt = 0; attempt < 25; attempt++) {
          assertThat(cluster.queryRows("SELECT count(*) FROM numbers")).containsExactly("0");
          Thread.sleep(200);
        }
        assertThat(commits).noneMatch(Future::isDone);
      } finally {
        setMarkersBlocked(cluster, false);
      }
      for (Future<?> commit : commits) {
        commit.get();
      }
      faults.assertSum(2);
    }
  }

  /** Puts a file in place of each marker directory, which a node cannot recreate then. */
  private static void setMarkersBlocked(TestCluster cluster, boolean isBlocked) throws Exception {
    for (String node : new StorageFaults(cluster).listNodes()) {
      Path markers = cluster.getDataDirectory(node).resolve("markers");
      Path movedMarkers = markers.resolveSibling("markers-moved");
      cluster.pauseNode(node);
      if (isBlocked) {
        Files.move(markers, movedMarkers);
        Files.createFile(markers);
      } else {
        Files.move(movedMarkers, markers, StandardCopyOption.REPLACE_EXISTING);
      }
      cluster.resumeNode(node);
    }
  }

  private static void launchRefusedNodes(CatalogFaults faults, String... nodeIds) throws Exception {
    faults.launchNodes(nodeIds);
    for (String nodeId : nodeIds) {
      waitUntil(nodeId + " has contacted the catalog", () -> isRefused(faults, nodeId));
    }
  }

  private static boolean isRefused(CatalogFaults faults, String nodeId) throws Exception {
    return new StorageFaults(faults.cluster()).readLog(nodeId).contains("not that of cluster");
  }
}
