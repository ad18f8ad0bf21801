package dev.skipline.integration.client;

import static dev.skipline.integration.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
      executeSql(connection, "INSERT INTO outcome_rows VALUES (1, 'first')");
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
          () -> executeSql(connection, "INSERT INTO outcome_rows VALUES (NULL)"), "23502");
      assertSqlState(connection::commit, "25P02");
    }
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
      assertThat(client.runQuery("SAVEPOINT s; UPDATE outcome_rows SET id = 2"))
          .isEqualTo("E:0A000 Z:E");
      assertThat(client.runQuery("ROLLBACK TO s")).isEqualTo("E:25P02 Z:E");
      assertThat(client.runQuery("ROLLBACK")).isEqualTo("C:ROLLBACK Z:I");
    }
  }

  @Test
  void parameterInferenceReportsFailedPendingDefinition() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("BEGIN; ALTER TABLE outcome_rows DROP LOAD 'unknown'");
      client.sendStatement("SELECT $1 || $1", "a");
      assertThat(client.synchronize()).endsWith("E:42704 Z:E");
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
