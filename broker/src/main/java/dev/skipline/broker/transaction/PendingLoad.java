package dev.skipline.broker.transaction;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.settings.LoadSettings;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableLoad;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The load of one table that takes the further inputs of a transaction. */
final class PendingLoad {
  final TableSchema table;
  final LoadSettings settings;

  /** Null unless it began after a savepoint, with INSERT ... VALUES and without load settings. */
  final @Nullable SavedRows savedRows;

  /** The statements that have joined it, including one that has failed. */
  int inputCount;

  /** Whether it has stayed pending at a savepoint, and so takes only rows that it can save. */
  boolean precedesSavepoint;

  private final SessionDatabase database;

  /** Null while closed. A rollback may make it pending again. */
  private @Nullable TableLoad load;

  PendingLoad(
      SessionDatabase database,
      TableSchema table,
      LoadSettings settings,
      @Nullable SavedRows savedRows,
      QueryContext context) {
    this.database = database;
    this.table = table;
    this.settings = settings;
    this.savedRows = savedRows;
    load = beginLoad(context);
  }

  private TableLoad beginLoad(QueryContext context) {
    try {
      return database.beginLoad(
          table, settings.loadId(), List.copyOf(settings.getReplacedLoadIds()));
    } catch (SqlException failure) {
      throw convertFailure(failure, context);
    }
  }

  /** Commits or stages the load, and returns the load version. */
  long commitLoad(QueryContext context) {
    TableLoad opened = openLoad(context);
    try {
      return opened.commit(context);
    } catch (SqlException failure) {
      throw convertFailure(failure, context);
    }
  }

  /**
   * If another table has replaced the dropped one, the transaction succeeds when it is repeated.
   */
  private SqlException convertFailure(SqlException failure, QueryContext context) {
    if (failure.getState() != SqlState.UNDEFINED_TABLE) {
      return failure;
    }
    try (Snapshot snapshot = database.openSnapshot(context)) {
      return snapshot.getTables().containsKey(table.name())
          ? SqlException.of(
              SqlState.SERIALIZATION_FAILURE,
              "table \"%s\" was replaced after this transaction began to add rows to it; repeat the transaction",
              table.name())
          : failure;
    }
  }

  /** Returns whether all its inputs are saved, so that a rollback can restore this state. */
  boolean isReplayable() {
    return savedRows != null && savedRows.getInputCount() == inputCount;
  }

  /** Returns the open load; after a rollback, a new one with the saved rows. */
  TableLoad openLoad(QueryContext context) {
    if (load != null) {
      return load;
    }
    SavedRows rows = requireNonNull(savedRows);
    TableLoad opened = beginLoad(context);
    try (Snapshot snapshot = database.openCachedSnapshot()) {
      TableSchema current = snapshot.findTable(table.id());
      if (current == null || !rows.fitsColumns(current.columns())) {
        throw createColumnChangeError();
      }
      rows.replayInputs(opened, context);
    } catch (RuntimeException failure) {
      opened.close();
      throw failure;
    }
    load = opened;
    return opened;
  }

  boolean hasColumns(List<Column> columns) {
    return table.columns().containsAll(columns);
  }

  SqlException createColumnChangeError() {
    return SqlException.of(
        SqlState.SERIALIZATION_FAILURE,
        "a column of table \"%s\" was added or changed after this transaction began to add rows; repeat the transaction",
        table.name());
  }

  boolean isRetriedInsert() {
    return load != null && load.isRetriedInsert();
  }

  /** Discards the saved inputs after {@code position}, and returns whether it had any other. */
  boolean rollBackInputs(long position) {
    SavedRows rows = requireNonNull(savedRows);
    rows.discardLaterInputs(position);
    if (isReplayable()) {
      return false;
    }
    inputCount = rows.getInputCount();
    closeLoad();
    return true;
  }

  /** Keeps the saved rows. */
  void closeLoad() {
    if (load != null) {
      load.close();
      load = null;
    }
  }
}
