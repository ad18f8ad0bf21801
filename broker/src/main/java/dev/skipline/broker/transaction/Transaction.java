package dev.skipline.broker.transaction;

import com.google.common.collect.Range;
import dev.skipline.broker.query.LoadTargets;
import dev.skipline.broker.settings.LoadSettings;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.broker.settings.Settings;
import dev.skipline.broker.statement.SharedSnapshot;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowDeletion;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The transactional state of a session: its settings, savepoints and uncommitted changes. */
public final class Transaction {

  /**
   * In autocommit mode, drivers end a request after this many statements of a batch: psqlODBC and
   * psycopg2 after 100, and pgjdbc after 255.
   */
  private static final Range<Integer> SPLIT_BATCH_INPUT_COUNTS = Range.closed(100, 256);

  /** The settings that remain after COMMIT, and those in effect, which include SET LOCAL. */
  private record SettingState(
      Settings lasting,
      Settings effective,
      LoadRetryGuard lastingGuard,
      LoadRetryGuard effectiveGuard) {
    SettingState discardLocalValues() {
      return new SettingState(lasting, lasting, lastingGuard, lastingGuard);
    }

    SettingState recordFailedLoads(List<LoadSettings> attempts, LoadSettings retained) {
      return new SettingState(
          LoadSettings.clearValues(lasting, retained),
          LoadSettings.clearValues(effective, retained),
          lastingGuard.recordFailure(attempts, LoadSettings.of(lasting)),
          effectiveGuard.recordFailure(attempts, LoadSettings.of(effective)));
    }

    /** Returns the state after the COMMIT of {@code load}. */
    SettingState recordCommittedLoad(LoadSettings load) {
      Settings remaining = lasting;
      for (Setting setting : LoadSettings.SETTINGS) {
        // Another value was set after the last COPY, for the next load.
        if (lasting.getValue(setting).equals(load.values().get(setting))) {
          remaining = remaining.withValue(setting, null);
        }
      }
      LoadRetryGuard guard =
          lastingGuard.recordCommit(load, effectiveGuard, LoadSettings.of(remaining));
      return new SettingState(remaining, remaining, guard, guard);
    }
  }

  private record Savepoint(
      SettingState settings,
      PendingChanges.Mark changes,
      LoadTargets.Mark targets,
      long cursorDeclarationCount) {}

  private final SessionCursors cursors;
  private Settings defaults;
  private final SavepointStack<Savepoint> savepoints = new SavepointStack<>();
  private TransactionStatus status = TransactionStatus.IDLE;
  private SettingState committed;
  private SettingState settings;
  private final SessionDatabase database;
  private final PendingChanges changes;
  private boolean hasMetadataChange;
  private final Set<RelationName> insertTargets = new HashSet<>();
  private final LoadTargets loadTargets;

  /** The settings of the latest COPY or INSERT since the last load ended; null without one. */
  private @Nullable LoadSettings attemptedLoad;

  /** The settings of the previous transaction's load, if that may be the first part of a batch. */
  private @Nullable LoadSettings splitBatch;

  /**
   * The tables into which an implicit transaction has retried an INSERT since the load ID was last
   * set. The earlier attempt may have committed the rest of its batch too.
   */
  private final Set<Long> retriedTableIds = new HashSet<>();

  private @Nullable Instant startTime;

  /** Whether a statement has taken a snapshot. */
  private boolean hasQuery;

  /** What every statement of a REPEATABLE READ transaction reads, from the first on. */
  private @Nullable SharedSnapshot snapshot;

  /** After a change, a transaction reads the latest version, which includes it. */
  private boolean hasChange;

  /**
   * Whether a SAVEPOINT or ROLLBACK TO has failed where PostgreSQL's cannot. A driver that issues
   * them itself lets its application go on to COMMIT, which must then report an error.
   */
  private boolean hasSavepointFailure;

  /** Whether the next ROLLBACK is a driver's reaction to that failure. */
  private boolean expectsDriverRollback;

  public Transaction(Settings defaults, SessionCursors cursors, SessionDatabase database) {
    this.database = database;
    changes = new PendingChanges(database);
    loadTargets = new LoadTargets(changes::hasLoad);
    this.cursors = cursors;
    this.defaults = defaults;
    committed = new SettingState(defaults, defaults, LoadRetryGuard.EMPTY, LoadRetryGuard.EMPTY);
    settings = committed;
  }

  public TransactionStatus getStatus() {
    return status;
  }

  /** Returns the settings in effect, with the isolation level at which statements read. */
  public Settings getSettings() {
    String level =
        snapshot != null || isRepeatableRead()
            ? SettingValues.REPEATABLE_READ
            : Setting.TRANSACTION_ISOLATION.getDefaultValue();
    return settings.effective.getValue(Setting.TRANSACTION_ISOLATION).equals(level)
        ? settings.effective
        : settings.effective.withValue(Setting.TRANSACTION_ISOLATION, level);
  }

  /** Returns the value of {@code now()}. */
  public Instant getStartTime() {
    if (startTime == null) {
      startTime = Instant.now();
    }
    return startTime;
  }

  /** Returns a reference to what a statement reads, given the {@code latest} snapshot. */
  public SharedSnapshot chooseSnapshot(SharedSnapshot latest) {
    hasQuery = true;
    if (snapshot == null && isRepeatableRead()) {
      snapshot = latest.addReference();
    }
    return (snapshot == null ? latest : snapshot).addReference();
  }

  public boolean hasSnapshot() {
    return snapshot != null;
  }

  private boolean isRepeatableRead() {
    return !hasChange
        && settings
            .effective
            .getValue(Setting.TRANSACTION_ISOLATION)
            .equals(SettingValues.REPEATABLE_READ);
  }

  public boolean hasPendingChange() {
    return !changes.isEmpty();
  }

  public void checkAcceptsStatements() {
    if (status == TransactionStatus.FAILED) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Call before a statement that changes data or definitions chooses its snapshot. */
  public void beginChange() {
    // A REPEATABLE READ block refuses the change instead.
    if (status == TransactionStatus.IDLE || (snapshot == null && !isRepeatableRead())) {
      hasChange = true;
      releaseSnapshot();
    }
  }

  /** As in PostgreSQL, a read-only transaction may add rows to a temporary {@code table}. */
  public void checkLoadable(TableSchema table) {
    if (table.isTemporary()) {
      checkReadCommitted();
    } else {
      checkWritable();
    }
  }

  private void checkReadCommitted() {
    if (snapshot != null || isRepeatableRead()) {
      throw SqlErrors.createUnsupportedError("a change in a REPEATABLE READ transaction");
    }
  }

  public void checkWritable() {
    checkReadCommitted();
    if (getSettings().isEnabled(Setting.TRANSACTION_READ_ONLY)) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot change data or definitions in a read-only transaction");
    }
  }

  public void checkOutsideBlock() {
    if (status != TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, "this statement cannot run inside a transaction block");
    }
  }

  /** Throws unless every node supports {@code feature}, which protocol version 5 added. */
  public static void checkUpgraded(SessionDatabase database, String feature) {
    if (!database.supportsStaging()) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s is not supported until every node is upgraded",
          feature);
    }
  }

  /** Adds a definition that was resolved at {@code loadVersion}, after {@link #stageChanges}. */
  public void addDefinition(
      Consumer<QueryContext> action, DefinitionKind kind, long loadVersion, QueryContext context) {
    boolean isInBlock = status != TransactionStatus.IDLE;
    hasMetadataChange |= kind == DefinitionKind.METADATA;
    if (!isInBlock
        && kind == DefinitionKind.REWRITE
        && !hasMetadataChange
        && changes.listLoadSettings().isEmpty()) {
      var _ = changes.commitChanges(context);
    }
    boolean commitsAtOnce =
        kind == DefinitionKind.REWRITE
            || kind == DefinitionKind.ADMINISTRATION
            || !database.supportsStaging();
    if (!isInBlock && commitsAtOnce && changes.isEmpty()) {
      action.accept(context);
    } else {
      changes.addDefinition(
          action, loadVersion, isInBlock && kind != DefinitionKind.REWRITE, context);
    }
  }

  /** Stages the CREATE TABLE of a statement that goes on to add rows. */
  public void stageCreation(Runnable action, long loadVersion) {
    hasMetadataChange = true;
    database.stageChanges(loadVersion, action);
  }

  /** Stages a DELETE, after {@link #stageChanges}, and returns the number of its rows. */
  public long stageDeletion(TableSchema table, RowDeletion deletion, QueryContext context) {
    // A later statement of the request must not commit it early.
    hasMetadataChange = true;
    long[] rowCount = {0};
    try {
      database.stageChanges(
          Long.MAX_VALUE, () -> rowCount[0] = database.deleteRows(table, deletion, context));
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.UNDEFINED_TABLE) {
        // The drop of a table conflicts with the move of its rows.
        database.checkMove(table);
      }
      throw failure;
    }
    return rowCount[0];
  }

  /** Stages the beginning of an erasure, before its {@link #stageDeletion}. */
  public void stageErasure(SchemaChange.BeginErasure erasure, QueryContext context) {
    hasMetadataChange = true;
    database.stageChanges(Long.MAX_VALUE, () -> database.changeSchema(erasure, context));
  }

  /** Stages the drop of temporary tables, after {@link #stageDefinition}. */
  public void stageTemporaryDrops(List<Long> tableIds, QueryContext context) {
    hasMetadataChange |= !tableIds.isEmpty();
    releaseSnapshot();
    stageLoads(tableIds::contains, context);
    database.stageChanges(
        Long.MAX_VALUE,
        () ->
            tableIds.forEach(id -> database.changeSchema(new SchemaChange.DropTable(id), context)));
    loadTargets.releaseTables(tableIds);
  }

  /** Lets the next snapshot include the pending definition. */
  public void stageDefinition(QueryContext context) {
    changes.stageDefinition(context);
  }

  /** Lets the next snapshot include all changes. */
  public void stageChanges(QueryContext context) {
    changes.stageDefinition(context);
    stageLoads(_ -> true, context);
    if (!loadTargets.isEmpty()) {
      try (Snapshot staged = database.openCachedSnapshot()) {
        loadTargets.releaseUnchangedNames(staged);
      }
    }
  }

  public LoadTargets getLoadTargets() {
    return loadTargets;
  }

  /**
   * Whether a query may have to {@link #stageLoads}. Until an upgrade ends, it does not see them.
   */
  public boolean hasUnstagedLoads() {
    return changes.hasLoads() && database.supportsStaging();
  }

  /** Lets the next snapshot include the rows that were added to the selected tables. */
  public void stageLoads(Predicate<Long> isSelectedTable, QueryContext context) {
    changes.stageLoads(isSelectedTable, context);
    insertTargets.clear();
  }

  /** Stages what a rollback to the next savepoint must keep. */
  public void prepareSavepoint(QueryContext context) {
    checkAllowsSavepoints();
    changes.stageDefinition(context);
    if (hasUnstagedLoads()) {
      changes.prepareSavepoint(context);
      if (changes.hasLoadBeforeSavepoint()) {
        // The next INSERT may begin another load, so it must see a renamed column.
        insertTargets.clear();
      }
    }
  }

  /**
   * Whether the transaction has resolved {@code name} for an INSERT since it last staged a load.
   */
  public boolean isInsertTarget(RelationName name) {
    return insertTargets.contains(name);
  }

  public void addInsertTarget(RelationName name) {
    insertTargets.add(name);
  }

  /** Changes a setting; a null {@code value} restores its value at the start of the session. */
  public void setValue(Setting setting, @Nullable String value, boolean local) {
    String newValue = value == null ? defaults.getValue(setting) : value;
    if (setting == Setting.TRANSACTION_ISOLATION
        && (setting.parseValue(newValue).equals(SettingValues.REPEATABLE_READ)
            ? hasChange
            : snapshot != null)) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    if (setting == Setting.TRANSACTION_READ_ONLY
        && (hasQuery || savepoints.getCount() > 0)
        && settings.effective.isEnabled(setting)
        && !settings.effective.withValue(setting, newValue).isEnabled(setting)) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "transaction read-write mode must be set before any query or savepoint");
    }
    if (setting == Setting.LOAD_ID) {
      splitBatch = null;
      retriedTableIds.clear();
    }
    if (setting == Setting.DEFAULT_TRANSACTION_READ_ONLY) {
      pinAccessMode();
    }
    boolean lasts =
        !local
            && setting != Setting.TRANSACTION_READ_ONLY
            && setting != Setting.TRANSACTION_ISOLATION;
    settings =
        new SettingState(
            lasts ? settings.lasting.withValue(setting, newValue) : settings.lasting,
            settings.effective.withValue(setting, newValue),
            lasts
                ? settings.lastingGuard.recordAssignment(setting, newValue)
                : settings.lastingGuard,
            settings.effectiveGuard.recordAssignment(setting, newValue));
  }

  /** Keeps a change of the default from applying to this transaction, even an implicit one. */
  private void pinAccessMode() {
    setValue(
        Setting.TRANSACTION_READ_ONLY,
        settings.effective.getValue(Setting.TRANSACTION_READ_ONLY),
        true);
  }

  public void resetSettings() {
    retriedTableIds.clear();
    settings =
        new SettingState(
            defaults,
            defaults
                .withValue(
                    Setting.TRANSACTION_READ_ONLY,
                    getSettings().getValue(Setting.TRANSACTION_READ_ONLY))
                .withValue(
                    Setting.TRANSACTION_ISOLATION,
                    status == TransactionStatus.IDLE
                        ? null
                        : getSettings().getValue(Setting.TRANSACTION_ISOLATION)),
            LoadRetryGuard.EMPTY,
            LoadRetryGuard.EMPTY);
  }

  /** As in PostgreSQL, RESET ALL does not end SET ROLE. */
  public void resetSettingsExceptRole() {
    SettingState previous = settings;
    resetSettings();
    for (Setting setting : List.of(Setting.SESSION_AUTHORIZATION, Setting.ROLE)) {
      setValue(setting, previous.lasting.getValue(setting), false);
      setValue(setting, previous.effective.getValue(setting), true);
    }
  }

  public void beginBlock() {
    // A later change of a default applies to the next transaction.
    pinAccessMode();
    if (snapshot == null) {
      setValue(
          Setting.TRANSACTION_ISOLATION,
          getSettings().getValue(Setting.TRANSACTION_ISOLATION),
          true);
    }
    startTime = getStartTime();
    status = TransactionStatus.IN_BLOCK;
  }

  /**
   * Makes a COPY or INSERT use up the load settings, even if it fails before it reads any input.
   */
  public void recordLoadAttempt() {
    attemptedLoad = LoadSettings.of(getSettings());
  }

  /** Returns the load of CREATE TABLE AS, which neither has nor uses up the load settings. */
  public TableLoad beginCreationLoad(
      TableSchema table, List<Column> columns, QueryContext context) {
    return changes.joinLoad(table, columns, LoadSettings.EMPTY, context);
  }

  /**
   * Returns the load to which the next COPY or INSERT adds its input, beginning it if necessary.
   *
   * @param columns the columns that the input fills
   * @param statementSettings those that were authorized; {@code set_config} may have changed others
   */
  public TableLoad joinLoad(
      TableSchema table, List<Column> columns, Settings statementSettings, QueryContext context) {
    return changes.joinLoad(table, columns, checkLoadSettings(table, statementSettings), context);
  }

  /**
   * Like {@link #joinLoad}, and adds the {@code rows} of INSERT ... VALUES. Returns their count.
   */
  public long appendValues(
      TableSchema table,
      List<Column> columns,
      Settings statementSettings,
      BatchCursor rows,
      QueryContext context) {
    return changes.appendValues(
        table,
        columns,
        checkLoadSettings(table, statementSettings),
        rows,
        savepoints.getCount() > 0,
        context);
  }

  private LoadSettings checkLoadSettings(TableSchema table, Settings statementSettings) {
    LoadSettings loadSettings = LoadSettings.of(statementSettings);
    checkNotSplitBatch(table, loadSettings);
    settings.effectiveGuard.checkLoad(loadSettings);
    return loadSettings;
  }

  /** The rest of a batch would lack its load settings, so a retry would add those rows again. */
  private void checkNotSplitBatch(TableSchema table, LoadSettings loadSettings) {
    if (status != TransactionStatus.IDLE) {
      return;
    }
    if (loadSettings.loadId() == null && retriedTableIds.contains(table.id())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the session has retried a committed INSERT, and the earlier attempt may have committed the rest of its batch without a load ID; DELETE the rows of the batch and send it under a new load ID with autocommit off, or RESET skipline.load_id before another load");
    }
    if (splitBatch != null) {
      attemptedLoad = splitBatch;
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the driver seems to have split a batch: its first part has committed as a load and used up the load settings; drop or replace that load and send the batch with autocommit off, or RESET skipline.load_id before another load");
    }
  }

  /** Commits the changes, and returns the load version unless they are one definition. */
  public OptionalLong commitChange(QueryContext context) {
    return changes.commitChanges(context);
  }

  /**
   * Ends the transaction, aborting its load unless {@link #commitChange} succeeded. Only then may
   * {@code keepsSettings} be true. A load uses up its load IDs either way.
   */
  public void end(boolean keepsSettings) {
    List<LoadSettings> loads = changes.listLoadSettings();
    splitBatch = null;
    if (keepsSettings && attemptedLoad != null && !loads.isEmpty()) {
      if (status == TransactionStatus.IDLE && !loads.getLast().values().isEmpty()) {
        retriedTableIds.addAll(changes.collectRetriedTableIds());
        if (SPLIT_BATCH_INPUT_COUNTS.contains(changes.getInputCount())) {
          splitBatch = loads.getLast();
        }
      }
      defaults = LoadSettings.clearValues(defaults, LoadSettings.EMPTY);
      committed = settings;
      for (LoadSettings load : new LinkedHashSet<>(loads)) {
        committed = committed.recordCommittedLoad(load);
      }
      attemptedLoad = null;
    } else if (keepsSettings) {
      committed = settings.discardLocalValues();
    }
    settings = committed;
    status = TransactionStatus.IDLE;
    startTime = null;
    savepoints.clear();
    cursors.endTransaction(keepsSettings);
    hasChange = false;
    hasQuery = false;
    hasMetadataChange = false;
    hasSavepointFailure = false;
    expectsDriverRollback = false;
    releaseSnapshot();
    discardChanges(PendingChanges.Mark.START, 0, LoadTargets.Mark.START);
  }

  private void releaseSnapshot() {
    if (snapshot != null) {
      snapshot.releaseReference();
      snapshot = null;
    }
  }

  public void fail() {
    if (status == TransactionStatus.IDLE) {
      end(false);
      return;
    }
    status = TransactionStatus.FAILED;
    if (savepoints.getCount() == 0) {
      discardChanges(PendingChanges.Mark.START, 0, LoadTargets.Mark.START);
    }
  }

  /**
   * Records a failed SAVEPOINT, before {@link #fail}. A rollback to its name would reach an older
   * savepoint and discard acknowledged changes, so no savepoint remains.
   *
   * @param driverRollsBack whether the driver sends ROLLBACK now, unknown to its application
   */
  public void recordSavepointFailure(boolean driverRollsBack) {
    if (status == TransactionStatus.IN_BLOCK) {
      hasSavepointFailure = true;
      expectsDriverRollback = driverRollsBack;
      savepoints.clear();
    }
  }

  /**
   * Runs ROLLBACK. Refuses that of a driver, whose application would commit only its later work.
   */
  public void rollBackBlock() {
    if (expectsDriverRollback) {
      expectsDriverRollback = false;
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "a failed SAVEPOINT has aborted the whole transaction; roll it back and repeat it");
    }
    end(false);
  }

  /** Rolls back a failed block for its COMMIT. */
  public void endFailedBlock() {
    boolean reportsError = hasSavepointFailure;
    end(false);
    if (reportsError) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "the transaction was rolled back because a SAVEPOINT or ROLLBACK TO SAVEPOINT failed; repeat the whole transaction");
    }
  }

  public int getSavepointCount() {
    return savepoints.getCount();
  }

  private void checkAllowsSavepoints() {
    if (status == TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "savepoints can only be used in transaction blocks");
    }
  }

  public void createSavepoint(String name) {
    checkAllowsSavepoints();
    savepoints.addSavepoint(
        name,
        new Savepoint(
            settings,
            changes.createMark(),
            loadTargets.createMark(),
            cursors.getDeclarationCount()),
        changes.getPosition());
  }

  public void releaseSavepoint(String name) {
    checkAllowsSavepoints();
    savepoints.releaseSavepoint(name);
    if (savepoints.getCount() == 0) {
      changes.releaseSavedRows(_ -> true);
    }
  }

  public void rollBackToSavepoint(String name) {
    checkAllowsSavepoints();
    if (hasSavepointFailure && savepoints.getCount() == 0) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "a failed SAVEPOINT has aborted the whole transaction; run ROLLBACK and repeat it");
    }
    Savepoint savepoint = savepoints.getState(name);
    // The flag stays set if the changes after the savepoint cannot be discarded.
    hasSavepointFailure = true;
    discardChanges(savepoint.changes, savepoints.getPosition(name), savepoint.targets);
    hasSavepointFailure = false;
    savepoints.removeLaterSavepoints(name);
    cursors.closeLaterCursors(savepoint.cursorDeclarationCount);
    // Discarding a load clears its settings in the savepoints too.
    settings = savepoints.getState(name).settings;
    status = TransactionStatus.IN_BLOCK;
  }

  /** Clears the load settings in every state, except for the values of {@code retained}. */
  private void recordFailedLoads(List<LoadSettings> attempts, LoadSettings retained) {
    defaults = LoadSettings.clearValues(defaults, retained);
    committed = committed.recordFailedLoads(attempts, retained);
    settings = settings.recordFailedLoads(attempts, retained);
    savepoints.updateStates(saved ->
        new Savepoint(
            saved.settings.recordFailedLoads(attempts, retained),
            saved.changes,
            saved.targets,
            saved.cursorDeclarationCount));
  }

  private void discardChanges(PendingChanges.Mark mark, long position, LoadTargets.Mark targets) {
    insertTargets.clear();
    List<LoadSettings> attempts = new ArrayList<>(changes.rollBackChanges(mark, position));
    loadTargets.restoreMark(targets);
    List<LoadSettings> kept = changes.listLoadSettings();
    if (attemptedLoad != null) {
      // A kept load continues after the failure of a statement with its settings.
      if (kept.stream().noneMatch(attemptedLoad::hasSameIds)) {
        attempts.add(attemptedLoad);
      }
      if (!attempts.isEmpty()) {
        recordFailedLoads(attempts, kept.isEmpty() ? LoadSettings.EMPTY : kept.getLast());
      }
      attemptedLoad = kept.isEmpty() ? null : kept.getLast();
    }
  }
}
