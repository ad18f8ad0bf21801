package dev.skipline.integration;

import static dev.skipline.integration.KnownIssues.findSqlState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The three storage nodes share one file system, whose free space the tests set. */
@Execution(ExecutionMode.SAME_THREAD)
class FullDiskTest {
  private static final long FULL_BYTES = 8 << 20;

  /** The nodes accept files, but only the reserve for loads is free. */
  private static final long NEARLY_FULL_BYTES = 40 << 20;

  private static final int ROW_COUNT = 400_000;

  private static TestCluster cluster;
  private static SyncFaults diskFaults;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1);
    diskFaults = new SyncFaults(cluster);
    diskFaults.restartWithLibrary("storage-1", "storage-2", "storage-3");
    waitUntilNodesAre("up");
    cluster.executeSql("CREATE TABLE calls (id integer, kind integer, token text)");
    cluster.copyCsv("calls", generateRows());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void waitUntilSpaceIsFree() throws Exception {
    waitUntilNodesAre("up");
    waitUntil(() -> sumFreeBytes() > 1 << 30);
  }

  @Test
  void statementsReportFullDisks() throws Exception {
    try (var _ = diskFaults.setFreeSpace(FULL_BYTES)) {
      waitUntilNodesAre("disk_full");
      assertDiskFull("INSERT INTO calls VALUES (0, 0, '')");
      assertDiskFull("DELETE FROM calls WHERE id = 1");
      assertDiskFull("CREATE TABLE refused AS SELECT * FROM calls");
      assertDiskFull("CREATE INDEX refused ON calls (token)");
    }
  }

  @Test
  void largeWritesLeaveTheReserveToLoads() throws Exception {
    cluster.executeSql("CREATE TABLE hourly (id integer, kind integer, token text)");
    try (var _ = diskFaults.setFreeSpace(NEARLY_FULL_BYTES)) {
      assertDiskFull("CREATE TABLE refused AS SELECT * FROM calls");
      assertDiskFull(
          "CREATE TABLE refused AS SELECT md5(n::text) FROM generate_series(1, 1000000) AS n");
      assertDiskFull("CREATE INDEX refused ON calls (token)");

      assertThat(cluster.copyCsv("hourly", generateRows())).isEqualTo(ROW_COUNT);
      cluster.executeSql("CREATE TABLE small AS SELECT * FROM hourly WHERE id < 100");
      cluster.executeSql("DELETE FROM hourly WHERE id = 1");
    }
  }

  @Test
  void compactionWaitsUntilMoreThanTheReserveIsFree() throws Exception {
    String partsSql = "SELECT part_id FROM system.parts WHERE table_name = 'resorted'";
    cluster.executeSql("CREATE TABLE resorted AS SELECT * FROM calls WHERE id < 1000");
    List<String> partIds = cluster.queryRows(partsSql);
    StorageFaults faults = new StorageFaults(cluster);
    int logLength = faults.readLog("catalog-1").length();
    try (var _ = diskFaults.setFreeSpace(NEARLY_FULL_BYTES)) {
      cluster.executeSql("ALTER TABLE resorted SET (cluster_by = 'token')");
      waitUntil(() ->
          faults.readLog("catalog-1").indexOf("has the disk space to rewrite", logLength) >= 0
              || !cluster.queryRows(partsSql).equals(partIds));
      assertThat(cluster.queryRows(partsSql)).isEqualTo(partIds);
    }
    waitUntil(() -> !cluster.queryRows(partsSql).equals(partIds));
  }

  /** The purge writes over a sixteenth of the free space. */
  @Test
  void erasureCompletesWithinTheReserve() throws Exception {
    cluster.executeSql("CREATE TABLE erased AS SELECT * FROM calls WHERE id < 60000");
    try (var _ = diskFaults.setFreeSpace(NEARLY_FULL_BYTES)) {
      cluster.executeSql("DELETE FROM erased WHERE id = 1 WITH PURGE");
      cluster.waitUntilResult("SELECT state FROM system.erasures", "complete");
    }
  }

  @Test
  void nodesOnOneDiskShareItsFreeSpace() throws Exception {
    long freeBytes = 256 << 20;
    try (var _ = diskFaults.setFreeSpace(freeBytes)) {
      waitUntil(() -> sumFreeBytes() <= 3 * freeBytes);
      assertThat(sumFreeBytes()).isBetween(freeBytes / 2, freeBytes);
    }
  }

  @Test
  void learnedDataIsDroppedOnlyIfLoadsAreRefused() throws Exception {
    String builtSql = "SELECT name FROM system.learned_projections WHERE byte_count > 0";
    cluster.executeSql("ALTER SYSTEM SET skipline.learning = 'on'");
    cluster.executeSql("ALTER SYSTEM SET skipline.learning_threshold = '1ms'");
    try {
      waitUntil(() -> {
        cluster.queryRows(
            "SELECT kind, count(*), sum(id) FROM calls WHERE kind <> %d GROUP BY 1"
                .formatted(System.nanoTime() % 1000));
        return !cluster.queryRows(builtSql).isEmpty();
      });
      List<String> names = cluster.queryRows(builtSql);

      try (var _ = diskFaults.setFreeSpace(25 << 20)) {
        waitUntil(() -> sumFreeBytes() < 2 << 20);
        await()
            .during(Duration.ofSeconds(3))
            .atMost(Duration.ofSeconds(30))
            .untilAsserted(() -> assertThat(cluster.queryRows(builtSql)).containsAll(names));
      }
      try (var _ = diskFaults.setFreeSpace(FULL_BYTES)) {
        waitUntil(() -> cluster.queryRows(builtSql).isEmpty());
      }
    } finally {
      cluster.executeSql("ALTER SYSTEM SET skipline.learning = 'off'");
    }
  }

  /** The reserve has 512 blocks, and each marker takes at least one. */
  @Test
  void markerReserveIsLeftToChangesThatFreeSpace() throws Exception {
    cluster.executeSql(
        "CREATE TABLE obsolete AS SELECT 1 AS id; CREATE USER leaver PASSWORD 'secret'");
    try (var _ = diskFaults.setFreeSpace(1 << 20);
        Connection connection = cluster.connect()) {
      for (String nodeId : cluster.listNodeIds(Role.STORAGE)) {
        Files.deleteIfExists(cluster.getDataDirectory(nodeId).resolve("markers.reserve"));
      }
      waitUntilNodesAre("disk_full");
      String commentSql = "COMMENT ON TABLE calls IS 'refused'";
      await().until(() -> findSqlState(() -> cluster.executeSql(commentSql)) != null);
      int markerCount = countMarkers();
      for (int index = 0; index < 128; index++) {
        for (String sql :
            List.of(
                "CREATE TABLE table_" + index + " (n int)",
                "BEGIN; CREATE TABLE staged (n int); COMMIT",
                "DELETE FROM obsolete WHERE id > 0",
                commentSql)) {
          assertThat(findSqlState(() -> TestCluster.executeSql(connection, sql)))
              .as(sql)
              .isEqualTo("53100");
          TestCluster.executeSql(connection, "ROLLBACK");
        }
      }
      assertThat(countMarkers() - markerCount).isLessThan(32);

      cluster.executeSql("DROP USER leaver");
      cluster.executeSql("TRUNCATE obsolete");
      cluster.executeSql("DROP TABLE obsolete");
      for (String id :
          cluster.queryRows(
              "SELECT removal_id FROM system.removals WHERE table_name = 'obsolete'")) {
        cluster.executeSql("PURGE REMOVAL " + id);
      }
    }
    waitUntilNodesAre("up");
    cluster.executeSql("CREATE TABLE accepted (n int)");
  }

  private static int countMarkers() throws IOException {
    return MoreFiles.listFiles(cluster.getDataDirectory("storage-1").resolve("markers")).size();
  }

  private static String generateRows() {
    return StorageFaults.generateCsv(
        ROW_COUNT, row -> row + "," + row % 7 + "," + UUID.randomUUID());
  }

  private static void assertDiskFull(String sql) throws Exception {
    assertThat(findSqlState(() -> cluster.executeSql(sql))).as(sql).isEqualTo("53100");
  }

  private static long sumFreeBytes() throws IOException {
    CatalogState state = KnownIssues.readCatalogState(cluster);
    return state.nodes().values().stream()
        .mapToLong(node -> node.capacityBytes() - state.getNodeFiles(node.id()).storedBytes())
        .sum();
  }

  private static void waitUntilNodesAre(String state) throws Exception {
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = '" + state + "'",
        "3");
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).until(condition);
  }
}
