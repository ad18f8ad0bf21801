package dev.skipline.cli.load;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** The queries that precede and follow a load with {@code --replace-range}. */
final class OverwriteClient {
  private static final String ROW_COUNT_QUERY =
      """
      SELECT replaced_row_count, row_count FROM system.loads
      WHERE load_id = ? AND table_name = (
        SELECT concat_ws('.', nullif(nspname, 'public'), relname)
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ?::regclass)
      """;

  private OverwriteClient() {}

  /** Returns the version that all attempts share, so that a retry discards no later load. */
  static long readSnapshotVersion(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet version = statement.executeQuery("SELECT load_version()")) {
      version.next();
      return version.getLong(1);
    }
  }

  /** Describes a committed overwrite. A failure to read its row counts does not fail the load. */
  static String describeRowCounts(LoadClient client, String table, String loadId) {
    String problem = "the load is no longer listed";
    try (Connection connection = client.connectToBroker(0);
        PreparedStatement statement = connection.prepareStatement(ROW_COUNT_QUERY)) {
      statement.setString(1, loadId);
      statement.setString(2, LoadTable.quoteName(connection, table));
      ResultSet counts = statement.executeQuery();
      if (counts.next()) {
        return "Overwrote the range: removed %s rows and added %s"
            .formatted(counts.getLong(1), counts.getLong(2));
      }
    } catch (SQLException failure) {
      problem = String.valueOf(failure.getMessage());
    }
    return "Overwrote the range, but cannot read its row counts from system.loads: " + problem;
  }
}
