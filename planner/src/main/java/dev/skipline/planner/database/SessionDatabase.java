package dev.skipline.planner.database;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables as one session sees them, with its temporary tables and staged changes. A change
 * commits at once, unless it is staged or follows a staged one. Methods block and throw {@code
 * SqlException}.
 */
public interface SessionDatabase extends AutoCloseable {
  /** Like {@link Database#openSnapshot}, with this session's changes. */
  Snapshot openSnapshot(QueryContext context);

  /** Runs {@code action}, whose changes only this session sees until {@link #commitStaged}. */
  void stageChanges(Runnable action);

  int getStagedCount();

  /** Commits the staged changes as one version, and returns the load version after it. */
  long commitStaged(QueryContext context);

  /**
   * Discards all but the first {@code stagedCount} staged changes; with 0, also the table locks.
   */
  void rollBackStaged(int stagedCount);

  /** Waits until no other transaction deletes from the table, and then keeps them out. */
  void lockTable(TableSchema table, QueryContext context);

  /**
   * Stages the deletion of rows that {@code snapshot} has, and returns their count. The snapshot
   * must be this session's, and opened after {@link #lockTable}.
   */
  long deleteRows(Snapshot snapshot, TableSchema table, RowSelector selector, QueryContext context);

  /**
   * Stages the replacement of a column with {@code value}, an expression over it of another type.
   */
  void convertColumn(TableSchema table, int columnId, Expression value, QueryContext context);

  /** Changes the sort order, and returns once the indexes and the stored rows follow it. */
  void setClusterColumns(TableSchema table, List<Integer> columnIds, QueryContext context);

  /** Discards the staged changes and the temporary tables. The session may go on. */
  @Override
  void close();

  /** Commits {@code change}. For a new projection, returns once it is ready. */
  void changeSchema(SchemaChange change, QueryContext context);

  /**
   * Begins an atomic load.
   *
   * @param loadId makes the load safe to retry; generated if null
   * @param replacedLoadIds committed loads whose rows the same commit removes
   */
  TableLoad beginLoad(TableSchema table, @Nullable String loadId, List<String> replacedLoadIds);

  /** Removes the rows of a committed load as a new version. */
  void removeLoad(TableSchema table, String loadId, QueryContext context);

  /** Gives up the table's files that have no copy left, and marks their loads as incomplete. */
  void discardLostFiles(TableSchema table, QueryContext context);

  /** Brings back the rows of a removal as one new version, and removes what replaced them. */
  void restoreRemoval(long removalId, QueryContext context);
}
