package dev.skipline.planner.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.planner.session.Session.TransactionStatus;
import dev.skipline.planner.sql.SqlErrors;
import dev.skipline.planner.sql.SqlLimits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The transactional state of a session: its settings, savepoints and one uncommitted load or
 * definition.
 */
final class Transaction {
  private static final int MAX_SAVEPOINTS = 1000;

  /** The settings that remain after COMMIT, and those in effect, which include SET LOCAL. */
  private record SettingState(Settings lasting, Settings effective) {}

  private record Savepoint(String name, SettingState settings, int inputCount) {}

  private record PendingLoad(
      TableLoad load, TableSchema table, String loadId, String replacedLoadId) {}

  private final Settings defaults;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private TransactionStatus status = TransactionStatus.IDLE;
  private Settings committed;
  private SettingState settings;
  private @Nullable PendingLoad pending;
  private @Nullable Consumer<QueryContext> pendingDefinition;
  private int inputCount;
  private @Nullable Instant startTime;

  Transaction(Settings defaults) {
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

  boolean hasPendingChange() {
    return pending != null || pendingDefinition != null;
  }

  void checkAcceptsStatements() {
    if (pendingDefinition != null) {
      throw createDefinitionError();
    }
    if (status == TransactionStatus.FAILED) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  void checkWritable() {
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

  /** Commits a definition at once, or in a block at COMMIT, because it cannot be undone. */
  void addDefinition(Consumer<QueryContext> commit, QueryContext context) {
    if (pending != null) {
      throw createDefinitionError();
    }
    if (status == TransactionStatus.IDLE) {
      commit.accept(context);
    } else {
      pendingDefinition = commit;
    }
  }

  private static SqlException createDefinitionError() {
    return new SqlException(
        SqlState.ACTIVE_SQL_TRANSACTION,
        "a DDL statement must be the only change in its transaction and be followed by COMMIT; commit after each one or use autocommit");
  }

  /** Changes a setting; a null {@code value} restores its value at the start of the session. */
  void setValue(Setting setting, @Nullable String value, boolean local) {
    String newValue = value == null ? defaults.getValue(setting) : value;
    boolean lasts = !local && setting != Setting.TRANSACTION_READ_ONLY;
    settings =
        new SettingState(
            lasts ? settings.lasting.withValue(setting, newValue) : settings.lasting,
            settings.effective.withValue(setting, newValue));
  }

  void resetSettings() {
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

  /** Returns the load to which the next COPY adds its input, beginning it if necessary. */
  TableLoad joinLoad(Database database, TableSchema table) {
    String loadId = getSettings().getValue(Setting.LOAD_ID);
    String replacedLoadId = getSettings().getValue(Setting.REPLACE_LOAD_ID);
    if (pending == null) {
      pending =
          new PendingLoad(
              database.beginLoad(
                  table, Strings.emptyToNull(loadId), Strings.emptyToNull(replacedLoadId)),
              table,
              loadId,
              replacedLoadId);
    } else if (pending.table.id() != table.id()
        || !pending.loadId.equals(loadId)
        || !pending.replacedLoadId.equals(replacedLoadId)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the COPY statements of a transaction form one load and must have the same table and load ID");
    }
    inputCount++;
    return pending.load;
  }

  /** Commits the pending change. A load uses up its load IDs and returns its load version. */
  OptionalLong commitChange(QueryContext context) {
    if (pendingDefinition != null) {
      pendingDefinition.accept(context);
      return OptionalLong.empty();
    }
    PendingLoad current = requireNonNull(pending);
    long loadVersion = current.load.commit(context);
    clearIfEqual(Setting.LOAD_ID, current.loadId);
    clearIfEqual(Setting.REPLACE_LOAD_ID, current.replacedLoadId);
    return OptionalLong.of(loadVersion);
  }

  private void clearIfEqual(Setting setting, String usedValue) {
    if (settings.lasting.getValue(setting).equals(usedValue)) {
      setValue(setting, "", false);
    }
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
    discardChange();
  }

  void fail() {
    if (status == TransactionStatus.IDLE) {
      end(false);
      return;
    }
    status = TransactionStatus.FAILED;
    if (savepoints.isEmpty() || pendingDefinition != null) {
      discardChange();
    }
  }

  int getSavepointCount() {
    return savepoints.size();
  }

  private void checkAllowsSavepoints() {
    if (status == TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "savepoints can only be used in transaction blocks");
    }
  }

  void createSavepoint(String name) {
    checkAllowsSavepoints();
    SqlLimits.checkCount(savepoints.size() + 1L, MAX_SAVEPOINTS, "savepoints");
    savepoints.add(new Savepoint(name, settings, inputCount));
  }

  void releaseSavepoint(String name) {
    savepoints.subList(findSavepoint(name), savepoints.size()).clear();
  }

  void rollBackToSavepoint(String name) {
    int index = findSavepoint(name);
    Savepoint savepoint = savepoints.get(index);
    if (savepoint.inputCount == 0) {
      discardChange();
    } else if (savepoint.inputCount != inputCount) {
      throw SqlErrors.createUnsupportedError("rolling back only some of a load's COPY statements");
    }
    savepoints.subList(index + 1, savepoints.size()).clear();
    settings = savepoint.settings;
    status = TransactionStatus.IN_BLOCK;
  }

  private int findSavepoint(String name) {
    checkAllowsSavepoints();
    int index = Lists.transform(savepoints, Savepoint::name).lastIndexOf(name);
    if (index < 0) {
      throw SqlException.of(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist", name);
    }
    return index;
  }

  private void discardChange() {
    PendingLoad closing = pending;
    pending = null;
    pendingDefinition = null;
    inputCount = 0;
    if (closing != null) {
      closing.load.close();
    }
  }
}
