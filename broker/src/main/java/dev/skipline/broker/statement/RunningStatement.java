package dev.skipline.broker.statement;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.querylog.QueryRecord;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.Settings;
import dev.skipline.core.access.AccessControl;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Rights;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.memory.MemoryHolder;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.ElapsedTime;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.SnapshotValidation;
import dev.skipline.storage.part.Table;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The resources of one statement, from its start to its entry in the query log. A canceled result
 * releases them without waiting for the session's thread, which may be blocked on its client.
 */
public final class RunningStatement implements AutoCloseable, MemoryHolder {
  /** Bounds the work that a broker wastes, and the claims that it holds, while it is cut off. */
  private static final long VALIDATION_TIMEOUT_MILLIS = 500;

  private final StatementOwner owner;
  private final Settings settings;

  /** A restart replaces it. */
  private volatile QueryContext context;

  private ElapsedTime elapsedTime;
  private long maxReturnedRowCount = Long.MAX_VALUE;

  /** Held during each step, and to finish. */
  private final ReentrantLock lock = new ReentrantLock();

  private final ActivityClock activity = new ActivityClock();
  private volatile String text;
  private List<Constant> parameters;
  private final Instant startTime = Instant.now();
  private final long startNanos = System.nanoTime();
  private final long parseMillis;
  private @Nullable Future<?> timeout;

  /** The group's {@code max_statement_timeout}, toward which suspensions count too; 0 for none. */
  private long groupTimeoutMillis;

  private boolean isTimeoutPaused;

  private @Nullable SharedSnapshot snapshot;

  /** Current even if the snapshot is that of an earlier statement. */
  private @Nullable Rights rights;

  private Map<String, Table> latestTables = Map.of();
  private int featureLevel;

  private @Nullable BatchCursor cursor;
  private @Nullable Runnable resultCloser;
  private boolean logsSuccess = true;
  private boolean acceptsCachedSnapshot;
  private boolean acceptsOptimisticSnapshot;

  /** Whether the read of an optimistic snapshot has brought the cached state up to date. */
  private volatile boolean hasReadCatalog;

  private volatile boolean finished;
  private volatile boolean isSuspended;
  private volatile long loadVersion;
  private final AtomicLong rowCount = new AtomicLong();

  /** {@code parseMillis} counts toward the statement timeout. */
  public RunningStatement(
      StatementOwner owner,
      Settings settings,
      String text,
      List<Constant> parameters,
      long parseMillis) {
    this.owner = owner;
    this.settings = settings;
    this.text = text;
    this.parameters = parameters;
    this.parseMillis = parseMillis;
    createContext(parseMillis);
  }

  private void createContext(long usedMillis) {
    WorkloadSettings workloads = owner.getDatabase().getWorkloadSettings();
    groupTimeoutMillis =
        workloads
            .getGroupProfile(owner.getLoginUser().name())
            .getLimit(WorkloadSettings.Limit.MAX_STATEMENT_TIMEOUT);
    long limitMillis = limitTimeout(settings.getTimeoutMillis(), groupTimeoutMillis);
    long timeoutMillis = limitMillis == 0 ? 0 : Math.max(1, limitMillis - usedMillis);
    WorkloadGroup group = owner.resolveGroup(workloads);
    context =
        new QueryContext(
            settings.isEnabled(Setting.PRUNING),
            settings.isEnabled(Setting.CACHE),
            owner.createStatementBudget(group),
            timeoutMillis,
            group);
    scheduleTimeout(timeoutMillis);
    context.setUserName(owner.getLoginUser().name());
    context.getMemory().setHolder(this);
    elapsedTime = context.getStatistics().getElapsedTime();
    elapsedTime.beginWait(ElapsedTime.Wait.CLIENT);
  }

  /** Replaces the timer. {@code timeoutMillis} is 0 for none. */
  private void scheduleTimeout(long timeoutMillis) {
    if (timeout != null) {
      timeout.cancel(false);
    }
    QueryContext timed = context;
    timeout =
        timeoutMillis == 0
            ? null
            : owner.scheduleTask(() -> timed.cancel(createTimeoutError()), timeoutMillis);
  }

  /** Returns what is left of {@code limitMillis}, which is 0 for no timeout, as is the result. */
  private long getRemainingMillis(long limitMillis) {
    long usedMillis = parseMillis + TimeUnit.NANOSECONDS.toMillis(getElapsedNanos());
    return limitMillis == 0 ? 0 : Math.max(1, limitMillis - usedMillis);
  }

  public Instant getStartTime() {
    return startTime;
  }

  public Settings getSettings() {
    return settings;
  }

  public QueryContext getContext() {
    return context;
  }

  /** Returns the shorter of the session's timeout and its group's maximum; 0 for none. */
  private static long limitTimeout(long sessionMillis, long groupMillis) {
    return sessionMillis == 0 || groupMillis == 0
        ? Math.max(sessionMillis, groupMillis)
        : Math.min(sessionMillis, groupMillis);
  }

  /** The broker's settings are current only after the catalog read of a snapshot. */
  private void readGroupLimits() {
    WorkloadSettings.Profile group =
        getDatabase().getWorkloadSettings().getGroupProfile(owner.getLoginUser().name());
    long maxTimeoutMillis = group.getLimit(WorkloadSettings.Limit.MAX_STATEMENT_TIMEOUT);
    if (maxTimeoutMillis != groupTimeoutMillis) {
      groupTimeoutMillis = maxTimeoutMillis;
      long remainingMillis =
          getRemainingMillis(limitTimeout(settings.getTimeoutMillis(), groupTimeoutMillis));
      context.resetDeadline(remainingMillis);
      scheduleTimeout(remainingMillis);
    }
    long maxReadRowCount = getRowLimit(group, WorkloadSettings.Limit.MAX_ROWS_READ);
    context.getRowReadLimit().setMaxRowCount(maxReadRowCount);
    maxReturnedRowCount = getRowLimit(group, WorkloadSettings.Limit.MAX_ROWS_RETURNED);
  }

  private static long getRowLimit(WorkloadSettings.Profile group, WorkloadSettings.Limit limit) {
    long rowCount = group.getLongLimit(limit);
    return rowCount == WorkloadSettings.UNLIMITED ? Long.MAX_VALUE : rowCount;
  }

  /** Applies the group's {@code max_rows_returned} to the rows of a query for the client. */
  public BatchCursor limitRows(BatchCursor rows) {
    return new RowLimitCursor(rows, maxReturnedRowCount, context.getStatistics());
  }

  public static SqlException createTimeoutError() {
    return new SqlException(
        SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
  }

  @Override
  public boolean isIdle() {
    return activity.isIdle();
  }

  @Override
  public void revokeMemory(long bytes, SqlException reason) {
    context.cancel(reason);
  }

  public SessionDatabase getDatabase() {
    return owner.getDatabase();
  }

  /** Spares a statement that reads no table its round trip to the catalog. */
  public void acceptCachedSnapshot() {
    acceptsCachedSnapshot = true;
  }

  /** Returns the statement's snapshot, which the first call opens. */
  public Snapshot getSnapshot() {
    if (snapshot == null) {
      long readNanos = System.nanoTime();
      elapsedTime.beginWait(ElapsedTime.Wait.CATALOG);
      SharedSnapshot latest;
      try {
        latest = new SharedSnapshot(openSnapshot());
      } finally {
        elapsedTime.endWait(ElapsedTime.Wait.CATALOG);
        context
            .getStatistics()
            .addCount(QueryStatistics.Counter.CATALOG_READ_NANOS, System.nanoTime() - readNanos);
      }
      try {
        featureLevel = latest.snapshot.getFeatureLevel();
        rights = resolveRights(latest.snapshot);
        latestTables = latest.snapshot.getTables();
        snapshot = owner.chooseSnapshot(latest);
      } finally {
        latest.releaseReference();
      }
      loadVersion = snapshot.snapshot.getLoadVersion();
      readGroupLimits();
    }
    return snapshot.snapshot;
  }

  private Snapshot openSnapshot() {
    if (acceptsCachedSnapshot || hasReadCatalog) {
      return getDatabase().openCachedSnapshot();
    }
    SessionDatabase.OptimisticSnapshot optimistic =
        acceptsOptimisticSnapshot ? getDatabase().openOptimisticSnapshot() : null;
    if (optimistic == null) {
      return getDatabase().openSnapshot(context);
    }
    long readNanos = System.nanoTime();
    QueryStatistics statistics = context.getStatistics();
    SnapshotValidation validation = context.getValidation();
    validation.beginValidation();
    Future<?> validationTimeout =
        owner.scheduleTask(() -> validation.completeValidation(false), VALIDATION_TIMEOUT_MILLIS);
    var _ =
        optimistic
            .isCurrent()
            .whenComplete((isCurrent, failure) -> {
              hasReadCatalog = failure == null;
              statistics.addCount(
                  QueryStatistics.Counter.CATALOG_READ_NANOS, System.nanoTime() - readNanos);
              validation.completeValidation(failure == null && isCurrent);
              validationTimeout.cancel(false);
            });
    return optimistic.snapshot();
  }

  /** Lets the snapshot's files be deleted while a long statement that reads none of them runs. */
  public void releaseSnapshot() {
    if (snapshot != null) {
      snapshot.releaseReference();
      snapshot = null;
    }
  }

  private Rights resolveRights(Snapshot latest) {
    Rights login =
        new Rights(
            owner.resolveUser(latest.getUsers()),
            latest.getUsers(),
            latest.getNamespace(),
            getDatabase().getTemporaryOwners());
    return selectRole(login, settings);
  }

  /** Throws unless the user may act as the roles that {@code changed} selects. */
  public void checkRoleSettings(Settings changed) {
    var _ = selectRole(getRights().resolveUser(owner.getLoginUser().name()), changed);
  }

  private Rights selectRole(Rights login, Settings selection) {
    Optional<String> userName = selection.findRoleName(Setting.SESSION_AUTHORIZATION);
    Optional<String> roleName = selection.findRoleName(Setting.ROLE);
    if (featureLevel < AccessControl.FEATURE_LEVEL
        && (userName.isPresent() || roleName.isPresent())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "acting as another role needs `skipline admin finalize-upgrade`");
    }
    if (userName.isPresent() && !userName.get().equals(login.getUser().name())) {
      login.checkPrivilege(User.Privilege.ADMIN);
    }
    Rights session = userName.map(login::switchRole).orElse(login);
    return roleName.map(session::switchRole).orElse(session);
  }

  /**
   * Returns the rights of the session's role as of this statement, so that a revocation applies at
   * once.
   */
  public Rights getRights() {
    if (rights == null) {
      var _ = getSnapshot();
    }
    return requireNonNull(rights);
  }

  /** Returns the tables of the state that {@link #getRights} has. Their files are not leased. */
  public Map<String, Table> getLatestTables() {
    return latestTables;
  }

  /** Returns the role of SET ROLE, or else the session's user. */
  public User getUser() {
    return getRights().getUser();
  }

  public String getSessionUserName() {
    return settings.findRoleName(Setting.SESSION_AUTHORIZATION).orElse(owner.getLoginUser().name());
  }

  /**
   * Checks that the user exists and has {@code privilege}, if that is not null, and returns what
   * the commit of its change must check again.
   */
  public Authorization authorizeChange(User.@Nullable Privilege privilege) {
    Rights current = getRights();
    if (privilege != null) {
      current.checkPrivilege(privilege);
    }
    return createAuthorization(privilege, null);
  }

  /** Like {@link #authorizeChange}, for a change that grants or ownership can allow. */
  public Authorization authorizeRequirements(List<Requirement> requirements) {
    requirements.forEach(getRights()::checkRequirement);
    if (featureLevel >= AccessControl.FEATURE_LEVEL) {
      return createAuthorization(null, requirements);
    }
    // Without grants, only a cluster-wide privilege can have met them.
    return authorizeChange(
        requirements.stream()
            .map(Requirement::getClusterPrivilege)
            .max(Comparator.naturalOrder())
            .orElse(User.Privilege.ADMIN));
  }

  private Authorization createAuthorization(
      User.@Nullable Privilege privilege, @Nullable List<Requirement> requirements) {
    User login = owner.getLoginUser();
    return new Authorization(
        login.name(),
        login.id(),
        privilege,
        getUser().hasSameIdentity(login) ? null : getUser().name(),
        requirements);
  }

  public long getLoadVersion() {
    return loadVersion;
  }

  public void setLoadVersion(long version) {
    loadVersion = version;
  }

  public void addRows(long count) {
    if (rowCount.addAndGet(count) > 0) {
      context.markRowsReturned();
    }
  }

  public long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Keeps the statement out of the log unless it fails. */
  public void logOnlyFailure() {
    logsSuccess = false;
  }

  /** As in PostgreSQL, {@code statement_timeout} applies to each fetch, and not between fetches. */
  public void suspendResult() {
    isSuspended = true;
    lock.lock();
    try {
      if (!finished && !isTimeoutPaused) {
        isTimeoutPaused = true;
        long remainingMillis = getRemainingMillis(groupTimeoutMillis);
        // A request to a storage node may outlast the fetch that sends it.
        context.resetDeadline(remainingMillis);
        scheduleTimeout(remainingMillis);
      }
    } finally {
      lock.unlock();
    }
  }

  public boolean isSuspended() {
    return isSuspended;
  }

  /** Runs one step of the statement; a failure ends the statement. */
  public <T> T runStep(Supplier<T> step) {
    lock.lock();
    activity.beginWork();
    elapsedTime.endWait(ElapsedTime.Wait.CLIENT);
    owner.getSessionClock().beginWork();
    try {
      context.checkCancellation();
      if (isTimeoutPaused && !finished) {
        isTimeoutPaused = false;
        scheduleTimeout(
            limitTimeout(owner.getTimeoutMillis(), getRemainingMillis(groupTimeoutMillis)));
      }
      return CpuScheduler.getShared()
          .callScheduled(context.getAccount(), () -> context.callBound(step));
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
      SqlException error =
          failure instanceof StackOverflowError
              ? new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
              : SqlException.from(failure);
      context.cancel(error);
      // An error may be due to an outdated snapshot.
      context.getValidation().completeValidation(false);
      if (!context.getValidation().hasFailed()) {
        finish(error.getState().getCode());
      }
      throw error;
    } finally {
      owner.getSessionClock().endWork();
      elapsedTime.beginWait(ElapsedTime.Wait.CLIENT);
      activity.endWork();
      lock.unlock();
    }
  }

  /**
   * Runs the first step of a query, which ends with {@link #attachCursor}, perhaps on an optimistic
   * snapshot. If its {@link SnapshotValidation} fails, the step runs once more, on a current one.
   */
  public <T> T runOptimisticStep(Supplier<T> step) {
    lock.lock();
    try {
      acceptsOptimisticSnapshot = true;
      try {
        return runStep(step);
      } catch (SqlException failure) {
        if (!context.getValidation().hasFailed()) {
          throw failure;
        }
      }
      releaseResources();
      rights = null;
      loadVersion = 0;
      acceptsOptimisticSnapshot = false;
      long discardedNanos = getElapsedNanos();
      createContext(parseMillis + TimeUnit.NANOSECONDS.toMillis(discardedNanos));
      elapsedTime.addWait(ElapsedTime.Wait.CATALOG, discardedNanos);
      context.getStatistics().addCount(QueryStatistics.Counter.CATALOG_READ_NANOS, discardedNanos);
      owner.restartStatement(this);
      return runStep(step);
    } finally {
      lock.unlock();
    }
  }

  /** Computes the first batch while the snapshot is validated, and returns once that succeeds. */
  private BatchCursor awaitValidation(BatchCursor rows) {
    SnapshotValidation validation = context.getValidation();
    try {
      BatchCursor validated = rows;
      if (validation.isPending()) {
        PrefetchCursor prefetched = new PrefetchCursor(rows);
        if (prefetched.hasFailed()) {
          validation.completeValidation(false);
        }
        validated = prefetched;
      }
      validation.awaitSuccess();
      return validated;
    } catch (RuntimeException | Error failure) {
      rows.close();
      throw failure;
    }
  }

  /** Runs {@code closer} when the statement ends, which it does at once if it is canceled. */
  public void attachResult(Runnable closer) {
    resultCloser = closer;
    context.getCancellation().addListener(_ -> Thread.startVirtualThread(this::abandon));
  }

  /**
   * Returns a cursor over {@code rows} that ends the statement when it ends, fails or is closed.
   */
  public BatchCursor attachCursor(BatchCursor rows) {
    MemoryReservation outputMemory = new MemoryReservation(owner.getSessionMemory());
    cursor = new OutputCursor(awaitValidation(rows), outputMemory);
    attachResult(cursor::close);
    return new BatchCursor() {

      @Override
      public @Nullable Batch readBatch() {
        isSuspended = false;
        Batch batch =
            runStep(() -> Optional.ofNullable(cursor == null ? null : cursor.readBatch()))
                .orElse(null);
        if (batch == null) {
          RunningStatement.this.close();
          outputMemory.close();
        } else {
          addRows(batch.rowCount());
        }
        return batch;
      }

      @Override
      public void close() {
        abandon();
        outputMemory.close();
      }
    };
  }

  public QueryRecord createRecord(
      @Nullable String sqlState, List<@Nullable String> parameterTexts) {
    return new QueryRecord(
        startTime,
        getElapsedNanos(),
        owner.getProcessId(),
        owner.getLoginUser(),
        owner.getClientHost(),
        context.getAccount().getGroup().name(),
        settings.getValue(Setting.APPLICATION_NAME),
        text,
        parameterTexts,
        sqlState,
        loadVersion,
        rowCount.get(),
        context.getStatistics());
  }

  @Override
  public void close() {
    finish(QueryRecord.SUCCESS);
  }

  /** Ends a statement before its last row; as a failure if it was canceled. */
  public void abandon() {
    try {
      context.checkCancellation();
    } catch (SqlException reason) {
      finish(reason.getState().getCode());
    }
    close();
  }

  private void finish(String sqlState) {
    lock.lock();
    try {
      if (!finished) {
        finished = true;
        logsSuccess &=
            settings.isEnabled(Setting.LOG_SYSTEM_QUERIES)
                || resultCloser == null
                || context.getStatistics().getCount(QueryStatistics.Counter.ROWS_TOTAL) > 0;
        releaseResources();
        context
            .getStatistics()
            .addCount(
                QueryStatistics.Counter.BROKER_QUEUE_NANOS,
                context.getAccount().getCpuWait().getNanos());
        elapsedTime.stopClock();
        recordOutcome(sqlState);
      }
    } finally {
      // An erasure waits for the removal before it redacts the record.
      owner.removeStatement(this);
      lock.unlock();
    }
  }

  public boolean isFinished() {
    return finished;
  }

  private void releaseResources() {
    if (resultCloser != null) {
      resultCloser.run();
      resultCloser = null;
      cursor = null;
    }
    scheduleTimeout(0);
    releaseSnapshot();
    latestTables = Map.of();
    context.getMemory().close();
  }

  private void recordOutcome(String sqlState) {
    if (owner.logsStatements() && (logsSuccess || !sqlState.equals(QueryRecord.SUCCESS))) {
      owner.recordStatement(createRecord(sqlState, formatParameters()), parameters, settings);
    }
    // The session keeps its last statement for its figures.
    text = "";
    parameters = List.of();
  }

  private List<@Nullable String> formatParameters() {
    List<@Nullable String> texts = new ArrayList<>();
    for (Constant parameter : parameters) {
      Object value = parameter.value();
      texts.add(
          value == null
              ? null
              : new TextFormat(settings.getTimeZone()).formatValue(parameter.type(), value));
    }
    return texts;
  }
}
