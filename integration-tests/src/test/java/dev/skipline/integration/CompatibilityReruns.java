package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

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
    Path later = writeRow(directory, "later.csv", 5);
    runLoad(cluster, "timed", first, second).assertSuccess();
    runLoad(cluster, "timed", single).assertSuccess();
    runLoad(cluster, "untimed", first, second).assertSuccess();
    assertRefused(runLoad(cluster, "timed", first));
    assertStrayRowsRefuseOnlyFewRows(cluster, directory);
    assertOtherOptionsAreRefused(cluster, directory);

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
    runLoad(cluster, "zoned", pair).assertSuccess();
    for (CommandResult result :
        List.of(
            runLoad(cluster, "zoned", first, second),
            runLoad(cluster, "zoned", "--time-zone=Asia/Tokyo", "--skip-after-header=1", pair))) {
      assertThat(result.errors()).contains("other options", "23505");
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM zoned")).containsExactly("4");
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
