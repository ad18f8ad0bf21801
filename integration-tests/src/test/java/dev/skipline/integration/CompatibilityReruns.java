package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.postgresql.PGConnection;

/** Reruns of loads that were committed below feature level 5, which have no digest per file. */
final class CompatibilityReruns {
  private CompatibilityReruns() {}

  /** Finalizes the upgrade of {@code cluster}, which must be at feature level 4. */
  static void assertPartialRerunsAreRefused(TestCluster cluster) throws Exception {
    cluster.executeSql("CREATE TABLE timed (id int, at timestamp) WITH (time_column = 'at')");
    cluster.executeSql("CREATE TABLE untimed (id int, at timestamp)");
    Path directory = Files.createTempDirectory(cluster.getLocalCluster().getDirectory(), "input-");
    Path first = writeRow(directory, "first.csv", 1);
    Path second = writeRow(directory, "second.csv", 3);
    Path renamed = writeRow(directory, "renamed.csv", 3);
    Path between = writeRow(directory, "between.csv", 2);
    Path single = writeRow(directory, "single.csv", 4);
    Path later = Files.writeString(directory.resolve("later.csv"), "id,at\n5,2027-01-11 00:00\n");
    runLoad(cluster, "timed", first, second).assertSuccess();
    assertRefused(runLoad(cluster, "timed", single));
    runLoad(cluster, "timed", "--load-id=single", single).assertSuccess();
    runLoad(cluster, "untimed", first, second).assertSuccess();
    cluster.executeSql("CREATE TABLE erased (id int, at timestamp) WITH (time_column = 'at')");
    runLoad(cluster, "erased", "--load-id=a", second).assertSuccess();
    runLoad(cluster, "erased", "--load-id=a", "--replace=a", first, between).assertSuccess();
    assertRefused(runLoad(cluster, "timed", first));
    assertStrayRowsRefuseOnlyFewRows(cluster, directory);
    assertOtherOptionsAreRefused(cluster, directory);
    assertConcurrentPartialRerunIsRefused(cluster);

    assertNewWritesAreRefused(cluster);
    CompatibilityLearning.assertNothingIsLearned(cluster);

    String dataDirectory = cluster.getLocalCluster().getDirectory().toString();
    StorageFaults.waitUntil(
        "the upgrade is final",
        () ->
            CommandResult.runSkipline(
                        "admin", "finalize-upgrade", "--data-directory", dataDirectory)
                    .exitStatus()
                == 0);
    CompatibilityLearning.assertLearningStarts(cluster);
    assertRefused(runLoad(cluster, "timed", renamed, later));
    assertRefused(runLoad(cluster, "timed", "--per-file", renamed));
    assertRefused(runLoad(cluster, "untimed", renamed));
    for (String name : List.of("single.csv.gz", "other.csv.gz", "SINGLE.CSV.GZ", "single.dat")) {
      Path compressed = directory.resolve(name);
      try (var output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
        Files.copy(single, output);
      }
      assertRefused(runLoad(cluster, "timed", compressed));
    }

    assertThat(runLoad(cluster, "timed", first, renamed).assertSuccess())
        .contains("already loaded");
    runLoad(cluster, "timed", later).assertSuccess();
    runLoad(cluster, "timed", "--allow-identical-files", between).assertSuccess();
    assertThat(runLoad(cluster, "timed", between).assertSuccess()).contains("already loaded");
    assertThat(cluster.queryRows("SELECT id FROM timed ORDER BY id"))
        .containsExactly("1", "2", "3", "4", "5");
    assertThat(cluster.queryRows("SELECT id FROM untimed ORDER BY id")).containsExactly("1", "3");
    assertIncomparableReplacementIsRefused(cluster, directory);
  }

  /** The table events of {@code cluster} must have load 0, from a release that kept no origin. */
  static void assertPartOfLoadWithoutOriginIsRefused(TestCluster cluster) throws Exception {
    Path part = Files.createTempFile(cluster.getLocalCluster().getDirectory(), "part-", ".csv");
    String rows = String.join("\n", CompatibilityData.generateRows(0).subList(0, 5));
    Files.writeString(part, rows.replace("null", "").replace('|', ',') + "\n");
    assertRefused(runLoad(cluster, "events", "--header=false", part));
  }

  private static void assertOtherOptionsAreRefused(TestCluster cluster, Path directory)
      throws Exception {
    cluster.executeSql("CREATE TABLE zoned (id int, at timestamptz) WITH (time_column = 'at')");
    Path first = writeRow(directory, "zoned-1.csv", 1);
    Path second = writeRow(directory, "zoned-2.csv", 2);
    Path pair =
        Files.writeString(
            directory.resolve("pair.csv"), "id,at\n3,2027-03-01 00:00\n4,2027-03-02 00:00\n");
    runLoad(cluster, "zoned", "--time-zone=Asia/Tokyo", first, second).assertSuccess();
    runLoad(cluster, "zoned", "--null=NA", "--date-order=dmy", pair).assertSuccess();
    assertRefused(runLoad(cluster, "zoned", first, second));
    assertRefused(
        runLoad(cluster, "zoned", "--time-zone=Asia/Tokyo", "--skip-after-header=1", pair));
    assertThat(cluster.queryRows("SELECT count(*) FROM zoned")).containsExactly("4");
  }

  /** Each round commits two loads at once, which share one of their inputs. */
  private static void assertConcurrentPartialRerunIsRefused(TestCluster cluster) throws Exception {
    for (int round = 0; round < 5; round++) {
      String table = "raced_" + round;
      cluster.executeSql("CREATE TABLE " + table + " (id int)");
      List<Callable<String>> commits = new ArrayList<>();
      for (String ownRow : List.of("1\n", "2\n")) {
        Connection connection = cluster.connect();
        TestCluster.executeSql(connection, "BEGIN");
        for (String row : List.of("0\n", ownRow)) {
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(
                  "COPY " + table + " FROM STDIN (UNIQUE_FILE, UNIQUE_CONTENT, FILE_NAME 'a')",
                  new StringReader(row));
        }
        commits.add(() -> {
          try (connection) {
            TestCluster.executeSql(connection, "COMMIT");
            return "00000";
          } catch (SQLException failure) {
            return failure.getSQLState();
          }
        });
      }
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        assertThat(threads.invokeAll(commits))
            .map(Future::resultNow)
            .containsExactlyInAnyOrder("00000", "23505");
      }
      assertThat(cluster.queryRows("SELECT count(*) FROM " + table)).containsExactly("2");
    }
  }

  /** The table erased must have the rows 1 and 2, from two files of the load "a". */
  private static void assertIncomparableReplacementIsRefused(TestCluster cluster, Path directory)
      throws Exception {
    Path first = writeRow(directory, "erased-1.csv", 1);
    Path corrected = writeRow(directory, "erased-6.csv", 6);
    cluster.executeSql("DELETE FROM erased WHERE id = 1 WITH PURGE");
    for (CommandResult result :
        List.of(
            runLoad(cluster, "erased", "--load-id=a", "--replace=a", first, corrected),
            runLoad(
                cluster,
                "erased",
                "--replace-range",
                "2027-01-08",
                "2027-01-09",
                first,
                corrected))) {
      assertThat(result.errors()).contains("cannot be compared", "55000");
    }
    assertThat(cluster.queryRows("SELECT id FROM erased")).containsExactly("2");
  }

  private static void assertNewWritesAreRefused(TestCluster cluster) {
    for (String sql :
        List.of(
            "INSERT INTO timed VALUES (9)",
            "DELETE FROM timed",
            "TRUNCATE timed",
            "CREATE TABLE copied AS TABLE timed",
            "CREATE TEMP TABLE copied (id int)",
            "CREATE TABLE required (id int NOT NULL)",
            "BEGIN; CREATE TABLE one (id int); CREATE TABLE two (id int); COMMIT")) {
      assertThatThrownBy(() -> cluster.executeSql(sql), "%s", sql)
          .hasMessageContaining("until every node is upgraded");
    }
  }

  private static void assertStrayRowsRefuseOnlyFewRows(TestCluster cluster, Path directory)
      throws Exception {
    cluster.executeSql("CREATE TABLE strays (day date) WITH (time_column = 'day')");
    Path usual = writeDays(directory, "2027-01-08", 200);
    Path stray = writeDays(directory, "2099-01-01", 1);
    runLoad(cluster, "strays", usual, stray).assertSuccess();
    assertRefused(runLoad(cluster, "strays", usual));
    assertRefused(runLoad(cluster, "strays", stray));
    runLoad(cluster, "strays", writeDays(directory, "2027-02-01", 100)).assertSuccess();
    assertThat(cluster.queryRows("SELECT count(*) FROM strays")).containsExactly("301");
  }

  private static Path writeDays(Path directory, String day, int rowCount) throws IOException {
    return Files.writeString(
        directory.resolve(day + ".csv"), "day\n" + (day + "\n").repeat(rowCount));
  }

  private static Path writeRow(Path directory, String name, int id) throws IOException {
    return Files.writeString(
        directory.resolve(name), "id,at\n%d,2027-01-08 0%d:00:00\n".formatted(id, id));
  }

  private static void assertRefused(CommandResult result) {
    assertThat(result.exitStatus()).as("%s", result).isEqualTo(1);
    assertThat(result.errors()).contains("finalize-upgrade", "--allow-identical-files", "23505");
  }

  private static CommandResult runLoad(TestCluster cluster, String table, Object... arguments)
      throws Exception {
    return CommandResult.runSkipline(
        Stream.concat(
                Stream.of("load", "--url=" + cluster.getUrl(), "--table=" + table),
                Stream.of(arguments).map(Object::toString))
            .toArray(String[]::new));
  }
}
