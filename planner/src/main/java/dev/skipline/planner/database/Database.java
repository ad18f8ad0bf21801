package dev.skipline.planner.database;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What SQL sessions need from the cluster. Methods block and throw {@code SqlException}. */
public interface Database {
  /** Returns a snapshot that includes every commit acknowledged before this call began. */
  Snapshot openSnapshot(QueryContext context);

  /** Returns the settings as of the latest snapshot or later, without waiting. */
  WorkloadSettings getWorkloadSettings();

  /** Returns the users by name as of the latest snapshot or later, without waiting. */
  Map<String, User> getCachedUsers();

  /** Commits {@code change}. For a new projection, returns once it is ready. */
  void changeSchema(SchemaChange change, QueryContext context);

  /**
   * Begins an atomic load.
   *
   * @param loadId makes the load safe to retry; generated if null
   * @param replacedLoadIds committed loads whose rows the same commit removes
   */
  TableLoad beginLoad(TableSchema table, @Nullable String loadId, List<String> replacedLoadIds);

  /** Returns the action that removes, as a new version, the load that has {@code loadId} now. */
  Consumer<QueryContext> prepareLoadRemoval(TableSchema table, String loadId);

  /**
   * Waits while a projection called {@code name} is built, and returns whether a relation has that
   * name.
   */
  boolean awaitRelation(String name, QueryContext context);

  /** Gives up the table's files that have no copy left, and marks their loads as incomplete. */
  void discardLostFiles(TableSchema table, QueryContext context);

  /** Brings back the rows of a removal as one new version, and removes what replaced them. */
  void restoreRemoval(long removalId, QueryContext context);
}
