package dev.skipline.integration;

import static com.google.common.io.Files.fileTraverser;
import static dev.skipline.integration.TestCluster.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.skipline.server.node.Role;
import java.io.File;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Loads and rewrites commit, in one attempt, when nodes that have a share of their rows fail. */
@Execution(ExecutionMode.SAME_THREAD)
class LoadFailoverTest {
  private static final int ROWS_PER_COPY = Integer.getInteger("failover.rowsPerCopy", 5000);

  /** Below the 15 s after which a silent connection closes, with room for a busy machine. */
  private static final Duration MAX_DURATION =
      Duration.ofMillis(Long.getLong("failover.maxMillis", 14_000));

  private static TestCluster cluster;
  private long rowCount;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(6, 2, "-XX:TieredStopAtLevel=1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static void createTable(String name) throws Exception {
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "6");
    cluster.executeSql(
        "CREATE TABLE %s (id bigint, label text) WITH (cluster_by = 'id')".formatted(name));
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW %s_counts AS SELECT label, count(*) FROM %<s GROUP BY 1"
            .formatted(name));
  }

  private static CopyIn startCopy(Connection connection, String table, String options)
      throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY %s FROM STDIN WITH (FORMAT csv%s)".formatted(table, options));
  }

  private void writeRows(CopyIn copy, int count) throws SQLException {
    StringBuilder text = new StringBuilder();
    for (int row = 0; row < count; row++) {
      text.append(++rowCount).append(",label ").append(rowCount % 7).append('\n');
    }
    byte[] bytes = text.toString().getBytes(UTF_8);
    copy.writeToCopy(bytes, 0, bytes.length);
    copy.flushCopy();
  }

  /** Each COPY is a piece, so six of them give every node one. */
  private void copyToEveryNode(Connection connection, String table, String options)
      throws SQLException {
    for (int index = 0; index < 6; index++) {
      CopyIn copy = startCopy(connection, table, options);
      writeRows(copy, ROWS_PER_COPY);
      copy.endCopy();
    }
  }

  private void assertAllRowsLoaded(String table) throws Exception {
    assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT id), sum(id) FROM " + table))
        .containsExactly(rowCount + "|" + rowCount + "|" + rowCount * (rowCount + 1) / 2);
    assertThat(cluster.queryRows("SELECT sum(count) FROM " + table + "_counts"))
        .containsExactly(String.valueOf(rowCount));
  }

  private static void assertEndedInTime(String description, long startNanos) {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    System.out.printf("%s: %d ms%n", description, elapsed.toMillis());
    assertThat(elapsed).isLessThan(MAX_DURATION);
  }

  @Test
  void streamsOnTwoBrokersSurviveAPausedAndAKilledNode() throws Exception {
    createTable("streamed");
    try (Connection first = cluster.connect("broker-1");
        Connection second = cluster.connect("broker-2")) {
      List<Connection> streams = List.of(first, second);
      for (int index = 0; index < streams.size(); index++) {
        executeSql(streams.get(index), "SET skipline.load_id = 'streamed'; BEGIN");
        copyToEveryNode(
            streams.get(index), "streamed", ", STREAM '%d/2', STREAM_GROUP 'a'".formatted(index));
      }
      cluster.pauseNode("storage-1");
      cluster.killNodes("storage-2");
      long startNanos = System.nanoTime();
      CompletableFuture<Boolean> secondCommit =
          CompletableFuture.supplyAsync(() -> commit(second), Thread.ofPlatform().daemon()::start);
      commit(first);
      secondCommit.join();
      assertEndedInTime("COMMIT after a pause and a kill", startNanos);
      assertAllRowsLoaded("streamed");
    } finally {
      cluster.resumeNode("storage-1");
      cluster.startNodes("storage-2");
    }
  }

  @Test
  void nodeIsPausedWhileSegmentsAreBuilt() throws Exception {
    createTable("building");
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN");
      copyToEveryNode(connection, "building", "");
      CompletableFuture<Boolean> commit =
          CompletableFuture.supplyAsync(
              () -> commit(connection), Thread.ofPlatform().daemon()::start);
      while (!commit.isDone() && findNodeWithFile("segment-") == null) {
        Thread.sleep(1);
      }
      cluster.pauseNode("storage-4");
      try {
        long startNanos = System.nanoTime();
        commit.join();
        assertEndedInTime("The rest of a COMMIT after a pause", startNanos);
      } finally {
        cluster.resumeNode("storage-4");
      }
      assertAllRowsLoaded("building");
    }
  }

  private static boolean commit(Connection connection) {
    try {
      executeSql(connection, "COMMIT");
      return true;
    } catch (SQLException failure) {
      throw new AssertionError(failure);
    }
  }

  @Test
  void splitMovesWhenItsNodeIsPausedDuringTheUpload() throws Exception {
    createTable("uploaded");
    try (Connection connection = cluster.connect()) {
      CopyIn copy = startCopy(connection, "uploaded", "");
      String nodeId = null;
      while (nodeId == null) {
        writeRows(copy, 20_000);
        Thread.sleep(100);
        nodeId = findNodeWithFile("split-");
      }
      cluster.pauseNode(nodeId);
      try {
        long startNanos = System.nanoTime();
        writeRows(copy, 50_000);
        copy.endCopy();
        assertEndedInTime("COPY whose node is paused", startNanos);
      } finally {
        cluster.resumeNode(nodeId);
      }
      assertAllRowsLoaded("uploaded");
    }
  }

  @Test
  void rewritesSurviveCrashOfNodeWithSortedRows() throws Exception {
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "6");
    cluster.executeSql(
        "CREATE TABLE rewritten WITH (time_column = 'time') AS SELECT timestamp '2026-09-01' + id * interval '0.25 s' AS time, id FROM generate_series(0, 299999) AS id");
    runWithCrash(connection -> {
      CopyIn copy =
          startCopy(
              connection,
              "rewritten",
              ", REPLACE_START '2026-09-01 01:00', REPLACE_END '2026-09-01 02:00'");
      byte[] row = "2026-09-01 01:30,-1\n".getBytes(UTF_8);
      copy.writeToCopy(row, 0, row.length);
      copy.endCopy();
    });
    assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT id) FROM rewritten"))
        .containsExactly("285601|285601");
    runWithCrash(connection ->
        executeSql(
            connection,
            "CREATE MATERIALIZED VIEW rewritten_ids AS SELECT id, count(*) FROM rewritten GROUP BY 1"));
    assertThat(cluster.queryRows("SELECT count(*), sum(count) FROM rewritten_ids"))
        .containsExactly("285601|285601");
  }

  private interface SessionTask {
    void run(Connection connection) throws SQLException;
  }

  /** Runs {@code task}, and kills the first node that has sorted many of its rows. */
  private static void runWithCrash(SessionTask task) throws Exception {
    StorageFaults.waitUntil("no write has runs", () -> findNodeWithFile("runs-") == null);
    try (var executor = Executors.newSingleThreadExecutor();
        Connection connection = cluster.connect()) {
      var outcome =
          executor.submit(() -> {
            task.run(connection);
            return null;
          });
      String nodeId = null;
      while (!outcome.isDone() && nodeId == null) {
        nodeId = findNodeWithFile("runs-", 100_000);
      }
      if (nodeId != null) {
        // The sort ends meanwhile.
        Thread.sleep(100);
        cluster.killNodes(nodeId);
      }
      try {
        outcome.get();
      } finally {
        if (nodeId != null) {
          cluster.startNodes(nodeId);
        }
      }
    }
  }

  @Test
  void deleteContinuesWithoutPausedNode() throws Exception {
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "6");
    cluster.executeSql(
        "CREATE TABLE deleted WITH (time_column = 'day') AS SELECT date '2026-01-01' + id % 30 AS day, id FROM generate_series(0, 2999) AS id");
    try (Connection connection = cluster.connect()) {
      // A call to the paused node would last a minute.
      executeSql(connection, "SET statement_timeout = '45s'");
      cluster.pauseNode("storage-5");
      try {
        executeSql(connection, "DELETE FROM deleted WHERE id < 300");
        assertThat(cluster.queryRows("SELECT count(*) FROM deleted")).containsExactly("2700");
      } finally {
        cluster.resumeNode("storage-5");
      }
    }
  }

  private static String findNodeWithFile(String prefix) throws Exception {
    return findNodeWithFile(prefix, 0);
  }

  private static String findNodeWithFile(String prefix, long minBytes) throws Exception {
    for (String nodeId : cluster.listNodeIds(Role.STORAGE)) {
      try (Stream<Path> files = Files.walk(cluster.getDataDirectory(nodeId))) {
        if (files.anyMatch(
            file ->
                file.getFileName().toString().startsWith(prefix)
                    && file.toFile().length() >= minBytes)) {
          return nodeId;
        }
      } catch (UncheckedIOException _) {
        // A temporary file was deleted during the walk.
      }
    }
    return null;
  }

  /** The runs are read without an error, so only their verification after the builds fails. */
  @Test
  void corruptedRunsAreSortedAgain() throws Exception {
    createTable("corrupted");
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN");
      copyToEveryNode(connection, "corrupted", "");
      int changedCount = 0;
      try (Stream<Path> files =
          Streams.stream(
                  fileTraverser().breadthFirst(cluster.getDataDirectory("storage-3").toFile()))
              .map(File::toPath)) {
        for (Path file :
            files.filter(path -> path.getFileName().toString().startsWith("runs-")).toList()) {
          try (var runs = new RandomAccessFile(file.toFile(), "rw")) {
            runs.seek(runs.length() / 2);
            int value = runs.read();
            runs.seek(runs.length() / 2);
            runs.write(value ^ 1);
            changedCount++;
          }
        }
      }
      assertThat(changedCount).isPositive();
      commit(connection);
      assertAllRowsLoaded("corrupted");
    }
  }

  @Test
  void idleCopySessionsBlockNoLoad() throws Exception {
    createTable("beside_idle");
    List<Connection> idle = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      for (int index = 0; index < 70; index++) {
        idle.add(cluster.connect());
        CopyIn copy = startCopy(idle.getLast(), "beside_idle", "");
        copy.writeToCopy(new byte[] {'0', ',', 'a', '\n'}, 0, 4);
        copy.flushCopy();
      }
      long startNanos = System.nanoTime();
      CopyIn copy = startCopy(connection, "beside_idle", "");
      writeRows(copy, ROWS_PER_COPY);
      copy.endCopy();
      assertEndedInTime("COPY beside 70 idle ones", startNanos);
      assertAllRowsLoaded("beside_idle");
    } finally {
      for (Connection connection : idle) {
        connection.abort(Runnable::run);
      }
    }
  }
}
