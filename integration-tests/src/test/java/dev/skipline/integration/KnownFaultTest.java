package dev.skipline.integration;

import static dev.skipline.integration.KnownIssues.runSetup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Reproduces open bugs that need a fault. The final assertion of each test states the correct
 * behavior. Only storage-1 and storage-2 have {@link SyncFaults}.
 */
@Execution(ExecutionMode.SAME_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KnownFaultTest {
  private static TestCluster cluster;
  private static StorageFaults faults;
  private static SyncFaults diskFaults;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1);
    faults = new StorageFaults(cluster);
    diskFaults = new SyncFaults(cluster);
    diskFaults.restartWithLibrary("storage-1", "storage-2");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void waitUntilHealthy() throws Exception {
    waitUntilNodeCount("state = 'up'", 3);
    faults.waitUntilHealed();
  }

  /** Runs first, so that no other write has a directory. */
  @Test
  @Order(1)
  void directoryOfAbortedLoadIsDeletedAfterTransientFailure() throws Exception {
    cluster.executeSql("CREATE TABLE aborted (id integer)");
    Path writeDirectory;
    Path conflictingDirectory;
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "BEGIN; SET skipline.load_id = 'aborted'");
      KnownIssues.copyText(connection, "COPY aborted FROM STDIN (SHARD '0/2')", "1\n");
      writeDirectory = listWriteDirectories().getFirst();
      // The node renames the directory before it deletes it, and that fails for this target.
      conflictingDirectory = Path.of(writeDirectory + "-closed");
      Files.createDirectories(conflictingDirectory.resolve("entry"));
      TestCluster.executeSql(connection, "ROLLBACK");
    }
    String nodeId = writeDirectory.getParent().getParent().getFileName().toString();
    waitUntil(() -> faults.readLog(nodeId).contains("Cannot delete " + writeDirectory));
    TestCluster.deleteRecursively(conflictingDirectory);

    // Every later erasure waits for this directory.
    waitUntil(() -> !Files.exists(writeDirectory) && !Files.exists(conflictingDirectory));
  }

  @Test
  void repairCopiesReplacedFileOfOpenSnapshot() throws Exception {
    cluster.executeSql("CREATE TABLE replaced AS SELECT generate_series(1, 100) AS id");
    String segmentSql = "SELECT segment_id FROM system.segments WHERE table_name = 'replaced'";
    String fileId = cluster.queryRows(segmentSql).getFirst();
    try (Connection reader = cluster.connect()) {
      TestCluster.executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      TestCluster.executeSql(reader, "SELECT count(*) FROM replaced");
      cluster.executeSql("DELETE FROM replaced WHERE id = 1 WITH PURGE");
      waitUntil(() -> !cluster.queryRows(segmentSql).contains(fileId));

      faults.restartWithEmptyDisks("storage-3");
      waitUntilHealthy();
      assertThat(faults.listHolders(fileId)).hasSize(3);
    }
  }

  @Test
  void nodeWhoseReadsHangIsNotReady() throws Exception {
    cluster.executeSql(
        "CREATE TABLE hung_reads WITH (time_column = 'day') AS SELECT date '2026-01-01' + n AS day, n FROM generate_series(1, 40) AS n");
    try (var executor = Executors.newSingleThreadExecutor();
        var _ = diskFaults.stallReads("storage-1")) {
      var _ =
          executor.submit(() -> {
            // A build reads from a random subset of the nodes.
            while (!diskFaults.hasBlockedRead("storage-1")) {
              cluster.executeSql("CREATE INDEX by_n ON hung_reads (n)");
              cluster.executeSql("DROP INDEX by_n");
            }
            return null;
          });
      waitUntil(() -> diskFaults.hasBlockedRead("storage-1"));
      // A slow fsync on a busy machine also fails the check, but its message names a write.
      waitUntil(() -> fetchReadiness("storage-1").contains("hangs: reading"));
    }
  }

  @Test
  void waitingShardOutlastsRestartsOfAllStorageNodes() throws Exception {
    cluster.executeSql("CREATE TABLE waiting (id integer)");
    try (var executor = Executors.newSingleThreadExecutor();
        Connection first = cluster.connect();
        Connection second = cluster.connect()) {
      String beginning = "BEGIN; SET skipline.load_id = 'waiting'; SET statement_timeout = '3min'";
      TestCluster.executeSql(first, beginning);
      KnownIssues.copyText(first, "COPY waiting FROM STDIN (SHARD '0/2')", "1\n");
      var firstCommit =
          executor.submit(() -> {
            Shards.commitShard(first, "waiting");
            return null;
          });
      waitUntil(() -> cluster.queryRows(Shards.COUNT_WAITING_SQL).equals(List.of("1")));
      // The shard calls one more storage node each second.
      Thread.sleep(Duration.ofSeconds(3));
      cluster.killNodes("storage-1", "storage-2", "storage-3");
      cluster.startNodes("storage-1", "storage-2", "storage-3");
      waitUntilNodeCount("state = 'up'", 3);
      TestCluster.executeSql(second, beginning);
      KnownIssues.copyText(second, "COPY waiting FROM STDIN (SHARD '1/2')", "2\n");
      if (!firstCommit.isDone()) {
        Shards.commitShard(second, "waiting");
      }
      firstCommit.get();
    }
    assertThat(cluster.queryRows("TABLE waiting")).containsExactlyInAnyOrder("1", "2");
  }

  /** Runs last, because it removes a node. */
  @Test
  @Order(Integer.MAX_VALUE)
  void temporaryTableIsIndexedAfterDrainOfDeadNode() throws Exception {
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(
          connection,
          "CREATE TEMPORARY TABLE scratch WITH (time_column = 'day') AS SELECT date '2026-01-01' + id / 2 AS day, id FROM generate_series(0, 19) AS id");
      runSetup(() -> faults.runAdmin("set-replicas", "2"));
      cluster.killNodes("storage-3");
      waitUntilNodeCount("state = 'down'", 1);
      runSetup(() -> faults.runAdmin("drain", faults.readStorageNodeId("storage-3")));
      waitUntil(() -> KnownIssues.readCatalogState(cluster).nodes().size() == 2);
      TestCluster.executeSql(connection, "CREATE INDEX ON scratch (id)");
      TestCluster.executeSql(connection, "DELETE FROM scratch WHERE id % 2 = 0");
      assertThat(TestCluster.queryRows(connection, "SELECT count(*) FROM scratch"))
          .containsExactly("10");
    }
  }

  private static List<Path> listWriteDirectories() throws IOException {
    List<Path> directories = new ArrayList<>();
    for (String nodeId : faults.listNodes()) {
      directories.addAll(
          MoreFiles.listFiles(cluster.getDataDirectory(nodeId).resolve("temporary")));
    }
    directories.removeIf(path -> !path.getFileName().toString().startsWith("write-"));
    return directories;
  }

  private static String fetchReadiness(String nodeId) throws Exception {
    int port = cluster.getLocalCluster().getNode(nodeId).httpPort();
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/health/ready"));
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private static void waitUntilNodeCount(String condition, int expectedCount) {
    String sql = "SELECT id FROM system.nodes WHERE role = 'storage' AND " + condition;
    waitUntil(() -> cluster.queryRows(sql).size() == expectedCount);
  }

  /** Its timeout is not an AssertionError, and so fails the test. */
  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
