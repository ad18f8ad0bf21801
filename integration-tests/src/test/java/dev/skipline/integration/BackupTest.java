package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import dev.skipline.backup.BackupContents;
import dev.skipline.backup.BackupJob;
import dev.skipline.backup.BackupListener;
import dev.skipline.backup.BackupRepository;
import dev.skipline.backup.ClusterAccess;
import dev.skipline.backup.ExpirationJob;
import dev.skipline.backup.RestoreJob;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.store.StoreSource;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.BackupState.RelationName;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.cli.admin.BackupCommand;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.CatalogAccess;
import dev.skipline.server.node.Role;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * The {@code backup} command, with a directory and with MinIO. The last test destroys the cluster.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BackupTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Pattern RESULT =
      Pattern.compile("Backup (\\S+) has load version \\d+\\. Copied (\\d+) of (\\d+) files");

  /** A backup of the table {@code stored} in format 1, which every release must restore. */
  private static final Path FORMAT_1 = Path.of("src/test/resources/compatibility/backup-1");

  private record Backup(String name, int copiedFileCount, int fileCount) {
    static Backup parse(CommandResult result) {
      assertThat(result.errors()).doesNotContain("relays");
      Matcher matcher = RESULT.matcher(result.assertSuccess());
      assertThat(matcher.find()).as(result.toString()).isTrue();
      return new Backup(
          matcher.group(1), Integer.parseInt(matcher.group(2)), Integer.parseInt(matcher.group(3)));
    }
  }

  private interface Job {
    void run(ClusterAccess access, BackupRepository repository) throws Exception;
  }

  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1, "-XX:TieredStopAtLevel=1");
    cluster.executeSql("ALTER SYSTEM SET skipline.grace_period = 0");
    cluster.executeSql("CREATE SCHEMA reports");
    createCalls("stored");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void restoresTheFirstFormatUnderAnotherName() throws Exception {
    String output = System.getProperty("skipline.backupArchive");
    if (output != null) {
      createBackup(output);
    }
    String location = FORMAT_1.toString();
    runOnCluster(cluster, "restore", location, "--table=stored", "--as=reports.old")
        .assertSuccess();
    assertThat(collectAnswers(cluster, "reports.old")).isEqualTo(collectAnswers(cluster, "stored"));

    assertThat(runOnCluster(cluster, "restore", location).errors()).contains("needs a new cluster");
    assertThat(runOnCluster(cluster, "restore", location, "--table=stored").errors())
        .contains("relation \"stored\" already exists");
    assertThat(
            runOnCluster(cluster, "restore", location, "--table=stored", "--as=no.calls").errors())
        .contains("schema \"no\" does not exist");
    cluster.executeSql("DROP TABLE reports.old CASCADE");
  }

  @Test
  void restoresABackupOfALaterGenerationOnlyIntoANewCluster() throws Exception {
    String location = directory.toString();
    Path catalog = directory.resolve("backups/" + createBackup(location).name() + ".catalog");
    var contents = CatalogCodec.decodeRecord(BackupContents.class, Files.readAllBytes(catalog));
    var snapshot = CatalogSnapshot.of(contents.snapshot().toState().beginNewGeneration());
    Files.write(
        catalog,
        CatalogCodec.encodeRecord(
            new BackupContents(contents.summary(), snapshot, contents.files())));
    assertThat(runOnCluster(cluster, "restore", location, "--table=stored", "--as=later").errors())
        .contains("restore it into that cluster or a new one");
    try (TestCluster target = TestCluster.start(1, 1, "-XX:TieredStopAtLevel=1")) {
      runOnCluster(target, "restore", location).assertSuccess();
      runOnCluster(target, "restore", location, "--table=stored", "--as=later").assertSuccess();
      assertThat(collectAnswers(target, "later")).isEqualTo(collectAnswers(cluster, "stored"));
      target.executeSql("CREATE TABLE written AS SELECT 1 AS id");
      assertThat(target.queryRows("TABLE written")).containsExactly("1");
    }
  }

  @Test
  void refusesTheLocationOfAnotherClusterOrRelease() throws Exception {
    String location = directory.toString();
    assertThat(runCommand("expire", location).errors()).contains("has no backups");
    Files.createDirectory(directory.resolve("backups"));
    for (Path file : listFiles(FORMAT_1.resolve("backups"))) {
      Files.copy(file, directory.resolve("backups").resolve(file.getFileName()));
    }
    assertThat(runOnCluster(cluster, "create", location).errors()).contains("of another cluster");
    Files.writeString(directory.resolve("backups/format"), "2");
    assertThat(runCommand("expire", location).errors()).contains("has version \"2\"");
  }

  @Test
  void copiesOnlyNewFilesAndFindsAndHealsDamage() throws Exception {
    String location = directory.resolve("backups").toString();
    Backup first = createBackup(location);
    assertThat(first.copiedFileCount()).isEqualTo(first.fileCount()).isPositive();
    Map<Path, FileTime> firstTimes = readModificationTimes(Path.of(location));
    cluster.executeSql("CREATE TABLE added AS SELECT 1 AS id");
    Backup second = createBackup(location, "--relay");
    Map<Path, FileTime> secondTimes = readModificationTimes(Path.of(location));
    assertThat(secondTimes).containsAllEntriesOf(firstTimes);
    Set<Path> addedFiles = Sets.difference(secondTimes.keySet(), firstTimes.keySet());
    assertThat(addedFiles).hasSize(second.copiedFileCount()).hasSize(2);

    for (Path file : addedFiles) {
      flipBit(file);
    }
    assertThat(runCommand("verify", location, first.name()).assertSuccess()).contains("is intact");
    CommandResult verification = runOnCluster(cluster, "verify", location);
    assertThat(verification.exitStatus()).isOne();
    addedFiles.forEach(file ->
        assertThat(verification.errors()).contains(file.getFileName() + " is missing or damaged"));
    String[] restore = {
      "restore", location, second.name(), "--table=added", "--as=again", "--relay"
    };
    assertThat(runOnCluster(cluster, restore).errors()).contains(second.name() + " is damaged");
    assertThatThrownBy(() -> cluster.queryRows("TABLE again"))
        .hasMessageContaining("does not exist");

    assertThat(runCommand("verify", location, "--delete-damaged").exitStatus()).isOne();
    assertThat(runCommand("expire", location, "--keep=1").errors())
        .contains(second.name() + " is damaged");
    Backup third = createBackup(location);
    runOnCluster(cluster, restore).assertSuccess();
    assertThat(cluster.queryRows("TABLE again")).containsExactly("1");

    cluster.executeSql("DROP TABLE added, again");
    Backup fourth = createBackup(location);
    Path catalog = Path.of(location, "backups", fourth.name() + ".catalog");
    flipBit(catalog);
    assertThat(runCommand("expire", location, "--keep=1").errors())
        .contains(fourth.name() + " is unreadable");
    flipBit(catalog);
    assertThat(runCommand("expire", location, "--keep=2").assertSuccess())
        .contains(List.of(first.name(), second.name()) + " and 0 files");
    runCommand("verify", location, third.name()).assertSuccess();
    runCommand("expire", location, "--keep=1").assertSuccess();
    assertThat(readModificationTimes(Path.of(location))).isEqualTo(firstTimes);
  }

  @Test
  void resumesAnInterruptedBackupAndCancelsARestore() throws Exception {
    String location = directory.toString();
    StoreSource source = StoreSource.parse(location, null, null);
    interruptJob(
        cluster,
        source,
        (access, repository) -> BackupJob.createBackup(access, repository, Long.MAX_VALUE));
    String listing = runCommand("list", location).assertSuccess().lines().toList().getLast();
    assertThat(listing).contains(" interrupted ");
    String name = listing.substring(0, listing.indexOf(' '));
    assertThat(runOnCluster(cluster, "restore", location, name).errors())
        .contains(name + " is incomplete");
    Map<Path, FileTime> copiedTimes = readModificationTimes(directory);

    Backup resumed = createBackup(location);
    assertThat(readModificationTimes(directory)).containsAllEntriesOf(copiedTimes);
    assertThat(resumed.copiedFileCount())
        .isEqualTo(resumed.fileCount() - copiedTimes.size())
        .isLessThan(resumed.fileCount());

    Set<Path> earlierFiles = readStoredFiles(cluster).keySet();
    var selection =
        new RestoreJob.TableSelection(RelationName.parse("stored"), RelationName.parse("canceled"));
    interruptJob(
        cluster,
        source,
        (access, repository) ->
            new RestoreJob(access, repository, repository.readContents(resumed.name()), selection)
                .restoreBackup());
    assertThat(Sets.difference(readStoredFiles(cluster).keySet(), earlierFiles)).isNotEmpty();
    assertThat(runOnCluster(cluster, "cancel-restores").assertSuccess()).contains("Canceled 1 ");
    await()
        .atMost(TIMEOUT)
        .until(() -> earlierFiles.containsAll(readStoredFiles(cluster).keySet()));
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void restoresALostClusterFromABackupThatOverlappedFaultsAndRemovals() throws Exception {
    createCalls("calls");
    cluster.executeSql("DELETE FROM calls WHERE subscriber = 13");
    cluster.executeSql(
        """
        CREATE USER analyst PASSWORD 'secret';
        CREATE TABLE reports.empty (id integer);
        CREATE VIEW reports.towers AS SELECT DISTINCT tower FROM calls;
        CREATE ROLE analysts; GRANT analysts TO analyst; GRANT USAGE ON SCHEMA reports TO analysts;
        GRANT SELECT ON reports.towers, stored TO analysts; GRANT SELECT (tower) ON calls TO PUBLIC; CREATE ROLE owner1; ALTER TABLE stored OWNER TO owner1
        """);
    Map<String, List<String>> expected = collectEverything(cluster);
    String location = TestS3Server.BUCKET_URL + "/site";
    try (TestS3Server s3 = new TestS3Server();
        ObjectStore store = s3.createSource(location).openStore()) {
      // The backup reads its version, and then waits for this lock before it copies a file.
      store.writeObject("locks/expire-test", new byte[1]);
      FutureTask<CommandResult> create =
          new FutureTask<>(() -> s3.runSkipline(addTarget(cluster, "backup", "create", location)));
      Thread.startVirtualThread(create);
      await()
          .atMost(TIMEOUT)
          .until(() -> !new BackupRepository(store).listCheckedBackups().isEmpty());
      var selection = new ExpirationJob.Selection(List.of(), 1, null);
      assertThatThrownBy(() -> ExpirationJob.expireBackups(new BackupRepository(store), selection))
          .hasMessageContaining("is running");
      Set<Path> heldFiles = replaceAllFiles();
      cluster.killNodes("storage-3");
      store.deleteObject("locks/expire-test");
      Backup backup = Backup.parse(create.get());
      await().atMost(TIMEOUT).until(() -> heldFiles.stream().noneMatch(Files::exists));
      assertNoCredentials(s3, cluster);
      cluster.close();

      try (TestCluster target = TestCluster.start(4, 1, "-XX:TieredStopAtLevel=1")) {
        interruptJob(
            target,
            s3.createSource(location),
            (access, repository) ->
                new RestoreJob(access, repository, repository.readContents(backup.name()), null)
                    .restoreBackup());
        assertThat(target.queryRows("SELECT * FROM system.loads")).isEmpty();
        Map<Path, FileTime> copiedTimes = readStoredFiles(target);
        target.killNodes("storage-2");
        CommandResult restore = s3.runSkipline(addTarget(target, "backup", "restore", location));
        restore.assertSuccess();
        assertThat(restore.errors()).contains("resuming").doesNotContain("relays");
        assertThat(readStoredFiles(target)).containsAllEntriesOf(copiedTimes);
        assertThat(collectEverything(target)).isEqualTo(expected);
        assertRestoredClusterWorks(target);
        s3.runSkipline(
                addTarget(
                    target, "backup", "restore", location, "--table=stored", "--as=reports.copy"))
            .assertSuccess();
        assertThat(
                target.queryRows(
                    "SELECT tablename, tableowner FROM pg_tables WHERE tablename IN ('stored', 'copy') ORDER BY 1"))
            .containsExactly("copy|pg_database_owner", "stored|owner1");
        try (Connection analyst =
            target.connect("broker-1", Map.of("user", "analyst", "password", "secret"))) {
          assertThat(TestCluster.queryRows(analyst, "SELECT count(*) FROM reports.towers"))
              .containsExactly("20");
          assertThat(TestCluster.queryRows(analyst, "SELECT count(note) FROM stored"))
              .containsExactly("12000");
          assertThat(TestCluster.queryRows(analyst, "SELECT max(tower) FROM calls"))
              .containsExactly("19");
          for (String denied :
              List.of(
                  "SELECT note FROM calls", "TABLE reports.copy", "TABLE reports.copy_hourly")) {
            assertThatThrownBy(() -> TestCluster.queryRows(analyst, denied))
                .hasMessageContaining("permission denied");
          }
        }
        assertThat(collectAnswers(target, "calls").values()).allMatch(expected::containsValue);
        assertNoCredentials(s3, target);
      }
      for (ObjectStore.Entry entry : store.listObjects("backups/")) {
        assertThat(s3.containsCredentials(store.readObject(entry.key()))).isFalse();
      }
    }
  }

  /**
   * Removes and rewrites all rows, and waits until the nodes have deleted files that were released
   * later. Returns the files that only the running backup keeps on one node.
   */
  private static Set<Path> replaceAllFiles() throws Exception {
    String liveFilesQuery = "SELECT segment_id FROM system.segments";
    List<String> fileIds = cluster.queryRows(liveFilesQuery);
    // This supersedes the deletion vectors that the backup has yet to copy.
    cluster.executeSql("DELETE FROM calls WHERE subscriber = 7");
    cluster.executeSql("ALTER TABLE calls DROP LOAD 'hour-25'");
    for (int hour : List.of(2, 50, 74)) {
      loadHour(cluster, "calls", hour, 3000);
    }
    cluster.executeSql("DROP TABLE stored CASCADE");
    await()
        .atMost(TIMEOUT)
        .until(() -> Collections.disjoint(fileIds, cluster.queryRows(liveFilesQuery)));
    cluster.executeSql("CREATE TABLE later AS SELECT 1 AS id");
    List<String> laterIds = cluster.queryRows(liveFilesQuery + " WHERE table_name = 'later'");
    assertThat(findStoredFiles(laterIds)).isNotEmpty();
    cluster.executeSql("DROP TABLE later");
    await().atMost(TIMEOUT).until(() -> findStoredFiles(laterIds).isEmpty());
    Set<Path> heldFiles = findStoredFiles(fileIds);
    assertThat(heldFiles).hasSameSizeAs(fileIds);
    return heldFiles;
  }

  private static void assertRestoredClusterWorks(TestCluster target) throws Exception {
    assertThat(target.queryRows("EXPLAIN SELECT tower FROM calls WHERE subscriber = 7"))
        .anyMatch(line -> line.contains("calls_by_subscriber"));
    assertThat(target.queryRows("EXPLAIN SELECT tower, count(*) FROM calls GROUP BY 1"))
        .anyMatch(line -> line.contains("calls_hourly"));
    try (Connection analyst =
        target.connect("broker-1", Map.of("user", "analyst", "password", "secret"))) {
      assertThat(TestCluster.queryRows(analyst, "SELECT current_user")).containsExactly("analyst");
    }
    // A load ID is still known, and a new load mixes with no old one.
    loadHour(target, "calls", 1, 3000);
    loadHour(target, "calls", 3, 50);
    target.executeSql("ALTER TABLE calls DROP LOAD 'hour-3'");
  }

  /**
   * Creates a table with an index, a rollup, comments and a dropped column. Each day has one load.
   */
  private static void createCalls(String table) throws Exception {
    cluster.executeSql(
        """
        CREATE TABLE %1$s (start_time timestamp, tower integer, subscriber bigint, note text, unused integer)
          WITH (time_column = 'start_time', cluster_by = 'tower');
        CREATE INDEX %1$s_by_subscriber ON %1$s (subscriber);
        CREATE MATERIALIZED VIEW %1$s_hourly AS
          SELECT date_trunc('hour', start_time), tower, count(*) FROM %1$s GROUP BY 1, 2;
        COMMENT ON COLUMN %1$s.note IS 'free text';
        ALTER TABLE %1$s DROP COLUMN unused
        """
            .formatted(table));
    for (int hour : List.of(1, 25, 49, 73)) {
      loadHour(cluster, table, hour, 3000);
    }
  }

  private static void loadHour(TestCluster target, String table, int hour, int rowCount)
      throws Exception {
    StringBuilder csv = new StringBuilder();
    LocalDateTime start = LocalDateTime.of(2026, 3, 1, 0, 0).plusHours(hour);
    for (int row = 0; row < rowCount; row++) {
      csv.append(
          "%s,%d,%d,note %d\n"
              .formatted(start.plusSeconds(row), row % 20, row * 31 % 100, (row + hour) % 7));
    }
    try (Connection connection = target.connect()) {
      TestCluster.executeSql(connection, "SET skipline.load_id = 'hour-" + hour + "'");
      TestCluster.copyCsv(connection, table, csv.toString());
    }
  }

  /**
   * Returns all rows of the base layout and the rollup, and answers of the index and the catalog.
   */
  private static Map<String, List<String>> collectAnswers(TestCluster target, String table)
      throws Exception {
    Map<String, List<String>> answers = new TreeMap<>();
    try (Connection connection = target.connect()) {
      for (String sql :
          List.of(
              "SELECT * FROM %s ORDER BY 1",
              "SELECT start_time, tower, subscriber FROM %s WHERE subscriber IN (7, 13) ORDER BY 1",
              "SELECT * FROM %s_hourly ORDER BY 1, 2",
              "SELECT col_description('%s'::regclass, 4) || ''")) {
        List<String> rows = TestCluster.queryRows(connection, sql.formatted(table));
        assertThat(rows).isNotEmpty().doesNotContain("null");
        answers.put(sql, rows);
      }
    }
    return answers;
  }

  private static Map<String, List<String>> collectEverything(TestCluster target) throws Exception {
    Map<String, List<String>> answers = collectAnswers(target, "calls");
    collectAnswers(target, "stored").forEach((sql, rows) -> answers.put("stored: " + sql, rows));
    for (String sql :
        List.of(
            "SELECT * FROM system.loads ORDER BY table_name, load_id",
            "SELECT * FROM system.users ORDER BY 1",
            "SELECT * FROM system.grace_period",
            "SELECT * FROM reports.towers ORDER BY 1",
            "SELECT table_schema, table_name, table_type FROM information_schema.tables ORDER BY 1, 2")) {
      answers.put(sql, target.queryRows(sql));
    }
    return answers;
  }

  /** Runs {@code job} in this process, and abandons it once it has transferred a file. */
  private static void interruptJob(TestCluster target, StoreSource source, Job job)
      throws IOException {
    RuntimeException interruption = new IllegalStateException("the command has died");
    BackupListener listener =
        new BackupListener() {
          @Override
          public void printNotice(String message) {}

          @Override
          public void setTotalBytes(long byteCount) {}

          @Override
          public void addTransferredBytes(long byteCount) {
            throw interruption;
          }
        };
    CatalogAccess access = target.getLocalCluster().getCatalogAccess();
    try (RpcClient rpc = new RpcClient(access.readClusterSecret());
        CatalogClient catalog = new CatalogClient(rpc, access.listMembers());
        ObjectStore store = source.openStore()) {
      assertThatThrownBy(() ->
              job.run(
                  new ClusterAccess(rpc, catalog, source, false, TIMEOUT, listener),
                  new BackupRepository(store)))
          .isSameAs(interruption);
    }
  }

  private static Backup createBackup(String location, String... options) {
    return Backup.parse(
        runOnCluster(
            cluster,
            ObjectArrays.concat(new String[] {"create", location}, options, String.class)));
  }

  private static CommandResult runOnCluster(TestCluster target, String... arguments) {
    return runCommand(addTarget(target, arguments));
  }

  private static CommandResult runCommand(String... arguments) {
    return CommandResult.runInProcess(new BackupCommand(), arguments);
  }

  private static String[] addTarget(TestCluster target, String... arguments) {
    return ObjectArrays.concat(
        arguments, "--data-directory=" + target.getLocalCluster().getDirectory());
  }

  private static void flipBit(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length / 2] ^= 1;
    Files.write(file, content);
  }

  /** Returns the files below the {@code files} directory of a location or a node. */
  private static Map<Path, FileTime> readModificationTimes(Path root) throws IOException {
    Map<Path, FileTime> times = new HashMap<>();
    for (Path file : listFiles(root.resolve("files"))) {
      try {
        times.put(file, Files.getLastModifiedTime(file));
      } catch (NoSuchFileException _) {
        // A node has deleted it.
      }
    }
    return times;
  }

  private static Map<Path, FileTime> readStoredFiles(TestCluster target) throws IOException {
    Map<Path, FileTime> times = new HashMap<>();
    for (String nodeId : target.listNodeIds(Role.STORAGE)) {
      times.putAll(readModificationTimes(target.getDataDirectory(nodeId)));
    }
    return times;
  }

  /** Returns the copies on the first storage node, which has every file. */
  private static Set<Path> findStoredFiles(List<String> fileIds) {
    return listFiles(cluster.getDataDirectory("storage-1").resolve("files")).stream()
        .filter(path -> fileIds.contains(MoreFiles.getNameWithoutExtension(path)))
        .collect(Collectors.toSet());
  }

  /** Tolerates files that are deleted meanwhile. */
  private static List<Path> listFiles(Path root) {
    File[] children = root.toFile().listFiles();
    return children == null
        ? (Files.isRegularFile(root) ? List.of(root) : List.of())
        : Stream.of(children).flatMap(child -> listFiles(child.toPath()).stream()).toList();
  }

  /** Searches the logs, the catalog and every other file of the cluster. */
  private static void assertNoCredentials(TestS3Server s3, TestCluster target) throws IOException {
    for (Path file : listFiles(target.getLocalCluster().getDirectory())) {
      try {
        assertThat(s3.containsCredentials(Files.readAllBytes(file)))
            .as("%s has a credential", file)
            .isFalse();
      } catch (NoSuchFileException _) {
        // A node has deleted it.
      }
    }
  }
}
