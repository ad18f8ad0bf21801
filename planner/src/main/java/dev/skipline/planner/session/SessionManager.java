package dev.skipline.planner.session;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.VirtualTable;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The sessions of one broker. */
public final class SessionManager implements AutoCloseable {
  /** The greatest length of a request's SQL text, in characters. */
  public static final int MAX_SQL_LENGTH = 4 << 20;

  public SessionManager(
      Database database, List<VirtualTable> systemTables, Path queryLogDirectory) {}

  /**
   * Opens a session for an authenticated user.
   *
   * @param startupParameters the startup message's parameters, {@code options} included
   */
  @SuppressWarnings("DoNotCallSuggester")
  public Session openSession(String userName, Map<String, String> startupParameters) {
    throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "SQL sessions are not implemented yet");
  }

  @Override
  public void close() {}
}
