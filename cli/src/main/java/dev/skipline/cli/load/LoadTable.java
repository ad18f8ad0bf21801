package dev.skipline.cli.load;

import dev.skipline.core.error.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The table of a load. All connections and attempts use the first resolution of its name, so a
 * rename can neither divide the load nor repeat it in another table. Thread-safe.
 */
final class LoadTable {
  /** {@code id} is the value of the COPY option TABLE_ID; null until the cluster is upgraded. */
  record Reference(String sqlName, @Nullable String id) {}

  private final String name;
  private final AtomicReference<@Nullable Reference> firstReference = new AtomicReference<>();

  LoadTable(String name) {
    this.name = name;
  }

  /** {@code connection} must be outside a transaction block. */
  Reference resolveName(Connection connection) throws SQLException {
    Reference reference = firstReference.get();
    if (reference != null) {
      return reference;
    }
    // Without a lock, a broker that does not answer delays only its own connection.
    String sqlName = LoadAttempt.quoteTable(connection, name);
    try (PreparedStatement statement = connection.prepareStatement("SELECT table_id(?)")) {
      statement.setString(1, sqlName);
      try (ResultSet result = statement.executeQuery()) {
        result.next();
        reference = new Reference(sqlName, result.getString(1));
      }
    } catch (SQLException failure) {
      if (firstReference.get() == null
          && !SqlState.UNDEFINED_FUNCTION.getCode().equals(failure.getSQLState())) {
        throw failure;
      }
      reference = new Reference(sqlName, null);
    }
    Reference earlier = firstReference.compareAndExchange(null, reference);
    return earlier == null ? reference : earlier;
  }
}
