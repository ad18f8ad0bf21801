package dev.skipline.broker.transaction;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.settings.LoadSettings;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.sql.SqlErrors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted changes of a transaction.
 *
 * <p>The first definition, and one load per table, are <i>pending</i> until something needs their
 * effect. If one of them is the only change, COMMIT submits it directly, and it then adapts to
 * concurrent commits. Otherwise changes are <i>staged</i> in the {@link SessionDatabase}, where
 * later statements see them.
 */
final class PendingChanges {
  /**
   * What a rollback to a savepoint keeps.
   *
   * @param inputCount the inputs of the pending loads that are not replayable
   * @param replayableLoads the other pending loads; see {@link #getPosition}
   */
  record Mark(
      int stagedCount, int stagedLoadCount, int inputCount, List<PendingLoad> replayableLoads) {
    static final Mark START = new Mark(0, 0, 0, List.of());
  }

  /**
   * A load that takes no more inputs.
   *
   * @param isRepeated whether an earlier attempt of the transaction has committed it
   */
  private record StagedLoad(
      long tableId,
      LoadSettings settings,
      int inputCount,
      boolean isRepeated,
      boolean isRetriedInsert) {}

  private record Definition(Consumer<QueryContext> action, long loadVersion) {}

  private final SessionDatabase database;
  private final Map<Long, PendingLoad> loadsByTable = new LinkedHashMap<>();
  private final List<StagedLoad> stagedLoads = new ArrayList<>();
  private @Nullable Definition definition;

  /** The loads, pending or not, whose saved rows a rollback may need. */
  private final List<PendingLoad> savingLoads = new ArrayList<>();

  private long position;

  PendingChanges(SessionDatabase database) {
    this.database = database;
  }

  boolean isEmpty() {
    return definition == null
        && loadsByTable.isEmpty()
        && stagedLoads.isEmpty()
        && database.getStagedCount() == 0;
  }

  /** Whether the table has a pending load that takes any kind of input. */
  boolean hasLoad(long tableId) {
    PendingLoad pending = loadsByTable.get(tableId);
    return pending != null && !pending.precedesSavepoint;
  }

  boolean hasLoadBeforeSavepoint() {
    return loadsByTable.values().stream().anyMatch(pending -> pending.precedesSavepoint);
  }

  boolean hasLoads() {
    return !loadsByTable.isEmpty();
  }

  /** Returns the settings of the loads that a savepoint or staging has ended, then the others'. */
  List<LoadSettings> listLoadSettings() {
    return Stream.concat(
            stagedLoads.stream().map(StagedLoad::settings),
            loadsByTable.values().stream()
                .sorted(Comparator.comparing(pending -> !pending.precedesSavepoint))
                .map(pending -> pending.settings))
        .toList();
  }

  /**
   * Adds a definition that was resolved at {@code loadVersion}, after all other changes were
   * staged.
   *
   * @param isCheckedNow whether its errors must not wait for the next statement
   */
  void addDefinition(
      Consumer<QueryContext> action, long loadVersion, boolean isCheckedNow, QueryContext context) {
    boolean isFirst = isEmpty();
    Definition added = new Definition(action, loadVersion);
    definition = added;
    if (!isFirst) {
      stageDefinition(context);
    } else if (isCheckedNow && database.supportsStaging()) {
      stageDefinition(context);
      database.rollBackStagedChanges(0);
      definition = added;
    }
  }

  void stageDefinition(QueryContext context) {
    Definition staged = definition;
    definition = null;
    if (staged == null) {
      return;
    }
    try {
      stageChanges(staged.loadVersion, () -> staged.action.accept(context));
    } catch (SqlException failure) {
      // The statement may be acknowledged already, so its error recurs until a rollback.
      definition =
          new Definition(
              _ -> {
                throw failure;
              },
              staged.loadVersion);
      throw failure;
    }
  }

  private void stageChanges(long loadVersion, Runnable action) {
    if (!database.supportsStaging()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "until every node is upgraded, a DDL statement must be the only change in its transaction and be followed by COMMIT");
    }
    database.stageChanges(loadVersion, action);
  }

  /** Stages the pending loads of the selected tables. */
  void stageLoads(Predicate<Long> isSelectedTable, QueryContext context) {
    for (PendingLoad pending : List.copyOf(loadsByTable.values())) {
      if (isSelectedTable.test(pending.table.id())) {
        int stagedCount = database.getStagedCount();
        try {
          // The load adds its authorizations, which the steps of other loads must not repeat.
          context.runAuthorized(
              context.listAuthorizations(),
              () -> stageChanges(Long.MAX_VALUE, () -> pending.commitLoad(context)));
        } finally {
          // A failure ends the load too, so only a rollback to a mark before it can succeed.
          stagedLoads.add(
              new StagedLoad(
                  pending.table.id(),
                  pending.settings,
                  pending.inputCount,
                  database.getStagedCount() == stagedCount,
                  pending.isRetriedInsert()));
          loadsByTable.remove(pending.table.id());
          pending.closeLoad();
        }
      }
    }
  }

  /**
   * Stages the pending loads that a rollback to the next savepoint could not restore, except those
   * with load settings, which later inputs would use again.
   */
  void prepareSavepoint(QueryContext context) {
    // While a load with settings is pending, no rollback could undo the staging of another.
    boolean keepsReplayable =
        loadsByTable.values().stream().allMatch(pending -> pending.settings.values().isEmpty());
    stageLoads(
        tableId -> {
          PendingLoad pending = requireNonNull(loadsByTable.get(tableId));
          return pending.settings.values().isEmpty()
              && !(keepsReplayable && pending.isReplayable());
        },
        context);
    loadsByTable.values().forEach(pending -> pending.precedesSavepoint = pending.isReplayable());
  }

  /** Returns the pending load of {@code table} for an input that fills {@code columns}. */
  TableLoad joinLoad(
      TableSchema table, List<Column> columns, LoadSettings settings, QueryContext context) {
    return joinPendingLoad(table, columns, settings, false, context).openLoad(context);
  }

  /**
   * Adds the rows of INSERT ... VALUES, and returns their count.
   *
   * @param hasSavepoint whether the transaction has one, and so may set one before each statement
   */
  long appendValues(
      TableSchema table,
      List<Column> columns,
      LoadSettings settings,
      BatchCursor rows,
      boolean hasSavepoint,
      QueryContext context) {
    PendingLoad pending =
        joinPendingLoad(
            table,
            columns,
            settings,
            hasSavepoint && settings.values().isEmpty() && canSaveRows(context),
            context);
    TableLoad load = pending.openLoad(context);
    SavedRows saved = pending.savedRows;
    return saved != null && saved.getInputCount() == pending.inputCount - 1
        ? saved.appendRows(load, rows, columns, ++position, context)
        : load.appendRows(rows, columns, context);
  }

  /** Saved rows take a quarter of the session's memory at most; savepoints then end each load. */
  private boolean canSaveRows(QueryContext context) {
    return savingLoads.stream()
            .mapToLong(pending -> requireNonNull(pending.savedRows).getByteCount())
            .sum()
        < context.getSessionMemory().getLimitBytes() / 4;
  }

  private PendingLoad joinPendingLoad(
      TableSchema table,
      List<Column> columns,
      LoadSettings settings,
      boolean savesRows,
      QueryContext context) {
    PendingLoad pending = loadsByTable.get(table.id());
    if (pending != null
        && pending.precedesSavepoint
        && !(savesRows && pending.hasColumns(columns))) {
      // As if the savepoint had ended the load.
      stageLoads(tableId -> tableId == table.id(), context);
      pending = null;
    }
    if (pending == null) {
      checkNewLoad(table, settings);
      pending =
          new PendingLoad(
              database, table, settings, savesRows ? new SavedRows(context) : null, context);
      loadsByTable.put(table.id(), pending);
      if (savesRows) {
        savingLoads.add(pending);
      }
    } else if (!pending.settings.hasSameIds(settings)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the rows that a transaction adds to a table form one load and must have the same load ID");
    } else if (!pending.hasColumns(columns)) {
      throw pending.createColumnChangeError();
    }
    pending.inputCount++;
    return pending;
  }

  private void checkNewLoad(TableSchema table, LoadSettings settings) {
    if (hasLoads()) {
      Transaction.checkUpgraded(database, "a transaction that loads several tables");
    }
    if (!settings.values().isEmpty()
        && stagedLoads.stream()
            .anyMatch(load -> load.tableId == table.id() && load.settings.hasSameIds(settings))) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the load of table \"%s\" with this load ID ended at a query of the table or at a DDL statement; SET another skipline.load_id for further rows",
          table.name());
    }
  }

  /** Commits all changes, and returns the load version unless only a definition was pending. */
  OptionalLong commitChanges(QueryContext context) {
    OptionalLong loadVersion = OptionalLong.empty();
    if (definition != null) {
      definition.action.accept(context);
    } else if (loadsByTable.size() == 1
        && stagedLoads.isEmpty()
        && database.getStagedCount() == 0) {
      loadVersion = OptionalLong.of(loadsByTable.values().iterator().next().commitLoad(context));
    } else {
      stageLoads(_ -> true, context);
      checkNotRepeated();
    }
    // A change of a temporary table is always staged.
    return database.getStagedCount() > 0
        ? OptionalLong.of(database.commitStagedChanges(context))
        : loadVersion;
  }

  /** The attempt that committed a load has also committed the other changes, or had none. */
  private void checkNotRepeated() {
    for (StagedLoad load : stagedLoads) {
      if (load.isRepeated && database.getStagedCount() > 0) {
        throw SqlException.of(
            SqlState.UNIQUE_VIOLATION,
            "load \"%s\" is already committed, so the other changes of this transaction are not repeated",
            load.settings.loadId());
      }
    }
  }

  /** After the commit, returns the IDs of the tables whose inserted rows were a retry. */
  Set<Long> collectRetriedTableIds() {
    return Stream.concat(
            stagedLoads.stream().filter(StagedLoad::isRetriedInsert).map(StagedLoad::tableId),
            loadsByTable.values().stream()
                .filter(PendingLoad::isRetriedInsert)
                .map(pending -> pending.table.id()))
        .collect(Collectors.toSet());
  }

  /** Returns the number of COPY and INSERT statements that have joined a load. */
  int getInputCount() {
    return stagedLoads.stream().mapToInt(StagedLoad::inputCount).sum()
        + loadsByTable.values().stream().mapToInt(pending -> pending.inputCount).sum();
  }

  /** Returns what completes a {@link Mark}: the position of the latest saved input. */
  long getPosition() {
    return position;
  }

  Mark createMark() {
    List<PendingLoad> replayable =
        loadsByTable.values().stream().filter(PendingLoad::isReplayable).toList();
    return new Mark(
        database.getStagedCount(), stagedLoads.size(), countOtherInputs(replayable), replayable);
  }

  private int countOtherInputs(List<PendingLoad> replayableLoads) {
    Set<PendingLoad> excluded = Set.copyOf(replayableLoads);
    return loadsByTable.values().stream()
        .filter(pending -> !excluded.contains(pending))
        .mapToInt(pending -> pending.inputCount)
        .sum();
  }

  /**
   * Discards the changes after {@code mark} and {@code markPosition}, and returns the settings of
   * the loads that lose an input.
   */
  List<LoadSettings> rollBackChanges(Mark mark, long markPosition) {
    List<LoadSettings> discarded = new ArrayList<>();
    if (mark.inputCount == 0) {
      List<LoadSettings> settings = listLoadSettings();
      discarded.addAll(settings.subList(mark.stagedLoadCount, settings.size()));
      mark.replayableLoads.forEach(kept -> discarded.remove(kept.settings));
      mark.replayableLoads.forEach(kept -> loadsByTable.remove(kept.table.id(), kept));
      loadsByTable.values().forEach(PendingLoad::closeLoad);
      loadsByTable.clear();
      stagedLoads.subList(mark.stagedLoadCount, stagedLoads.size()).clear();
      definition = null;
      database.rollBackStagedChanges(mark.stagedCount);
    } else if (mark.stagedCount != database.getStagedCount()
        || mark.stagedLoadCount != stagedLoads.size()
        || mark.inputCount != countOtherInputs(mark.replayableLoads)) {
      throw SqlErrors.createUnsupportedError(
          "rolling back only some of the changes after the first input of a load with a load ID");
    }
    for (PendingLoad kept : mark.replayableLoads) {
      if (kept.rollBackInputs(markPosition)) {
        discarded.add(kept.settings);
      }
      loadsByTable.put(kept.table.id(), kept);
    }
    releaseSavedRows(rows -> {
      rows.discardLaterInputs(markPosition);
      return rows.getInputCount() == 0;
    });
    return discarded;
  }

  /** Releases the selected rows of loads that have ended. */
  void releaseSavedRows(Predicate<SavedRows> isUnneeded) {
    savingLoads.removeIf(pending -> {
      SavedRows rows = requireNonNull(pending.savedRows);
      if (pending.equals(loadsByTable.get(pending.table.id())) || !isUnneeded.test(rows)) {
        return false;
      }
      rows.close();
      return true;
    });
  }
}
