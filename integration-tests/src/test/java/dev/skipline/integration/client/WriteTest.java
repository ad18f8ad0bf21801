package dev.skipline.integration.client;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.integration.TestCluster;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.CatalogAccess;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** INSERT, CREATE TABLE AS, TRUNCATE and temporary tables beside other sessions and retries. */
class WriteTest {
  private TestCluster cluster;
  private Connection admin;
  private Connection other;

  @BeforeEach
  void openConnections() throws Exception {
    cluster = SharedCluster.getCluster();
    admin = cluster.connect();
    other = cluster.connect();
  }

  @AfterEach
  void closeConnections() throws SQLException {
    admin.close();
    other.close();
  }

  @Test
  void everyLoadPathRejectsNulls() throws Exception {
    executeSql(
        admin,
        "CREATE TABLE required (a int NOT NULL, b int); CREATE TABLE optional AS SELECT nullif(i, 2) a, i b FROM generate_series(1, 3) i");
    assertFails(
        admin,
        "23502",
        "INSERT INTO required (b) VALUES (1)",
        "INSERT INTO required VALUES (1), (NULL)",
        "INSERT INTO required DEFAULT VALUES",
        "INSERT INTO required TABLE optional");
    CopyManager copier = admin.unwrap(PGConnection.class).getCopyAPI();
    for (String format : List.of("text", "csv", "binary", "parquet")) {
      for (String columns : List.of("a", "b")) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        copier.copyOut("COPY optional (%s) TO STDOUT (FORMAT %s)".formatted(columns, format), file);
        assertThatThrownBy(() ->
                copier.copyIn(
                    "COPY required (%s) FROM STDIN (FORMAT %s)".formatted(columns, format),
                    new ByteArrayInputStream(file.toByteArray())))
            .hasMessageContaining("not-null");
      }
    }
    assertThat(queryRows(admin, "TABLE required")).isEmpty();
    assertThat(
            queryRows(
                admin,
                "SELECT is_nullable FROM information_schema.columns WHERE table_name = 'required' ORDER BY ordinal_position"))
        .containsExactly("NO", "YES");
  }

  @Test
  void batchIsOneLoadAndCommitsWithItsTable() throws Exception {
    admin.setAutoCommit(false);
    executeSql(
        admin, "CREATE TABLE batched (id bigint, name text); CREATE INDEX ON batched (name)");
    try (PreparedStatement insert = admin.prepareStatement("INSERT INTO batched VALUES (?, ?)")) {
      for (int id = 0; id < 4000; id++) {
        insert.setInt(1, id);
        insert.setString(2, "x".repeat(300) + id);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsOnly(1);
    }
    assertThat(queryRows(admin, "SELECT count(*) FROM numbers WHERE id < 5")).containsExactly("5");
    assertThat(TestCluster.copyCsv(admin, "batched", "-1,y\n")).isEqualTo(1);
    assertThat(queryRows(admin, "SELECT id FROM batched WHERE name = repeat('x', 300) || 77"))
        .containsExactly("77");
    assertFails(other, "42P01", "TABLE batched");
    admin.commit();

    assertThat(queryRows(other, "SELECT row_count FROM system.loads WHERE table_name = 'batched'"))
        .containsExactly("4001");
  }

  /** The statements of Spark's JDBC writer: overwrite, append, and overwrite with truncate=true. */
  @Test
  void runsSparkWrites() throws Exception {
    for (int attempt = 0; attempt < 2; attempt++) {
      if (attempt > 0) {
        executeSql(admin, "DROP TABLE sparked");
      }
      assertFails(admin, "42P01", "SELECT 1 FROM sparked WHERE 1=0");
      executeSql(
          admin,
          "CREATE TABLE sparked (\"id\" BIGINT NOT NULL, \"name\" TEXT , \"share\" FLOAT8 , \"at\" TIMESTAMP ) ");
      writeSparkPartition();
    }
    writeSparkPartition();
    assertThat(queryRows(admin, "SELECT count(*), count(name), sum(id) FROM sparked"))
        .containsExactly("60|30|930");

    executeSql(admin, "TRUNCATE TABLE ONLY sparked");
    writeSparkPartition();
    assertThat(queryRows(admin, "SELECT count(*) FROM sparked")).containsExactly("30");
  }

  private void writeSparkPartition() throws Exception {
    try (Connection connection = cluster.connect();
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO sparked (\"id\",\"name\",\"share\",\"at\") VALUES (?,?,?,?)")) {
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
      for (int id = 1; id <= 30; id++) {
        insert.setLong(1, id);
        insert.setObject(2, id % 2 == 0 ? null : "odd", Types.VARCHAR);
        insert.setDouble(3, 0.5);
        insert.setTimestamp(4, Timestamp.valueOf("2027-01-08 10:00:00"));
        insert.addBatch();
        if (id % 10 == 0) {
          insert.executeBatch();
        }
      }
      connection.commit();
    }
  }

  @Test
  void failedOverwriteLeavesOldTable() throws SQLException {
    executeSql(admin, "CREATE TABLE kept AS SELECT 1 AS id");
    String overwrite =
        "DROP TABLE kept; CREATE TABLE kept (id int NOT NULL); INSERT INTO kept VALUES (2); INSERT INTO kept VALUES (%s)";
    assertFails(
        admin,
        "23502",
        overwrite.formatted("NULL"),
        "TRUNCATE kept; INSERT INTO kept VALUES (5);" + overwrite.formatted("NULL"));
    executeSql(admin, "BEGIN;" + overwrite.formatted(3));
    assertThat(queryRows(other, "TABLE kept")).containsExactly("1");
    long version =
        Long.parseLong(queryRows(other, "SELECT max(load_version) FROM system.loads").getFirst());

    executeSql(admin, "COMMIT");
    assertThat(queryRows(other, "TABLE kept")).containsExactlyInAnyOrder("2", "3");
    assertThat(
            queryRows(
                other,
                "SELECT load_version FROM system.loads WHERE table_name = 'kept' UNION SELECT load_version FROM system.removals WHERE table_name = 'kept'"))
        .singleElement()
        .satisfies(text -> assertThat(Long.parseLong(text)).isGreaterThan(version));
  }

  @Test
  void removalNeverDiscardsLaterLoad() throws SQLException {
    executeSql(admin, "CREATE TABLE raced (id int)");
    List<String> removals =
        List.of(
            "TRUNCATE raced",
            "TRUNCATE raced; INSERT INTO raced VALUES (0); TABLE raced",
            "DROP TABLE raced");
    for (String removal : removals) {
      executeSql(admin, "BEGIN;" + removal);
      executeSql(other, "INSERT INTO raced VALUES (1)");
      assertFails(admin, "40001", "CREATE TABLE beside_raced (id int); COMMIT");
      executeSql(admin, "ROLLBACK");
    }
    executeSql(admin, "BEGIN; TRUNCATE raced");
    executeSql(other, "INSERT INTO raced VALUES (1)");
    assertFails(admin, "40001", "COMMIT");
    assertThat(queryRows(admin, "TABLE raced")).containsExactly("1", "1", "1", "1");
  }

  @Test
  void truncationIsRestorableWithProjections() throws SQLException {
    executeSql(
        admin,
        "CREATE TABLE emptied AS SELECT generate_series(1, 9) AS id; CREATE INDEX ON emptied (id)");
    executeSql(
        admin,
        "TRUNCATE emptied; CREATE MATERIALIZED VIEW emptied_sum AS SELECT sum(id) FROM emptied; INSERT INTO emptied VALUES (5)");
    assertThat(queryRows(admin, "TABLE emptied_sum")).containsExactly("5");

    executeSql(
        admin,
        "RESTORE REMOVAL "
            + queryRows(
                    admin,
                    "SELECT removal_id FROM system.removals WHERE cause = 'truncate' AND table_name = 'emptied'")
                .getFirst());
    assertThat(queryRows(admin, "TABLE emptied_sum")).containsExactly("50");
    assertThat(queryRows(admin, "SELECT id FROM emptied WHERE id = 5")).containsExactly("5", "5");
  }

  @Test
  void concurrentDefinitionFailsLaterCommit() throws SQLException {
    executeSql(admin, "BEGIN; CREATE TABLE contested AS SELECT 1 AS id");
    executeSql(other, "CREATE TABLE contested AS SELECT 2 AS id");
    assertFails(admin, "40001", "COMMIT");

    // Both new columns take the same ID.
    executeSql(
        admin, "BEGIN; ALTER TABLE contested ADD mine int; INSERT INTO contested VALUES (3, 4)");
    executeSql(other, "ALTER TABLE contested ADD theirs int");
    assertFails(admin, "40001", "COMMIT");
    assertThat(queryRows(admin, "SELECT id, theirs IS NULL FROM contested")).containsExactly("2|t");

    executeSql(admin, "BEGIN; DROP TABLE contested");
    executeSql(other, "DROP TABLE contested; CREATE TABLE contested (id int)");
    queryRows(other, "TABLE contested");
    assertFails(admin, "40001", "CREATE TABLE contested (id int)");
  }

  @Test
  void retryWithLoadIdRepeatsNoChange() throws SQLException {
    executeSql(admin, "CREATE TABLE retried (id int); CREATE TABLE retried_too (id int)");
    String load =
        "SET skipline.load_id = 'a'; INSERT INTO retried VALUES (1); INSERT INTO retried_too VALUES (2);";
    executeSql(admin, load);
    executeSql(admin, load);
    assertFails(
        admin,
        "23505",
        "CREATE TABLE beside_retried (id int);" + load,
        load + "TRUNCATE retried",
        "TRUNCATE retried;" + load);
    assertFails(admin, "55000", "INSERT INTO retried VALUES (1)");
    assertThat(queryRows(admin, "TABLE retried UNION ALL TABLE retried_too"))
        .containsExactlyInAnyOrder("1", "2");

    executeSql(admin, "BEGIN; SET skipline.load_id = 'b'; INSERT INTO retried VALUES (3)");
    assertThat(queryRows(admin, "TABLE retried")).containsExactlyInAnyOrder("1", "3");
    assertFails(admin, "0A000", "INSERT INTO retried VALUES (3)");
  }

  @Test
  void commitChecksPrivilegesAndTemporaryTablesNeedOnlyRead() throws Exception {
    executeSql(
        admin,
        "CREATE TABLE people AS SELECT generate_series(1, 100) AS id; CREATE USER cohort_analyst PASSWORD 'analyst-password'; GRANT READ, LOAD TO cohort_analyst");
    try (Connection analyst =
        cluster.connect(
            "broker-1", Map.of("user", "cohort_analyst", "password", "analyst-password"))) {
      for (String staging : List.of("SELECT 1", "TABLE people")) {
        executeSql(admin, "GRANT LOAD TO cohort_analyst");
        executeSql(analyst, "BEGIN; INSERT INTO people VALUES (0);" + staging);
        executeSql(admin, "REVOKE LOAD FROM cohort_analyst");
        assertFails(analyst, "42501", "COMMIT");
      }
      executeSql(analyst, "CREATE TEMP TABLE people AS SELECT id FROM people WHERE id % 10 = 0");
      assertFails(
          analyst,
          "42501",
          "INSERT INTO public.people VALUES (1)",
          "TRUNCATE people, public.people",
          "DROP TABLE people, public.people",
          "SELECT 1 AS id INTO mine");
      executeSql(analyst, "CREATE INDEX ON people (id); INSERT INTO people VALUES (5)");
      executeSql(analyst, "BEGIN; TRUNCATE people; ROLLBACK");
      executeSql(admin, "INSERT INTO people VALUES (5)");
      assertThat(
              queryRows(
                  analyst, "SELECT count(*) FROM people JOIN public.people AS everyone USING (id)"))
          .containsExactly("12");
      assertFails(admin, "42P01", "TABLE pg_temp.people");

      executeSql(analyst, "DISCARD ALL");
      assertThat(queryRows(analyst, "SELECT count(*) FROM people")).containsExactly("101");
    } finally {
      executeSql(admin, "DROP USER cohort_analyst");
    }
  }

  private static void assertFails(
      Connection connection, String expectedState, String... statements) {
    for (String sql : statements) {
      assertThatThrownBy(() -> executeSql(connection, sql), "%s", sql)
          .isInstanceOfSatisfying(
              SQLException.class,
              failure ->
                  assertThat(failure.getSQLState())
                      .as("%s: %s", sql, failure)
                      .isEqualTo(expectedState));
    }
  }

  @Test
  void largeQueryIsStoredFromItsNodesAndOnlyOnce() throws Exception {
    executeSql(
        admin,
        "SET skipline.distribution = always; CREATE TABLE spread AS SELECT id, label, id * 2 AS doubled FROM numbers WHERE id < 20000");
    assertThat(
            queryRows(
                admin,
                "SELECT row_count, exchange_bytes > 0 FROM system.queries WHERE query LIKE 'CREATE TABLE spread%'"))
        .containsExactly("20000|t");
    String insert =
        "SET skipline.load_id = 'half'; INSERT INTO spread (id) SELECT id FROM numbers WHERE id < %d";
    executeSql(admin, insert.formatted(10000));
    assertFails(admin, "23505", insert.formatted(10000), insert.formatted(9000));
    executeSql(admin, "SET skipline.replace_load_id = 'half'; " + insert.formatted(5000));

    assertThat(queryRows(admin, "SELECT count(*), count(DISTINCT label), sum(doubled) FROM spread"))
        .containsExactly("25000|20000|399980000");
  }

  @Test
  void computedColumnsKeepTheirValues() throws SQLException {
    String query =
        "SELECT sum(id::bigint) a, round(avg(id), 2) b, -sum(id * 0.25) * 1.5 c, coalesce(max(id * 0.5), 0) d, sum(sum(id::bigint)) OVER () e, 'numbers'::regclass f FROM numbers";
    executeSql(admin, "CREATE TABLE totals AS " + query);
    assertThat(queryRows(admin, "TABLE totals")).isEqualTo(queryRows(admin, query));
  }

  @Test
  void quotientsAreStoredExactly() throws SQLException {
    String query =
        "SELECT id / 9000 k, avg(id) a, 1.0 / (1 + sum(id)) b, (SELECT avg(id) FROM numbers) c, avg(nullif(id, id)) d, -1e30 / count(*) e FROM numbers WHERE id < 20000 GROUP BY 1";
    executeSql(admin, "CREATE TABLE ratios AS " + query);
    assertThat(queryRows(admin, "SELECT count(*) FROM ratios")).containsExactly("3");
    assertThat(queryRows(admin, "TABLE ratios EXCEPT " + query)).isEmpty();

    executeSql(admin, "SELECT id / 3.0 AS third INTO TEMP thirds FROM numbers WHERE false");
    executeSql(admin, "INSERT INTO thirds VALUES (2 / 3.0)");
    assertThat(queryRows(admin, "TABLE thirds")).containsExactly("0.6666666666666667");
    assertFails(
        admin, "22003", "SELECT x / 3 INTO too_wide FROM (VALUES (1e30), (1e-9)) AS extremes (x)");
    assertFails(admin, "42P01", "TABLE too_wide");
  }

  @Test
  void movingRowsNeverDiscardsLoadThatCopyLacks() throws SQLException {
    executeSql(admin, "CREATE TABLE moved (id int); CREATE TABLE moved_archive (id int)");
    List<String> copies =
        List.of(
            "INSERT INTO moved_archive TABLE moved",
            "CREATE TEMP TABLE deduplicated AS SELECT DISTINCT id FROM moved",
            "CREATE TABLE moved_average AS SELECT avg(id) FROM moved");
    for (String copy : copies) {
      for (String removal : List.of("TRUNCATE moved", "DROP TABLE moved")) {
        executeSql(admin, "BEGIN;" + copy);
        executeSql(other, "INSERT INTO moved VALUES (1)");
        assertFails(admin, "40001", removal + "; COMMIT");
        executeSql(admin, "ROLLBACK");
      }
    }
    // Neither a copy of another table nor that of an earlier transaction conflicts.
    executeSql(admin, "BEGIN; INSERT INTO moved TABLE moved_archive");
    executeSql(other, "INSERT INTO moved VALUES (1)");
    executeSql(admin, copies.getFirst() + "; TRUNCATE moved; COMMIT");
    assertThat(queryRows(admin, "SELECT count(*) FROM moved_archive")).containsExactly("7");
  }

  @Test
  void concurrentMovesNeverDoubleRows() throws SQLException {
    executeSql(admin, "CREATE TABLE queued (id int); CREATE TABLE dequeued (id int)");
    String copy = "INSERT INTO dequeued TABLE queued;";
    String truncate = "TRUNCATE queued;";
    for (List<String> parts : List.of(List.of(copy, truncate), List.of(copy + truncate, ""))) {
      executeSql(other, "INSERT INTO queued VALUES (1)");
      executeSql(admin, "BEGIN;" + parts.getFirst());
      executeSql(other, copy + truncate);
      assertFails(admin, "40001", parts.getLast() + "COMMIT");
      executeSql(admin, "ROLLBACK");
    }
    // The transaction's own changes of the table are no conflict.
    String insert = "INSERT INTO queued VALUES (2);";
    executeSql(other, insert);
    executeSql(
        admin,
        "BEGIN; SAVEPOINT s;"
            + insert
            + copy
            + "ROLLBACK TO s;"
            + insert
            + copy
            + insert
            + truncate
            + insert
            + copy
            + truncate
            + "COMMIT");
    assertThat(queryRows(admin, "TABLE dequeued"))
        .containsExactlyInAnyOrder("1", "1", "2", "2", "2");
  }

  @Test
  void expiredTemporaryTableEndsItsSession() throws Exception {
    executeSql(admin, "CREATE TABLE hidden AS SELECT 1 AS id");
    executeSql(other, "CREATE TEMP TABLE hidden AS SELECT 2 AS id");
    CatalogAccess access = cluster.getLocalCluster().getCatalogAccess();
    try (RpcClient rpc = new RpcClient(access.readClusterSecret());
        CatalogClient catalog = new CatalogClient(rpc, access.listMembers());
        CatalogLease lease = catalog.readState()) {
      // The leader does this to the writes of a broker that has not renewed them.
      lease
          .getState()
          .openWrites()
          .forEach((writeId, tableId) -> {
            if (lease.getState().findTable(tableId) == null) {
              catalog.submitCommand(new CatalogCommand.AbortWrite(writeId));
            }
          });
    }
    assertFails(other, "57P01", "TRUNCATE hidden");
    assertThatThrownBy(() -> executeSql(other, "TRUNCATE hidden")).isInstanceOf(SQLException.class);
    assertThat(other.isValid(10)).isFalse();
    assertThat(queryRows(admin, "TABLE hidden")).containsExactly("1");
  }

  @Test
  void rangeOverwriteCommitsAloneAndSurvivesTruncation() throws Exception {
    executeSql(
        admin,
        "CREATE TABLE rerated WITH (time_column = 'day') AS SELECT date '2027-01-01' + i AS day, i FROM generate_series(0, 1) i");
    CopyManager copier = admin.unwrap(PGConnection.class).getCopyAPI();
    String copy =
        "COPY rerated FROM STDIN (FORMAT csv, REPLACE_START '2027-01-02', REPLACE_END '2027-01-03')";
    executeSql(admin, "BEGIN; CREATE TABLE beside_rerated (id int)");
    copier.copyIn(copy, new StringReader("2027-01-02,5"));
    assertFails(admin, "0A000", "COMMIT");

    copier.copyIn(copy, new StringReader("2027-01-02,7"));
    executeSql(admin, "TRUNCATE rerated");
    String removalQuery =
        "SELECT removal_id FROM system.removals WHERE table_name = 'rerated' AND cause = '%s'";
    executeSql(
        admin,
        "RESTORE REMOVAL " + queryRows(admin, removalQuery.formatted("truncate")).getFirst());
    assertThat(queryRows(admin, "SELECT i FROM rerated ORDER BY 1")).containsExactly("0", "7");
    executeSql(
        admin,
        "RESTORE REMOVAL " + queryRows(admin, removalQuery.formatted("overwrite")).getFirst());
    assertThat(queryRows(admin, "SELECT i FROM rerated ORDER BY 1")).containsExactly("0", "1");
  }
}
