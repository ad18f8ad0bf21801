package dev.skipline.broker.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.broker.statement.StatementDescription;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Settings, transactions and parameters. */
class SessionTest extends SessionFixture {
  @Test
  void rollsBackSettingsWithTransaction() {
    assertThat(runSql("BEGIN; SET TIME ZONE 'europe/dublin'; SHOW timezone"))
        .containsExactly("Europe/Dublin");
    assertThat(runSql("ROLLBACK; SHOW TIME ZONE")).containsExactly("UTC");
    runSql("BEGIN; SET statement_timeout = 120000; SET LOCAL skipline.cache TO false; COMMIT");
    assertThat(
            runSql(
                "SELECT current_setting('statement_timeout'), current_setting('skipline.cache')"))
        .containsExactly("2min|on");
    assertFails("RESET ALL; SELECT 1 / 0", SqlState.DIVISION_BY_ZERO);
    assertThat(runSql("SHOW statement_timeout")).containsExactly("2min");
  }

  @Test
  void appliesStartupOptionsAsDefaults() {
    session.close();
    session =
        manager.openSession(
            InMemoryDatabase.ADMIN,
            Map.of(
                "TimeZone",
                "GMT-05:30",
                "options",
                "-c skipline.pruning=off --application-name=a\\ b"));
    assertThat(runSql("SET skipline.pruning = on; RESET skipline.pruning; SHOW skipline.pruning"))
        .containsExactly("off");
    assertThat(session.getReportedSettings()).containsEntry("application_name", "a b");
    assertThat(runSql("SELECT timestamptz '2027-01-01 00:00Z'"))
        .containsExactly("2027-01-01 05:30:00+05:30");
  }

  @Test
  void refusesSettingsThatItCannotHonor() {
    assertFails("SET skipline.prunning = off", SqlState.UNDEFINED_OBJECT);
    assertFails("SET DateStyle = German", SqlState.INVALID_PARAMETER_VALUE);
    assertFails("SET client_encoding = LATIN1", SqlState.INVALID_PARAMETER_VALUE);
    assertFails("BEGIN ISOLATION LEVEL SERIALIZABLE", SqlState.FEATURE_NOT_SUPPORTED);
    assertFails(
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void publishesCopiesOfBlockAsOneLoad() {
    runSql(
        "SET skipline.load_id = 'x'; BEGIN; COPY towers FROM STDIN; COPY towers FROM STDIN",
        "4,east");
    assertThat(runSql("SELECT count(*) FROM towers")).containsExactly("3");
    assertThat(runSql("COMMIT; SELECT count(*) FROM towers")).containsExactly("5");
    runSql("COPY towers FROM STDIN", "5,west");
    assertThat(database.committedLoadIds).containsExactly("fixture", "fixture", "x", null);
  }

  @Test
  void clearsLoadIdAfterFailure() {
    runSql("SET skipline.load_id = 'x'");
    assertThatThrownBy(() -> runSql("COPY towers FROM STDIN", "four,east"))
        .hasMessageContaining("four");
    assertFails("COPY towers FROM STDIN", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    runSql("RESET skipline.load_id");
    runSql("COPY towers FROM STDIN", "4,east");
    assertThat(database.committedLoadIds).containsExactly("fixture", "fixture", null);
  }

  @Test
  void discardsLoadOfFailedBlock() {
    runSql("BEGIN; COPY towers FROM STDIN", "4,east");
    assertFails("COPY calls FROM STDIN", SqlState.FEATURE_NOT_SUPPORTED);
    assertFails("SELECT 1", SqlState.IN_FAILED_SQL_TRANSACTION);
    assertThat(runSql("COMMIT")).containsExactly("ROLLBACK");
    assertThat(runSql("SELECT count(*) FROM towers")).containsExactly("3");
  }

  @Test
  void rollsBackWholeLoadOrNothingToSavepoint() {
    runSql(
        "BEGIN; SAVEPOINT a; COPY towers FROM STDIN; SAVEPOINT b; COPY towers FROM STDIN",
        "4,east");
    assertFails("ROLLBACK TO b", SqlState.FEATURE_NOT_SUPPORTED);
    assertThat(runSql("ROLLBACK TO SAVEPOINT a; COMMIT")).containsExactly("COMMIT");
    assertThat(runSql("SELECT count(*) FROM towers")).containsExactly("3");
  }

  @Test
  void defersDefinitionInBlockUntilCommit() {
    runSql("BEGIN; CREATE TABLE t (n int); ROLLBACK");
    assertFails("BEGIN; CREATE TABLE t (n int); TABLE t", SqlState.ACTIVE_SQL_TRANSACTION);
    assertThat(runSql("COMMIT")).containsExactly("ROLLBACK");
    assertFails("COPY towers FROM STDIN; CREATE TABLE t (n int)", SqlState.ACTIVE_SQL_TRANSACTION);

    assertFails("TABLE t", SqlState.UNDEFINED_TABLE);
    assertThat(runSql("BEGIN; CREATE TABLE t (n int); COMMIT; TABLE t")).isEmpty();
  }

  @Test
  void showsRepeatableReadWhileImplicitTransactionHoldsSnapshot() {
    for (String change :
        List.of(
            "SET default_transaction_isolation = 'read committed'",
            "RESET ALL",
            "BEGIN; RESET default_transaction_isolation")) {
      runSql("SET default_transaction_isolation = 'repeatable read'");
      assertThat(runSql("TABLE towers; " + change + "; SHOW transaction_isolation"))
          .as(change)
          .containsExactly("repeatable read");
      assertThat(runSql("COMMIT; SHOW transaction_isolation")).containsExactly("read committed");
    }
  }

  @Test
  void refusesGracePeriodThatRoundsToZero() {
    for (String value : List.of("0.4", "'0.4'", "'0.0004s'")) {
      assertFails(
          "ALTER SYSTEM SET skipline.grace_period = " + value, SqlState.INVALID_PARAMETER_VALUE);
    }
  }

  @Test
  void refusesLoadInReadOnlyTransaction() {
    assertFails("BEGIN READ ONLY; COPY towers FROM STDIN", SqlState.READ_ONLY_SQL_TRANSACTION);
  }

  @Test
  void infersParameterTypes() {
    String sql =
        "SELECT $1, max(id + $2) FROM calls WHERE charge > $3 AND tower = ANY($4) AND $5 AND id IN (SELECT tower FROM towers WHERE region LIKE $6) AND now() > $7 LIMIT $8";
    StatementDescription description =
        session.describeStatement(
            session.parseStatements(sql).getFirst(), List.of(DataType.UNKNOWN, DataType.BIGINT));
    assertThat(description.parameterTypes())
        .containsExactly(
            DataType.TEXT,
            DataType.BIGINT,
            DataType.NUMERIC,
            DataType.ofArray(DataType.INTEGER),
            DataType.BOOLEAN,
            DataType.TEXT,
            DataType.TIMESTAMPTZ,
            DataType.BIGINT);
    assertThat(description.columns())
        .containsExactly(
            new Column(1, "?column?", DataType.TEXT), new Column(2, "max", DataType.BIGINT));
    assertThat(database.queries).isEmpty();
  }

  @Test
  void closesUnreadResultsWithSession() {
    session.executeStatement(session.parseStatements("TABLE calls").getFirst(), List.of());
    assertThat(database.openResourceCount).hasValue(1);
    session.close();
    assertThat(database.openResourceCount).hasValue(0);
  }

  @Test
  void acceptsDeallocateBetweenDefinitionAndCommit() {
    assertThat(runSql("BEGIN; CREATE TABLE t (n int); DEALLOCATE ALL; COMMIT; TABLE t")).isEmpty();
  }

  @Test
  void showsPasswordEncryptionForPsql() {
    assertThat(runSql("SHOW password_encryption")).containsExactly("scram-sha-256");
  }

  @Test
  void volatileOutputRunsOnlyForRowsWithinLimit() {
    String select =
        "SELECT set_config('application_name', 'row ' || n, false) FROM generate_series(1, 9) n ";
    Map<String, String> expectedByClause =
        Map.of(
            "LIMIT 1",
            "row 1",
            "ORDER BY abs(n - 4) LIMIT 1",
            "row 4",
            "GROUP BY n ORDER BY n DESC OFFSET 2 LIMIT 1",
            "row 7");
    expectedByClause.forEach((clause, expected) -> {
      assertThat(runSql(select + clause)).containsExactly(expected);
      assertThat(runSql("SHOW application_name")).containsExactly(expected);
    });
    runSql("SELECT * FROM (" + select + "ORDER BY abs(n - 5)) s LIMIT 1");
    assertThat(runSql("SHOW application_name")).containsExactly("row 5");
  }
}
