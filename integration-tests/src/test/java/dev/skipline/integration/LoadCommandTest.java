package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** How the {@code load} command treats its files and options. */
class LoadCommandTest {
  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private Path writeFile(String name, String content) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, content);
  }

  private static CommandResult runLoad(String table, Object... arguments) throws Exception {
    return CommandResult.runSkipline(
        Stream.concat(
                Stream.of("load", "--url", cluster.getUrl(), "--table", table),
                Stream.of(arguments).map(Object::toString))
            .toArray(String[]::new));
  }

  private static List<String> listIds(String table) throws Exception {
    return cluster.queryRows("SELECT id FROM " + table + " ORDER BY id");
  }

  @Test
  void loadsHiveDirectoryAndPrintsWhatItSkips() throws Exception {
    cluster.executeSql(
        "CREATE TABLE hive (id int, day date, note text) WITH (time_column = 'day')");
    for (int day = 1; day <= 3; day++) {
      writeFile("hive/day=2026-05-0" + day + "/part-0.csv", "id\n7\n");
    }
    writeFile("hive/_SUCCESS", "");
    CommandResult result = runLoad("hive", directory.resolve("hive"));
    result.assertSuccess();
    assertThat(result.errors())
        .contains(
            "part-0.csv and 2 other files: filled missing columns with NULL: \"note\"",
            "_SUCCESS: skipped");
    assertThat(cluster.queryRows("SELECT * FROM hive ORDER BY day"))
        .containsExactly("7|2026-05-01|null", "7|2026-05-02|null", "7|2026-05-03|null");
  }

  @ParameterizedTest
  @CsvSource({
    "delta, _delta_log/0.json",
    "hudi, .hoodie/hoodie.properties",
    "iceberg, metadata/v1.metadata.json",
    "streaming, _spark_metadata/0"
  })
  void refusesFilesOfTableWithLog(String table, String logFile) throws Exception {
    cluster.executeSql("CREATE TABLE " + table + " (id int)");
    Path log = writeFile("lake/" + logFile, "{}").getParent();
    Path file = writeFile("lake/data/day=1/part-0.csv", "id\n1\n");
    assertThat(runLoad(table, file).errors()).contains(log + " is the log", "--current-files");
    assertThat(runLoad(table, "--current-files", directory.resolve("lake/data")).errors())
        .contains(log + " is the log");
    assertThat(listIds(table)).isEmpty();
    runLoad(table, "--current-files", file).assertSuccess();
    assertThat(listIds(table)).containsExactly("1");
  }

  @Test
  void refusesUncommittedJobOutput() throws Exception {
    cluster.executeSql("CREATE TABLE job_output (id int)");
    Path committed = writeFile("out/metadata/part-0.csv", "id\n1\n");
    for (String name : List.of("_temporary", "_impala_insert_staging", "_tmp.-ext-10000")) {
      writeFile("out/" + name + "/0/part-1.csv", "id\n2\n");
      assertThat(runLoad("job_output", directory.resolve("out/" + name), committed).errors())
          .contains(name + " holds uncommitted output");
    }
    runLoad("job_output", directory.resolve("out")).assertSuccess();
    assertThat(listIds("job_output")).containsExactly("1");
  }

  @Test
  void recognizesMovedAndLinkedFiles() throws Exception {
    cluster.executeSql("CREATE TABLE moved (id int)");
    Path first = writeFile("in/first.csv", "id\n1\n");
    Path link = Files.createSymbolicLink(directory.resolve("link.csv"), first);
    runLoad("moved", "--per-file", first, link).assertSuccess();
    assertThat(listIds("moved")).containsExactly("1");

    // This load has no file digest, like those of the first release.
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET skipline.load_id = '/gone/second.csv'");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY moved FROM STDIN (FORMAT 'csv', DETECT 'true', TIMEZONE 'UTC', IGNORE_EXTRA_COLUMNS 'false')",
              new StringReader("id\n2\n"));
    }
    Path second = writeFile("second.csv", "id\n2\n");
    CommandResult result =
        runLoad("moved", "--per-file", second, writeFile("third.csv", "id\n3\n"));
    result.assertSuccess();
    assertThat(result.errors()).contains("already loaded as \"/gone/second.csv\"");
    Path renamed = Files.move(first, directory.resolve("renamed.csv"));
    runLoad("moved", "--per-file", "--date-order=dmy", renamed).assertSuccess();
    assertThat(listIds("moved")).containsExactly("1", "2", "3");

    cluster.executeSql("ALTER TABLE moved DROP LOAD '/gone/second.csv'");
    assertThat(runLoad("moved", "--per-file", second).errors())
        .contains("was removed or replaced", "(SQLSTATE 23505)");
    assertThat(listIds("moved")).containsExactly("1", "3");
  }

  @Test
  void doesNotSkipContentWhoseStoredFileIsLost() throws Exception {
    cluster.executeSql("CREATE TABLE lost (id int)");
    Path file = writeFile("rows.csv", "id\n1\n");
    runLoad("lost", "--load-id=a", file).assertSuccess();
    StorageFaults faults = new StorageFaults(cluster);
    faults.deleteAllCopies(
        faults.queryUncached("SELECT segment_id FROM system.segments WHERE table_name = 'lost'"));
    assertThat(runLoad("lost", file).errors()).contains("lost rows", "--load-id", "23505");
    runLoad("lost", "--load-id=a", file).assertSuccess();
    assertThat(listIds("lost")).containsExactly("1");
  }

  @Test
  void refusesIdenticalFilesInOneLoad() throws Exception {
    cluster.executeSql("CREATE TABLE identical (id int)");
    Path first = writeFile("first.csv", "id\n1\n");
    Path copy = writeFile("copy.csv", "id\n1\n");
    assertThat(runLoad("identical", first, copy).errors())
        .contains("has the same content as", "--allow-identical-files");
    assertThat(listIds("identical")).isEmpty();
    runLoad("identical", writeFile("a.csv", "id\n"), writeFile("b.csv", "id\n")).assertSuccess();
    runLoad("identical", "--allow-identical-files", first, copy).assertSuccess();
    assertThat(listIds("identical")).containsExactly("1", "1");
  }

  @Test
  void replacesEveryNamedLoadAndRefusesOtherRepeatedOptions() throws Exception {
    cluster.executeSql("CREATE TABLE replaced (id int)");
    String oddId = "h \"2\",\\";
    runLoad("replaced", "--load-id=h1", writeFile("1.csv", "id\n1\n")).assertSuccess();
    runLoad("replaced", "--load-id", oddId, writeFile("2.csv", "id\n2\n")).assertSuccess();
    Path third = writeFile("3.csv", "id\n3\n");
    assertThat(runLoad("replaced", "--load-id=a", "--load-id=b", third).errors())
        .contains("'--load-id'", "only once");
    runLoad("replaced", "--replace=h1", "--replace", oddId, third).assertSuccess();
    assertThat(listIds("replaced")).containsExactly("3");
  }

  @Test
  void failsWhenFileGrowsWhileItIsRead() throws Exception {
    cluster.executeSql("CREATE TABLE growing (id int)");
    Path file = writeFile("growing.csv", "id\n" + "1\n".repeat(2_000_000));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<CommandResult> load = threads.submit(() -> runLoad("growing", file));
      while (!load.isDone()) {
        Files.writeString(file, "2\n", StandardOpenOption.APPEND);
        Thread.sleep(Duration.ofNanos(100_000));
      }
      assertThat(load.get().errors()).contains("growing.csv: the file changed while it was read");
    }
    assertThat(listIds("growing")).isEmpty();
  }

  @Test
  void skipsBrokerThatNeverAnswers() throws Exception {
    cluster.executeSql("CREATE TABLE failover (id int)");
    String file = writeFile("rows.csv", "id\n1\n").toString();
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      String url = cluster.getUrl().replace("@", "@127.0.0.1:" + silent.getLocalPort() + ",");
      Future<CommandResult> query =
          threads.submit(
              () -> CommandResult.runSkipline("sql", "--url", url, "-c", "SELECT 6 * 7"));
      CommandResult.runSkipline("load", "--url", url, "--table=failover", file).assertSuccess();
      assertThat(query.get().assertSuccess()).contains("42");
    }
    assertThat(listIds("failover")).containsExactly("1");
  }
}
