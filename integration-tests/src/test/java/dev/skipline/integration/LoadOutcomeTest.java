package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.server.node.Role;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.postgresql.PGConnection;

/** A statement's result matches its effect, and a delayed statement changes only what it named. */
@Execution(ExecutionMode.SAME_THREAD)
class LoadOutcomeTest {
  private static final String SUCCESS = "00000";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void cancelledShardIsNotCommitted() throws Exception {
    cluster.executeSql("CREATE TABLE cancelled (n int)");
    Connection first = openShard("cancelled", 0, 2, "1");
    // Without rows, shard 1 has no runs whose deletion would fail shard 0 too.
    Connection second = openShard("cancelled", 1, 2, "\\.");
    executeSql(first, "SET statement_timeout = '20s'");
    CompletableFuture<String> firstWait = startTask(() -> Shards.awaitShards(first, "cancelled"));
    Shards.awaitShards(second, "cancelled");
    assertThat(firstWait.join()).isEqualTo(SUCCESS);
    executeSql(second, "SET statement_timeout = '4s'");
    CompletableFuture<String> firstState = startStatement(first, "COMMIT");
    cluster.waitUntilResult(
        "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = 'COMMIT'", "1");
    // If shard 0 has not arrived by then, it times out, and the assertions still hold.
    Thread.sleep(1000);
    cluster.pauseNode("broker-1");
    try {
      assertThat(startStatement(second, "COMMIT").join()).isEqualTo("57014");
    } finally {
      cluster.resumeNode("broker-1");
    }
    assertThat(firstState.join()).isIn("58000", "57014");
    assertThat(cluster.queryRows("TABLE cancelled")).isEmpty();
  }

  @Test
  void unchangedShardsOfARemovedLoadWaitOnlyForRunningWrites() throws Exception {
    for (String table : List.of("retried", "corrected")) {
      cluster.executeSql("CREATE TABLE " + table + " (n int)");
      assertThat(commitShards(table, "1", "2", "3")).containsOnly(SUCCESS);
      cluster.executeSql("ALTER TABLE " + table + " DROP LOAD 'a'");
    }
    Connection slowShard = openShard("corrected", 2, 3, "4");
    List<CompletableFuture<String>> corrections = new ArrayList<>();
    List<CompletableFuture<String>> retries = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      String row = Integer.toString(index + 1);
      corrections.add(startShardCommit(openShard("corrected", index, 3, row), "corrected"));
      Connection retry = openShard("retried", index, 3, row);
      executeSql(retry, "SET statement_timeout = '2min'");
      retries.add(startShardCommit(retry, "retried"));
    }
    assertThat(retries).map(CompletableFuture::join).containsOnly("23505");
    corrections.add(startShardCommit(slowShard, "corrected"));
    assertThat(corrections).map(CompletableFuture::join).containsOnly(SUCCESS);
    assertThat(cluster.queryRows("TABLE corrected")).containsExactlyInAnyOrder("1", "2", "4");
  }

  @Test
  void divisionAmongShardsIsNotPartOfTheContent() throws Exception {
    cluster.executeSql("CREATE TABLE divided (n int)");
    assertThat(commitShards("divided", "1", "2", "3")).containsOnly(SUCCESS);
    assertThat(commitShards("divided", "1", "3", "2")).containsOnly(SUCCESS);
    assertThat(commitShards("divided", "3 1", "2")).containsOnly(SUCCESS);
    assertThat(commitShards("divided", "2 3 1")).containsOnly(SUCCESS);
    assertThat(commitShards("divided", "2", "1")).containsOnly("23505");
    assertThat(cluster.queryRows("TABLE divided ORDER BY n")).containsExactly("1", "2", "3");

    cluster.executeSql("ALTER TABLE divided DROP LOAD 'a'");
    assertThat(commitShards("divided", "3 1 2")).containsOnly("23505");
    assertThat(commitShards("divided", "3", "1 2")).containsOnly("23505");
    assertThat(cluster.queryRows("TABLE divided")).isEmpty();
  }

  @Test
  void everyShardReportsAPermanentRefusal() throws Exception {
    cluster.executeSql("CREATE TABLE refused (n int)");
    assertThat(commitShards("refused", "1", "2")).containsOnly(SUCCESS);
    cluster.executeSql("ALTER TABLE refused DROP LOAD 'a'");
    assertThat(commitShards("refused", "1", "2")).containsOnly("23505");

    CompletableFuture<String> state = startShardCommit(openShard("refused", 1, 2, "3"), "refused");
    cluster.waitUntilResult(Shards.COUNT_WAITING_SQL, "1");
    cluster.executeSql("DROP TABLE refused");
    assertThat(state.join()).isEqualTo("42P01");
  }

  @Test
  void shardOfSilentCommandDoesNotJoinTheRerun(@TempDir Path directory) throws Exception {
    cluster.executeSql("CREATE TABLE rerun (n int)");
    Process stale =
        CommandResult.buildSkiplineCommand(
                "load",
                "--url",
                cluster.getUrl(),
                "--table=rerun",
                "--load-id=a",
                "--shards=2",
                "--shard=1",
                Files.writeString(directory.resolve("stale.csv"), "n\n1\n").toString())
            .start();
    try {
      cluster.waitUntilResult(Shards.COUNT_WAITING_SQL, "1");
      Thread.sleep(500);
      CommandResult.run("bash", "-c", "kill -STOP " + stale.pid()).assertSuccess();
      Connection first = openShard("rerun", 0, 2, "1");
      executeSql(first, "SET statement_timeout = '3s'");
      assertThat(startShardCommit(first, "rerun").join()).isEqualTo("57014");
      assertThat(cluster.queryRows("TABLE rerun")).isEmpty();
    } finally {
      stale.destroyForcibly().waitFor();
    }
  }

  @Test
  void shardThatCommitsWithoutAwaitingTheOthersIsRefused() throws Exception {
    cluster.executeSql("CREATE TABLE unconfirmed (n int)");
    assertThat(
            List.of(openShard("unconfirmed", 0, 2, "1"), openShard("unconfirmed", 1, 2, "2"))
                .stream()
                .map(shard -> startStatement(shard, "COMMIT"))
                .toList())
        .map(CompletableFuture::join)
        .containsOnly("55000");
    assertThat(cluster.queryRows("TABLE unconfirmed")).isEmpty();
  }

  @Test
  void silentShardWithCommitInTheSameMessageDoesNotJoinTheRerun(@TempDir Path directory)
      throws Exception {
    cluster.executeSql("CREATE TABLE pipelined (n int)");
    Process stale =
        new ProcessBuilder(
                "psql",
                "--no-psqlrc",
                "--command=BEGIN; SET skipline.load_id = 'a'",
                "--command=COPY pipelined FROM STDIN (SHARD '1/2')",
                "--command=COPY pipelined FROM STDIN (AWAIT_SHARDS); COMMIT",
                cluster.getUrl())
            .redirectInput(Files.writeString(directory.resolve("stale.txt"), "1\n").toFile())
            .start();
    try {
      cluster.waitUntilResult(Shards.COUNT_WAITING_SQL, "1");
      // The kernel still answers keepalive probes, as a proxy does for a dead client.
      CommandResult.run("bash", "-c", "kill -STOP " + stale.pid()).assertSuccess();
      // The rerun assigns the row to shard 0, and its shard 1 never starts.
      Connection first = openShard("pipelined", 0, 2, "1");
      Shards.awaitShards(first, "pipelined");
      executeSql(first, "SET statement_timeout = '3s'");
      assertThat(startStatement(first, "COMMIT").join()).isEqualTo("57014");
      assertThat(cluster.queryRows("TABLE pipelined")).isEmpty();
    } finally {
      stale.destroyForcibly().waitFor();
    }
  }

  @Test
  void rerunSupersedesWaitingShard() throws Exception {
    cluster.executeSql("CREATE TABLE superseded (n int)");
    CompletableFuture<String> staleState =
        startShardCommit(openShard("superseded", 0, 2, "1"), "superseded");
    cluster.waitUntilResult(Shards.COUNT_WAITING_SQL, "1");
    CompletableFuture<String> rerunState =
        startShardCommit(openShard("superseded", 0, 2, "2"), "superseded");
    assertThat(staleState.join()).isEqualTo("57014");
    assertThat(startShardCommit(openShard("superseded", 1, 2, "1"), "superseded").join())
        .isEqualTo(SUCCESS);
    assertThat(rerunState.join()).isEqualTo(SUCCESS);
    assertThat(cluster.queryRows("TABLE superseded ORDER BY n")).containsExactly("1", "2");
  }

  @Test
  void delayedStatementKeepsLaterLoadWithTheSameId() throws Exception {
    cluster.executeSql("CREATE TABLE delayed (n int)");
    assertThat(commitLoad("delayed", "a", "", "1")).isEqualTo(SUCCESS);
    Connection drop = cluster.connect();
    executeSql(drop, "BEGIN; ALTER TABLE delayed DROP LOAD 'a'");
    List<Connection> delayed =
        List.of(drop, openLoad("delayed", "b", "a", "2"), openLoad("delayed", "a", "a", "3"));
    cluster.executeSql("ALTER TABLE delayed DROP LOAD 'a'");
    assertThat(commitLoad("delayed", "a", "", "4")).isEqualTo(SUCCESS);
    assertThat(delayed)
        .map(connection -> startStatement(connection, "COMMIT").join())
        .containsExactly("55000", "55000", "40001");

    Connection replacement = openLoad("delayed", "c", "a", "5");
    cluster.executeSql("ALTER TABLE delayed DROP LOAD 'a'");
    restoreRemoval("delayed", "a");
    assertThat(startStatement(replacement, "COMMIT").join()).isEqualTo("55000");
    assertThat(cluster.queryRows("TABLE delayed")).containsExactly("4");
  }

  @Test
  void restoresInReverseOrderKeepUnrelatedLoad() throws Exception {
    cluster.executeSql("CREATE TABLE undone (n int)");
    assertThat(
            List.of(
                commitLoad("undone", "a", "", "1"),
                commitLoad("undone", "c", "", "3"),
                commitLoad("undone", "b", "a", "2"),
                commitLoad("undone", "d", "b,c", "4")))
        .containsOnly(SUCCESS);
    restoreRemoval("undone", "b");
    restoreRemoval("undone", "a");
    assertThat(cluster.queryRows("TABLE undone ORDER BY n")).containsExactly("1", "3");
  }

  @Test
  void resendAfterLongerRetentionLoadsTheExpiredRows() throws Exception {
    cluster.executeSql(
        "CREATE TABLE expired (day date) WITH (time_column = 'day', retention_days = 30)");
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    String oldRow = today.minusDays(100).toString();
    String withStrayRow = (today + "\n").repeat(200) + oldRow;
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(commitLoad("expired", "a", "", oldRow)).isEqualTo(SUCCESS);
      assertThat(commitLoad("expired", "b", "", withStrayRow)).isEqualTo(SUCCESS);
      cluster.waitUntilResult("SELECT count(*) FROM expired", "200");
    }
    cluster.executeSql("ALTER TABLE expired SET (retention_days = 396)");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(commitLoad("expired", "a", "", oldRow)).isEqualTo(SUCCESS);
      assertThat(commitLoad("expired", "b", "", withStrayRow)).isEqualTo(SUCCESS);
      assertThat(cluster.queryRows("SELECT count(*) FROM expired")).containsExactly("202");
    }
  }

  @Test
  void reloadAfterRestoreFillsAddedColumn() throws Exception {
    cluster.executeSql("CREATE TABLE widened (n int)");
    String csv = "n,codec\n1,7";
    assertThat(commitLoad("widened", "a", "a", csv)).isEqualTo(SUCCESS);
    cluster.executeSql("ALTER TABLE widened ADD COLUMN codec int");
    assertThat(commitLoad("widened", "a", "a", "n,codec\n2,8")).isEqualTo(SUCCESS);
    restoreRemoval("widened", "a");
    assertThat(commitLoad("widened", "a", "a", csv)).isEqualTo(SUCCESS);
    assertThat(cluster.queryRows("TABLE widened")).containsExactly("1|7");

    // A late retry does not undo a restore of the version without the column.
    restoreRemoval("widened", "a");
    assertThat(commitLoad("widened", "a", "a", csv)).isEqualTo("23505");
  }

  @Test
  void resendsTwoLoadsWithLostFilesAndMergedProjections() throws Exception {
    StorageFaults faults = new StorageFaults(cluster);
    cluster.executeSql("CREATE TABLE lost (n int)");
    cluster.executeSql("CREATE INDEX lost_index ON lost (n)");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW lost_counts AS SELECT n, count(*) FROM lost GROUP BY n");
    faults.loadRows("lost", "a", "1\n");
    String segmentSql =
        "SELECT segment_id FROM system.segments WHERE table_name = 'lost' AND projection_name IS NULL";
    String firstSegment = faults.queryUncached(segmentSql);
    faults.deleteAllCopies(firstSegment);
    faults.loadRows("lost", "b", "2\n");
    faults.deleteAllCopies(
        faults.queryUncached(segmentSql + " AND segment_id <> '" + firstSegment + "'"));
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.parts WHERE table_name = 'lost' AND projection_name IS NOT NULL",
        "2");
    faults.loadRows("lost", "a", "1\n");
    faults.loadRows("lost", "b", "2\n");
    assertThat(cluster.queryRows("SELECT n FROM lost WHERE n IN (1, 2) ORDER BY n"))
        .containsExactly("1", "2");
    assertThat(cluster.queryRows("TABLE lost_counts ORDER BY n")).containsExactly("1|1", "2|1");
  }

  @Test
  void removalWithLostFileDoesNotReplaceIntactLoad() throws Exception {
    StorageFaults faults = new StorageFaults(cluster);
    cluster.executeSql("CREATE TABLE intact (n int)");
    faults.loadRows("intact", "a", "1\n");
    String segment =
        faults.queryUncached("SELECT segment_id FROM system.segments WHERE table_name = 'intact'");
    assertThat(commitLoad("intact", "b", "a", "2")).isEqualTo(SUCCESS);
    faults.deleteAllCopies(segment);
    assertThatThrownBy(() -> restoreRemoval("intact", "a")).hasMessageContaining("lost file");
    assertThat(cluster.queryRows("TABLE intact")).containsExactly("2");
  }

  @Test
  void refusesLongIdsOfRemovedLoads() throws Exception {
    cluster.executeSql("CREATE TABLE long_ids (n int)");
    String loadId = "x".repeat(1025);
    assertThat(
            startStatement(cluster.connect(), "ALTER TABLE long_ids DROP LOAD '" + loadId + "'")
                .join())
        .isEqualTo("54000");
    assertThatThrownBy(() -> openLoad("long_ids", "a", loadId, "1"))
        .hasMessageContaining("at most 1024");
  }

  @Test
  void acknowledgedIndexSurvivesCancellationOfAnotherBuild() throws Exception {
    cluster.executeSql("CREATE TABLE indexed (n int)");
    cluster.copyCsv("indexed", "1\n");
    String countSql = "SELECT count(*) FROM pg_class WHERE relname = 'by_n'";
    Connection first = cluster.connect();
    PGConnection firstSession = first.unwrap(PGConnection.class);
    CompletableFuture<String> secondState;
    cluster.pauseNode("storage-1");
    try {
      CompletableFuture<String> firstState =
          startStatement(first, "CREATE INDEX by_n ON indexed (n)");
      cluster.waitUntilResult(countSql, "1");
      secondState =
          startStatement(cluster.connect(), "CREATE INDEX IF NOT EXISTS by_n ON indexed (n)");
      Thread.sleep(500);
      firstSession.cancelQuery();
      assertThat(firstState.join()).isEqualTo("57014");
    } finally {
      cluster.resumeNode("storage-1");
    }
    assertThat(secondState.join()).isEqualTo(SUCCESS);
    assertThat(cluster.queryRows(countSql)).containsExactly("1");
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "3");
  }

  @Test
  void indexBuildThatCannotBeUndoneReportsUnknownOutcome() throws Exception {
    try (TestCluster isolated = TestCluster.start(3, 1)) {
      isolated.executeSql("CREATE TABLE t (n int)");
      isolated.copyCsv("t", "1\n");
      Connection connection = isolated.connect();
      PGConnection session = connection.unwrap(PGConnection.class);
      isolated.pauseNode("storage-1");
      CompletableFuture<String> state = startStatement(connection, "CREATE INDEX by_n ON t (n)");
      isolated.waitUntilResult("SELECT count(*) FROM pg_class WHERE relname = 'by_n'", "1");
      Thread.sleep(500);
      isolated.killNodes(isolated.listNodeIds(Role.CATALOG).toArray(String[]::new));
      session.cancelQuery();
      isolated.resumeNode("storage-1");
      assertThat(state.join()).isEqualTo("40003");
    }
  }

  @Test
  void idleLoadDoesNotKeepUnusedNodeFromDraining() throws Exception {
    try (TestCluster isolated = TestCluster.start(4, 1);
        Connection connection = isolated.connect()) {
      executeSql(connection, "CREATE TABLE t (n int)");
      executeSql(connection, "BEGIN");
      TestCluster.copyCsv(connection, "t", "");
      StorageFaults faults = new StorageFaults(isolated);
      faults.runAdmin("drain", faults.readStorageNodeId("storage-4"));
      isolated.waitUntilResult("SELECT count(*) FROM system.nodes WHERE role = 'storage'", "3");

      // The load still lists the removed node.
      for (int index = 0; index < 4; index++) {
        TestCluster.copyCsv(connection, "t", "1\n");
      }
      executeSql(connection, "COMMIT");
      assertThat(isolated.queryRows("SELECT sum(n) FROM t")).containsExactly("4");
    }
  }

  @Test
  void loadsCommitAfterTheReplicaCountIsRaised() throws Exception {
    StorageFaults faults = new StorageFaults(cluster);
    cluster.executeSql("CREATE TABLE replicated (id integer)");
    try (Connection pending = cluster.connect();
        Connection staged = cluster.connect()) {
      faults.runAdmin("set-replicas", "2");
      try {
        executeSql(pending, "BEGIN; INSERT INTO replicated VALUES (1)");
        executeSql(staged, "BEGIN; INSERT INTO replicated VALUES (2); TABLE replicated");
      } finally {
        faults.runAdmin("set-replicas", "3");
      }
      executeSql(pending, "COMMIT");
      executeSql(staged, "TABLE replicated; COMMIT");
    }
    assertThat(cluster.queryRows("TABLE replicated")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void indexBuildFollowsAChangeOfTheClusterColumns() throws Exception {
    // The build of so many rows outlasts the ALTER TABLE.
    cluster.executeSql(
        "CREATE TABLE reclustered AS SELECT n * 7919::bigint % 1000003 AS id, n % 500 AS tower FROM generate_series(1, 2000000) n");
    String validity =
        "SELECT indisvalid FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relname = 'by_id'";
    CompletableFuture<String> build =
        startStatement(cluster.connect(), "CREATE INDEX by_id ON reclustered (id)");
    try (Connection connection = cluster.connect()) {
      while (!build.isDone() && TestCluster.queryRows(connection, validity).isEmpty()) {
        Thread.sleep(5);
      }
      // The index is replaced although the columns end as they began.
      executeSql(
          connection,
          "ALTER TABLE reclustered SET (cluster_by = 'tower'); ALTER TABLE reclustered SET (cluster_by = '')");
    }
    assertThat(build.join()).isEqualTo(SUCCESS);
    cluster.waitUntilResult(validity, "t");
    cluster.executeSql("DROP TABLE reclustered");
  }

  @Test
  void concurrentOverwritesOfAnUnusedIdSucceedOrMayBeRepeated() throws Exception {
    cluster.executeSql("CREATE TABLE overwritten (n int)");
    for (int round = 0; round < 10; round++) {
      String loadId = "load-" + round;
      List<Connection> loads =
          List.of(
              openLoad("overwritten", loadId, loadId, "1"),
              openLoad("overwritten", loadId, loadId, "2"));
      assertThat(loads.stream().map(load -> startStatement(load, "COMMIT")).toList())
          .map(CompletableFuture::join)
          .contains(SUCCESS)
          .isSubsetOf(SUCCESS, "40001");
    }
  }

  /** Restores the latest removal of {@code loadId}. */
  private static void restoreRemoval(String table, String loadId) throws Exception {
    cluster.executeSql(
        "RESTORE REMOVAL "
            + cluster
                .queryRows(
                    "SELECT max(removal_id) FROM system.removals WHERE table_name = '%s' AND '%s' = ANY (load_ids)"
                        .formatted(table, loadId))
                .getFirst());
  }

  private static Connection openLoad(String table, String loadId, String replacedIds, String csv)
      throws Exception {
    Connection connection = cluster.connect();
    executeSql(
        connection,
        "BEGIN; SET skipline.load_id = '%s'; SET skipline.replace_load_ids = '{%s}'"
            .formatted(loadId, replacedIds));
    copyInput(connection, table, "FORMAT csv, DETECT, IGNORE_EXTRA_COLUMNS", csv);
    return connection;
  }

  private static String commitLoad(String table, String loadId, String replacedIds, String csv)
      throws Exception {
    return startStatement(openLoad(table, loadId, replacedIds, csv), "COMMIT").join();
  }

  /**
   * Returns a transaction of load "a" with one input for each of the space-separated {@code rows}.
   */
  private static Connection openShard(String table, int index, int count, String rows)
      throws Exception {
    Connection connection = cluster.connect(index == 0 ? "broker-1" : "broker-2");
    executeSql(connection, "BEGIN; SET skipline.load_id = 'a'");
    for (String row : rows.split(" ", -1)) {
      copyInput(connection, table, "SHARD '" + index + "/" + count + "'", row);
    }
    return connection;
  }

  private static List<String> commitShards(String table, String... shardRows) throws Exception {
    List<CompletableFuture<String>> states = new ArrayList<>();
    for (int index = 0; index < shardRows.length; index++) {
      states.add(
          startShardCommit(openShard(table, index, shardRows.length, shardRows[index]), table));
    }
    return states.stream().map(CompletableFuture::join).toList();
  }

  private static void copyInput(Connection connection, String table, String options, String text)
      throws Exception {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY %s FROM STDIN (%s)".formatted(table, options), new StringReader(text + "\n"));
  }

  /** Returns the SQLSTATE with which {@code sql} ends, and closes {@code connection}. */
  private static CompletableFuture<String> startStatement(Connection connection, String sql) {
    return startTask(() -> {
      try (connection) {
        executeSql(connection, sql);
      }
    });
  }

  /** Returns the SQLSTATE with which a shard ends, and closes {@code connection}. */
  private static CompletableFuture<String> startShardCommit(Connection connection, String table) {
    return startTask(() -> {
      try (connection) {
        Shards.commitShard(connection, table);
      }
    });
  }

  private interface SqlTask {
    void run() throws SQLException;
  }

  /** Returns the SQLSTATE with which {@code task} ends. */
  private static CompletableFuture<String> startTask(SqlTask task) {
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                task.run();
                return SUCCESS;
              } catch (SQLException failure) {
                return failure.getSQLState();
              }
            },
            Thread::startVirtualThread)
        .orTimeout(3, TimeUnit.MINUTES);
  }
}
