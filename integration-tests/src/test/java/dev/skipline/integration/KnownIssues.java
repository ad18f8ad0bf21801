package dev.skipline.integration;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Helpers of {@link ExpectedFailure} tests, in which only the bug may throw an AssertionError. */
final class KnownIssues {
  interface Action {
    void run() throws Exception;
  }

  private KnownIssues() {}

  /** Runs a {@code setup} step that uses assertions, whose failure must not count as the bug. */
  static void runSetup(Action setup) throws Exception {
    try {
      setup.run();
    } catch (AssertionError failure) {
      throw new IllegalStateException("a setup step failed", failure);
    }
  }

  static CatalogState readCatalogState(TestCluster cluster) throws IOException {
    var access = cluster.getLocalCluster().getCatalogAccess();
    try (RpcClient rpc = new RpcClient(access.readClusterSecret());
        CatalogClient catalog = new CatalogClient(rpc, access.listMembers())) {
      return catalog.callLeader(CatalogProtocol.GET_SNAPSHOT, Empty.INSTANCE).toState();
    }
  }

  static void copyText(Connection connection, String sql, String text) throws Exception {
    connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(text));
  }

  /** Returns the SQLSTATE with which {@code action} fails, or null if it succeeds. */
  static @Nullable String findSqlState(Action action) throws Exception {
    try {
      action.run();
      return null;
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  /** Throws an AssertionError if {@code sql} fails with {@code bugState}; rethrows others. */
  static void assertNotRefused(Connection connection, String sql, String bugState)
      throws SQLException {
    try {
      TestCluster.executeSql(connection, sql);
    } catch (SQLException failure) {
      if (bugState.equals(failure.getSQLState())) {
        throw new AssertionError(bugState + " " + failure.getMessage(), failure);
      }
      throw failure;
    }
  }
}
