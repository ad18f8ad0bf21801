package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.server.node.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every release must read, and continue to write, the data directories of earlier releases. */
@Execution(ExecutionMode.SAME_THREAD)
class CompatibilityTest {
  private static final String OUTPUT_PROPERTY = "skipline.compatibilityArchive";
  private static final String ARCHIVED_REMOVAL =
      " FROM system.removals WHERE 'load-2' = ANY (load_ids)";

  @ParameterizedTest
  @CsvSource({
    "0.1.0.tar.zst, 1, 5",
    "protocol-2.tar.zst, 2, 5",
    "protocol-4.tar.zst, 4, 6",
    "protocol-5.tar.zst, 5, 28",
    "protocol-6.tar.zst, 6, 72",
    "protocol-6-learned-deletions.tar.zst, 6, 74",
    CompatibilityCopies.ARCHIVE_NAME + ", 6, 80"
  })
  void opensArchivedDataDirectory(String archiveName, int protocolVersion, String loadVersion)
      throws Exception {
    try (TestCluster cluster = CompatibilityData.extractArchive(archiveName)) {
      if (protocolVersion >= 6) {
        CompatibilityCommands.assertMemberListsAreReadable(cluster);
      }
      cluster.startAllNodes();
      if (protocolVersion >= 6) {
        CompatibilityCommands.assertCommands(cluster);
      }
      if (archiveName.equals(CompatibilityCopies.ARCHIVE_NAME)) {
        CompatibilityCopies.assertTables(cluster);
      }
      if (protocolVersion >= 3) {
        assertCallsAndRemoval(cluster);
      }
      // Before version 3, the rollup's floating-point states are outdated, so it is rebuilt first.
      assertThat(cluster.queryRows("SELECT sum(count) FROM events_hourly"))
          .isEqualTo(cluster.queryRows("SELECT count(*) FROM events"));
      cluster.waitUntilRowContains(
          "EXPLAIN SELECT * FROM events_hourly", "Rollup scan on events_hourly");
      if (protocolVersion == 1) {
        CompatibilityReruns.assertPartOfLoadWithoutOriginIsRefused(cluster);
      }
      assertEvents(cluster, 0, 1);
      assertThat(
              cluster.queryRows(
                  "EXPLAIN ANALYZE SELECT id FROM events WHERE event_time >= '2027-01-05 00:00+00' AND device = 350500000000000"))
          .as("a membership filter rules out an absent value")
          .contains("rows_read: 0");
      assertThat(
              cluster.queryRows(
                  "SELECT count(DISTINCT id), count(added) FROM counters WHERE word = 'word ' || id % 7"))
          .containsExactly(CompatibilityData.COUNTER_ROW_COUNT + "|0");
      List<String> expectedNames =
          new ArrayList<>(List.of("counters", "events", "admin", "analyst"));
      if (protocolVersion >= 3) {
        expectedNames.add("calls");
      }
      if (protocolVersion >= 5) {
        expectedNames.add("uploads");
        CompatibilityUploads.assertFilesAreRecognized(cluster);
        CompatibilityChanges.assertSchemas(cluster);
      }
      assertThat(
              cluster.queryRows(
                  "SELECT tablename FROM pg_tables WHERE schemaname = 'public' UNION ALL SELECT name FROM system.users WHERE name NOT LIKE 'in\\_%'"))
          .containsExactlyInAnyOrderElementsOf(expectedNames);
      String[] members = cluster.listNodeIds(Role.CATALOG).toArray(String[]::new);
      for (String member : members) {
        assertThat(cluster.getDataDirectory(member))
            .isDirectoryNotContaining("glob:**/raft-corrupt-*")
            .isDirectoryRecursivelyContaining("glob:**/snapshot.*");
      }

      // Indexes from before buckets are rewritten in the background.
      cluster.waitUntilResult(
          "SELECT DISTINCT bucket_count FROM system.parts WHERE projection_name = 'events_by_account'",
          "1");

      // Without catalog disks, the same state must come from the commit markers.
      cluster.killNodes(members);
      for (String member : members) {
        TestCluster.deleteRecursively(cluster.getDataDirectory(member));
      }
      cluster.startNodes(members);
      restoreCatalog(cluster);

      // The stored digest identifies a retry.
      CompatibilityData.loadRows(cluster, 1);
      assertThat(cluster.queryRows("SELECT load_version()")).containsExactly(loadVersion);
      CompatibilityData.loadRows(cluster, 3);
      assertEvents(cluster, 0, 1, 3);
      cluster.executeSql("ALTER TABLE events DROP LOAD 'load-0'");
      assertEvents(cluster, 1, 3);
      if (protocolVersion >= 3) {
        assertCallsAndRemoval(cluster);
        cluster.executeSql(
            "RESTORE REMOVAL "
                + cluster.queryRows("SELECT removal_id" + ARCHIVED_REMOVAL).getFirst());
        assertEvents(cluster, 1, 2, 3);
      }
      if (protocolVersion >= 5) {
        CompatibilityChanges.assertSchemas(cluster);
        CompatibilityChanges.assertRemovalsAreRestorable(cluster);
      }
      if (protocolVersion == 5) {
        CompatibilityConflicts.assertConflictsAreDetected(cluster);
        CompatibilityAccess.assertNamesAreCheckedBeforeFinalization(cluster);
      }
      if (protocolVersion >= 6) {
        CompatibilityLoadRecords.assertLoadsAreCompared(cluster);
        CompatibilityLoadRecords.assertBackupHasLoadRecords(cluster);
      }
    }
  }

  @Test
  void partialRerunOfLoadAtFeatureLevel4IsRefused() throws Exception {
    try (TestCluster cluster = CompatibilityData.extractArchive("protocol-4.tar.zst")) {
      cluster.startAllNodes();
      CompatibilityReruns.assertPartialRerunsAreRefused(cluster);
    }
  }

  @Test
  void usersOfProtocolVersion4KeepTheirAccess() throws Exception {
    try (TestCluster cluster = CompatibilityData.extractArchive("protocol-4.tar.zst")) {
      cluster.startAllNodes();
      CompatibilityAccess.assertUpgradeKeepsAccess(cluster);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = OUTPUT_PROPERTY, matches = ".+")
  void writesArchiveOfCurrentBuild() throws Exception {
    Path archive = Path.of(System.getProperty(OUTPUT_PROPERTY));
    CompatibilityData.writeArchive(archive);
    assertThat(Files.size(archive)).isLessThan(1 << 20);
  }

  /** The restore is refused until enough storage nodes have contacted the empty catalog. */
  private static void restoreCatalog(TestCluster cluster) throws Exception {
    String directory = cluster.getLocalCluster().getDirectory().toString();
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    CommandResult result;
    do {
      result = CommandResult.runSkipline("admin", "restore", "--data-directory", directory);
    } while (result.exitStatus() != 0 && System.nanoTime() - deadlineNanos < 0);
    result.assertSuccess();
  }

  /** Checks what archives hold since protocol version 3. It does not wait for a rebuild. */
  private static void assertCallsAndRemoval(TestCluster cluster) throws Exception {
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET TIME ZONE 'UTC'; SET skipline.cache = off");
      assertProjectionMatchesBase(
          connection, "calls_by_kind", CompatibilityData.CALLS_BY_KIND_QUERY);

      assertThat(TestCluster.queryRows(connection, "SELECT * FROM calls ORDER BY id"))
          .isEqualTo(CompatibilityData.generateCalls());
    }

    assertThat(cluster.queryRows("SELECT table_name, cause, row_count" + ARCHIVED_REMOVAL))
        .containsExactly("events|drop_load|" + CompatibilityData.ROWS_PER_LOAD);
  }

  private static void assertEvents(TestCluster cluster, int... loads) throws Exception {
    List<String> expectedRows =
        Arrays.stream(loads)
            .mapToObj(CompatibilityData::generateRows)
            .flatMap(List::stream)
            .toList();
    try (Connection analyst =
        cluster.connect("broker-1", Map.of("user", "analyst", "password", "analyst"))) {
      TestCluster.executeSql(analyst, "SET TIME ZONE 'UTC'; SET skipline.cache = off");
      assertThat(TestCluster.queryRows(analyst, "SELECT * FROM events ORDER BY id"))
          .isEqualTo(expectedRows);

      // A lookup in each column reads its synopses, and its membership filter or index.
      List<String> columns =
          TestCluster.queryRows(
              analyst,
              "SELECT column_name FROM information_schema.columns WHERE table_name = 'events' ORDER BY ordinal_position");
      List<List<String>> values =
          expectedRows.stream().map(row -> List.of(row.split("\\|", -1))).toList();
      for (String column : columns) {
        int index = columns.indexOf(column);
        String value = values.get(1200).get(index);
        String predicate = value.equals("null") ? " IS NULL" : " = '" + value + "'";
        assertThat(
                TestCluster.queryRows(
                    analyst, "SELECT id FROM events WHERE " + column + predicate + " ORDER BY id"))
            .as("%s%s", column, predicate)
            .isEqualTo(
                values.stream()
                    .filter(row -> row.get(index).equals(value))
                    .map(List::getFirst)
                    .toList());
      }
      assertProjectionMatchesBase(
          analyst,
          "events_by_account",
          "SELECT account, event_time, site, charge FROM events WHERE account >= 1000");
      assertProjectionMatchesBase(
          analyst,
          "events_hourly",
          """
          SELECT date_trunc('hour', event_time), kind, count(*), sum(charge), avg(latency),
            count(*) FILTER (WHERE dropped AND retries > 1), min(session), max(quality),
            var_pop(retries), stddev(latency)::real, sum(extreme), sum(charge * 0.25),
            approx_count_distinct(account), approx_percentile(latency, 0.5)
          FROM events GROUP BY 1, 2
          """);
    }
  }

  private static void assertProjectionMatchesBase(
      Connection connection, String projection, String sql) throws SQLException {
    TestCluster.executeSql(connection, "SET skipline.pruning = off");
    List<String> expectedRows = TestCluster.queryRows(connection, sql).stream().sorted().toList();
    TestCluster.executeSql(connection, "SET skipline.pruning = on");
    assertThat(TestCluster.queryRows(connection, sql).stream().sorted().toList())
        .isNotEmpty()
        .isEqualTo(expectedRows);
    assertThat(TestCluster.queryRows(connection, "EXPLAIN ANALYZE " + sql))
        .contains("projections: [" + projection + "]");
  }
}
