package dev.skipline.integration.client;

import static dev.skipline.integration.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.ExpectedFailure;
import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that reports an error has changed nothing, and one that succeeds has done it all. */
class RequestOutcomeTest {
  private TestCluster cluster;

  @BeforeEach
  void createTables() throws Exception {
    cluster = SharedCluster.getCluster();
    cluster.executeSql(
        "CREATE TABLE outcome_rows (id integer NOT NULL, note text); CREATE TABLE outcome_log (id integer)");
  }

  @AfterEach
  void dropTables() throws Exception {
    cluster.executeSql("DROP TABLE outcome_rows, outcome_log");
  }

  @Test
  void autosaveCannotCommitWithoutInsertWhoseLoadFailed() throws Exception {
    try (Connection connection = openAutosaveConnection()) {
      // Unlike the rows of VALUES, those of a query are built at the next savepoint.
      executeSql(connection, "INSERT INTO outcome_rows SELECT 1, 'first'");
      cluster.executeSql("DROP TABLE outcome_rows; CREATE TABLE outcome_rows (id integer)");
      assertThatThrownBy(() -> executeSql(connection, "INSERT INTO outcome_log VALUES (1)"));
      assertSqlState(() -> executeSql(connection, "INSERT INTO outcome_log VALUES (1)"), "25P02");
      assertSqlState(connection::commit, "25P02");
      executeSql(connection, "INSERT INTO outcome_log VALUES (2)");
      connection.commit();
    }
    assertThat(cluster.queryRows("SELECT id FROM outcome_log")).containsExactly("2");
  }

  @Test
  void autosaveCannotCommitWithoutFailedPendingDefinition() throws Exception {
    try (Connection connection = openAutosaveConnection()) {
      executeSql(connection, "ALTER TABLE outcome_rows DROP LOAD 'unknown'");
      assertSqlState(() -> executeSql(connection, "SELECT 1"), "42704");
      assertSqlState(connection::commit, "25P02");
    }
  }

  @Test
  void autosaveCannotCommitAfterSavepointLimit() throws Exception {
    try (Connection connection = openAutosaveConnection()) {
      for (int index = 0; index < 999; index++) {
        executeSql(connection, "SET application_name = 'step " + index + "'");
      }
      executeSql(connection, "INSERT INTO outcome_rows VALUES (1)");
      assertSqlState(() -> executeSql(connection, "SELECT 1"), "54000");
      assertSqlState(connection::commit, "25P02");
    }
  }

  @Test
  void commitFailsAfterRefusedRollbackToSavepoint() throws Exception {
    try (Connection connection = openAutosaveConnection()) {
      executeSql(connection, "SET skipline.load_id = 'hour'");
      executeSql(connection, "INSERT INTO outcome_rows VALUES (1)");
      assertSqlState(
          () -> executeSql(connection, "INSERT INTO outcome_rows SELECT max(id) FROM outcome_log"),
          "23502");
      assertSqlState(connection::commit, "25P02");
    }
  }

  @Test
  void loadWithIdContinuesAfterRefusedRow() throws Exception {
    try (Connection connection = openAutosaveConnection()) {
      executeSql(connection, "SET skipline.load_id = 'hour'");
      executeSql(connection, "INSERT INTO outcome_rows VALUES (1)");
      assertSqlState(
          () -> executeSql(connection, "INSERT INTO outcome_rows VALUES (2), (NULL)"), "23502");
      executeSql(connection, "INSERT INTO outcome_rows VALUES (3)");
      connection.commit();
    }
    assertThat(cluster.queryRows("SELECT id FROM outcome_rows ORDER BY id"))
        .containsExactly("1", "3");
  }

  /** Each load and each savepoint with a change would count toward a limit of 1,000. */
  @Test
  void savepointsOfDriverDoNotSplitLoad() throws Exception {
    try (Connection connection = openAutosaveConnection()) {
      for (int id = 0; id < 1100; id++) {
        executeSql(connection, "INSERT INTO outcome_rows VALUES (" + id + ")");
      }
      connection.commit();
    }
    assertThat(cluster.queryRows("SELECT count(DISTINCT id), count(*) FROM outcome_rows"))
        .containsExactly("1100|1100");
    assertThat(
            cluster.queryRows(
                "SELECT count(*) FROM system.loads WHERE table_name = 'outcome_rows'"))
        .containsExactly("1");
  }

  @Test
  void rollbackKeepsExactlyTheRowsBeforeItsSavepoint() throws Exception {
    long seed = Long.getLong("savepoints.seed", 1);
    Random random = new Random(seed);
    List<String> expectedRows = new ArrayList<>();
    List<Integer> savedRowCounts = new ArrayList<>();
    String query = "SELECT 0, id FROM outcome_rows UNION ALL SELECT 1, id FROM outcome_log";
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN");
      for (int id = 0; id < 300; id++) {
        int tableIndex = random.nextInt(2);
        String insert = "INSERT INTO " + (tableIndex == 0 ? "outcome_rows" : "outcome_log");
        int choice = random.nextInt(savedRowCounts.isEmpty() ? 15 : 20);
        if (choice < 8) {
          executeSql(
              connection, insert + (choice == 0 ? " SELECT %d" : " VALUES (%d)").formatted(id));
          expectedRows.add(tableIndex + "|" + id);
        } else if (choice == 8) {
          // A few of these exceed the rows that a load can save.
          executeSql(
              connection,
              "INSERT INTO outcome_rows VALUES (%d, repeat('x', 1000000) || repeat('y', 1000000))"
                  .formatted(id));
          expectedRows.add("0|" + id);
        } else if (choice == 9) {
          assertThat(TestCluster.queryRows(connection, query))
              .as("seed %d", seed)
              .containsExactlyInAnyOrderElementsOf(expectedRows);
        } else if (choice < 15) {
          executeSql(connection, "SAVEPOINT s" + savedRowCounts.size());
          savedRowCounts.add(expectedRows.size());
        } else {
          int index = Math.max(0, savedRowCounts.size() - 1 - random.nextInt(3));
          boolean isRelease = choice < 17;
          executeSql(connection, (isRelease ? "RELEASE s" : "ROLLBACK TO s") + index);
          if (!isRelease) {
            expectedRows.subList(savedRowCounts.get(index), expectedRows.size()).clear();
          }
          savedRowCounts.subList(isRelease ? index : index + 1, savedRowCounts.size()).clear();
        }
      }
      executeSql(connection, "COMMIT");
    }
    assertThat(cluster.queryRows(query))
        .as("seed %d", seed)
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE outcome_log ALTER id TYPE bigint",
        "DROP TABLE outcome_log; CREATE TABLE outcome_log (id integer)"
      })
  void rowsBeforeASavepointFailTheCommitIfTheirColumnHasChanged(String change) throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN; SAVEPOINT a; INSERT INTO outcome_log VALUES (1); SAVEPOINT b");
      executeSql(connection, "INSERT INTO outcome_log VALUES (2); ROLLBACK TO b");
      cluster.executeSql(change);
      assertSqlState(() -> executeSql(connection, "COMMIT"), "40001");
    }
    assertThat(cluster.queryRows("TABLE outcome_log")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void insertWithLoadSettingsKeepsTheRowsOfCreateTableAs(boolean isAutoCommit) throws Exception {
    try (Connection connection = cluster.connect()) {
      connection.setAutoCommit(isAutoCommit);
      executeSql(connection, "SET skipline.load_id = 'day'; SET skipline.replace_load_id = 'day'");
      executeSql(connection, "CREATE TEMP TABLE batch AS SELECT 1 AS id");
      executeSql(connection, "INSERT INTO batch VALUES (2)");
      connection.setAutoCommit(true);
      assertThat(TestCluster.queryRows(connection, "TABLE batch"))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  @Test
  void transactionWithAChangeCannotBecomeRepeatableRead() throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN; INSERT INTO outcome_log VALUES (1)");
      assertSqlState(
          () -> executeSql(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"), "25001");
      executeSql(connection, "ROLLBACK");
      executeSql(connection, "SET default_transaction_isolation = 'repeatable read'");
      executeSql(connection, "INSERT INTO outcome_log VALUES (2); BEGIN");
      assertThat(TestCluster.queryRows(connection, "TABLE outcome_log")).containsExactly("2");
      executeSql(connection, "ROLLBACK");
    }
  }

  @Test
  void discardKeepsTheIsolationLevelOfTheNextBlock() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("SET default_transaction_isolation = 'repeatable read'");
      client.runQuery("CREATE TEMP TABLE scratch (id integer)");
      assertThat(client.runQuery("DISCARD TEMP; BEGIN; INSERT INTO outcome_log VALUES (1)"))
          .endsWith("E:0A000 Z:E");
    }
  }

  /** The rows exceed the session's memory, which is a quarter of the broker's heap. */
  @Test
  void rowsAfterASavepointDoNotExhaustTheSessionMemory() throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN; SAVEPOINT first");
      for (int id = 0; id < 220; id++) {
        executeSql(
            connection,
            "SAVEPOINT s; INSERT INTO outcome_rows VALUES (%d, repeat('x', 1000000)); RELEASE s"
                .formatted(id));
      }
      executeSql(connection, "COMMIT");
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM outcome_rows")).containsExactly("220");
  }

  @Test
  void loadConflictsWithTheReplacementOfItsTable() throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN; INSERT INTO outcome_log VALUES (1)");
      cluster.executeSql("DROP TABLE outcome_log; CREATE TABLE outcome_log (id integer)");
      assertSqlState(() -> executeSql(connection, "COMMIT"), "40001");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TEMP", ""})
  void createTableAsLeavesTheLoadSettingsToTheNextLoad(String kind) throws Exception {
    for (int attempt = 0; attempt < 2; attempt++) {
      try (Connection connection = cluster.connect()) {
        executeSql(connection, "SET skipline.load_id = 'day'");
        executeSql(connection, "CREATE " + kind + " TABLE outcome_batch AS SELECT 1 AS id");
        executeSql(connection, "INSERT INTO outcome_log TABLE outcome_batch");
        executeSql(connection, "DROP TABLE outcome_batch");
        assertThat(TestCluster.queryRows(connection, "SHOW skipline.load_id")).containsExactly("");
      }
    }
    assertThat(cluster.queryRows("TABLE outcome_log")).containsExactly("1");
  }

  @Test
  void loadThatFailedToBuildIsNotCommittedLater() throws Exception {
    cluster.executeSql("SET skipline.load_id = 'hour'; INSERT INTO outcome_rows VALUES (1)");
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery(
          "BEGIN; SET skipline.load_id = 'hour'; INSERT INTO outcome_rows VALUES (2); SAVEPOINT s");
      assertThat(client.runQuery("SELECT * FROM outcome_rows")).isEqualTo("E:23505 Z:E");
      assertThat(client.runQuery("ROLLBACK TO s")).isEqualTo("E:0A000 Z:E");
      assertThat(client.runQuery("COMMIT")).isEqualTo("E:25P02 Z:I");
    }
  }

  @Test
  void savepointInUnparsedRequestFailsTheTransaction() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("BEGIN; SAVEPOINT s; INSERT INTO outcome_rows VALUES (1)");
      assertThat(client.runQuery("SELECT 1; SAVEPOINT s; UPDATE outcome_rows SET id = 2"))
          .isEqualTo("E:0A000 Z:E");
      assertThat(client.runQuery("ROLLBACK TO s")).isEqualTo("E:25P02 Z:E");
      assertThat(client.runQuery("ROLLBACK")).isEqualTo("C:ROLLBACK Z:I");
    }
  }

  @Test
  void leadingSavepointRunsBeforeAnUnsupportedStatement() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("BEGIN; SAVEPOINT s; INSERT INTO outcome_rows VALUES (1)");
      assertThat(client.runQuery("RELEASE s;SAVEPOINT s;UPDATE outcome_rows SET id = 2"))
          .isEqualTo("C:RELEASE C:SAVEPOINT E:0A000 Z:E");
      assertThat(client.runQuery("ROLLBACK TO s; COMMIT")).isEqualTo("C:ROLLBACK C:COMMIT Z:I");
    }
    assertThat(cluster.queryRows("SELECT id FROM outcome_rows")).containsExactly("1");
  }

  @Test
  void parameterInferenceReportsFailedPendingDefinition() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("BEGIN; ALTER TABLE outcome_rows DROP LOAD 'unknown'");
      client.sendStatement("SELECT $1 || $1", "a");
      assertThat(client.synchronize()).endsWith("E:42704 Z:E");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DEALLOCATE unknown, 26000",
    "DISCARD TEMP; SELECT 1 / 0, 22012",
    "DISCARD ALL; SELECT 1 / 0, 22012",
    "DISCARD TEMP; TABLE scratch, 42P01"
  })
  void failedRequestChangesNothing(String ending, String sqlState) throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("CREATE TEMP TABLE scratch AS SELECT 7 AS id");
      assertThat(client.runQuery("INSERT INTO outcome_rows VALUES (1); " + ending))
          .endsWith("E:" + sqlState + " Z:I");
      assertThat(client.runQuery("SELECT count(*) FROM outcome_rows")).contains("D:0");
      assertThat(client.runQuery("TABLE scratch")).contains("D:7");
    }
  }

  @Test
  void discardCommitsWithItsRequest() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      assertThat(
              client.runQuery(
                  "CREATE TEMP TABLE scratch AS SELECT 7 AS id; INSERT INTO outcome_rows TABLE scratch; INSERT INTO scratch VALUES (8); DISCARD TEMP"))
          .endsWith("C:DISCARD TEMP Z:I");
      assertThat(client.runQuery("TABLE scratch")).isEqualTo("E:42P01 Z:I");
      client.runQuery("CREATE TEMP TABLE scratch (id integer)");
      client.runQuery("SET default_transaction_isolation = 'repeatable read'");
      assertThat(client.runQuery("SELECT 1; DISCARD TEMP; TABLE scratch")).endsWith("E:42P01 Z:I");
      client.runQuery("SET default_transaction_read_only = on");
      assertThat(client.runQuery("DISCARD ALL")).endsWith("C:DISCARD ALL S Z:I");
      assertThat(client.runQuery("TABLE scratch")).isEqualTo("E:42P01 Z:I");
    }
    assertThat(cluster.queryRows("SELECT id FROM outcome_rows")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Bind",
        "Describe",
        "skipped Parse",
        "skipped Bind",
        "skipped Query",
        "skipped EXECUTE",
        "EXECUTE",
        "request"
      })
  void insertThatNeverStartsClearsItsLoadSettings(String failure) throws Exception {
    String insert = "INSERT INTO outcome_rows VALUES (2)";
    cluster.executeSql("SET skipline.load_id = 'old'; INSERT INTO outcome_rows VALUES (1)");
    for (boolean usesBlock : List.of(false, true)) {
      try (WireClient client = WireClient.logIn(cluster)) {
        client.sendParse("prepared", insert);
        client.synchronize();
        client.runQuery(usesBlock ? "BEGIN" : "");
        client.runQuery("SET skipline.load_id = 'new'; SET skipline.replace_load_id = 'old'");
        if (failure.startsWith("skipped")) {
          client.sendStatement("SELECT 1 / 0");
        }
        switch (failure) {
          case "Bind" -> {
            client.sendMessage('P', "", "INSERT INTO outcome_rows VALUES ($1)", (short) 1, 23);
            client.sendValues("two");
          }
          case "Describe" -> {
            client.sendParse("", "INSERT INTO outcome_rows (absent) VALUES ($1)");
            client.sendMessage('D', "S");
          }
          case "skipped Parse" -> client.sendStatement(insert);
          case "skipped Bind" -> client.sendBind("", "prepared");
          case "skipped Query" -> client.sendMessage('Q', insert);
          case "skipped EXECUTE" -> client.sendMessage('Q', "EXECUTE prepared");
          case "EXECUTE" -> client.runQuery("SELECT 1 / 0; EXECUTE prepared");
          default -> client.runQuery("SELECT 1 / 0; " + insert);
        }
        client.synchronize();
        client.runQuery("ROLLBACK");
        assertThat(client.runQuery(insert)).isEqualTo("E:55000 Z:I");
      }
    }
  }

  @Test
  void failedQueryKeepsLoadSettings() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("SET skipline.load_id = 'kept'");
      client.runQuery("SELECT 'insert', 1 / 0");
      client.sendStatement("SELECT FROM WHERE");
      client.sendStatement("SELECT 1");
      client.synchronize();
      assertThat(client.runQuery("SHOW skipline.load_id")).contains("D:kept");
    }
  }

  @Test
  void refusesRemainderOfSplitBatchWithLoadId() throws Exception {
    try (Connection connection = cluster.connect()) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertSqlState(() -> insertBatch(connection, "split", 600), "55000");
      }
      executeSql(connection, "ALTER TABLE outcome_rows DROP LOAD 'split'");
      assertThat(cluster.queryRows("SELECT count(*) FROM outcome_rows")).containsExactly("0");

      insertBatch(connection, "first", 200);
      insertBatch(connection, "second", 20);
      executeSql(connection, "INSERT INTO outcome_rows VALUES (0)");
      connection.setAutoCommit(false);
      for (int attempt = 0; attempt < 2; attempt++) {
        insertBatch(connection, "whole", 600);
        connection.commit();
      }
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM outcome_rows")).containsExactly("821");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void retryOfBatchInSmallPagesDoublesNoRow(int pageSize) throws Exception {
    String loadId = "paged " + pageSize;
    try (Connection connection = cluster.connect()) {
      insertBatch(connection, loadId, pageSize);
      insertPage(connection, "second page", pageSize);
    }
    try (Connection connection = cluster.connect()) {
      insertBatch(connection, loadId, pageSize);
      for (String page : List.of("second page", "third page")) {
        assertSqlState(() -> insertPage(connection, page, pageSize), "55000");
      }
      executeSql(connection, "RESET skipline.load_id");
      insertPage(connection, "deliberate", pageSize);
    }
    assertThat(cluster.queryRows("SELECT id, note FROM outcome_rows"))
        .hasSize(3 * pageSize)
        .doesNotHaveDuplicates();
  }

  @Test
  @ExpectedFailure("V14")
  void splitBatchCommitsAllRowsOrNone() throws Exception {
    String expectedRowCount = "600";
    try (Connection connection = cluster.connect()) {
      insertBatch(connection, "split", 600);
    } catch (SQLException failure) {
      rethrowUnlessBatchWasRefused(failure);
      expectedRowCount = "0";
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM outcome_rows"))
        .containsExactly(expectedRowCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1; SET TRANSACTION READ WRITE",
        "SELECT 1; BEGIN READ WRITE",
        "SELECT 1; RESET transaction_read_only",
        "SELECT set_config('transaction_read_only', 'off', true)",
        "SAVEPOINT s; SET transaction_read_only = off"
      })
  void readOnlyTransactionCannotBecomeWritable(String sql) throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      assertThat(client.runQuery("BEGIN READ ONLY; " + sql)).endsWith("E:25001 Z:E");
    }
  }

  @Test
  void accessModeChangesOnlyBeforeFirstQuery() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("SET default_transaction_read_only = on");
      assertThat(
              client.runQuery(
                  "BEGIN; SET default_transaction_read_only = off; TRUNCATE outcome_rows"))
          .endsWith("E:25006 S Z:E");
      client.runQuery("ROLLBACK");
      assertThat(
              client.runQuery(
                  "BEGIN; SET ROLE admin; SET TRANSACTION READ WRITE; TRUNCATE outcome_rows; COMMIT"))
          .endsWith("C:COMMIT Z:I");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET default_transaction_read_only = off",
        "SET LOCAL default_transaction_read_only = off",
        "RESET default_transaction_read_only",
        "RESET ALL",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
        "SELECT set_config('default_transaction_read_only', 'off', false)",
        "SET default_transaction_read_only = off; BEGIN"
      })
  void defaultAccessModeAppliesFromTheNextRequest(String sql) throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("SET default_transaction_read_only = on");
      assertThat(client.runQuery(sql + "; INSERT INTO outcome_rows VALUES (1)"))
          .contains("E:25006");
      client.runQuery("ROLLBACK");
      assertThat(
              client.runQuery(
                  "SET default_transaction_read_only = off; COMMIT; INSERT INTO outcome_rows VALUES (2)"))
          .doesNotContain("E:");
    }
    assertThat(cluster.queryRows("SELECT id FROM outcome_rows")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET ROLE admin", "SET SESSION AUTHORIZATION admin"})
  void roleSelectionTakesNoSnapshot(String sql) throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("BEGIN ISOLATION LEVEL REPEATABLE READ; " + sql);
      cluster.executeSql("INSERT INTO outcome_rows VALUES (1)");
      assertThat(client.runQuery("SELECT count(*) FROM outcome_rows"))
          .isEqualTo("T D:1 C:SELECT 1 Z:T");
    }
  }

  private static void insertBatch(Connection connection, String loadId, int rowCount)
      throws SQLException {
    executeSql(connection, "SET skipline.load_id = '" + loadId + "'");
    insertPage(connection, loadId, rowCount);
  }

  private static void rethrowUnlessBatchWasRefused(SQLException failure) throws SQLException {
    if (!"55000".equals(failure.getSQLState())) {
      throw failure;
    }
  }

  private static void insertPage(Connection connection, String note, int rowCount)
      throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO outcome_rows VALUES (?, ?)")) {
      for (int id = 0; id < rowCount; id++) {
        insert.setInt(1, id);
        insert.setString(2, note);
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  private Connection openAutosaveConnection() throws Exception {
    Connection connection = cluster.connect("broker-1", Map.of("autosave", "always"));
    connection.setAutoCommit(false);
    return connection;
  }

  private static void assertSqlState(ThrowingCallable action, String expected) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo(expected));
  }
}
