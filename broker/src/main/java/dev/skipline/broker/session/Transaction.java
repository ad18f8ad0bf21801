package dev.skipline.broker.session;

import dev.skipline.broker.session.Session.TransactionStatus;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transactional state of a session: its settings, savepoints and uncommitted changes.
 *
 * <p>The latest definition, and one load per table, are <i>pending</i>: nothing has needed their
 * effect yet. If one of them is the only change, COMMIT submits it directly, and it then adapts to
 * concurrent commits. Otherwise changes are <i>staged</i> in the {@link SessionDatabase}, where
 * later statements see them.
 */
final class Transaction {
  private static final Set<SqlState> RETRYABLE_STATES =
      EnumSet.of(
          SqlState.SERIALIZATION_FAILURE,
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          SqlState.INSUFFICIENT_RESOURCES,
          SqlState.CLUSTER_UNAVAILABLE);

  /** The settings that remain after COMMIT, and those in effect, which include SET LOCAL. */
  private record SettingState(Settings lasting, Settings effective) {
    SettingState clearLoadSettings() {
      return new SettingState(
          LoadSettings.clearValues(lasting), LoadSettings.clearValues(effective));
    }
  }

  private record Savepoint(
      SettingState settings, int inputCount, int stagedCount, @Nullable String repeatedLoadId) {}

  private record PendingLoad(TableLoad load, TableSchema table, Settings settings) {}

  private final SessionCursors cursors;
  private Settings defaults;
  private final SavepointStack<Savepoint> savepoints = new SavepointStack<>();
  private TransactionStatus status = TransactionStatus.IDLE;
  private Settings committed;
  private SettingState settings;
  private final SessionDatabase database;
  private final Map<Long, PendingLoad> pendingLoads = new LinkedHashMap<>();

  /** The settings under which the loads that are staged or committed began. */
  private final List<Settings> usedLoadSettings = new ArrayList<>();

  /** The closed snapshot of an INSERT into one of the pending loads. */
  private @Nullable Snapshot definitions;

  /** The targets of those INSERT statements. Any other name must be resolved in a new snapshot. */
  private final Set<RelationName> insertTargets = new HashSet<>();

  private @Nullable Consumer<QueryContext> pendingDefinition;
  private int inputCount;

  /** The ID of a staged load that an earlier attempt of this transaction has committed. */
  private @Nullable String repeatedLoadId;

  /** Whether a COPY has begun since the last load ended. */
  private boolean hasAttemptedLoad;

  /** The cleared settings of a failed load, until the client sets or resets them. */
  private @Nullable LoadSettings awaitedLoadSettings;

  private @Nullable Instant startTime;

  /** What every statement of a REPEATABLE READ transaction reads, from the first on. */
  private @Nullable SharedSnapshot snapshot;

  Transaction(Settings defaults, SessionCursors cursors, SessionDatabase database) {
    this.database = database;
    this.cursors = cursors;
    this.defaults = defaults;
    committed = defaults;
    settings = new SettingState(defaults, defaults);
  }

  TransactionStatus getStatus() {
    return status;
  }

  Settings getSettings() {
    return settings.effective;
  }

  /** Returns the value of {@code now()}. */
  Instant getStartTime() {
    if (startTime == null) {
      startTime = Instant.now();
    }
    return startTime;
  }

  /** Returns a reference to what a statement reads, given the {@code latest} snapshot. */
  SharedSnapshot chooseSnapshot(SharedSnapshot latest) {
    if (snapshot == null && isRepeatableRead()) {
      snapshot = latest.addReference();
    }
    return (snapshot == null ? latest : snapshot).addReference();
  }

  boolean hasSnapshot() {
    return snapshot != null;
  }

  private boolean isRepeatableRead() {
    return status != TransactionStatus.IDLE
        && getSettings()
            .getValue(Setting.TRANSACTION_ISOLATION)
            .equals(SettingValues.REPEATABLE_READ);
  }

  boolean hasPendingChange() {
    return !pendingLoads.isEmpty()
        || repeatedLoadId != null
        || pendingDefinition != null
        || database.getStagedCount() > 0;
  }

  void checkAcceptsStatements() {

    if (status == TransactionStatus.FAILED) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  void checkWritable() {
    if (snapshot != null || isRepeatableRead()) {
      throw SqlErrors.createUnsupportedError("a change in a REPEATABLE READ transaction");
    }
    if (getSettings().isEnabled(Setting.TRANSACTION_READ_ONLY)) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot change data or definitions in a read-only transaction");
    }
  }

  void checkOutsideBlock() {
    if (status != TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, "this statement cannot run inside a transaction block");
    }
  }

  /** Runs a definition at once, unless it is the first change of a block. */
  void addDefinition(Consumer<QueryContext> commit, QueryContext context) {
    checkNotRepeated();
    if (status == TransactionStatus.IDLE || database.getStagedCount() > 0) {
      commit.accept(context);
    } else {
      pendingDefinition = commit;
    }
  }

  /** The earlier attempt has also committed the changes that follow its load. */
  private void checkNotRepeated() {
    if (repeatedLoadId != null) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load \"%s\" is already committed, so the other changes of this transaction are not repeated",
          repeatedLoadId);
    }
  }

  void stageDefinition(QueryContext context) {
    Consumer<QueryContext> definition = pendingDefinition;
    pendingDefinition = null;
    if (definition != null) {
      database.stageChanges(() -> definition.accept(context));
    }
  }

  void stageLoads(QueryContext context) {
    if (!pendingLoads.isEmpty()) {
      database.stageChanges(() -> commitLoads(true, context));
    }
  }

  /** Stages the pending loads unless one has a load ID, which later inputs could not use again. */
  void stageAnonymousLoads(QueryContext context) {
    if (pendingLoads.values().stream()
        .allMatch(pending -> LoadSettings.of(pending.settings).isEmpty())) {
      stageLoads(context);
    }
  }

  /** Returns the load version of the last load. */
  private long commitLoads(boolean isStaging, QueryContext context) {
    long loadVersion = 0;
    for (PendingLoad pending : pendingLoads.values()) {
      loadVersion = runLoadStep(() -> pending.load.commit(context));
      usedLoadSettings.add(pending.settings);
      // A repeated load adds no step, and fails if any precedes it.
      if (isStaging && database.getStagedCount() == 0 && repeatedLoadId == null) {
        repeatedLoadId = LoadSettings.of(pending.settings).loadId();
      }
    }
    closeLoads();
    return loadVersion;
  }

  private void closeLoads() {
    pendingLoads.values().forEach(pending -> pending.load.close());
    pendingLoads.clear();
    definitions = null;
    insertTargets.clear();
    inputCount = 0;
  }

  void keepDefinitions(RelationName target, Snapshot insertSnapshot) {
    insertTargets.add(target);
    definitions = insertSnapshot;
  }

  @Nullable Snapshot findDefinitions(RelationName target) {
    return insertTargets.contains(target) ? definitions : null;
  }

  /** Changes a setting; a null {@code value} restores its value at the start of the session. */
  void setValue(Setting setting, @Nullable String value, boolean local) {
    String newValue = value == null ? defaults.getValue(setting) : value;
    if (awaitedLoadSettings != null && awaitedLoadSettings.isSupersededBy(setting, newValue)) {
      awaitedLoadSettings = null;
    }
    boolean lasts =
        !local
            && setting != Setting.TRANSACTION_READ_ONLY
            && setting != Setting.TRANSACTION_ISOLATION;
    settings =
        new SettingState(
            lasts ? settings.lasting.withValue(setting, newValue) : settings.lasting,
            settings.effective.withValue(setting, newValue));
  }

  void resetSettings() {
    awaitedLoadSettings = null;
    settings =
        new SettingState(
            defaults,
            defaults.withValue(
                Setting.TRANSACTION_READ_ONLY,
                getSettings().getValue(Setting.TRANSACTION_READ_ONLY)));
  }

  void beginBlock() {
    startTime = getStartTime();
    status = TransactionStatus.IN_BLOCK;
  }

  /** Runs a step of a COPY or of its commit. The load uses up its settings even if it fails. */
  <T> T runLoadStep(Supplier<T> step) {
    hasAttemptedLoad = true;
    try {
      return step.get();
    } catch (SqlException failure) {
      if (RETRYABLE_STATES.contains(failure.getState())) {
        awaitLoadSettings(getSettings());
      }
      throw failure;
    }
  }

  /** Makes a COPY that could not be parsed use up its settings like any other failed load. */
  void recordUnparsedLoad() {
    hasAttemptedLoad = true;
  }

  private void awaitLoadSettings(Settings cleared) {
    LoadSettings loadSettings = LoadSettings.of(cleared);
    if (!loadSettings.isEmpty()) {
      awaitedLoadSettings = loadSettings;
    }
  }

  /**
   * Returns the load to which the next COPY adds its input, beginning it if necessary.
   *
   * @param columns the columns that the COPY fills
   */
  TableLoad joinLoad(TableSchema table, List<Column> columns) {
    PendingLoad pending = pendingLoads.get(table.id());
    LoadSettings loadSettings = LoadSettings.of(getSettings());
    if (pending == null) {
      if (awaitedLoadSettings != null) {
        // A repeated COPY without its IDs could add the rows twice.
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the previous load did not commit and its load IDs were cleared; SET all of them again to repeat it, or RESET skipline.load_id before another load");
      }
      pending =
          new PendingLoad(
              database.beginLoad(table, loadSettings.loadId(), loadSettings.replacedLoadIds()),
              table,
              getSettings());
      pendingLoads.put(table.id(), pending);
    } else if (!LoadSettings.of(pending.settings).equals(loadSettings)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the rows that a transaction adds to a table form one load and must have the same load ID");
    } else if (!pending.table.columns().containsAll(columns)) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "a column of table \"%s\" was added or changed after this transaction began to add rows; repeat the transaction",
          table.name());
    }
    inputCount++;
    return pending.load;
  }

  /** Commits all changes. Loads use up their load IDs. Returns the load version, if it is known. */
  OptionalLong commitChange(QueryContext context) {
    if (pendingDefinition != null) {
      pendingDefinition.accept(context);
    }
    if (pendingLoads.size() > 1 || repeatedLoadId != null) {
      stageLoads(context);
    }
    OptionalLong loadVersion =
        pendingLoads.isEmpty()
            ? OptionalLong.empty()
            : OptionalLong.of(commitLoads(false, context));
    if (database.getStagedCount() > 0) {
      checkNotRepeated();
      loadVersion =
          OptionalLong.of(
              usedLoadSettings.isEmpty()
                  ? database.commitStaged(context)
                  : runLoadStep(() -> database.commitStaged(context)));
    }
    if (usedLoadSettings.isEmpty()) {
      return loadVersion;
    }
    hasAttemptedLoad = false;
    defaults = LoadSettings.clearValues(defaults);
    for (Setting setting : LoadSettings.SETTINGS) {
      // Another value was set after the last COPY, for the next load.
      if (usedLoadSettings.stream()
          .anyMatch(used -> settings.lasting.getValue(setting).equals(used.getValue(setting)))) {
        setValue(setting, "", false);
      }
    }
    return loadVersion;
  }

  /** Ends the transaction, aborting its load unless {@link #commitChange} succeeded. */
  void end(boolean keepsSettings) {
    if (keepsSettings) {
      committed = settings.lasting;
    }
    settings = new SettingState(committed, committed);
    status = TransactionStatus.IDLE;
    startTime = null;
    savepoints.clear();
    cursors.endTransaction(keepsSettings);
    if (snapshot != null) {
      snapshot.releaseReference();
      snapshot = null;
    }
    discardChanges(0);
  }

  void fail() {
    if (status == TransactionStatus.IDLE) {
      end(false);
      return;
    }
    status = TransactionStatus.FAILED;
    if (savepoints.getCount() == 0) {
      discardChanges(0);
    }
  }

  int getSavepointCount() {
    return savepoints.getCount();
  }

  private void checkAllowsSavepoints() {
    if (status == TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "savepoints can only be used in transaction blocks");
    }
  }

  void createSavepoint(String name) {
    checkAllowsSavepoints();
    savepoints.addSavepoint(
        name, new Savepoint(settings, inputCount, database.getStagedCount(), repeatedLoadId));
  }

  void releaseSavepoint(String name) {
    checkAllowsSavepoints();
    savepoints.releaseSavepoint(name);
  }

  void rollBackToSavepoint(String name) {
    checkAllowsSavepoints();
    Savepoint savepoint = savepoints.getState(name);
    if (savepoint.inputCount == 0) {
      discardChanges(savepoint.stagedCount);
    } else if (savepoint.inputCount != inputCount
        || savepoint.stagedCount != database.getStagedCount()
        || pendingDefinition != null) {
      throw SqlErrors.createUnsupportedError(
          "rolling back to a savepoint inside a load that has a load ID");
    }
    savepoints.removeLaterSavepoints(name);
    // Discarding a load clears its settings in the savepoints too.
    settings = savepoints.getState(name).settings;
    repeatedLoadId = savepoint.repeatedLoadId;
    status = TransactionStatus.IN_BLOCK;
  }

  private void discardChanges(int keptStagedCount) {
    if (hasAttemptedLoad) {
      hasAttemptedLoad = false;
      // A client expects the settings that precede a transaction or savepoint to outlive it.
      awaitLoadSettings(committed);
      savepoints.listStates().forEach(saved -> awaitLoadSettings(saved.settings.effective));
      defaults = LoadSettings.clearValues(defaults);
      committed = LoadSettings.clearValues(committed);
      settings = settings.clearLoadSettings();
      savepoints.updateStates(saved ->
          new Savepoint(
              saved.settings.clearLoadSettings(),
              saved.inputCount,
              saved.stagedCount,
              saved.repeatedLoadId));
    }
    closeLoads();
    pendingDefinition = null;
    usedLoadSettings.clear();
    repeatedLoadId = null;
    database.rollBackStaged(keptStagedCount);
  }
}
