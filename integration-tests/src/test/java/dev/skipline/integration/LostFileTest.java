package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.generateCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An operator can list the files that have no copy left, and reload or discard their rows. */
@Execution(ExecutionMode.CONCURRENT)
class LostFileTest {
  private static final String SUM_SQL = "SELECT count(*), sum(v) FROM t WHERE v % 1000 >= 0";
  private static final String MISSING_SQL =
      "SELECT state, holds_rows, load_ids FROM system.missing_files";

  @Test
  void resendReplacesLoadWhoseNodesAreGone() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      StorageFaults faults = new StorageFaults(cluster);
      String rows = generateCsv(1000, row -> row);
      cluster.executeSql("CREATE TABLE t (v bigint)");
      faults.loadRows("t", "a", rows);
      String segment = faults.queryUncached("SELECT segment_id FROM system.segments");
      String deadNode = faults.listHolders(segment).getFirst();
      cluster.killNodes(deadNode);
      faults.deleteAllCopies(segment);
      cluster.waitUntilResult("SELECT count(*) FROM system.nodes WHERE state = 'down'", "1");

      assertThatThrownBy(() -> faults.loadRows("t", "a", rows)).hasMessageContaining("admin drain");
      assertThatThrownBy(() -> cluster.executeSql("ALTER TABLE t DISCARD LOST FILES"))
          .hasMessageContaining("admin drain");
      assertThat(cluster.queryRows(MISSING_SQL)).containsExactly("unreachable|t|{a}");
      faults.runAdmin("drain", faults.readStorageNodeId(deadNode));
      assertThat(cluster.queryRows(MISSING_SQL)).containsExactly("lost|t|{a}");

      faults.loadRows("t", "a", rows);

      assertThat(faults.queryUncached(SUM_SQL)).isEqualTo("1000|499500");
      assertThat(cluster.queryRows(MISSING_SQL)).isEmpty();
      List<String> version = cluster.queryRows("SELECT load_version()");
      faults.loadRows("t", "a", rows);
      assertThat(cluster.queryRows("SELECT load_version()")).isEqualTo(version);
      cluster.waitUntilResult("SELECT count(*) FROM system.nodes WHERE role = 'storage'", "3");

      // Three empty disks wait for the operator.
      String[] nodeIds =
          List.of(faults.listNodes()).stream()
              .filter(id -> !id.equals(deadNode))
              .toArray(String[]::new);
      faults.restartWithEmptyDisks(nodeIds);
      for (String nodeId : nodeIds) {
        faults.runAdmin("accept-disks", faults.readStorageNodeId(nodeId));
      }
      faults.loadRows("t", "a", rows);
      assertThat(faults.queryUncached(SUM_SQL)).isEqualTo("1000|499500");
      faults.waitUntilHealed();
    }
  }

  @Test
  void discardKeepsTheOtherRowsOfCompactedPart() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1)) {
      StorageFaults faults = new StorageFaults(cluster);
      cluster.executeSql(
          "CREATE TABLE t (v bigint, day date) WITH (time_column = 'day', cluster_by = 'v')");
      cluster.executeSql("CREATE INDEX by_v ON t (v)");
      cluster.executeSql(
          "CREATE MATERIALIZED VIEW daily AS SELECT day, count(*), sum(v) FROM t GROUP BY day");
      // The large loads have similar sizes, so all merge into one part of several segments. The
      // small ones are in its first and last segment, so one keeps all its rows and one loses some.
      List<String> loads =
          List.of(
              "0,2026-01-01\n0,2026-01-02\n",
              generateCsv(350_001, row -> (row + 1) + ",2026-01-01"),
              generateCsv(349_999, row -> (row + 1_000_000) + ",2026-01-01"),
              "2000000,2026-01-01\n");
      for (int index : List.of(0, 3, 1, 2)) {
        faults.loadRows("t", "load-" + index, loads.get(index));
      }
      String expected = faults.queryUncached(SUM_SQL);
      cluster.waitUntilResult("SELECT pending_merges FROM system.compaction", "0");
      String baseFiles =
          " FROM system.segments WHERE day = '2026-01-01' AND projection_name IS NULL";

      // A manifest and a rollup are derived again.
      faults.deleteAllCopies(faults.queryUncached("SELECT DISTINCT part_id" + baseFiles));
      faults.deleteAllCopies(
          faults.queryUncached(
              "SELECT segment_id FROM system.segments WHERE day = '2026-01-01' AND projection_name = 'daily'"));
      assertThat(cluster.queryRows(MISSING_SQL))
          .hasSize(2)
          .allMatch(row -> row.startsWith("lost|f|"));
      assertThatThrownBy(() -> faults.loadRows("t", "load-1", "1,2026-01-01\n"))
          .hasMessageContaining("DISCARD LOST FILES");
      cluster.executeSql("ALTER TABLE t DISCARD LOST FILES");
      assertThat(queryTotals(faults)).isEqualTo(expected);
      assertThat(cluster.queryRows("SELECT load_id FROM system.loads WHERE incomplete")).isEmpty();

      List<String> segments = cluster.queryRows("SELECT segment_id" + baseFiles);
      assertThat(segments).hasSizeGreaterThan(1);
      faults.deleteAllCopies(segments.getFirst());
      assertThatThrownBy(() -> faults.loadRows("t", "load-1", loads.get(1)))
          .hasMessageContaining("DISCARD LOST FILES");
      cluster.executeSql("ALTER TABLE t DISCARD LOST FILES");
      assertThat(cluster.queryRows(MISSING_SQL)).isEmpty();
      assertThat(Long.parseLong(queryTotals(faults).replaceFirst("\\|.*", "")))
          .isBetween(100_000L, 600_000L);
      assertThat(cluster.queryRows("SELECT load_id FROM system.loads WHERE incomplete")).hasSize(4);

      try (Connection connection = cluster.connect()) {
        TestCluster.executeSql(connection, "SET skipline.load_id = 'load-2'");
        TestCluster.executeSql(connection, "SET skipline.replace_load_id = 'load-1'");
        assertThatThrownBy(() -> TestCluster.copyCsv(connection, "t", loads.get(2)))
            .hasMessageContaining("without replacing load \"load-1\"");
      }
      for (int index : List.of(1, 2, 3, 0)) {
        faults.loadRows("t", "load-" + index, loads.get(index));
      }
      assertThat(queryTotals(faults)).isEqualTo(expected);
      assertThat(cluster.queryRows("SELECT load_id FROM system.loads WHERE incomplete")).isEmpty();

      // A dropped load's lost file is listed until its removal is purged.
      faults.deleteAllCopies(
          faults.queryUncached(
              "SELECT segment_id FROM system.segments WHERE day = '2026-01-02' AND projection_name IS NULL"));
      cluster.executeSql("ALTER TABLE t DROP LOAD 'load-0'");
      assertThat(queryTotals(faults)).startsWith("700001|");
      cluster.executeSql(
          "PURGE REMOVAL " + faults.queryUncached("SELECT removal_id FROM system.missing_files"));
      assertThat(cluster.queryRows(MISSING_SQL)).isEmpty();
      faults.waitUntilHealed();
    }
  }

  @Test
  void neitherDiscardNorResendRevivesDeletedRows() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1)) {
      StorageFaults faults = new StorageFaults(cluster);
      cluster.executeSql("CREATE TABLE t (v bigint, day date) WITH (time_column = 'day')");
      String rows = generateCsv(30, row -> row + ",2026-01-0" + (1 + row % 3));
      faults.loadRows("t", "a", rows);
      String partId = "SELECT part_id FROM system.parts WHERE day = '2026-01-0%d'";
      String manifest = faults.queryUncached(partId.formatted(1));
      cluster.executeSql("DELETE FROM t WHERE v < 3");

      // The part of day 1 loses its manifest, and that of day 2 its deletion vector.
      faults.deleteAllCopies(manifest);
      faults.deleteAllCopies(faults.queryUncached(partId.formatted(2)));
      assertThatThrownBy(() -> faults.queryUncached(SUM_SQL)).isInstanceOf(SQLException.class);
      assertThatThrownBy(() -> faults.loadRows("t", "a", rows))
          .hasMessageContaining("would bring back");
      cluster.executeSql("ALTER TABLE t DISCARD LOST FILES");
      assertThatThrownBy(() -> faults.loadRows("t", "a", rows))
          .hasMessageContaining("would bring back");
      assertThat(faults.queryUncached(SUM_SQL)).isEqualTo("18|" + (135 + 153));
      faults.waitUntilHealed();
    }
  }

  /** Returns the base layout's row count and sum, after checking them against the rollup's. */
  private static String queryTotals(StorageFaults faults) throws Exception {
    String totals = faults.queryUncached(SUM_SQL);
    assertThat(faults.queryUncached("SELECT sum(count), sum(sum) FROM daily")).isEqualTo(totals);
    return totals;
  }
}
