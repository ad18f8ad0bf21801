package dev.skipline.broker.session;

import static java.util.Objects.requireNonNull;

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
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.Snapshot;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The resources of one statement, from its start to its entry in the query log. A canceled result
 * releases them without waiting for the session's thread, which may be blocked on its client.
 */
final class RunningStatement implements AutoCloseable, MemoryHolder {
  final SqlSession session;
  final Settings settings;
  final QueryContext context;

  /** Held during each step, and to finish. */
  private final ReentrantLock lock = new ReentrantLock();

  private final ActivityClock activity = new ActivityClock();
  private volatile String text;
  private List<Constant> parameters;
  final Instant startTime = Instant.now();
  private final long startNanos = System.nanoTime();
  private final @Nullable Future<?> timeout;
  private @Nullable SharedSnapshot snapshot;

  /** Current even if the snapshot is that of an earlier statement. */
  private @Nullable User user;

  private @Nullable BatchCursor cursor;
  private boolean logsSuccess = true;
  private boolean finished;
  private volatile boolean isSuspended;
  private volatile long loadVersion;
  private final AtomicLong rowCount = new AtomicLong();

  /** {@code parseMillis} counts toward the statement timeout. */
  RunningStatement(
      SqlSession session,
      Settings settings,
      String text,
      List<Constant> parameters,
      long parseMillis) {
    WorkloadSettings workloads = session.manager.database.getWorkloadSettings();
    long limitMillis = limitTimeout(settings, workloads.getGroupProfile(session.loginUser.name()));
    long timeoutMillis = limitMillis == 0 ? 0 : Math.max(1, limitMillis - parseMillis);
    this.session = session;
    this.settings = settings;
    this.text = text;
    this.parameters = parameters;
    WorkloadGroup group =
        session.isWarmUp()
            ? WorkloadGroup.BACKGROUND
            : workloads.resolveGroup(session.loginUser.name());
    context =
        new QueryContext(
            settings.isEnabled(Setting.PRUNING),
            settings.isEnabled(Setting.CACHE),
            session.manager.createBudget("query", group),
            timeoutMillis,
            group);
    timeout =
        timeoutMillis == 0
            ? null
            : session.manager.scheduleTask(
                () -> context.cancel(createTimeoutError()), timeoutMillis);
    context.setUserName(session.loginUser.name());
    context.getMemory().setHolder(this);
  }

  /** Returns the shorter of the session's timeout and its group's maximum; 0 for none. */
  private static long limitTimeout(Settings settings, WorkloadSettings.Profile group) {
    long sessionMillis = settings.getTimeoutMillis();
    long groupMillis = group.getLimit(WorkloadSettings.Limit.MAX_STATEMENT_TIMEOUT);
    return sessionMillis == 0 || groupMillis == 0
        ? Math.max(sessionMillis, groupMillis)
        : Math.min(sessionMillis, groupMillis);
  }

  static SqlException createTimeoutError() {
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

  /** Returns the statement's snapshot, which the first call opens. */
  Snapshot getSnapshot() {
    if (snapshot == null) {
      long readNanos = System.nanoTime();
      SharedSnapshot latest;
      try {
        latest = new SharedSnapshot(session.manager.database.openSnapshot(context));
      } finally {
        context
            .getStatistics()
            .addCount(QueryStatistics.Counter.CATALOG_READ_NANOS, System.nanoTime() - readNanos);
      }
      try {
        user = session.resolveUser(latest.snapshot.getUsers());
        snapshot = session.chooseSnapshot(latest);
      } finally {
        latest.releaseReference();
      }
      loadVersion = snapshot.snapshot.getLoadVersion();
    }
    return snapshot.snapshot;
  }

  /** Lets the snapshot's files be deleted while a long statement that reads none of them runs. */
  void releaseSnapshot() {
    if (snapshot != null) {
      snapshot.releaseReference();
      snapshot = null;
    }
  }

  /** Returns the session's user as of this statement, so that a revoked privilege ends at once. */
  User getUser() {
    if (user == null) {
      var _ = getSnapshot();
    }
    return requireNonNull(user);
  }

  /**
   * Checks that the user exists and has {@code privilege}, if that is not null, and returns what
   * the commit of its change must check again.
   */
  Authorization authorizeChange(User.@Nullable Privilege privilege) {
    if (privilege != null) {
      getUser().checkPrivilege(privilege);
    }
    return Authorization.of(getUser(), privilege);
  }

  long getLoadVersion() {
    return loadVersion;
  }

  void setLoadVersion(long version) {
    loadVersion = version;
  }

  void addRows(long count) {
    rowCount.addAndGet(count);
  }

  long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Keeps the statement out of the log unless it fails. */
  void logOnlyFailure() {
    logsSuccess = false;
  }

  void suspendResult() {
    isSuspended = true;
  }

  boolean isSuspended() {
    return isSuspended;
  }

  /** Runs one step of the statement; a failure ends the statement. */
  <T> T runStep(Supplier<T> step) {
    lock.lock();
    activity.beginWork();
    session.control.activity.beginWork();
    try {
      context.checkCancellation();
      return CpuScheduler.getShared()
          .callScheduled(context.getAccount(), () -> context.callBound(step));
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
      SqlException error =
          failure instanceof StackOverflowError
              ? new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
              : SqlException.from(failure);
      context.cancel(error);
      finish(error.getState().getCode());
      throw error;
    } finally {
      session.control.activity.endWork();
      activity.endWork();
      lock.unlock();
    }
  }

  /**
   * Returns a cursor over {@code rows} that ends the statement when it ends, fails or is closed.
   */
  BatchCursor attachCursor(BatchCursor rows) {
    MemoryReservation outputMemory = new MemoryReservation(session.control.getMemory());
    cursor = new OutputCursor(rows, outputMemory);
    context.getCancellation().addListener(_ -> Thread.startVirtualThread(this::abandon));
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

  QueryRecord createRecord(@Nullable String sqlState, List<@Nullable String> parameterTexts) {
    return new QueryRecord(
        startTime,
        getElapsedNanos(),
        session.getProcessId(),
        session.loginUser,
        session.activity.getClientHost(),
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
  void abandon() {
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
                || cursor == null
                || context.getStatistics().getCount(QueryStatistics.Counter.ROWS_TOTAL) > 0;
        releaseResources();
        context
            .getStatistics()
            .addCount(
                QueryStatistics.Counter.BROKER_QUEUE_NANOS,
                context.getAccount().getCpuWait().getNanos());
        recordOutcome(sqlState);
      }
    } finally {
      lock.unlock();
    }
  }

  private void releaseResources() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
    if (timeout != null) {
      timeout.cancel(false);
    }
    releaseSnapshot();
    context.getMemory().close();
    session.control.removeStatement(this);
  }

  private void recordOutcome(String sqlState) {
    session.manager.history.removeRunning(this);
    if (!session.isWarmUp() && (logsSuccess || !sqlState.equals(QueryRecord.SUCCESS))) {
      QueryRecord record = createRecord(sqlState, formatParameters());
      session.manager.history.addFinished(record);
      session.manager.log.appendRecord(record);
      if (sqlState.equals(QueryRecord.SUCCESS)) {
        session.manager.warmUp.recordSuccess(record, parameters, settings);
      }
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
