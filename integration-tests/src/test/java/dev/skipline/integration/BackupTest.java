package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.skipline.backup.store.ObjectStore;
import dev.skipline.server.node.Role;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups and restores by the {@code backup} command, to a directory and to MinIO. */
class BackupTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Pattern RESULT =
      Pattern.compile("Backup (\\S+) has load version (\\d+)\\. Copied (\\d+) of (\\d+) files");

  /** At this --node-rate, a node sends one file and then waits for minutes. */
  private static final String STALLED_RATE = "0.000001";

  private record Backup(String name, long loadVersion, int copiedFileCount, int fileCount) {
    static Backup parse(String output) {
      Matcher result = RESULT.matcher(output);
      assertThat(result.find()).as(output).isTrue();
      return new Backup(
          result.group(1),
          Long.parseLong(result.group(2)),
          Integer.parseInt(result.group(3)),
          Integer.parseInt(result.group(4)));
    }
  }

  private static TestS3Server s3;
  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startServers() throws Exception {
    s3 = new TestS3Server();
    cluster = startCluster(4);
  }

  @AfterAll
  static void stopServers() throws IOException {
    cluster.close();
    s3.close();
  }

  @Test
  void restoresALostClusterIntoALargerOneWhileANodeFails() throws Exception {
    String location = TestS3Server.BUCKET_URL + "/lost";
    Map<Long, List<String>> answersByVersion = new ConcurrentHashMap<>();
    Backup duringLoads;
    Backup last;
    Map<String, List<String>> expected;
    try (TestCluster source = startCluster(3)) {
      createCalls(source, "calls");
      source.executeSql(
          """
          CREATE USER analyst PASSWORD 'secret';
          CREATE ROLE analysts;
          GRANT analysts TO analyst;
          CREATE SCHEMA reports;
          CREATE TABLE reports.empty (id integer);
          CREATE VIEW reports.towers AS SELECT DISTINCT tower FROM calls;
          GRANT USAGE ON SCHEMA reports TO analysts;
          GRANT SELECT ON reports.towers TO analysts
          """);
      // Few enough rows that deletion vectors hide them, and no segment is rewritten.
      source.executeSql("DELETE FROM calls WHERE subscriber IN (13, 14)");
      // One writer, so that the answer after each commit is that of its version.
      AtomicBoolean isStopped = new AtomicBoolean();
      FutureTask<Integer> loads =
          startTask(() -> {
            int hour = 100;
            try (Connection connection = source.connect()) {
              for (; !isStopped.get(); hour++) {
                answersByVersion.put(
                    Long.parseLong(
                        TestCluster.queryRows(connection, "SELECT load_version()").getFirst()),
                    TestCluster.queryRows(connection, getChecksumQuery("calls")));
                loadHour(connection, "calls", hour, 200);
                Thread.sleep(100);
              }
            }
            return hour;
          });
      await().atMost(TIMEOUT).until(() -> answersByVersion.size() > 1);
      duringLoads = createBackup(source, location);
      await()
          .atMost(TIMEOUT)
          .until(() -> answersByVersion.containsKey(duringLoads.loadVersion() + 1));
      isStopped.set(true);
      loads.get();
      last = createBackup(source, location, "--relay");
      expected = collectAnswers(source, "calls");
      assertNoCredentials(source);
    }

    try (TestCluster target = startCluster(5)) {
      FutureTask<CommandResult> restore =
          startTask(() -> runOnCluster(target, "restore", location));
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(5))
          .until(() -> restore.isDone() || !listStoredFiles(target, "storage-2").isEmpty());
      target.killNodes("storage-2");
      assertThat(restore.get().assertSuccess()).contains("2 tables from backup " + last.name());
      assertThat(collectAnswers(target, "calls")).isEqualTo(expected);
      assertThat(target.queryRows("EXPLAIN SELECT tower FROM calls WHERE subscriber = 7"))
          .anyMatch(line -> line.contains("calls_by_subscriber"));
      assertThat(target.queryRows("EXPLAIN SELECT tower, count(*) FROM calls GROUP BY 1"))
          .anyMatch(line -> line.contains("calls_hourly"));
      try (Connection analyst =
          target.connect("broker-1", Map.of("user", "analyst", "password", "secret"))) {
        assertThat(TestCluster.queryRows(analyst, "SELECT count(*) FROM reports.towers"))
            .containsExactly("20");
        assertThatThrownBy(() -> TestCluster.executeSql(analyst, "TABLE calls"))
            .hasMessageContaining("permission denied");
      }

      // A load ID is still known, a new load mixes with no old one, and all of it is durable.
      try (Connection connection = target.connect()) {
        loadHour(connection, "calls", 1, 3000);
        loadHour(connection, "calls", 99, 50);
      }
      target.executeSql("ALTER TABLE calls DROP LOAD 'hour-99'");
      target.killAllNodes();
      target.startAllNodes();
      assertThat(target.queryRows(getChecksumQuery("calls")))
          .isEqualTo(expected.get(getChecksumQuery("calls")));

      assertThat(runOnCluster(target, "restore", location).errors())
          .contains("needs a new cluster");
      assertThat(runOnCluster(target, "restore", location, "--table", "calls").errors())
          .contains("relation \"calls\" already exists");
      assertThat(
              runOnCluster(target, "restore", location, "--table=calls", "--as=no.calls").errors())
          .contains("the schema of \"no.calls\" does not exist");
      runOnCluster(
              target,
              "restore",
              location,
              duringLoads.name(),
              "--table=calls",
              "--as=reports.earlier")
          .assertSuccess();
      assertThat(target.queryRows(getChecksumQuery("reports.earlier")))
          .isEqualTo(answersByVersion.get(duringLoads.loadVersion()));
      assertNoCredentials(target);
    }
  }

  @Test
  void copiesOnlyNewFilesAndFindsAndHealsDamage() throws Exception {
    createCalls(cluster, "damaged");
    cluster.waitUntilResult("SELECT coalesce(sum(pending_merges), 0) FROM system.compaction", "0");
    String location = directory.resolve("backups").toString();
    Backup first = createBackup(cluster, location);
    assertThat(first.copiedFileCount()).isEqualTo(first.fileCount()).isPositive();
    Map<Path, Long> firstTimes = listModificationTimes(location);
    cluster.executeSql("CREATE TABLE added AS SELECT 1 AS id");
    Backup second = createBackup(cluster, location);
    Map<Path, Long> secondTimes = listModificationTimes(location);
    assertThat(secondTimes).containsAllEntriesOf(firstTimes);
    assertThat(second.copiedFileCount())
        .isEqualTo(secondTimes.size() - firstTimes.size())
        .isBetween(2, second.fileCount() / 2);

    List<Path> addedFiles =
        secondTimes.keySet().stream().filter(path -> !firstTimes.containsKey(path)).toList();
    for (Path file : addedFiles) {
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
    }
    assertThat(s3.runSkipline("backup", "verify", location, first.name()).assertSuccess())
        .contains("is intact");
    CommandResult verification = runOnCluster(cluster, "verify", location);
    assertThat(verification.exitStatus()).isOne();
    assertThat(verification.errors().lines().filter(line -> line.contains("missing or damaged")))
        .hasSameSizeAs(addedFiles);
    String[] restore = {"restore", location, second.name(), "--table=added", "--as=added_again"};
    assertThat(runOnCluster(cluster, restore).errors()).contains("the backup is damaged");
    assertThatThrownBy(() -> cluster.queryRows("TABLE added_again"))
        .hasMessageContaining("does not exist");

    assertThat(s3.runSkipline("backup", "verify", location, "--delete-damaged").exitStatus())
        .isOne();
    Backup third = createBackup(cluster, location);
    runOnCluster(cluster, restore).assertSuccess();
    assertThat(cluster.queryRows("TABLE added_again")).containsExactly("1");

    Map<String, List<String>> expected = collectAnswers(cluster, "damaged");
    cluster.executeSql("DROP TABLE damaged");
    runOnCluster(cluster, "restore", location, "--table=damaged", "--relay").assertSuccess();
    assertThat(collectAnswers(cluster, "damaged")).isEqualTo(expected);

    Backup fourth = createBackup(cluster, location);
    assertThat(s3.runSkipline("backup", "expire", location, "--keep=1").assertSuccess())
        .contains(List.of(first.name(), second.name(), third.name()).toString());
    assertThat(listModificationTimes(location)).hasSize(fourth.fileCount());
    s3.runSkipline("backup", "verify", location).assertSuccess();
  }

  @Test
  void runningBackupOutlivesItsTableAndANode() throws Exception {
    createCalls(cluster, "dropped");
    Map<String, List<String>> expected = collectAnswers(cluster, "dropped");
    String location = TestS3Server.BUCKET_URL + "/running";
    try (ObjectStore store = s3.openStore(location)) {
      FutureTask<Backup> backup =
          startTask(() -> createBackup(cluster, location, "--node-rate=0.03"));
      await().atMost(TIMEOUT).until(() -> !store.listObjects("files/").isEmpty());
      cluster.executeSql("DROP TABLE dropped");
      cluster.killNodes("storage-3");
      try {
        backup.get();
      } finally {
        cluster.startNodes("storage-3");
      }
    }
    runOnCluster(cluster, "restore", location, "--table=dropped").assertSuccess();
    assertThat(collectAnswers(cluster, "dropped")).isEqualTo(expected);
  }

  @Test
  void abandonedBackupReleasesItsFilesAndLetsAnErasureEnd() throws Exception {
    createCalls(cluster, "erased");
    String location = directory.toString();
    Backup before = createBackup(cluster, location);
    String stalledLocation = Files.createDirectory(directory.resolve("stalled")).toString();
    Set<String> heldFiles;
    Process stalled =
        s3.buildCommand(addTarget(cluster, "create", stalledLocation, "--node-rate", STALLED_RATE))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      await().atMost(TIMEOUT).until(() -> !listModificationTimes(stalledLocation).isEmpty());
      heldFiles = listStoredFiles(cluster);
      cluster.executeSql("DELETE FROM erased WHERE subscriber = 7 WITH PURGE");
      assertThat(s3.runSkipline("backup", "list", stalledLocation).assertSuccess())
          .contains(" running ");
      assertThat(s3.runSkipline("backup", "expire", stalledLocation).errors())
          .contains("is running");
      assertThat(cluster.queryRows("SELECT state FROM system.erasures"))
          .doesNotContain("complete", "clearing_brokers");
    } finally {
      stalled.destroyForcibly().waitFor();
    }
    String name = listBackups(stalledLocation).getFirst().split(" +", -1)[0];
    assertThat(runOnCluster(cluster, "restore", stalledLocation, name, "--table=erased").errors())
        .contains("is incomplete");
    assertThat(s3.runSkipline("backup", "verify", stalledLocation).errors())
        .contains("no complete backup");
    s3.runSkipline("backup", "expire", stalledLocation, name).assertSuccess();
    assertThat(listModificationTimes(stalledLocation)).isEmpty();
    cluster.waitUntilResult("SELECT state FROM system.erasures", "complete");
    assertThat(listStoredFiles(cluster).containsAll(heldFiles)).isFalse();

    Backup after = createBackup(cluster, location);
    assertThat(listBackups(location))
        .satisfiesExactly(
            line -> assertThat(line).startsWith(before.name()).endsWith("yes"),
            line -> assertThat(line).startsWith(after.name()).endsWith("no"));
    s3.runSkipline("backup", "expire", location, "--erased").assertSuccess();
    assertThat(listModificationTimes(location)).hasSize(after.fileCount());
  }

  private static TestCluster startCluster(int storageNodeCount) throws Exception {
    TestCluster started = TestCluster.start(storageNodeCount, 1, "-Daws.disableEc2Metadata=true");
    started.executeSql("ALTER SYSTEM SET skipline.grace_period = 0");
    return started;
  }

  private static void createCalls(TestCluster target, String table) throws Exception {
    try (Connection connection = target.connect()) {
      TestCluster.executeSql(
          connection,
          """
          CREATE TABLE %1$s (start_time timestamp, tower integer, subscriber bigint, note text)
            WITH (time_column = 'start_time', cluster_by = 'tower');
          CREATE INDEX %1$s_by_subscriber ON %1$s (subscriber);
          CREATE MATERIALIZED VIEW %1$s_hourly AS
            SELECT date_trunc('hour', start_time), tower, count(*) FROM %1$s GROUP BY 1, 2
          """
              .formatted(table));
      for (int hour : List.of(1, 25, 49, 73)) {
        loadHour(connection, table, hour, 3000);
      }
    }
  }

  private static void loadHour(Connection connection, String table, int hour, int rowCount)
      throws Exception {
    StringBuilder csv = new StringBuilder();
    LocalDateTime start = LocalDateTime.of(2026, 3, 1, 0, 0).plusHours(hour);
    for (int row = 0; row < rowCount; row++) {
      csv.append(
          "%s,%d,%d,%x\n"
              .formatted(
                  start.plusSeconds(row), row % 20, row * 31 % 1000, (row + hour) * 0x9E3779B9L));
    }
    TestCluster.executeSql(connection, "SET skipline.load_id = 'hour-" + hour + "'");
    TestCluster.copyCsv(connection, table, csv.toString());
  }

  private static String getChecksumQuery(String table) {
    return "SELECT count(*), count(DISTINCT note), sum(subscriber * tower), max(start_time) FROM "
        + table;
  }

  /** Returns answers that come from the base layout, the index, the rollup and the catalog. */
  private static Map<String, List<String>> collectAnswers(TestCluster target, String table)
      throws Exception {
    Map<String, List<String>> answers = new TreeMap<>();
    for (String sql :
        List.of(
            getChecksumQuery(table),
            "SELECT * FROM %s ORDER BY 1, 2, 3, 4",
            "SELECT * FROM %s WHERE subscriber IN (7, 13) ORDER BY 1",
            "SELECT tower, count(*) FROM %s GROUP BY 1 ORDER BY 1",
            "SELECT * FROM %s_hourly ORDER BY 1, 2",
            "SELECT * FROM system.loads WHERE table_name = '%s' ORDER BY load_id")) {
      answers.put(sql, target.queryRows(sql.formatted(table)));
      assertThat(answers.get(sql)).isNotEmpty();
    }
    return answers;
  }

  private static Backup createBackup(TestCluster source, String location, String... options)
      throws Exception {
    List<String> arguments = new ArrayList<>(List.of("create", location));
    Collections.addAll(arguments, options);
    CommandResult result = runOnCluster(source, arguments.toArray(String[]::new));
    assertThat(result.errors()).doesNotContain("relays");
    return Backup.parse(result.assertSuccess());
  }

  private static List<String> listBackups(String location) throws Exception {
    return s3.runSkipline("backup", "list", location).assertSuccess().lines().skip(1).toList();
  }

  private static CommandResult runOnCluster(TestCluster target, String... arguments)
      throws Exception {
    return s3.runSkipline(addTarget(target, arguments));
  }

  private static String[] addTarget(TestCluster target, String... arguments) {
    List<String> command = new ArrayList<>(List.of("backup"));
    Collections.addAll(command, arguments);
    command.add("--data-directory=" + target.getLocalCluster().getDirectory());
    return command.toArray(String[]::new);
  }

  private static Map<Path, Long> listModificationTimes(String location) {
    return listFiles(Path.of(location, "files")).stream()
        .collect(Collectors.toMap(path -> path, path -> path.toFile().lastModified()));
  }

  private static Set<String> listStoredFiles(TestCluster target) {
    return target.listNodeIds(Role.STORAGE).stream()
        .flatMap(nodeId -> listStoredFiles(target, nodeId).stream())
        .map(path -> path.getFileName().toString())
        .collect(Collectors.toSet());
  }

  private static List<Path> listStoredFiles(TestCluster target, String nodeId) {
    return listFiles(target.getDataDirectory(nodeId).resolve("files"));
  }

  /** Tolerates files that are deleted meanwhile. */
  private static List<Path> listFiles(Path root) {
    File[] children = root.toFile().listFiles();
    return children == null
        ? (Files.isRegularFile(root) ? List.of(root) : List.of())
        : Stream.of(children).flatMap(child -> listFiles(child.toPath()).stream()).toList();
  }

  /** Searches the logs, the catalog and every other file of the cluster. */
  private static void assertNoCredentials(TestCluster target) {
    for (Path file : listFiles(target.getLocalCluster().getDirectory())) {
      try {
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        assertThat(
                content.contains(s3.getSecretAccessKey()) || content.contains(s3.getAccessKeyId()))
            .as("%s has a credential", file)
            .isFalse();
      } catch (NoSuchFileException _) {
        // A node has deleted it.
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private static <T> FutureTask<T> startTask(Callable<T> callable) {
    FutureTask<T> task = new FutureTask<>(callable);
    Thread.startVirtualThread(task);
    return task;
  }
}
