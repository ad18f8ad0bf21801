package dev.skipline.planner.session;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The resources of one statement, from its start to its entry in the query log. */
final class RunningStatement implements AutoCloseable {
  final SqlSession session;
  final Settings settings;
  final QueryContext context;

  private final String text;
  private final List<Constant> parameters;
  private final Instant startTime = Instant.now();
  private final long startNanos = System.nanoTime();
  private final @Nullable Future<?> timeout;
  private @Nullable Snapshot snapshot;
  private @Nullable BatchCursor cursor;
  private boolean logsSuccess = true;
  private boolean finished;
  private volatile boolean isSuspended;
  private volatile long loadVersion;
  private final AtomicLong rowCount = new AtomicLong();

  RunningStatement(SqlSession session, Settings settings, String text, List<Constant> parameters) {
    this.session = session;
    this.settings = settings;
    this.text = text;
    this.parameters = parameters;
    context =
        new QueryContext(
            settings.isEnabled(Setting.PRUNING),
            settings.isEnabled(Setting.CACHE),
            session.manager.createStatementBudget());
    timeout =
        settings.getTimeoutMillis() == 0
            ? null
            : session.manager.scheduleTimeout(context, settings.getTimeoutMillis());
  }

  /** Returns the statement's snapshot, which the first call opens. */
  Snapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = session.manager.database.openSnapshot(context);
      loadVersion = snapshot.getLoadVersion();
    }
    return snapshot;
  }

  /** Lets the snapshot's files be deleted while a long statement that reads none of them runs. */
  void releaseSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  /** Returns the user as of this statement, so that a revoked right ends at once. */
  User getUser() {
    User user = getSnapshot().getUsers().get(session.loginUser.name());
    if (user == null || !user.hasSameIdentity(session.loginUser)) {
      throw SqlException.of(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" was dropped after this session logged in",
          session.loginUser.name());
    }
    return user;
  }

  void checkPrivilege(User.Privilege privilege) {
    if (!getUser().hasPrivilege(privilege)) {
      throw SqlException.of(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: user \"%s\" lacks the %s privilege",
          session.loginUser.name(),
          privilege);
    }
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

  void cancelUnlessSuspended() {
    if (!isSuspended) {
      context.cancel(
          new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
    }
  }

  /** Runs one step of the statement; a failure ends the statement. */
  <T> T runStep(Supplier<T> step) {
    try {
      return step.get();
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
      SqlException error =
          failure instanceof StackOverflowError
              ? new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
              : SqlException.from(failure);
      context.cancel(error);
      finish(error.getState().getCode());
      throw error;
    }
  }

  /**
   * Returns a cursor over {@code rows} that ends the statement when it ends, fails or is closed.
   */
  BatchCursor attachCursor(BatchCursor rows) {
    cursor = rows;
    return new BatchCursor() {
      @Override
      public @Nullable Batch readBatch() {
        isSuspended = false;
        Batch batch = runStep(() -> Optional.ofNullable(rows.readBatch())).orElse(null);
        if (batch == null) {
          close();
        } else {
          addRows(batch.rowCount());
        }
        return batch;
      }

      @Override
      public void close() {
        RunningStatement.this.close();
      }
    };
  }

  QueryRecord createRecord(@Nullable String sqlState, List<@Nullable String> parameterTexts) {
    return new QueryRecord(
        startTime,
        getElapsedNanos(),
        session.getProcessId(),
        session.loginUser,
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

  private void finish(String sqlState) {
    if (finished) {
      return;
    }
    finished = true;
    if (cursor != null) {
      cursor.close();
    }
    if (timeout != null) {
      timeout.cancel(false);
    }
    releaseSnapshot();
    context.getMemory().close();
    session.removeStatement(this);
    session.manager.history.removeRunning(this);
    if (logsSuccess || !sqlState.equals(QueryRecord.SUCCESS)) {
      QueryRecord record = createRecord(sqlState, formatParameters());
      session.manager.history.addFinished(record);
      session.manager.log.appendRecord(record);
    }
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
