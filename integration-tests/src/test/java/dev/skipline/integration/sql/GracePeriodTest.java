package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import dev.skipline.integration.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Removed rows can be listed, restored and purged. */
class GracePeriodTest extends SqlTestBase {

  /** Every load has one row of each of these ages in days. */
  private static final List<Integer> AGES = List.of(1, 100, 200);

  private final LocalDate today = LocalDate.now(ZoneOffset.UTC);

  @Test
  void restoresMergedLoadUnderChangedSchema() throws Exception {
    createTable("merged");
    for (int load = 1; load <= 8; load++) {
      copyLoad("merged", "l" + load, load);
    }
    waitUntilMerged("merged");
    executeSql("ALTER TABLE merged DROP LOAD 'l3'");
    String removalId = getLastRemovalId();
    assertThat(
            queryRows(
                "SELECT cause, load_ids, row_count, last_day - first_day, remaining_seconds > 86000 FROM system.removals WHERE table_name = 'merged'"))
        .containsExactly("drop_load|{l3}|3|199|t");
    assertSum("merged", 3 * (36 - 3));

    executeSql("ALTER TABLE merged ADD COLUMN extra int");
    executeSql("DROP INDEX merged_index; CREATE INDEX merged_index ON merged (n) INCLUDE (extra)");
    long version = getLoadVersion();
    executeSql("RESTORE REMOVAL " + removalId);
    assertThat(getLoadVersion()).isEqualTo(version + 1);
    assertSum("merged", 3 * 36);
    assertThat(queryRows("SELECT count(*), count(extra) FROM merged WHERE n = 3"))
        .containsExactly("3|0");
    assertFails(admin, "42704", "RESTORE REMOVAL " + removalId, "PURGE REMOVAL " + removalId);
  }

  @Test
  void restoringReplacedLoadRemovesItsLatestReplacement() throws Exception {
    createTable("replaced");
    copyLoad("replaced", "x", 1);
    executeSql("SET skipline.replace_load_id = 'x'");
    copyLoad("replaced", "x", 2);
    String firstId = getLastRemovalId();
    executeSql("SET skipline.replace_load_id = 'x'");
    copyLoad("replaced", "y", 4);
    String secondId = getLastRemovalId();
    assertThat(
            queryRows(
                "SELECT cause, replaced_by FROM system.removals WHERE table_name = 'replaced'"))
        .containsExactly("replacement|{y}", "replacement|{y}");

    executeSql("RESTORE REMOVAL " + firstId);
    String thirdId = getLastRemovalId();
    assertSum("replaced", 3);
    executeSql("SET skipline.replace_load_id = 'x'");
    assertThatThrownBy(() -> copyLoad("replaced", "x", 2)).hasMessageContaining("was removed");
    executeSql("RESTORE REMOVAL " + secondId);
    assertSum("replaced", 6);
    executeSql("RESTORE REMOVAL " + thirdId);
    assertSum("replaced", 12);

    executeSql("ALTER TABLE replaced DROP LOAD 'y'");
    copyLoad("replaced", "y", 8);
    assertFails(admin, "23505", "RESTORE REMOVAL " + getLastRemovalId());
    assertSum("replaced", 24);
  }

  @Test
  void restoresExpiredDaysWithoutLoadsDroppedSince() throws Exception {
    createTable("expired");
    for (int load = 1; load <= 8; load++) {
      copyLoad("expired", "l" + load, load);
    }
    waitUntilMerged("expired");
    executeSql("ALTER TABLE expired SET (retention_days = 39)");
    cluster.waitUntilResult("SELECT sum(n) FROM expired", "36");
    String expiryId = getLastRemovalId();
    assertFails(admin, "55000", "RESTORE REMOVAL " + expiryId);
    executeSql("ALTER TABLE expired DROP LOAD 'l8'");
    String dropId = getLastRemovalId();

    executeSql("ALTER TABLE expired SET (retention_days = 390)");
    executeSql("RESTORE REMOVAL " + expiryId);
    assertSum("expired", 3 * 28);
    assertFails(admin, "55000", "RESTORE REMOVAL " + expiryId);
    executeSql("RESTORE REMOVAL " + dropId);
    executeSql("RESTORE REMOVAL " + expiryId);
    assertSum("expired", 3 * 36);
  }

  @Test
  void keepsRowsAndMergesUnderMaximumRetention() throws Exception {
    createTable("permanent");
    executeSql("ALTER TABLE permanent SET (retention_days = " + Integer.MAX_VALUE + ")");
    for (int load = 1; load <= 8; load++) {
      copyLoad("permanent", "l" + load, load);
    }
    waitUntilMerged("permanent");
    assertSum("permanent", 3 * 36);
  }

  @Test
  void restoresDroppedTableAfterDiskLossAndRestart() throws Exception {
    createTable("dropped");
    copyLoad("dropped", "a", 1);
    copyLoad("dropped", "b", 2);
    Set<Path> files = listFiles("dropped", "storage-1");
    assertThat(files).isNotEmpty();
    executeSql("ALTER TABLE dropped DROP LOAD 'b'");
    String loadRemovalId = getLastRemovalId();
    executeSql("DROP TABLE dropped");
    String tableRemovalId = getLastRemovalId();

    cluster.killAllNodes();
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
    cluster.startAllNodes();
    openConnection();
    cluster.waitUntilResult(
        "SELECT under_replicated_file_count + unverified_node_count FROM system.replication", "0");
    cluster.killNodes("storage-2", "storage-3");
    try {
      assertFails(admin, "55000", "RESTORE REMOVAL " + loadRemovalId);
      executeSql("CREATE TABLE dropped (n int)");
      assertFails(admin, "42P07", "RESTORE REMOVAL " + tableRemovalId);
      executeSql("DROP TABLE dropped; RESTORE REMOVAL " + tableRemovalId);
      assertSum("dropped", 3);
      executeSql("RESTORE REMOVAL " + loadRemovalId);
      assertSum("dropped", 9);
    } finally {
      cluster.startAllNodes();
    }
    copyLoad("dropped", "a", 1);
    assertSum("dropped", 9);
  }

  @Test
  void deletesFilesAfterPurgeOrGracePeriod() throws Exception {
    createTable("purged");
    createTable("aged");
    copyLoad("purged", "a", 1);
    copyLoad("aged", "a", 1);
    Set<Path> purgedFiles = listFiles("purged", "storage-1");
    Set<Path> agedFiles = listFiles("aged", "storage-1");
    executeSql("DROP TABLE purged");
    String purgedId = getLastRemovalId();

    assertFails(
        admin,
        "22023",
        "ALTER SYSTEM SET skipline.grace_period = 24",
        "ALTER SYSTEM SET skipline.grace_period = '-1h'");
    executeSql("ALTER SYSTEM SET skipline.grace_period = '3s'");
    assertThat(queryRows("SELECT seconds::int FROM system.grace_period")).containsExactly("3");
    long startNanos = System.nanoTime();
    executeSql("DROP TABLE aged; ALTER SYSTEM SET skipline.grace_period = '24h'");
    waitUntilDeleted(agedFiles);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(3));
    assertThat(purgedFiles).isNotEmpty().allMatch(Files::exists);

    executeSql("CREATE USER writer PASSWORD 'secret'; GRANT READ, LOAD TO writer");
    try (Connection writer =
        cluster.connect("broker-1", Map.of("user", "writer", "password", "secret"))) {
      assertFails(
          writer,
          "42501",
          "PURGE REMOVAL " + purgedId,
          "RESTORE REMOVAL " + purgedId,
          "ALTER SYSTEM SET skipline.grace_period = 0");
    }
    assertFails(admin, "42704", "PURGE REMOVAL " + purgedId + ", 0");
    executeSql("PURGE REMOVAL " + purgedId);
    waitUntilDeleted(purgedFiles);
  }

  /** Compaction and index builds run meanwhile, since each day soon has eight parts. */
  @Test
  void randomRemovalsAndRestoresKeepEveryProjectionComplete() throws Exception {
    createTable("mixed");
    Random random = new Random(23);
    Set<Integer> liveLoads = new TreeSet<>();
    Map<String, Integer> loadsByRemoval = new TreeMap<>();
    AtomicBoolean isRunning = new AtomicBoolean(true);
    FutureTask<Integer> builds =
        new FutureTask<>(() -> {
          int buildCount = 0;
          for (; isRunning.get(); buildCount++) {
            cluster.executeSql(
                "DROP INDEX IF EXISTS mixed_extra; CREATE INDEX mixed_extra ON mixed (n)");
            Thread.sleep(300);
          }
          return buildCount;
        });
    Thread.startVirtualThread(builds);
    try {
      for (int step = 1; step <= 60; step++) {
        int choice = random.nextInt(4);
        if (choice == 0 && !liveLoads.isEmpty()) {
          int load = Iterables.get(liveLoads, random.nextInt(liveLoads.size()));
          executeSql("ALTER TABLE mixed DROP LOAD 'l" + load + "'");
          liveLoads.remove(load);
          loadsByRemoval.put(getLastRemovalId(), load);
        } else if (choice == 1 && !loadsByRemoval.isEmpty()) {
          String removalId =
              Iterables.get(loadsByRemoval.keySet(), random.nextInt(loadsByRemoval.size()));
          executeSql("RESTORE REMOVAL " + removalId);
          liveLoads.add(loadsByRemoval.remove(removalId));
        } else {
          copyLoad("mixed", "l" + step, step);
          liveLoads.add(step);
        }
        assertSum("mixed", 3 * liveLoads.stream().mapToInt(load -> load).sum());
      }
    } finally {
      isRunning.set(false);
    }
    assertThat(builds.get()).isPositive();
  }

  private void createTable(String name) throws SQLException {
    executeSql(
        """
        CREATE TABLE $t (day date, n int) WITH (time_column = 'day');
        CREATE INDEX $t_index ON $t (n);
        CREATE MATERIALIZED VIEW $t_daily AS SELECT day, sum(n) AS total FROM $t GROUP BY day
        """
            .replace("$t", name));
  }

  private void copyLoad(String table, String loadId, int value) throws Exception {
    executeSql("SET skipline.load_id = '" + loadId + "'");
    TestCluster.copyCsv(
        admin,
        table,
        AGES.stream()
            .map(age -> today.minusDays(age) + "," + value + "\n")
            .collect(Collectors.joining()));
  }

  /** Checks the sum through the base layout and the rollup, and the row count of the indexes. */
  private void assertSum(String table, int expectedSum) throws SQLException {
    List<String> expected = List.of(String.valueOf(expectedSum));
    assertThat(queryRows("SELECT coalesce(sum(total), 0) FROM " + table + "_daily"))
        .isEqualTo(expected);
    executeSql("SET skipline.pruning = off");
    assertThat(queryRows("SELECT coalesce(sum(n), 0) FROM " + table)).isEqualTo(expected);
    executeSql("RESET skipline.pruning");
    assertThat(
            queryRows(
                "SELECT coalesce(sum(row_count), 0) FROM system.parts WHERE table_name = '%s' AND projection_name = '%s'"
                    .formatted(table, table + "_index")))
        .isEqualTo(queryRows("SELECT count(*) FROM " + table));
  }

  private void waitUntilMerged(String table) throws Exception {
    cluster.waitUntilResult(
        "SELECT pending_merges FROM system.compaction WHERE table_name = '" + table + "'", "0");
  }

  private String getLastRemovalId() throws SQLException {
    return queryRows("SELECT max(removal_id) FROM system.removals").getFirst();
  }

  private long getLoadVersion() throws SQLException {
    return Long.parseLong(queryRows("SELECT load_version()").getFirst());
  }

  /** Returns the segment files of a table on one node. */
  private Set<Path> listFiles(String table, String nodeId) throws Exception {
    List<String> segmentIds =
        queryRows("SELECT segment_id FROM system.segments WHERE table_name = '" + table + "'");
    // Unlike Files.walk, this reads no attributes, so concurrent deletions cannot fail it.
    return MoreFiles.listFiles(cluster.getDataDirectory(nodeId).resolve("files")).stream()
        .filter(path -> segmentIds.contains(MoreFiles.getNameWithoutExtension(path)))
        .collect(Collectors.toSet());
  }

  private static void waitUntilDeleted(Set<Path> files) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (files.stream().anyMatch(Files::exists) && System.nanoTime() < deadlineNanos) {
      Thread.sleep(100);
    }
    assertThat(files).isNotEmpty().noneMatch(Files::exists);
  }
}
