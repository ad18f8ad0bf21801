package dev.skipline.cli.load;

import com.google.common.base.Ascii;
import dev.skipline.core.error.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * The table of a load. All connections and attempts use the first resolution of its name, so a
 * rename can neither divide the load nor repeat it in another table. Thread-safe.
 */
final class LoadTable {
  /** {@code id} is the value of the COPY option TABLE_ID; null until the cluster is upgraded. */
  record Reference(String sqlName, @Nullable String id) {}

  private static final String AMBIGUOUS_NAME_STATE = "42P09";
  private static final String IDENTIFIER = "(?:[A-Za-z_]\\w*|(?:\"[^\"]+\")+)";
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("(?:%1$s\\.)?(%1$s)\\.(%1$s)".formatted(IDENTIFIER));

  /** Finds a table in public, and whether its owner could capture the loads of a schema with it. */
  private static final String PUBLIC_TABLE_QUERY =
      """
      SELECT tableowner::text NOT IN ('pg_database_owner', current_user)
        AND lower(?) IN (SELECT nspname::text FROM pg_namespace)
      FROM pg_tables WHERE schemaname = 'public' AND tablename::text = ?
      """;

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
    String sqlName = quoteName(connection, name);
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

  /**
   * Keeps a name that is valid SQL, so that letter case and quotes work as in a statement. A
   * qualified one is quoted whole if a table in the schema public has that name.
   */
  static String quoteName(Connection connection, String table) throws SQLException {
    if (table.matches("(?:public\\.)?" + IDENTIFIER)) {
      return table;
    }
    String quoted = connection.unwrap(PGConnection.class).escapeIdentifier(table);
    Matcher qualified = QUALIFIED_NAME.matcher(table);
    if (!qualified.matches()) {
      return quoted;
    }
    if (table.contains("\"")) {
      return table;
    }
    try (PreparedStatement statement = connection.prepareStatement(PUBLIC_TABLE_QUERY)) {
      statement.setString(1, qualified.group(1));
      statement.setString(2, table);
      try (ResultSet result = statement.executeQuery()) {
        if (!result.next()) {
          return table;
        }
        if (result.getBoolean(1)) {
          throw new SQLException(
              "table name %s is ambiguous: another user has given it to a table in schema public. Write %s.%s or public.%s"
                  .formatted(
                      table,
                      Ascii.toLowerCase(qualified.group(1)),
                      Ascii.toLowerCase(qualified.group(2)),
                      quoted),
              AMBIGUOUS_NAME_STATE);
        }
        return "public." + quoted;
      }
    }
  }
}
