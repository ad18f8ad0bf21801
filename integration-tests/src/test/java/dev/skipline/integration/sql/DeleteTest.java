package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** DELETE: its predicates, what it writes, its restore and its races. */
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

  private String findLastRemoval(String table) throws SQLException {
    return queryRows(
            "SELECT max(removal_id) FROM system.removals WHERE table_name = '%s'".formatted(table))
        .getFirst();
  }

  private void assertRowCount(String table, int expected) throws SQLException {
    assertThat(queryRows("SELECT count(*) FROM %s WHERE id %% 1 = 0".formatted(table)))
        .containsExactly(String.valueOf(expected));
    assertConsistent(table);
  }

  private void loadRows(String table, String loadId, int firstId, int lastId) throws SQLException {
    executeSql(
        "SET skipline.load_id = '%s'; INSERT INTO %s %s"
            .formatted(loadId, table, ROWS.formatted(firstId, lastId)));
  }

  @Test
  void predicatesMayJoinAndNest() throws SQLException {
    createCalls("calls", 4000);
    executeSql(
        "CREATE TEMP TABLE chosen AS SELECT * FROM (VALUES ('n7', 100), ('n8', 200), ('n8', 300)) v (number, tower)");
    assertConsistent("calls");
    assertFails(admin, "42702", "DELETE FROM calls USING chosen WHERE number = 'n7'");
    assertFails(admin, "42703", "DELETE FROM calls WHERE missing = 1");
    assertFails(admin, "42803", "DELETE FROM calls WHERE count(*) > 1");
    assertFails(admin, "42804", "DELETE FROM calls WHERE id");
    assertFails(admin, "42809", "DELETE FROM calls_towers");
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
    assertThat(countChanges("DELETE FROM calls WHERE id NOT IN (SELECT NULL::int)")).isZero();
    assertThat(countChanges("DELETE FROM calls WHERE id = 1 AND EXISTS (TABLE chosen)")).isOne();
    try (PreparedStatement statement =
        admin.prepareStatement("DELETE FROM calls WHERE id = ? OR id = ANY (?)")) {
      statement.setInt(1, 2);
      statement.setObject(2, new int[] {1, 3, 4});
      assertThat(statement.executeUpdate()).isEqualTo(3);
    }
    int sampledCount = countChanges("DELETE FROM calls WHERE random() < 0.5");
    assertThat(sampledCount).isBetween(1300, 2100);
    assertConsistent("calls");
    assertThat(countChanges("DELETE FROM chosen WHERE tower = 200")).isOne();
    assertThat(queryRows("SELECT tower FROM chosen ORDER BY 1")).containsExactly("100", "300");
    assertThat(countChanges("DELETE FROM calls")).isEqualTo(4000 - 618 - sampledCount);
    assertRowCount("calls", 0);
    executeSql("RESTORE REMOVAL " + findLastRemoval("calls"));
    assertRowCount("calls", 4000 - 618 - sampledCount);
  }

  @Test
  void segmentsStayAndTheirChunksHideRows() throws Exception {
    executeSql(
        "CREATE TABLE large (id bigint, kind int) WITH (cluster_by = 'id'); CREATE INDEX ON large (id)");
    executeSql(
        "INSERT INTO large SELECT i, CASE WHEN i = 70000 THEN 9 ELSE i % 3 END FROM generate_series(0, 399999) i");
    String files = "SELECT segment_id FROM system.segments WHERE table_name = 'large'";
    List<String> before = queryRows(files);
    assertThat(countChanges("DELETE FROM large WHERE id IN (0, 70000, 399999)")).isEqualTo(3);
    assertThat(queryRows(files)).containsExactlyInAnyOrderElementsOf(before);
    assertThat(sumDeletedRows("large")).containsExactly("3", "3");
    assertThat(queryRows("SELECT count(*), count(id), min(id), max(id), max(kind) FROM large"))
        .containsExactly("399997|399997|1|399998|2");
    assertThat(queryRows("SELECT DISTINCT kind FROM large ORDER BY 1"))
        .containsExactly("0", "1", "2");
    assertThat(queryRows("SELECT count(DISTINCT kind), count(DISTINCT id) FROM large"))
        .containsExactly("3|399997");
    assertThat(queryRows("SELECT id FROM large ORDER BY id DESC LIMIT 1"))
        .containsExactly("399998");
    assertThat(queryRows("SELECT id FROM large GROUP BY id ORDER BY sum(kind) DESC, id LIMIT 1"))
        .containsExactly("2");
    assertThat(queryRows("SELECT id FROM large")).hasSize(399997).doesNotContain("70000");

    assertThat(countChanges("DELETE FROM large WHERE id < 140000")).isEqualTo(139_998);
    assertThat(queryRows("SELECT id FROM large ORDER BY id LIMIT 1")).containsExactly("140000");
    cluster.waitUntilResult(
        "SELECT sum(deleted_row_count) FROM system.parts WHERE table_name = 'large'", "0");
    executeSql("RESTORE REMOVAL " + findLastRemoval("large"));
    assertThat(queryRows("SELECT count(*), min(id), max(kind) FROM large"))
        .containsExactly("399997|1|2");
  }

  @Test
  void indexHidesOneEqualEntryPerRow() throws SQLException {
    executeSql(
        "CREATE TABLE twins (id int, key text, weight float8, wide numeric(30, 2), code char(3)); CREATE INDEX ON twins (key) INCLUDE (weight, wide, code)");
    executeSql(
        "INSERT INTO twins SELECT i, 'k' || nullif(i % 3, 0), (ARRAY[0, -0.0::float8, 'NaN', NULL])[1 + i % 4], 1e25 + i % 2 * 200, 'a' FROM generate_series(0, 119) i");
    assertThat(countChanges("DELETE FROM twins WHERE id < 24")).isEqualTo(24);
    assertThat(
            countChanges(
                "DELETE FROM twins WHERE id IN (25, 37, 40) AND (wide, code) IN (SELECT wide, code FROM twins)"))
        .isEqualTo(3);
    assertThat(sumDeletedRows("twins")).containsExactly("27", "27");
    String lookup = "SELECT weight::text FROM twins WHERE key = 'k1'";
    assertThat(queryRows("EXPLAIN " + lookup)).anyMatch(line -> line.contains("Index-only"));
    assertThat(queryRows(lookup)).hasSize(29).filteredOn("-0"::equals).hasSize(6);
    assertThat(queryRows("SELECT count(*) FROM twins WHERE key IS NULL")).containsExactly("32");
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
      loadRows("merged", "l" + load, 1000 * load, 1000 * load + 599);
      assertThat(countChanges("DELETE FROM merged WHERE id = " + 1000 * load)).isEqualTo(1);
    }
    cluster.waitUntilResult(
        "SELECT max(load_count) > 1 FROM system.parts WHERE table_name = 'merged' AND projection_name IS NULL",
        "t");
    assertThat(countChanges("DELETE FROM merged WHERE id BETWEEN 2000 AND 3099")).isEqualTo(698);
    String deletion = findLastRemoval("merged");
    int rowCount = 600 + 8 * 599 - 698;
    assertRowCount("merged", rowCount);
    String deletedCounts =
        "SELECT deleted_row_count FROM system.loads WHERE table_name = 'merged' AND load_id IN ('l2', 'l3') ORDER BY load_id";
    assertThat(queryRows(deletedCounts)).containsExactly("600", "100");

    // A resend adds nothing, even to the days that it has no rows in any more.
    loadRows("merged", "l2", 2000, 2599);
    assertFails(
        admin,
        "55000",
        "SET skipline.replace_load_id = 'l3'; SET skipline.load_id = 'again'; INSERT INTO merged "
            + ROWS.formatted(3000, 3599));
    executeSql("RESET ALL; SET TIME ZONE 'UTC'");
    executeSql("ALTER TABLE merged DROP LOAD 'l2'");
    String emptyLoad = findLastRemoval("merged");
    executeSql("ALTER TABLE merged DROP LOAD 'l3'");
    assertRowCount("merged", rowCount - 500);
    executeSql("RESTORE REMOVAL " + findLastRemoval("merged"));
    executeSql("DELETE FROM merged WHERE id = 7; CREATE INDEX ON merged (id)");
    assertThat(queryRows("SELECT id FROM merged WHERE id IN (7, 8, 3099, 3100) ORDER BY 1"))
        .containsExactly("8", "3100");
    assertRowCount("merged", rowCount - 1);

    // The rows of a dropped load return only after it.
    executeSql("RESTORE REMOVAL " + deletion);
    assertRowCount("merged", rowCount + 98);
    executeSql("RESTORE REMOVAL " + emptyLoad);
    executeSql("RESTORE REMOVAL " + deletion);
    assertRowCount("merged", rowCount + 697);
    assertThat(queryRows(deletedCounts)).containsExactly("1", "1");
  }

  @Test
  void basePartMayHaveMoreLoadsThanThePartsOfItsProjections() throws Exception {
    executeSql("CREATE TABLE uneven (at timestamptz, id int, tower int, number text)");
    for (int load = 1; load <= 8; load++) {
      loadRows("uneven", "l" + load, 1000 * load, 1000 * load + 99);
      if (load == 4) {
        // These begin with one part, so the base layout alone reaches eight and is merged.
        executeSql(
            "CREATE INDEX ON uneven (number) INCLUDE (tower); CREATE MATERIALIZED VIEW uneven_towers AS SELECT tower, count(*), max(id) FROM uneven GROUP BY 1");
      }
    }
    cluster.waitUntilResult(
        "SELECT max(load_count) > 4 FROM system.parts WHERE table_name = 'uneven' AND projection_name IS NULL",
        "t");
    assertThat(countChanges("DELETE FROM uneven WHERE id = 1007 OR id / 1000 = 6")).isEqualTo(101);
    assertRowCount("uneven", 699);
  }

  @Test
  void strayRowsAndRowsWithoutTimeAreDeletedToo() throws SQLException {
    createCalls("late", 3000);
    executeSql(
        "INSERT INTO late "
            + ROWS.formatted(3001, 60_000)
            + " UNION ALL SELECT timestamptz '2020-01-01' + nullif(i % 500, 7) * interval '1 day', -i, 1, 'n' || i % 400 FROM generate_series(1, 1000) i");
    assertThat(
            queryRows(
                "SELECT sum(row_count) > 900 FROM system.parts WHERE table_name = 'late' AND projection_name IS NULL AND day IS NULL"))
        .containsExactly("t");
    assertThat(
            countChanges("DELETE FROM late WHERE id < 0 AND (at < '2020-01-02' OR number = 'n8')"))
        .isEqualTo(5);
    assertThat(countChanges("DELETE FROM late WHERE at < '2020-01-03' OR at IS NULL")).isEqualTo(4);
    assertRowCount("late", 61_000 - 9);
    executeSql("RESTORE REMOVAL " + findLastRemoval("late"));
    assertRowCount("late", 61_000 - 5);
  }

  @Test
  void transactionSeesItsChangesAndRollsThemBack() throws Exception {
    createCalls("ledger", 300);
    try (Connection other = cluster.connect()) {
      String changes =
          "BEGIN; INSERT INTO ledger (id) VALUES (0), (-5); DELETE FROM ledger WHERE id > 100 OR id IN (SELECT -5); DELETE FROM ledger WHERE id = 1; INSERT INTO ledger (id) VALUES (200)";
      executeSql(changes);
      assertRowCount("ledger", 101);
      assertThat(TestCluster.queryRows(other, "SELECT count(*) FROM ledger"))
          .containsExactly("300");
      executeSql("ROLLBACK; " + changes);
      TestCluster.executeSql(other, "INSERT INTO ledger " + ROWS.formatted(1001, 1010));
      executeSql("COMMIT");
      assertRowCount("ledger", 111);

      for (String conflict :
          List.of("CREATE INDEX ON ledger (id)", "DELETE FROM ledger WHERE id = 53")) {
        executeSql("BEGIN; DELETE FROM ledger WHERE id = 50");
        TestCluster.executeSql(other, conflict);
        assertFails(admin, "40001", "COMMIT");
      }
      assertFails(admin, "22012", "DELETE FROM ledger; SELECT 1 / 0");
      assertFails(admin, "25006", "BEGIN READ ONLY; DELETE FROM ledger");
      executeSql("ROLLBACK");
      assertRowCount("ledger", 110);
    }
  }

  @Test
  void usingMayBeIndependentOfTheTarget() throws SQLException {
    executeSql(
        "CREATE TABLE flagged AS SELECT i AS id FROM generate_series(1, 9) i; CREATE TABLE flags AS SELECT true AS is_set");
    assertThat(countChanges("DELETE FROM flagged USING flags WHERE NOT is_set")).isZero();
    assertThat(countChanges("DELETE FROM flagged USING generate_series(1, 0) g")).isZero();
    assertThat(countChanges("DELETE FROM flagged USING flags")).isEqualTo(9);
  }

  @Test
  void keysAreOnlyTheColumnsOfTheTarget() throws SQLException {
    executeSql(
        """
        CREATE TABLE legs AS SELECT i AS id, i % 10 AS route_id FROM generate_series(1, 2300000) i;
        CREATE TABLE routes AS SELECT i AS id FROM generate_series(0, 8) i
        """);
    for (String sql :
        List.of(
            "DELETE FROM legs USING routes r WHERE route_id = r.id",
            "DELETE FROM legs WHERE route_id IN (SELECT id FROM routes)",
            "DELETE FROM legs WHERE EXISTS (WITH r AS (SELECT id FROM routes WHERE id = route_id) TABLE r)")) {
      executeSql("BEGIN");
      assertThat(countChanges(sql)).isEqualTo(2_070_000);
      executeSql("ROLLBACK");
    }
    executeSql("DROP TABLE legs, routes");
  }

  @Test
  void moveFailsIfItsCopyLacksOrRepeatsRows() throws Exception {
    executeSql(
        "CREATE TABLE source AS SELECT i AS id FROM generate_series(1, 9) i; CREATE TABLE archive (id int)");
    String copy = "BEGIN; INSERT INTO archive SELECT * FROM source WHERE id > 5";
    try (Connection other = cluster.connect()) {
      for (String condition : List.of("id > 5", "id > (SELECT 5)")) {
        for (String conflict :
            List.of(
                "INSERT INTO source VALUES (50)",
                "DELETE FROM source WHERE id > 5",
                "RESTORE REMOVAL ")) {
          executeSql(copy);
          TestCluster.executeSql(
              other,
              conflict.startsWith("RESTORE") ? conflict + findLastRemoval("source") : conflict);
          assertFails(admin, "40001", "DELETE FROM source WHERE " + condition);
          executeSql("ROLLBACK");
        }
      }
      executeSql(copy);
      TestCluster.executeSql(other, "INSERT INTO source VALUES (0)");
      executeSql("INSERT INTO source VALUES (-1); DELETE FROM source WHERE id = 1");
      assertThat(countChanges("DELETE FROM source WHERE id > 5")).isEqualTo(6);
      TestCluster.executeSql(other, "INSERT INTO source VALUES (60)");
      executeSql("COMMIT; INSERT INTO archive SELECT * FROM source WHERE id = 0");
      assertThat(queryRows("SELECT count(*) FROM archive")).containsExactly("7");
      TestCluster.executeSql(other, "INSERT INTO source VALUES (70)");
      assertThat(countChanges("DELETE FROM source WHERE id > 5")).isEqualTo(2);
    }
  }

  @Test
  void needsDeletePrivilegeAndSelectOnItsConditions() throws SQLException {
    createCalls("guarded", 30);
    executeSql("CREATE ROLE cleaner; GRANT SELECT (id) ON guarded TO cleaner; SET ROLE cleaner");
    assertFails(admin, "42501", "DELETE FROM guarded", "DELETE FROM guarded WHERE id = 0");
    executeSql("RESET ROLE; GRANT DELETE ON guarded TO cleaner; SET ROLE cleaner");
    assertFails(
        admin,
        "42501",
        "DELETE FROM guarded WHERE tower = 1",
        "DELETE FROM guarded WHERE tower IN (SELECT 1)");
    assertThat(countChanges("DELETE FROM guarded WHERE id IN (SELECT 1)")).isOne();
    executeSql("RESET ROLE; REVOKE SELECT (id) ON guarded FROM cleaner; SET ROLE cleaner");
    assertThat(countChanges("DELETE FROM guarded")).isEqualTo(29);
  }

  @Test
  void concurrentDeletesRemoveEachRowOnceBesideLoadsAndCompaction() throws Exception {
    createCalls("counters", 100);
    List<Callable<Integer>> writers = new ArrayList<>();
    for (String sql :
        List.of(
            "DELETE FROM counters WHERE id IN (SELECT min(id) FROM counters)",
            "DELETE FROM counters WHERE id = 101",
            "INSERT INTO counters " + ROWS.formatted(101, 110))) {
      writers.add(() -> {
        int rowCountChange = 0;
        try (Connection connection = cluster.connect();
            Statement statement = connection.createStatement()) {
          for (int round = 0; round < 10; round++) {
            try {
              rowCountChange += (sql.startsWith("DELETE") ? -1 : 1) * statement.executeUpdate(sql);
            } catch (SQLException failure) {
              assertThat(failure.getSQLState()).as("%s", failure).isEqualTo("40001");
            }
          }
        }
        return rowCountChange;
      });
    }
    int rowCount = 100;
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> writer : executor.invokeAll(writers)) {
        rowCount += writer.get();
      }
    }
    assertThat(rowCount).isLessThan(200);
    assertRowCount("counters", rowCount);
  }
}
