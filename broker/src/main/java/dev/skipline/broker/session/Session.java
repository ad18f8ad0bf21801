package dev.skipline.broker.session;

import dev.skipline.broker.statement.ParsedStatement;
import dev.skipline.broker.statement.StatementDescription;
import dev.skipline.broker.statement.StatementResult;
import dev.skipline.broker.transaction.TransactionStatus;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.planner.database.QueryStatistics;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One client's settings and transaction. Methods block and throw {@code SqlException}. Only {@link
 * #cancelStatement} may be called while another thread uses the session.
 *
 * <p>Statements outside a transaction block run in an implicit transaction, which the caller ends
 * with {@link #commitImplicitTransaction} or {@link #failTransaction}.
 */
public interface Session extends AutoCloseable {
  /** Returns the ID that {@code pg_backend_pid()} reports, unique among this broker's sessions. */
  int getProcessId();

  /** Returns the key that a client's cancel request must carry. */
  int getSecretKey();

  /** Sets the address that {@code pg_stat_activity} shows. */
  void setClientAddress(InetSocketAddress address);

  /** Parses statements separated by semicolons. Blank or comment-only text gives an empty list. */
  List<ParsedStatement> parseStatements(String sql);

  /**
   * Infers parameter types and result columns without running the statement.
   *
   * @param declaredTypes the leading parameters' types; UNKNOWN for those to infer
   */
  StatementDescription describeStatement(ParsedStatement statement, List<DataType> declaredTypes);

  /**
   * Gives each untyped value of {@code parameters} the type of its first use, for a statement that
   * cannot be described without its values. Throws if it does not bind with those types.
   */
  List<Expression.Constant> resolveParameters(
      ParsedStatement statement, List<Expression.Constant> parameters);

  /** Starts a statement. A parameter of type UNKNOWN holds text and acts as a string literal. */
  StatementResult executeStatement(ParsedStatement statement, List<Expression.Constant> parameters);

  /**
   * Commits the implicit transaction, which publishes its COPY. Does nothing in a transaction
   * block. Call it before acknowledging the last statement of a request, and on Sync.
   */
  void commitImplicitTransaction();

  /**
   * Rolls back the implicit transaction or marks the block as failed. Call it for every error that
   * is reported to the client.
   */
  void failTransaction();

  /**
   * Makes the next {@link #failTransaction} clear the load settings. Call it if an error keeps a
   * statement that {@linkplain ParsedStatement#addsRows adds rows} from starting.
   */
  void recordLoadAttempt();

  /** Whether a load ID or a replacement is set for the next load. */
  boolean hasLoadSettings();

  TransactionStatus getTransactionStatus();

  int getSavepointCount();

  /** Throws if the transaction has failed and {@code statement} would not end the failure. */
  void checkTransactionAccepts(ParsedStatement statement);

  /** Whether a cursor or a REPEATABLE READ transaction keeps files from being deleted. */
  boolean holdsSnapshot();

  /** Whether the transaction has changed rows or definitions, which may delay other work. */
  boolean hasUncommittedChange();

  /** Returns null if DECLARE has made no cursor of this name. */
  @Nullable StatementDescription describeCursor(String name);

  /** Exempts each open result from {@link #cancelStatement} until it is next read. */
  void suspendResults();

  /** Returns the settings that clients track, as the same instance until one of them changes. */
  Map<String, String> getReportedSettings();

  ZoneOffsets getTimeZone();

  /** Returns the value of {@code now()}. */
  Instant getTransactionStartTime();

  /**
   * Returns the greatest load version that a statement has read or a load has created; before the
   * first statement, the current one.
   */
  long getLastLoadVersion();

  QueryStatistics getLastStatistics();

  SessionControl getControl();

  /** Starts {@code idle_in_transaction_session_timeout}, which the next message stops. */
  void beginIdlePeriod();

  /** Cancels the running statement, if any, and the later ones of its message. */
  void cancelStatement();

  /** Rolls back the transaction and closes every open result. */
  @Override
  void close();
}
