package dev.skipline.integration.differential;

import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.postgresql.PGConnection;

/**
 * Runs PostgreSQL for one test class, and one Skipline cluster for all classes of a JVM. Each class
 * begins without tables, and must neither inject faults nor change the cluster's settings. The
 * system properties {@code differential.seed} and {@code differential.scale} select other random
 * cases, and more of them. A small {@code skipline.maxOperatorBytes} makes the operators of all
 * nodes spill.
 */
abstract class DifferentialTestBase {
  static final long SEED = Long.getLong("differential.seed", 1);
  static final int SCALE = Integer.getInteger("differential.scale", 1);

  /**
   * Between them: half-hour offsets, a half-hour transition, and transitions at and after midnight.
   * Their rules must be the same in any recent tzdata, because PostgreSQL uses the machine's.
   */
  static final List<String> TIME_ZONES =
      List.of(
          "UTC",
          "America/New_York",
          "Asia/Kolkata",
          "Australia/Lord_Howe",
          "Atlantic/Azores",
          "America/St_Johns");

  private static PostgresServer postgres;
  private static TestCluster cluster;

  @BeforeAll
  static void startServers() throws Exception {
    postgres = new PostgresServer();
    if (cluster == null) {
      cluster =
          TestCluster.startWithSingleMember(
              4, 1, "-Dskipline.maxOperatorBytes=" + SpillPolicy.MAX_OPERATOR_BYTES);
    }
  }

  @AfterAll
  static void resetServers() throws IOException, SQLException {
    try (var _ = postgres;
        Connection connection = cluster.connect()) {
      postgres = null;
      String tableQuery = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'";
      for (String table : TestCluster.queryRows(connection, tableQuery)) {
        TestCluster.executeSql(
            connection,
            "DROP TABLE " + connection.unwrap(PGConnection.class).escapeIdentifier(table));
      }
    }
  }

  static DifferentialSession openSession() throws IOException, SQLException {
    return new DifferentialSession(postgres, cluster);
  }

  static Connection connectToPostgres() throws SQLException {
    return postgres.connect();
  }

  static TestCluster getCluster() {
    return cluster;
  }

  static void waitUntilResult(String sql, String expected) throws Exception {
    cluster.waitUntilResult(sql, expected);
  }
}
