package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.TestCluster;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** INSERT, TRUNCATE, CREATE TABLE AS, transactions of several changes, and changes of columns. */
class InsertTest extends SqlTestBase {
  @Test
  void insertConvertsEachValueToItsColumn() throws SQLException {
    executeSql(
        "CREATE TABLE typed (a int NOT NULL, b numeric(6,2), c varchar(3), d timestamptz, e real, f boolean, g date) WITH (time_column = 'd')");
    executeSql(
        "INSERT INTO typed VALUES (1.5, 1.005, 12, '2027-01-01 01:00+01', 0.1, 't', '2027-02-03'), ('3', DEFAULT, '', NULL, 'NaN', false, NULL)");
    executeSql("INSERT INTO typed (g, a) SELECT g + 1, a + 10 FROM typed WHERE f");
    assertThat(queryRows("SELECT concat_ws(',', a, b, c, d, e, f, g) FROM typed ORDER BY a"))
        .containsExactly(
            "2,1.01,12,2027-01-01 00:00:00+00,0.1,t,2027-02-03", "3,,NaN,f", "12,2027-02-04");
    assertFails(
        admin,
        "23502",
        "INSERT INTO typed (b) VALUES (1)",
        "INSERT INTO typed VALUES (1), (NULL)",
        "ALTER TABLE typed ADD h int NOT NULL");
    assertFails(admin, "22001", "INSERT INTO typed (a, c) VALUES (1, 'long')");
    assertFails(admin, "42804", "INSERT INTO typed (a, f) VALUES (1, 1)");
    assertFails(
        admin,
        "42601",
        "INSERT INTO typed (a) VALUES (1, 1)",
        "INSERT INTO typed (a, b) VALUES (1)");
    for (String columns : List.of("a", "b")) {
      assertThatThrownBy(() ->
              admin
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY typed (" + columns + ") FROM STDIN", new StringReader("1\n\\N\n")))
          .hasMessageContaining("not-null");
    }
    assertThat(queryRows("SELECT count(*) FROM typed")).containsExactly("3");
  }

  @Test
  void batchIsOneLoadAndCommitsWithItsTable() throws Exception {
    admin.setAutoCommit(false);
    executeSql("CREATE TABLE batched (id bigint, name text)");
    executeSql("CREATE INDEX ON batched (name)");
    try (PreparedStatement insert = admin.prepareStatement("INSERT INTO batched VALUES (?, ?)");
        Connection other = cluster.connect()) {
      for (int id = 0; id < 5000; id++) {
        insert.setInt(1, id);
        insert.setString(2, "x".repeat(300) + id);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsOnly(1);
      assertThat(queryRows("SELECT id FROM batched WHERE name = repeat('x', 300) || 77"))
          .containsExactly("77");
      assertFails(other, "42P01", "TABLE batched");
      admin.commit();
      assertThat(TestCluster.queryRows(other, "SELECT count(*) FROM batched"))
          .containsExactly("5000");
    }
    assertThat(queryRows("SELECT row_count FROM system.loads WHERE table_name = 'batched'"))
        .containsExactly("5000");
  }

  @Test
  void transactionIsOneVersionOrNothing() throws SQLException {
    executeSql("CREATE TABLE live AS SELECT generate_series(1, 3) AS id");
    String swap =
        "BEGIN; CREATE TABLE next AS SELECT id * 10 AS id FROM live; SAVEPOINT s; INSERT INTO next VALUES (7); TRUNCATE live; ROLLBACK TO s;"
            + " INSERT INTO next SELECT max(id) FROM live; DROP TABLE live; ALTER TABLE next RENAME TO live; INSERT INTO live VALUES (4);";
    executeSql(swap + "ROLLBACK");
    assertThat(queryRows("SELECT id FROM live ORDER BY 1")).containsExactly("1", "2", "3");
    executeSql(swap + "COMMIT");
    assertThat(queryRows("SELECT id FROM live ORDER BY 1"))
        .containsExactly("3", "4", "10", "20", "30");
    assertThat(
            queryRows(
                "SELECT count(DISTINCT load_version) FROM system.loads WHERE table_name = 'live'"))
        .containsExactly("1");
    assertFails(
        admin,
        "22012",
        "CREATE TABLE broken AS SELECT 1 / (id - 4) AS x FROM live",
        "TRUNCATE live; INSERT INTO live VALUES (1 / 0)");
    assertFails(admin, "42P01", "TABLE broken");

    executeSql("TRUNCATE live");
    assertThat(queryRows("TABLE live")).isEmpty();
    executeSql(
        "RESTORE REMOVAL "
            + queryRows(
                    "SELECT removal_id FROM system.removals WHERE cause = 'truncate' AND table_name = 'live'")
                .getFirst());
    assertThat(queryRows("SELECT sum(id) FROM live")).containsExactly("67");
  }

  @Test
  void repeatedLoadIdDoesNotRepeatEarlierChanges() throws SQLException {
    executeSql("CREATE TABLE once (id int)");
    String load = "SET skipline.load_id = 'a'; INSERT INTO once VALUES (1)";
    executeSql(load);
    executeSql(load);
    assertFails(admin, "23505", "BEGIN; CREATE TABLE beside (id int); " + load + "; COMMIT");
    executeSql("ROLLBACK");
    assertThat(queryRows("TABLE once")).containsExactly("1");
    assertFails(admin, "42P01", "TABLE beside");
  }

  @Test
  void repeatedLoadIdDoesNotRepeatLaterChanges() throws SQLException {
    executeSql("CREATE TABLE leading_load (id int); CREATE TABLE second_load (id int)");
    String load = "SET skipline.load_id = 'a'; INSERT INTO leading_load VALUES (1); ";
    executeSql("BEGIN; " + load + "UPDATE leading_load SET id = id + 1; COMMIT");
    for (String change :
        List.of(
            "UPDATE leading_load SET id = id + 1",
            "DELETE FROM leading_load",
            "TRUNCATE leading_load",
            "RESET skipline.load_id; INSERT INTO second_load VALUES (1)")) {
      assertFails(admin, "23505", "BEGIN; " + load + change + "; COMMIT");
      executeSql("ROLLBACK");
      assertFails(admin, "23505", load + change);
    }
    assertThat(queryRows("TABLE leading_load UNION ALL TABLE second_load")).containsExactly("2");

    String twoLoads =
        "BEGIN; SET skipline.load_id = 'b'; INSERT INTO leading_load VALUES (5); INSERT INTO second_load VALUES (6); COMMIT";
    executeSql(twoLoads);
    executeSql(twoLoads);
    assertThat(queryRows("TABLE leading_load UNION ALL TABLE second_load"))
        .containsExactlyInAnyOrder("2", "5", "6");
  }

  @Test
  void concurrentCreationFailsTheLaterCommit() throws Exception {
    try (Connection other = cluster.connect()) {
      executeSql("BEGIN; CREATE TABLE contested AS SELECT 1 AS id");
      TestCluster.executeSql(other, "CREATE TABLE contested AS SELECT 2 AS id");
      assertFails(admin, "40001", "COMMIT");
    }
    assertThat(queryRows("TABLE contested")).containsExactly("2");
  }

  @Test
  void temporaryTablesArePrivateAndNeedOnlyRead() throws Exception {
    executeSql("CREATE TABLE people AS SELECT generate_series(1, 100) AS id");
    executeSql("CREATE USER analyst PASSWORD 'analyst-password'; GRANT READ TO analyst");
    try (Connection analyst =
        cluster.connect("broker-1", Map.of("user", "analyst", "password", "analyst-password"))) {
      assertFails(
          analyst,
          "42501",
          "INSERT INTO people VALUES (1)",
          "TRUNCATE people",
          "CREATE TABLE mine AS SELECT 1",
          "COMMENT ON TABLE people IS 'x'",
          "ALTER TABLE people RENAME TO x");
      TestCluster.executeSql(
          analyst, "CREATE TEMP TABLE people AS SELECT id FROM people WHERE id % 10 = 0");
      TestCluster.executeSql(analyst, "CREATE INDEX ON people (id); INSERT INTO people VALUES (5)");
      TestCluster.executeSql(analyst, "BEGIN; TRUNCATE people; ROLLBACK");
      executeSql("INSERT INTO people VALUES (5)");
      assertThat(
              TestCluster.queryRows(
                  analyst, "SELECT count(*) FROM people JOIN public.people AS everyone USING (id)"))
          .containsExactly("12");
      assertThat(queryRows("SELECT count(*) FROM people")).containsExactly("101");
      assertFails(admin, "42P01", "TABLE pg_temp.people");
      TestCluster.executeSql(analyst, "DROP TABLE people");
      assertThat(TestCluster.queryRows(analyst, "SELECT count(*) FROM people"))
          .containsExactly("101");
    }
  }

  @Test
  void anotherRepresentationRewritesTheColumn() throws Exception {
    executeSql(
        "CREATE TABLE converted (a int NOT NULL, b int, c real, day date) WITH (time_column = 'day', cluster_by = 'a'); CREATE INDEX ON converted (b)");
    executeSql(
        "INSERT INTO converted SELECT i, nullif(i * 100, 200), 0.1, date '2027-01-01' + i % 2 FROM generate_series(1, 400) i");
    assertFails(admin, "22003", "ALTER TABLE converted ALTER b TYPE smallint");
    try (Connection loader = cluster.connect()) {
      TestCluster.executeSql(loader, "BEGIN; INSERT INTO converted VALUES (0)");
      executeSql(
          "ALTER TABLE converted ALTER a TYPE numeric(8,2); ALTER TABLE converted ALTER b TYPE text; ALTER TABLE converted ALTER c TYPE float8");
      assertFails(loader, "40001", "COMMIT");
      executeSql("BEGIN; ALTER TABLE converted ALTER a TYPE float8; SELECT 1");
      TestCluster.executeSql(loader, "INSERT INTO converted VALUES (0.5, '300')");
      assertFails(admin, "40001", "COMMIT");
    }
    assertThat(
            queryRows(
                "SELECT concat_ws(',', a, b, c) FROM (TABLE converted) t (a, b, c) WHERE b = '300' OR b IS NULL ORDER BY a"))
        .containsExactly("0.50,300", "2.00,0.10000000149011612", "3.00,300,0.10000000149011612");
    assertThat(queryRows("SELECT sum(a) FROM converted WHERE b = '300'")).containsExactly("3.50");
    assertFails(admin, "23502", "INSERT INTO converted VALUES (NULL)");
  }

  @Test
  void columnsAndSortOrderChangeOverStoredRows() throws SQLException {
    executeSql(
        "CREATE TABLE evolving WITH (time_column = 'day', cluster_by = 'a') AS SELECT date '2027-01-01' + i % 3 AS day, (i % 7)::smallint AS a, i AS b, 'v' || i AS c, i % 5 AS d FROM generate_series(1, 3000) i");
    executeSql(
        "CREATE INDEX by_b ON evolving (b); CREATE INDEX by_c ON evolving (c); CREATE MATERIALIZED VIEW per_d AS SELECT d, count(*) FROM evolving GROUP BY d");
    assertFails(
        admin,
        "2BP01",
        "ALTER TABLE evolving DROP d",
        "ALTER TABLE evolving DROP a",
        "ALTER TABLE evolving RENAME d TO e",
        "ALTER TABLE evolving ALTER d TYPE bigint");
    assertFails(admin, "42804", "ALTER TABLE evolving ALTER c TYPE int");
    executeSql(
        "ALTER TABLE evolving DROP COLUMN c; ALTER TABLE evolving ADD c text; ALTER TABLE evolving ALTER b TYPE bigint; ALTER TABLE evolving ALTER a TYPE int; ALTER TABLE evolving RENAME b TO id");
    executeSql("INSERT INTO evolving VALUES ('2027-01-01', 100000, 1e10, 1, 'new')");
    executeSql("ALTER TABLE evolving SET (cluster_by = 'd, a')");
    assertThat(
            queryRows(
                "SELECT concat_ws(',', a, id, d, c) FROM evolving WHERE id IN (13, 10000000000) ORDER BY id"))
        .containsExactly("6,13,3", "100000,10000000000,1,new");
    assertThat(queryRows("SELECT count(*) || ',' || count(c) FROM evolving"))
        .containsExactly("3001,1");
    assertThat(queryRows("SELECT indexname FROM pg_indexes WHERE tablename = 'evolving'"))
        .containsExactly("by_b");
  }
}
