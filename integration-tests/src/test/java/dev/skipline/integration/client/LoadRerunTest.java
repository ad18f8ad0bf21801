package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** A rerun of the {@code load} command doubles no rows, and an empty replacement removes none. */
class LoadRerunTest {
  private static final String SKIPPED = "skipped, since the content is already loaded";
  private static final String ALLOW_OPTION = "--allow-identical-files";

  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void obtainCluster() throws Exception {
    cluster = SharedCluster.getCluster();
  }

  @Test
  void loadsEqualContentOnceUnderAnyNameAndOrder() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_once (id int)");
    Path first = writeIds("1.csv", 1);
    Path second = writeIds("2.csv", 2);
    runLoad("rerun_once", first, second).assertSuccess();
    assertThat(runLoad("rerun_once", writeIds("a.csv", 2), first).assertSuccess())
        .contains("Loaded 0 rows", SKIPPED);
    assertRefused(
        runLoad("rerun_once", first, writeIds("3.csv", 3)),
        "1 of 2 files",
        "--per-file",
        ALLOW_OPTION);
    assertRefused(runLoad("rerun_once", "--null=1", first), "other options", "--replace");
    assertThat(listIds("rerun_once")).containsExactly("1", "2");

    runLoad("rerun_once", ALLOW_OPTION, first, writeIds("4.csv", 4)).assertSuccess();
    assertThat(runLoad("rerun_once", writeIds("b.csv", 4)).assertSuccess()).contains(SKIPPED);
    cluster.copyCsv("rerun_once", "5\n");
    cluster.copyCsv("rerun_once", "5\n");
    assertThat(listIds("rerun_once")).containsExactly("1", "1", "2", "4", "5", "5");
  }

  @Test
  void plainAndPerFileRunsRecognizeEachOther() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_mixed (id int)");
    writeIds("1.csv", 1);
    writeIds("2.csv", 2);
    runLoad("rerun_mixed", directory).assertSuccess();
    writeIds("3.csv", 3);
    assertThat(runLoad("rerun_mixed", "--per-file", directory).assertSuccess())
        .contains("Loaded 1 rows from 1 of 3 files", "skipped 2");
    assertThat(runLoad("rerun_mixed", "--per-file", directory).assertSuccess())
        .contains("Loaded 0 rows from 0 of 3 files", "skipped 3");
    assertThat(runLoad("rerun_mixed", directory).assertSuccess()).contains(SKIPPED);
    assertThat(listIds("rerun_mixed")).containsExactly("1", "2", "3");
  }

  @Test
  void compressionDoesNotChangeTheContent() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_compressed (id int)");
    Path first = writeIds("1.csv", 1);
    Path second = writeIds("2.csv", 2);
    assertRefused(runLoad("rerun_compressed", first, compressFile(first)), ALLOW_OPTION);
    runLoad("rerun_compressed", first, compressFile(second)).assertSuccess();
    assertThat(runLoad("rerun_compressed", compressFile(first), second).assertSuccess())
        .contains(SKIPPED);
    assertThat(runLoad("rerun_compressed", "--per-file", directory).assertSuccess())
        .contains("skipped 4");
    assertThat(listIds("rerun_compressed")).containsExactly("1", "2");
  }

  @Test
  void newPartitionColumnDoesNotMakeAFileNew() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_widened (id int, site int)");
    Files.createDirectories(directory.resolve("zone=7/site=1"));
    Path file = writeIds("zone=7/site=1/1.csv", 1);
    runLoad("rerun_widened", "--load-id=a", file).assertSuccess();
    cluster.executeSql("ALTER TABLE rerun_widened ADD COLUMN zone int");
    assertRefused(runLoad("rerun_widened", file), "partition column", "--replace");
    assertRefused(runLoad("rerun_widened", "--per-file", file), "partition column");
    runLoad("rerun_widened", "--replace=a", file).assertSuccess();
    assertThat(runLoad("rerun_widened", file).assertSuccess()).contains(SKIPPED);

    // Equal bytes in another partition are other rows.
    Files.createDirectories(directory.resolve("zone=8/site=1"));
    runLoad("rerun_widened", writeIds("zone=8/site=1/1.csv", 1)).assertSuccess();
    assertThat(cluster.queryRows("SELECT zone FROM rerun_widened ORDER BY 1"))
        .containsExactly("7", "8");

    for (String action : List.of("RENAME zone TO region", "DROP site", "ADD site int")) {
      cluster.executeSql("ALTER TABLE rerun_widened " + action);
      assertRefused(runLoad("rerun_widened", file), "partition column");
    }
    assertThat(listIds("rerun_widened")).containsExactly("1", "1");
  }

  @Test
  void explicitIdIdentifiesTheLoad() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_named (id int)");
    Path first = writeIds("1.csv", 1);
    Path second = writeIds("2.csv", 2);
    runLoad("rerun_named", "--load-id=a", first, second).assertSuccess();
    assertThat(runLoad("rerun_named", "--load-id=a", first, second).assertSuccess())
        .contains("Loaded 0 rows", SKIPPED);
    runLoad("rerun_named", "--load-id=b", first).assertSuccess();
    assertThat(listIds("rerun_named")).containsExactly("1", "1", "2");
  }

  @Test
  void removedContentNeedsAnOption() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_removed (id int)");
    Path first = writeIds("1.csv", 1);
    Path second = writeIds("2.csv", 2);
    Path third = writeIds("3.csv", 3);
    runLoad("rerun_removed", "--load-id=a", first, second).assertSuccess();
    runLoad("rerun_removed", "--load-id=a", "--replace=a", first, third).assertSuccess();
    assertRefused(runLoad("rerun_removed", second), "removed or replaced", ALLOW_OPTION);

    // A replacement may keep files of the load that it replaces.
    Path fourth = writeIds("4.csv", 4);
    runLoad("rerun_removed", "--replace=a", first, fourth).assertSuccess();
    assertThat(runLoad("rerun_removed", "--replace=a", first, fourth).assertSuccess())
        .contains(SKIPPED);
    assertRefused(runLoad("rerun_removed", "--per-file", third), "3.csv", ALLOW_OPTION);
    runLoad("rerun_removed", ALLOW_OPTION, third).assertSuccess();
    assertThat(listIds("rerun_removed")).containsExactly("1", "3", "4");
  }

  @Test
  void droppedFileNeedsAnotherIdPrefix() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_dropped (id int)");
    Path file = writeIds("1.csv", 1);
    runLoad("rerun_dropped", "--per-file", file).assertSuccess();
    cluster.executeSql("ALTER TABLE rerun_dropped DROP LOAD '" + file + "'");
    assertRefused(runLoad("rerun_dropped", "--per-file", file), "--load-id");
    runLoad("rerun_dropped", "--per-file", "--load-id=again", file).assertSuccess();
    assertThat(listIds("rerun_dropped")).containsExactly("1");
  }

  @Test
  void loadWithExpiredRowsIsNotSkipped() throws Exception {
    cluster.executeSql(
        "CREATE TABLE rerun_expired (day date) WITH (time_column = 'day', retention_days = 30)");
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    Path file =
        Files.writeString(
            directory.resolve("days.csv"), "day\n%s\n%s\n".formatted(today, today.minusDays(99)));
    runLoad("rerun_expired", "--per-file", file).assertSuccess();
    cluster.waitUntilResult("SELECT count(*) FROM rerun_expired", "1");
    assertRefused(runLoad("rerun_expired", file), "retention removed rows", ALLOW_OPTION);
    assertRefused(runLoad("rerun_expired", "--per-file", file), "retention removed rows");
    assertThat(cluster.queryRows("SELECT count(*) FROM rerun_expired")).containsExactly("1");
  }

  @Test
  void concurrentLoadsOfOneFileCommitOnce() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_race (id int)");
    for (int round = 0; round < 5; round++) {
      List<Callable<String>> commits = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        Connection connection = cluster.connect();
        TestCluster.executeSql(connection, "BEGIN");
        String rule = index == 0 ? "UNIQUE_ID_PREFIX ''" : "UNIQUE_CONTENT";
        copyText(connection, "rerun_race", "UNIQUE_FILE, " + rule, round + "\n");
        if (index == 1) {
          copyText(connection, "rerun_race", "UNIQUE_FILE, " + rule, (100 + round) + "\n");
        }
        commits.add(() -> commitAndClose(connection));
      }
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        assertThat(threads.invokeAll(commits))
            .map(Future::resultNow)
            .containsOnlyOnce("00000")
            .isSubsetOf("00000", "58P02", "23505");
      }
    }
    assertThat(listIds("rerun_race WHERE id < 100")).containsExactly("0", "1", "2", "3", "4");
  }

  @Test
  void replacementWithoutRowsIsRefused() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_empty (id int, note text)");
    runLoad("rerun_empty", "--load-id=a", writeIds("1.csv", 1)).assertSuccess();
    Path header = writeIds("header.csv");
    Path blank = Files.writeString(directory.resolve("blank.csv"), "id,note\n,\n\n");
    Path parquet = directory.resolve("empty.parquet");
    try (Connection connection = cluster.connect();
        var output = Files.newOutputStream(parquet)) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (SELECT * FROM rerun_empty LIMIT 0) TO STDOUT (FORMAT parquet)", output);
    }
    assertRefused(runLoad("rerun_empty", "--replace=a", header), "DROP LOAD");
    assertRefused(
        runLoad("rerun_empty", "--load-id=a", "--replace=a", blank, parquet), "DROP LOAD");
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET skipline.replace_load_id = 'a'");
      assertThatThrownBy(() -> copyText(connection, "rerun_empty", "FORMAT csv, HEADER", "id,x\n"))
          .hasMessageContaining("DROP LOAD");
    }
    replaceWithShards("rerun_empty", header, blank)
        .forEach(result -> assertRefused(result, "DROP LOAD"));
    assertThat(listIds("rerun_empty")).containsExactly("1");

    replaceWithShards("rerun_empty", header, writeIds("2.csv", 2))
        .forEach(CommandResult::assertSuccess);
    assertThat(listIds("rerun_empty")).containsExactly("2");
  }

  @Test
  void replacementOfBlankLinesInOneColumnIsRefused() throws Exception {
    cluster.executeSql("CREATE TABLE rerun_blank (id int)");
    Path rows = Files.writeString(directory.resolve("rows.csv"), "id\n1\n");
    Path blank = Files.writeString(directory.resolve("blank.csv"), "id\n\n");
    runLoad("rerun_blank", "--load-id=a", rows).assertSuccess();
    assertRefused(runLoad("rerun_blank", "--replace=a", blank), "DROP LOAD");
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET skipline.replace_load_id = 'a'");
      assertThatThrownBy(() -> copyText(connection, "rerun_blank", "FORMAT csv", "\n\n"))
          .hasMessageContaining("DROP LOAD");
    }
    assertThat(listIds("rerun_blank")).containsExactly("1");

    // Blank rows still load, alone or in a replacement that has a value.
    runLoad("rerun_blank", blank).assertSuccess();
    Path mixed = Files.writeString(directory.resolve("mixed.csv"), "id\n\n2\n");
    runLoad("rerun_blank", "--replace=a", mixed).assertSuccess();
    assertThat(listIds("rerun_blank")).containsExactly("2", "null", "null");
  }

  @Test
  void replacementOfSeparatorRowsIsRefused() throws Exception {
    String table = "rerun_separators";
    cluster.executeSql("CREATE TABLE rerun_separators (id text, note text)");
    runLoad(table, "--load-id=a", writeIds("1.csv", 1)).assertSuccess();
    Path first = Files.writeString(directory.resolve("first.csv"), "id,note\n,\n");
    Path second = Files.writeString(directory.resolve("second.csv"), "id,note\n\"\", \n");
    assertRefused(runLoad(table, "--null=NA", "--replace=a", first, second), "DROP LOAD");
    Path tab = Files.writeString(directory.resolve("tab.csv"), "id,note\n,\t\n");
    assertRefused(runLoad(table, "--delimiter=,", "--replace=a", tab), "DROP LOAD");
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET skipline.replace_load_id = 'a'");
      assertThatThrownBy(() -> copyText(connection, table, "FORMAT text", "\t\n"))
          .hasMessageContaining("DROP LOAD");
    }
    replaceWithShards(table, first, second).forEach(result -> assertRefused(result, "DROP LOAD"));
    assertThat(listIds(table)).containsExactly("1");

    replaceWithShards(table, second, writeIds("2.csv", 2)).forEach(CommandResult::assertSuccess);
    assertThat(listIds(table)).containsExactly("", "2");
  }

  private static List<CommandResult> replaceWithShards(String table, Path... files)
      throws InterruptedException {
    List<Callable<CommandResult>> shards = new ArrayList<>();
    for (Path file : files) {
      String shard = "--shard=" + shards.size();
      shards.add(() -> runLoad(table, "--load-id=b", "--replace=a", "--shards=2", shard, file));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAll(shards).stream().map(Future::resultNow).toList();
    }
  }

  private Path writeIds(String name, int... ids) throws IOException {
    StringBuilder csv = new StringBuilder("id\n");
    for (int id : ids) {
      csv.append(id).append('\n');
    }
    return Files.writeString(directory.resolve(name), csv);
  }

  private static Path compressFile(Path file) throws IOException {
    Path compressed = Path.of(file + ".gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      Files.copy(file, output);
    }
    return compressed;
  }

  private static CommandResult runLoad(String table, Object... arguments) throws Exception {
    return CommandResult.runSkipline(
        Stream.concat(
                Stream.of("load", "--url", cluster.getUrl(), "--table", table),
                Stream.of(arguments).map(Object::toString))
            .toArray(String[]::new));
  }

  private static void assertRefused(CommandResult result, String... expectedTexts) {
    assertThat(result.exitStatus()).as("%s", result).isEqualTo(1);
    assertThat(result.errors()).contains(expectedTexts);
  }

  private static void copyText(Connection connection, String table, String options, String text)
      throws Exception {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY %s FROM STDIN (%s)".formatted(table, options), new StringReader(text));
  }

  /** Returns the SQLSTATE of COMMIT. */
  private static String commitAndClose(Connection connection) {
    try (connection) {
      TestCluster.executeSql(connection, "COMMIT");
      return "00000";
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static List<String> listIds(String table) throws Exception {
    return cluster.queryRows("SELECT id FROM " + table + " ORDER BY id");
  }
}
