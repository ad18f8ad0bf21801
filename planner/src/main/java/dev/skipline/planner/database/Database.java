package dev.skipline.planner.database;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import org.jspecify.annotations.Nullable;

/** What SQL sessions need from the cluster. Methods block and throw {@code SqlException}. */
public interface Database {
  /** Returns a snapshot that includes every commit acknowledged before this call began. */
  Snapshot openSnapshot(QueryContext context);

  /** Commits {@code change}. For a new projection, returns once it is ready. */
  void changeSchema(SchemaChange change, QueryContext context);

  /**
   * Begins an atomic load.
   *
   * @param loadId makes the load safe to retry; generated if null
   * @param replacedLoadId a committed load whose rows the same commit removes
   */
  TableLoad beginLoad(TableSchema table, @Nullable String loadId, @Nullable String replacedLoadId);

  /** Removes the rows of a committed load as a new version. */
  void removeLoad(TableSchema table, String loadId, QueryContext context);
}
