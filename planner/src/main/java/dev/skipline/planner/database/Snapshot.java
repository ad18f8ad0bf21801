package dev.skipline.planner.database;

import dev.skipline.core.schema.User;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;

/** One load version of all tables. Its files are not deleted while it is open. */
public interface Snapshot extends AutoCloseable {
  long getLoadVersion();

  /** Returns the tables by name. */
  Map<String, Table> getTables();

  /** Returns the users by name. */
  Map<String, User> getUsers();

  /** Chooses projections, prunes, scans and merges. Closing the cursor cancels remaining work. */
  BatchCursor executeQuery(TableQuery query, QueryContext context);

  /** Describes for EXPLAIN how {@link #executeQuery} would read the table, a line per step. */
  List<String> explainQuery(TableQuery query, QueryContext context);

  @Override
  void close();
}
