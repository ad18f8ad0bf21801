package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** DELETE and UPDATE: their predicates, what they rewrite, and their races. */
class DeleteTest extends SqlTestBase {
  private static final String ROWS =
      "SELECT timestamptz '2027-01-01' + i %% 3 * interval '1 day' + i * interval '1 ms' AS at, i AS id, i %% 50 AS tower, 'n' || i %% 400 AS number FROM generate_series(%d, %d) i";

  private void createCalls(String name, int rowCount) throws SQLException {
    executeSql(
        "CREATE TABLE "
            + name
            + " WITH (time_column = 'at', cluster_by = 'id') AS "
            + ROWS.formatted(1, rowCount));
    executeSql(
        "CREATE INDEX ON %1$s (number) INCLUDE (tower); CREATE MATERIALIZED VIEW %1$s_towers AS SELECT tower, count(*), max(id) FROM %1$s GROUP BY 1"
            .formatted(name));
  }

  private int countChanges(String sql) throws SQLException {
    try (Statement statement = admin.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }

  /** Returns the hidden rows of the base layout, and then of the indexes. */
  private List<String> sumDeletedRows(String table) throws SQLException {
    return queryRows(
        "SELECT sum(deleted_row_count) FROM system.parts WHERE table_name = '%s' GROUP BY projection_name IS NULL ORDER BY projection_name IS NULL DESC"
            .formatted(table));
  }

  /** Compares the rollup, index, synopses and caches with a full scan. */
  private void assertConsistent(String table) throws SQLException {
    for (String query :
        List.of(
            "SELECT concat_ws(',', tower, count(*), max(id)) FROM %s GROUP BY tower ORDER BY 1",
            "SELECT tower FROM %s WHERE number = 'n7' ORDER BY 1",
            "SELECT concat_ws(',', count(*), min(at), max(at), min(id), max(number)) FROM %s")) {
      List<String> actual = queryRows(query.formatted(table));
      executeSql("SET skipline.pruning = off; SET skipline.cache = off");
      assertThat(actual).as(query).isEqualTo(queryRows(query.formatted(table)));
      executeSql("RESET skipline.pruning; RESET skipline.cache");
    }
  }

  @Test
  void predicatesMayJoinAndNest() throws SQLException {
    createCalls("calls", 4000);
    executeSql(
        "CREATE TEMP TABLE chosen AS SELECT * FROM (VALUES ('n7', 100), ('n8', 200), ('n8', 300)) v (number, tower)");
    assertConsistent("calls");
    assertFails(
        admin,
        "21000",
        "UPDATE calls c SET tower = h.tower FROM chosen h WHERE h.number = c.number");
    assertFails(admin, "42702", "DELETE FROM calls USING chosen WHERE number = 'n7'");
    assertFails(admin, "42803", "UPDATE calls SET id = count(*)");
    assertThat(
            countChanges(
                "UPDATE calls c SET tower = h.tower, at = at + interval '9 days' FROM chosen h WHERE h.number = c.number AND h.tower < 300 AND c.id <= 2000"))
        .isEqualTo(10);
    assertThat(queryRows("SELECT count(*) FROM calls WHERE tower = 100 AND at > '2027-01-09'"))
        .containsExactly("5");
    assertConsistent("calls");
    assertThat(
            countChanges(
                "DELETE FROM calls USING chosen h WHERE h.number = calls.number AND h.tower > 100"))
        .isEqualTo(10);
    assertThat(
            countChanges(
                "DELETE FROM calls WHERE id IN (SELECT id FROM calls WHERE id > 3000 LIMIT 7)"))
        .isEqualTo(7);
    assertThat(
            countChanges(
                "DELETE FROM calls a WHERE id < 1000 AND EXISTS (SELECT FROM calls b WHERE b.number = a.number AND b.id < a.id)"))
        .isEqualTo(597);
    assertThat(countChanges("DELETE FROM calls WHERE false")).isZero();
    int sampledCount = countChanges("DELETE FROM calls WHERE random() < 0.5");
    assertThat(sampledCount).isBetween(1300, 2100);
    assertConsistent("calls");
    assertThat(countChanges("UPDATE chosen SET (number, tower) = (NULL, tower + 1)")).isEqualTo(3);
    assertThat(countChanges("DELETE FROM calls")).isEqualTo(4000 - 614 - sampledCount);
    assertConsistent("calls");
  }

  @Test
  void segmentsWithoutMatchesStayAndLoadsRemainRemovable() throws Exception {
    executeSql(
        "CREATE TABLE large (id bigint, payload text) WITH (cluster_by = 'id'); CREATE INDEX ON large (id)");
    executeSql(
        "SET skipline.load_id = 'a'; INSERT INTO large SELECT a * 1000 + b, md5(random()::text) || md5(random()::text) || md5(random()::text) FROM generate_series(0, 899) a, generate_series(0, 999) b");
    String files =
        "SELECT segment_id FROM system.segments WHERE table_name = 'large' AND projection_name IS NULL";
    List<String> before = queryRows(files);
    assertThat(before).hasSizeGreaterThan(1);
    assertThat(countChanges("DELETE FROM large WHERE id = 899999")).isEqualTo(1);
    String totals = "SELECT count(*) || ',' || max(id) || ',' || sum(length(payload)) FROM large";
    assertThat(queryRows(files)).containsExactlyInAnyOrderElementsOf(before);
    assertThat(sumDeletedRows("large")).containsExactly("1", "1");
    assertThat(queryRows(totals)).containsExactly("899999,899998," + 96L * 899999);
    assertThat(queryRows("SELECT count(id) || ',' || max(id) FROM large"))
        .containsExactly("899999,899998");

    executeSql("DELETE FROM large WHERE false WITH PURGE");
    cluster.waitUntilResult(
        "SELECT sum(deleted_row_count) FROM system.parts WHERE table_name = 'large'", "0");
    assertThat(Sets.intersection(Set.copyOf(before), Set.copyOf(queryRows(files))))
        .hasSize(before.size() - 1);
    assertThat(queryRows(totals)).containsExactly("899999,899998," + 96L * 899999);

    // A part that has lost much is rewritten without an erasure.
    assertThat(countChanges("DELETE FROM large WHERE id % 2 = 0")).isEqualTo(450_000);
    String matches = "SELECT count(*) FROM large WHERE id IN (7, 8, 9) OR id > 899990";
    assertThat(queryRows(matches)).containsExactly("6");
    cluster.waitUntilResult(
        "SELECT sum(deleted_row_count) FROM system.parts WHERE table_name = 'large'", "0");
    assertThat(queryRows(matches)).containsExactly("6");
    executeSql("ALTER TABLE large DROP LOAD 'a'");
    assertThat(queryRows("SELECT count(*) FROM large")).containsExactly("0");
  }

  @Test
  void indexHidesOneEqualEntryPerRow() throws SQLException {
    executeSql(
        "CREATE TABLE twins (id int, key text, weight float8); CREATE INDEX ON twins (key) INCLUDE (weight)");
    executeSql(
        "INSERT INTO twins SELECT i, 'k' || nullif(i % 3, 0), (ARRAY[0, -0.0::float8, 'NaN', NULL])[1 + i % 4] FROM generate_series(0, 119) i");
    assertThat(countChanges("DELETE FROM twins WHERE id < 24")).isEqualTo(24);
    assertThat(countChanges("DELETE FROM twins WHERE id IN (25, 37, 39)")).isEqualTo(3);
    assertThat(sumDeletedRows("twins")).containsExactly("27", "27");
    String lookup = "SELECT weight::text FROM twins WHERE key = 'k1'";
    assertThat(queryRows("EXPLAIN " + lookup)).anyMatch(line -> line.contains("Index-only"));
    assertThat(queryRows(lookup)).hasSize(30).filteredOn("-0"::equals).hasSize(6);
    assertThat(queryRows("SELECT count(*) FROM twins WHERE key IS NULL")).containsExactly("31");
    // A hidden row raises no error.
    assertThat(queryRows("SELECT count(*) FROM twins WHERE 1 / (id - 25) IS NOT NULL"))
        .containsExactly("93");
    assertThat(countChanges("DELETE FROM twins WHERE 100 / (id - 25) = 100")).isEqualTo(1);
    assertFails(admin, "22012", "DELETE FROM twins WHERE 1 / (id - 27) = 1");
  }

  @Test
  void vectorsSurviveCompactionAndTheRemovalOfLoads() throws Exception {
    createCalls("merged", 600);
    for (int load = 1; load <= 8; load++) {
      executeSql(
          "SET skipline.load_id = 'l%d'; INSERT INTO merged %s"
              .formatted(load, ROWS.formatted(1000 * load, 1000 * load + 599)));
      assertThat(countChanges("DELETE FROM merged WHERE id = " + 1000 * load)).isEqualTo(1);
    }
    cluster.waitUntilResult(
        "SELECT max(load_count) > 1 FROM system.parts WHERE table_name = 'merged' AND projection_name IS NULL",
        "t");
    assertThat(countChanges("DELETE FROM merged WHERE id BETWEEN 2000 AND 3099")).isEqualTo(698);
    assertConsistent("merged");
    String count = "SELECT count(*) FROM merged WHERE id % 1 = 0";
    int rowCount = 600 + 8 * 599 - 698;
    executeSql("ALTER TABLE merged DROP LOAD 'l2'");
    executeSql("ALTER TABLE merged DROP LOAD 'l3'");
    assertThat(queryRows(count)).containsExactly(String.valueOf(rowCount - 500));
    executeSql(
        "RESTORE REMOVAL " + queryRows("SELECT max(removal_id) FROM system.removals").getFirst());
    assertThat(queryRows(count)).containsExactly(String.valueOf(rowCount));
    executeSql("DELETE FROM merged WHERE id = 7; CREATE INDEX ON merged (id)");
    assertThat(queryRows("SELECT id FROM merged WHERE id IN (7, 8, 3099, 3100) ORDER BY 1"))
        .containsExactly("8", "3100");
    assertConsistent("merged");
  }

  @Test
  void strayRowsAndRowsWithoutTimeChangeToo() throws SQLException {
    createCalls("late", 3000);
    executeSql(
        "INSERT INTO late "
            + ROWS.formatted(3001, 60_000)
            + " UNION ALL SELECT timestamptz '2020-01-01' + nullif(i % 500, 7) * interval '1 day', -i, 1, 'n' || i % 400 FROM generate_series(1, 1000) i");
    assertThat(
            queryRows(
                "SELECT sum(row_count) > 900 FROM system.parts WHERE table_name = 'late' AND projection_name IS NULL AND day IS NULL"))
        .containsExactly("t");
    assertThat(countChanges("UPDATE late SET number = 'n7' WHERE at < '2020-01-03' OR at IS NULL"))
        .isEqualTo(6);
    assertThat(
            countChanges("DELETE FROM late WHERE id < 0 AND (at < '2020-01-02' OR number = 'n8')"))
        .isEqualTo(5);
    assertConsistent("late");
  }

  @Test
  void transactionSeesItsChangesAndRollsThemBack() throws Exception {
    createCalls("ledger", 300);
    try (Connection other = cluster.connect()) {
      String changes =
          "BEGIN; INSERT INTO ledger (id) VALUES (0); UPDATE ledger SET id = -id - 1 WHERE id < 10; DELETE FROM ledger WHERE id > 100 OR id = -5";
      executeSql(changes);
      assertThat(queryRows("SELECT count(*) FROM ledger")).containsExactly("100");
      assertThat(TestCluster.queryRows(other, "SELECT count(*) FROM ledger"))
          .containsExactly("300");
      executeSql("ROLLBACK; " + changes);
      TestCluster.executeSql(other, "INSERT INTO ledger " + ROWS.formatted(1001, 1010));
      executeSql("COMMIT");
      assertThat(TestCluster.queryRows(other, "SELECT count(*) || ',' || min(id) FROM ledger"))
          .containsExactly("110,-10");
      assertConsistent("ledger");

      executeSql("BEGIN; DELETE FROM ledger WHERE id = 50");
      TestCluster.executeSql(other, "CREATE INDEX ON ledger (id)");
      assertFails(admin, "40001", "COMMIT");
      assertThat(queryRows("SELECT id FROM ledger WHERE id = 50")).containsExactly("50");
    }
  }

  @Test
  void concurrentUpdatesLoseNothingBesideLoadsAndCompaction() throws Exception {
    createCalls("counters", 100);
    List<Callable<Void>> writers = new ArrayList<>();
    for (String sql :
        List.of(
            "UPDATE counters SET tower = tower + 1 WHERE id = 50",
            "UPDATE counters SET tower = tower + 1 WHERE id IN (SELECT 50)",
            "INSERT INTO counters " + ROWS.formatted(101, 110),
            "DELETE FROM counters WHERE id = 101")) {
      writers.add(() -> {
        try (Connection connection = cluster.connect()) {
          for (int round = 0; round < 8; round++) {
            TestCluster.executeSql(connection, sql);
          }
        }
        return null;
      });
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> writer : executor.invokeAll(writers)) {
        writer.get();
      }
    }
    assertThat(queryRows("SELECT tower FROM counters WHERE id = 50")).containsExactly("16");
    assertThat(queryRows("SELECT count(*) FROM counters WHERE id <> 101")).containsExactly("172");
    assertConsistent("counters");
  }
}
