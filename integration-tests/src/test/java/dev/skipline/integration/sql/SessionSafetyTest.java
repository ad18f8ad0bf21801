package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.Shards;
import dev.skipline.integration.TestCluster;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;

/** What a session may still change after a failure, a cancellation or the loss of a privilege. */
@Timeout(180)
class SessionSafetyTest extends SqlTestBase {
  @Test
  void retryOfFailedLoadNeedsAllItsSettings() throws Exception {
    executeSql("CREATE TABLE retried (n int); SET skipline.load_id = 'first'");
    TestCluster.copyCsv(admin, "retried", "1\n");
    String setId = "SET skipline.load_id = 'second';";
    String setReplacement = "SET skipline.replace_load_id = 'first';";
    admin.setAutoCommit(false);
    executeSql(setId + setReplacement);
    assertCopyFails("22P02", "retried", "x\n");
    for (String settings : List.of("SELECT 1", setId, setId, setReplacement)) {
      executeSql(settings);
      assertCopyFails("55000", "retried", "2\n");
    }
    executeSql(setId + setReplacement);
    admin.rollback();
    assertCopyFails("55000", "retried", "2\n");

    executeSql(setId + setReplacement);
    TestCluster.copyCsv(admin, "retried", "2\n");
    admin.commit();
    TestCluster.copyCsv(admin, "retried", "3\n");
    admin.commit();
    assertThat(queryRows("TABLE retried ORDER BY n")).containsExactly("2", "3");
  }

  @Test
  void copyInFailedTransactionUsesUpItsSettings() throws Exception {
    executeSql("CREATE TABLE inherited (n int); SET skipline.load_id = 'first'");
    TestCluster.copyCsv(admin, "inherited", "1\n");
    executeSql("SET skipline.replace_load_id = 'first'");
    admin.setAutoCommit(false);
    assertFails(admin, "22012", "SELECT 1 / 0");
    assertCopyFails("25P02", "inherited", "2\n");
    assertCopyFails("55000", "inherited", "3\n");
    assertThat(queryRows("TABLE inherited")).containsExactly("1");
  }

  private void assertCopyFails(String expectedState, String table, String csv) throws SQLException {
    assertState(expectedState, () -> TestCluster.copyCsv(admin, table, csv));
    admin.rollback();
  }

  private static void assertState(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            failure -> assertThat(failure.getSQLState()).isEqualTo(expectedState));
  }

  @Test
  void commitChecksPrivilegesAgain() throws Exception {
    executeSql(
        "CREATE TABLE removed (n int); DROP TABLE removed; CREATE TABLE guarded (n int); SET skipline.load_id = 'kept'");
    TestCluster.copyCsv(admin, "guarded", "1\n");
    String removalId =
        queryRows("SELECT removal_id FROM system.removals WHERE table_name = 'removed'").getFirst();
    try (Connection ann = connectAsNewUser("ann")) {
      for (String change :
          List.of(
              "GRANT ADMIN TO ann",
              "DROP TABLE guarded",
              "ALTER TABLE guarded DROP LOAD 'kept'",
              "RESTORE REMOVAL " + removalId)) {
        executeSql("GRANT ADMIN TO ann");
        TestCluster.executeSql(ann, "BEGIN; " + change);
        executeSql("REVOKE ADMIN FROM ann");
        assertFails(ann, "42501", "COMMIT");
      }

      executeSql("GRANT LOAD TO ann");
      TestCluster.executeSql(ann, "BEGIN");
      TestCluster.copyCsv(ann, "guarded", "2\n");
      executeSql("REVOKE LOAD FROM ann");
      assertFails(ann, "42501", "COMMIT");

      executeSql("GRANT LOAD, ADMIN TO ann");
      TestCluster.executeSql(ann, "BEGIN; SET skipline.replace_load_id = 'kept'");
      TestCluster.copyCsv(ann, "guarded", "3\n");
      executeSql("REVOKE ADMIN FROM ann");
      assertFails(ann, "42501", "COMMIT");
    }
    assertThat(queryRows("TABLE guarded")).containsExactly("1");
  }

  @Test
  void commitChecksTheUserOfEveryShard() throws Exception {
    executeSql("CREATE TABLE sharded (n int)");
    try (Connection cy = connectAsNewUser("cy");
        Connection firstShard = cluster.connect();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      executeSql("GRANT LOAD TO cy");
      Future<Void> secondShard =
          executor.submit(() -> {
            sendShard(cy, 1);
            TestCluster.executeSql(cy, "COMMIT");
            return null;
          });
      sendShard(firstShard, 0);
      // After cy's COMMIT has begun, only the committing shard can notice the revocation.
      cluster.waitUntilResult(
          "SELECT count(*) FROM system.queries WHERE user_name = 'cy' AND query = 'COMMIT'", "1");
      executeSql("REVOKE LOAD FROM cy");
      assertState("42501", () -> TestCluster.executeSql(firstShard, "COMMIT"));
      assertThatThrownBy(secondShard::get).hasCauseInstanceOf(SQLException.class);
    }
    assertThat(queryRows("TABLE sharded")).isEmpty();
  }

  private static void sendShard(Connection connection, int index) throws Exception {
    TestCluster.executeSql(connection, "BEGIN; SET skipline.load_id = 'shared'");
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY sharded FROM STDIN (SHARD '%d/2')".formatted(index),
            new StringReader(index + "\n"));
    Shards.awaitShards(connection, "sharded");
  }

  @Test
  void droppedUserCannotFinishCopyAndIsDisconnected() throws Exception {
    executeSql("CREATE TABLE unfinished (n int)");
    try (Connection bob = connectAsNewUser("bob")) {
      executeSql("GRANT LOAD TO bob");
      var copy = bob.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY unfinished FROM STDIN");
      copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
      executeSql("DROP USER bob");
      assertThatThrownBy(copy::endCopy).isInstanceOf(SQLException.class);
      cluster.waitUntilResult("SELECT count(*) FROM pg_stat_activity WHERE usename = 'bob'", "0");
    }
    assertThat(queryRows("TABLE unfinished")).isEmpty();
  }

  private Connection connectAsNewUser(String name) throws Exception {
    executeSql("CREATE USER " + name + " PASSWORD 'secret'");
    return cluster.connect("broker-1", Map.of("user", name, "password", "secret"));
  }

  @Test
  void timeoutEndsDropThatWaitsForTheCatalog() throws Exception {
    executeSql("CREATE TABLE waited (n int)");
    executeSql("SET statement_timeout = 500");
    cluster.pauseNode("catalog-1");
    cluster.pauseNode("catalog-2");
    try {
      assertFails(admin, "57014", "DROP TABLE waited");
    } finally {
      cluster.resumeNode("catalog-1");
      cluster.resumeNode("catalog-2");
    }
    cluster.waitUntilResult("SELECT count(*) FROM waited", "0");
  }

  @Test
  void catalogRefusesOversizedDefinitions() throws Exception {
    executeSql("CREATE TABLE viewed (s text)");
    assertFails(
        admin,
        "54000",
        "CREATE MATERIALIZED VIEW large AS SELECT s = '%s', count(*) FROM viewed GROUP BY 1"
            .formatted("x".repeat(1 << 20)));
    String key = "A".repeat(43) + "=";
    assertFails(
        admin,
        "22023",
        "CREATE USER salted PASSWORD 'SCRAM-SHA-256$4096:%s$%s:%s'"
            .formatted("A".repeat(2000), key, key));
  }

  @Test
  void viewOfTwoTimeZonesIsListedInAnyZone() throws Exception {
    executeSql("CREATE TABLE zoned (at timestamptz); SET TIME ZONE 'Europe/Dublin'");
    executeSql(
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', at) AS local_day, date_trunc('day', at, 'UTC') AS utc_day, count(*) FROM zoned GROUP BY 1, 2");
    executeSql("SET TIME ZONE 'UTC'");
    assertThat(queryRows("SELECT attname FROM pg_attribute WHERE attrelid = 'daily'::regclass"))
        .containsExactly("local_day", "utc_day", "count");
    assertThat(queryRows("TABLE daily")).isEmpty();
  }
}
