package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Loads and restores after the removal of loads, expired rows or storage nodes. */
@Execution(ExecutionMode.SAME_THREAD)
class RemovalLineageTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(6, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void restoreKeepsLoadOfSeparateLineage() throws Exception {
    cluster.executeSql("CREATE TABLE merged (name text)");
    commitLoad("merged", "a", "", "a");
    commitLoad("merged", "c", "", "c");
    commitLoad("merged", "b", "a", "b");
    commitLoad("merged", "d", "c", "d");
    commitLoad("merged", "e", "b,d", "e");
    restoreRemoval("merged", "'c' = ANY (load_ids)");
    restoreRemoval("merged", "'a' = ANY (load_ids)");
    assertThat(cluster.queryRows("TABLE merged")).containsExactlyInAnyOrder("a", "c");
    restoreRemoval("merged", "'b' = ANY (load_ids)");
    assertThat(cluster.queryRows("TABLE merged")).containsExactlyInAnyOrder("b", "d");
    restoreRemoval("merged", "'e' = ANY (load_ids)");
    assertThat(cluster.queryRows("TABLE merged")).containsExactly("e");
  }

  @Test
  void delayedDropKeepsRestoredLoad() throws Exception {
    cluster.executeSql("CREATE TABLE delayed (n int)");
    commitLoad("delayed", "a", "", "1");
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN; ALTER TABLE delayed DROP LOAD 'a'");
      cluster.executeSql("ALTER TABLE delayed DROP LOAD 'a'");
      restoreRemoval("delayed", "true");
      assertThatThrownBy(() -> executeSql(connection, "COMMIT"))
          .hasMessageContaining("restored after this statement began");
    }
    assertThat(cluster.queryRows("TABLE delayed")).containsExactly("1");
    cluster.executeSql("ALTER TABLE delayed DROP LOAD 'a'");
    assertThat(cluster.queryRows("TABLE delayed")).isEmpty();
  }

  @Test
  void openLoadAvoidsDrainedNodes() throws Exception {
    cluster.executeSql("CREATE TABLE drained (ts timestamptz) WITH (time_column = 'ts')");
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN");
      TestCluster.copyCsv(connection, "drained", "");
      StorageFaults faults = new StorageFaults(cluster);
      for (int index = 1; index <= 3; index++) {
        faults.runAdmin("drain", faults.readStorageNodeId("storage-" + index));
      }
      cluster.waitUntilResult("SELECT count(*) FROM system.nodes WHERE role = 'storage'", "3");
      TestCluster.copyCsv(
          connection,
          "drained",
          IntStream.range(0, 8800)
              .mapToObj(row -> formatDay(row % 220) + "\n")
              .collect(Collectors.joining()));
      executeSql(connection, "COMMIT");
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM drained")).containsExactly("8800");
  }

  @Test
  void movedFileIsNotSkippedAfterRetention(@TempDir Path directory) throws Exception {
    cluster.executeSql("CREATE TABLE moved (ts timestamptz) WITH (time_column = 'ts')");
    Path original = Files.writeString(directory.resolve("a.csv"), "ts\n" + formatDay(100) + "\n");
    runLoad("moved", "--per-file", original).assertSuccess();
    expireRows("moved");
    Path moved = Files.move(original, directory.resolve("b.csv"));
    assertThat(runLoad("moved", "--per-file", moved).errors())
        .contains("retention removed rows", "(SQLSTATE 23505)");
    runLoad("moved", "--load-id", original, moved).assertSuccess();
    assertThat(cluster.queryRows("SELECT count(*) FROM moved")).containsExactly("1");
  }

  @Test
  void restoreAfterRefusedResendLeavesLoadComplete() throws Exception {
    cluster.executeSql("CREATE TABLE refused (ts timestamptz) WITH (time_column = 'ts')");
    commitLoad("refused", "a", "", formatDay(100));
    expireRows("refused");
    assertThatThrownBy(() -> commitLoad("refused", "a", "", formatDay(90)))
        .hasMessageContaining("different content");
    restoreRemoval("refused", "true");
    assertThat(listIncompleteLoads("refused")).isEmpty();
  }

  @Test
  void restoreKeepsLoadOfSeparateLineageAfterPurge() throws Exception {
    cluster.executeSql("CREATE TABLE purged (name text)");
    commitLoad("purged", "a", "", "a");
    commitLoad("purged", "c", "", "c");
    commitLoad("purged", "b", "a", "b");
    commitLoad("purged", "d", "c", "d");
    commitLoad("purged", "e", "b,d", "e");
    cluster.executeSql("PURGE REMOVAL " + findRemovalId("purged", "'b' = ANY (load_ids)"));
    restoreRemoval("purged", "'c' = ANY (load_ids)");
    restoreRemoval("purged", "'a' = ANY (load_ids)");
    assertThat(cluster.queryRows("TABLE purged")).containsExactlyInAnyOrder("a", "c");
    restoreRemoval("purged", "'e' = ANY (load_ids)");
    assertThat(cluster.queryRows("TABLE purged")).containsExactly("e");
  }

  @Test
  void restoreRemovesSuccessorAfterLatestVersionWasDropped() throws Exception {
    cluster.executeSql("CREATE TABLE reverted (name text)");
    commitLoad("reverted", "a", "", "a");
    commitLoad("reverted", "b", "a", "b");
    commitLoad("reverted", "c", "b", "c");
    cluster.executeSql("ALTER TABLE reverted DROP LOAD 'c'");
    restoreRemoval("reverted", "'b' = ANY (load_ids)");
    restoreRemoval("reverted", "'a' = ANY (load_ids)");
    assertThat(cluster.queryRows("TABLE reverted")).containsExactly("a");
  }

  @Test
  void droppedLoadReturnsIndependentOfTheLoadThatItReplaced() throws Exception {
    cluster.executeSql("CREATE TABLE forked (name text)");
    commitLoad("forked", "a", "", "a");
    commitLoad("forked", "b", "a", "b");
    cluster.executeSql("ALTER TABLE forked DROP LOAD 'b'");
    restoreRemoval("forked", "'a' = ANY (load_ids)");
    restoreRemoval("forked", "'b' = ANY (load_ids)");
    commitLoad("forked", "c", "a", "c");
    restoreRemoval("forked", "'a' = ANY (load_ids)");
    assertThat(cluster.queryRows("TABLE forked")).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void loadIsIncompleteWhileItLacksStrayRowsThatRetentionKeeps() throws Exception {
    cluster.executeSql(
        "CREATE TABLE stray (day date) WITH (time_column = 'day', retention_days = 30)");
    String rows = (formatDay(0) + "\n").repeat(200) + formatDay(100) + "\n" + formatDay(900);
    commitLoad("stray", "a", "", rows);
    cluster.waitUntilResult("SELECT count(*) FROM stray", "200");
    assertThat(listIncompleteLoads("stray")).isEmpty();

    // The load's first row stays expired.
    cluster.executeSql("ALTER TABLE stray SET (retention_days = 396)");
    assertThat(listIncompleteLoads("stray")).containsExactly("a");
    commitLoad("stray", "a", "", rows);
    cluster.waitUntilResult("SELECT count(*) FROM stray", "201");
    assertThat(listIncompleteLoads("stray")).isEmpty();

    cluster.executeSql("ALTER TABLE stray SET (retention_days = 1000)");
    assertThat(listIncompleteLoads("stray")).containsExactly("a");
    restoreRemoval("stray", "true");
    assertThat(cluster.queryRows("SELECT count(*) FROM stray")).containsExactly("202");
    assertThat(listIncompleteLoads("stray")).isEmpty();
  }

  @Test
  void expiredStrayRowsOfAnotherLoadDoNotMakeLoadIncomplete() throws Exception {
    cluster.executeSql("CREATE TABLE shared_stray (day date) WITH (time_column = 'day')");
    String recentRows = (formatDay(0) + "\n").repeat(200);
    commitLoad("shared_stray", "a", "", recentRows + formatDay(100));
    commitLoad("shared_stray", "b", "", recentRows + formatDay(900));
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.parts WHERE table_name = 'shared_stray' AND day IS NULL", "1");
    cluster.executeSql("ALTER TABLE shared_stray SET (retention_days = 30)");
    cluster.waitUntilResult("SELECT count(*) FROM shared_stray", "400");
    cluster.executeSql("ALTER TABLE shared_stray SET (retention_days = 396)");
    assertThat(listIncompleteLoads("shared_stray")).containsExactly("a");

    cluster.executeSql("ALTER TABLE shared_stray SET (retention_days = 1000)");
    assertThat(listIncompleteLoads("shared_stray")).containsExactlyInAnyOrder("a", "b");
    restoreRemoval("shared_stray", "true");
    assertThat(cluster.queryRows("SELECT count(*) FROM shared_stray")).containsExactly("402");
    assertThat(listIncompleteLoads("shared_stray")).isEmpty();
  }

  @Test
  void expiredStrayRowsOfManyLoadsMakeOnlyTheirOwnLoadIncomplete() throws Exception {
    cluster.executeSql("CREATE TABLE many_strays (day date) WITH (time_column = 'day')");
    String recentRows = (formatDay(0) + "\n").repeat(200);
    for (int index = 0; index < 33; index++) {
      commitLoad("many_strays", "load" + index, "", recentRows + formatDay(index == 0 ? 100 : 900));
    }
    cluster.executeSql("ALTER TABLE many_strays SET (retention_days = 30)");
    cluster.waitUntilResult("SELECT count(*) FROM many_strays", "6600");
    cluster.executeSql("ALTER TABLE many_strays SET (retention_days = 396)");
    assertThat(listIncompleteLoads("many_strays")).containsExactly("load0");
  }

  private static List<String> listIncompleteLoads(String table) throws Exception {
    return cluster.queryRows(
        "SELECT load_id FROM system.loads WHERE table_name = '" + table + "' AND incomplete");
  }

  private static String formatDay(int ageDays) {
    return LocalDate.now(ZoneOffset.UTC).minusDays(ageDays).toString();
  }

  private static void expireRows(String table) throws Exception {
    cluster.executeSql("ALTER TABLE " + table + " SET (retention_days = 39)");
    cluster.waitUntilResult("SELECT count(*) FROM " + table, "0");
    cluster.executeSql("ALTER TABLE " + table + " SET (retention_days = 396)");
  }

  private static void restoreRemoval(String table, String condition) throws Exception {
    cluster.executeSql("RESTORE REMOVAL " + findRemovalId(table, condition));
  }

  private static String findRemovalId(String table, String condition) throws Exception {
    String sql =
        "SELECT max(removal_id) FROM system.removals WHERE table_name = '%s' AND %s"
            .formatted(table, condition);
    return cluster.queryRows(sql).getFirst();
  }

  private static void commitLoad(String table, String loadId, String replacedIds, String row)
      throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(
          connection,
          "SET skipline.load_id = '%s'; SET skipline.replace_load_ids = '{%s}'"
              .formatted(loadId, replacedIds));
      TestCluster.copyCsv(connection, table, row + "\n");
    }
  }

  private static CommandResult runLoad(String table, Object... arguments) throws Exception {
    return CommandResult.runSkipline(
        Stream.concat(
                Stream.of("load", "--url", cluster.getUrl(), "--table", table),
                Stream.of(arguments).map(Object::toString))
            .toArray(String[]::new));
  }
}
