package dev.skipline.broker.session;

import dev.skipline.broker.statement.ActivityClock;
import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryHolder;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.sql.SqlParser;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session's open statements and its own memory, and the ways in which other threads stop them:
 * cancellation, termination, timeouts and revocation.
 */
public final class SessionControl implements MemoryHolder {
  /** Shorter text parses within milliseconds, so its parser gets no timer. */
  private static final int MIN_TIMED_SQL_LENGTH = 16 << 10;

  final ActivityClock activity = new ActivityClock();

  private final SessionManager manager;
  private final MemoryBudget memory;
  private final MemoryReservation syntaxTreeMemory;
  private final Set<RunningStatement> openStatements = ConcurrentHashMap.newKeySet();
  private final Cancellation termination = new Cancellation();

  /** Follows {@link #termination}, once the statements are canceled. */
  private final Cancellation disconnection = new Cancellation();

  /** Stops the rest of the current message, even if it arrives between two statements. */
  private volatile @Nullable SqlException cancelReason;

  private volatile @Nullable Cancellation parserCancellation;

  /** The parsing time that counts toward the timeout of the request's next statement. */
  private long parseNanos;

  private @Nullable Future<?> idleTimeout;

  SessionControl(SessionManager manager) {
    this.manager = manager;
    memory = manager.createBudget("session");
    syntaxTreeMemory = new MemoryReservation(memory);
    memory.setHolder(this);
  }

  /** Returns the budget for messages, prepared statements, portals and output. */
  public MemoryBudget getMemory() {
    return memory;
  }

  /**
   * Runs {@code listener} on the terminating thread. It must make the protocol close the session.
   */
  public void addTerminationListener(Consumer<SqlException> listener) {
    disconnection.addListener(listener);
  }

  public void throwIfTerminated() {
    termination.throwIfCanceled();
  }

  /** Marks the arrival of a client's message. Earlier cancel requests do not apply to it. */
  public void beginMessage() {
    clearCancelRequest();
    cancelIdleTimeout();
    activity.endWork();
  }

  /** Releases the syntax trees of the message. */
  public void endMessage() {
    syntaxTreeMemory.setBytes(0);
  }

  void startIdleTimeout(long millis) {
    cancelIdleTimeout();
    idleTimeout =
        manager.scheduleTask(
            () ->
                terminateSession(
                    new SqlException(
                        SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                        "terminating connection due to idle-in-transaction timeout")),
            millis);
  }

  private void cancelIdleTimeout() {
    if (idleTimeout != null) {
      idleTimeout.cancel(false);
      idleTimeout = null;
    }
  }

  /**
   * Charges the syntax trees until {@link #endMessage} or the next call. {@code timeoutMillis} is 0
   * for no timeout.
   */
  List<ParsedStatement> parseStatements(String sql, long timeoutMillis) {
    long startNanos = System.nanoTime();
    Cancellation cancellation = new Cancellation();
    parserCancellation = cancellation;
    Future<?> timeout =
        timeoutMillis == 0 || sql.length() < MIN_TIMED_SQL_LENGTH
            ? null
            : manager.scheduleTask(
                () -> cancellation.cancel(RunningStatement.createTimeoutError()), timeoutMillis);
    activity.beginWork();
    try {
      throwIfStopped();
      List<ParsedStatement> statements =
          cancellation.callBound(() -> {
            syntaxTreeMemory.setBytes(ParsedStatement.estimateBytes(sql));
            return SqlParser.parseStatements(sql, ParsedStatement::new);
          });
      throwIfStopped();
      return statements;
    } finally {
      if (timeout != null) {
        timeout.cancel(false);
      }
      parserCancellation = null;
      parseNanos = System.nanoTime() - startNanos;
      activity.endWork();
    }
  }

  /** Returns the duration of the last {@link #parseStatements} call once, and then 0. */
  long takeParseMillis() {
    long millis = TimeUnit.NANOSECONDS.toMillis(parseNanos);
    parseNanos = 0;
    return millis;
  }

  private void throwIfStopped() {
    throwIfTerminated();
    SqlException reason = cancelReason;
    if (reason != null) {
      throw reason;
    }
  }

  void addStatement(RunningStatement statement) {
    statement.getContext().setSessionMemory(memory);
    openStatements.add(statement);
    try {
      throwIfStopped();
    } catch (SqlException reason) {
      statement.getContext().cancel(reason);
    }
  }

  void removeStatement(RunningStatement statement) {
    openStatements.remove(statement);
  }

  void suspendResults() {
    openStatements.forEach(RunningStatement::suspendResult);
  }

  void cancelStatements(boolean includesSuspended) {
    cancelStatements(
        new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"),
        includesSuspended);
  }

  private void cancelStatements(SqlException reason, boolean includesSuspended) {
    cancelReason = reason;
    Cancellation parser = parserCancellation;
    if (parser != null) {
      parser.cancel(reason);
    }
    for (RunningStatement statement : openStatements) {
      if (includesSuspended || !statement.isSuspended()) {
        statement.getContext().cancel(reason);
      }
    }
  }

  /** Makes the statements that are not suspended end with the failure of their consumer. */
  public void failStatements(Throwable failure) {
    boolean isDisconnect =
        failure instanceof IOException
            || (!(failure instanceof SqlException) && failure.getCause() instanceof IOException);
    cancelStatements(isDisconnect ? createDisconnectError() : SqlException.from(failure), false);
  }

  /** Makes all open statements end as failures, because their connection is closing. */
  public void abortStatements() {
    cancelStatements(createDisconnectError(), true);
  }

  private static SqlException createDisconnectError() {
    return new SqlException(
        SqlState.CONNECTION_FAILURE, "the connection ended before the statement's result");
  }

  void clearCancelRequest() {
    cancelReason = null;
  }

  /** Cancels all statements with {@code reason}, and makes the protocol close the session. */
  public void terminateSession(SqlException reason) {
    termination.cancel(reason);
    cancelStatements(reason, true);
    disconnection.cancel(reason);
  }

  @Override
  public boolean isIdle() {
    return activity.isIdle();
  }

  /** A session that waits for its client can release memory only by ending. */
  @Override
  public void revokeMemory(long bytes, SqlException reason) {
    if (isIdle()) {
      terminateSession(reason);
    } else {
      cancelStatements(reason, true);
    }
  }

  void close() {
    cancelIdleTimeout();
    openStatements.forEach(RunningStatement::abandon);
    memory.close();
  }
}
