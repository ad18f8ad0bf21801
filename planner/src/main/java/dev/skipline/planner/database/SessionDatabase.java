package dev.skipline.planner.database;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tables as one session sees them, with its temporary tables and staged changes. A change
 * commits at once, unless it is staged, follows a staged one or concerns a temporary table.
 */
public interface SessionDatabase extends Database {
  /** Like {@link #openSnapshot} without waiting, so it is only as new as the latest snapshot. */
  Snapshot openCachedSnapshot();

  /**
   * A cached snapshot; see {@link SnapshotValidation}.
   *
   * @param isCurrent whether it is equivalent to the result of {@link #openSnapshot}. Once that is
   *     known, {@link #openCachedSnapshot} is as new as that result.
   */
  record OptimisticSnapshot(Snapshot snapshot, CompletableFuture<Boolean> isCurrent) {}

  /** Does not wait. Returns null if the caller should use {@link #openSnapshot} instead. */
  default @Nullable OptimisticSnapshot openOptimisticSnapshot() {
    return null;
  }

  /** Whether every node supports staged changes, INSERT, TRUNCATE and NOT NULL. */
  boolean supportsStaging();

  /**
   * Runs {@code action}, whose changes only this session sees until {@link #commitStagedChanges}.
   *
   * @param loadVersion the transaction fails if the changes would discard a later load
   */
  void stageChanges(long loadVersion, Runnable action);

  /**
   * Makes the transaction fail if it goes on to remove rows of {@code table} that {@code snapshot}
   * lacks, or any after another transaction has removed or restored some.
   */
  void recordCopy(TableSchema table, Snapshot snapshot);

  /**
   * Call after a DELETE that has found no row. Throws 40001 if the transaction has copied {@code
   * table}, and another one has since removed or restored rows of it, or replaced it.
   */
  void checkMove(TableSchema table);

  /**
   * Call if IF EXISTS finds no relation or schema. Throws 40001 if the transaction has copied a
   * table that had {@code localName} or was in that schema, and another one has since dropped or
   * renamed it.
   */
  void checkMissingName(String localName);

  int getStagedCount();

  /** Returns the table that the latest staged change has created. */
  TableSchema getLastCreatedTable();

  /** Commits the staged changes atomically, and returns the load version after that. */
  long commitStagedChanges(QueryContext context);

  /** Discards all but the first {@code stagedCount} staged changes. */
  void rollBackStagedChanges(int stagedCount);

  void dropTemporaryTables();

  /** Returns the roles that created the temporary tables, by table ID. */
  default Map<Long, User> getTemporaryOwners() {
    return Map.of();
  }

  /**
   * Begins an atomic load.
   *
   * @param loadId makes the load safe to retry; generated if null
   * @param replacedLoadIds committed loads whose rows the same commit removes
   */
  TableLoad beginLoad(TableSchema table, @Nullable String loadId, List<String> replacedLoadIds);

  /**
   * Returns the action that calls {@link #changeSchema}. It fails with 40001 if the change would
   * then affect other objects than in {@code snapshot}.
   */
  default Consumer<QueryContext> prepareChange(SchemaChange change, Snapshot snapshot) {
    return context -> changeSchema(change, context);
  }

  /** Removes rows as one change, and returns their number. */
  long deleteRows(TableSchema table, RowDeletion deletion, QueryContext context);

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
