package dev.skipline.broker.querylog;

import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.TextTruncation;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.sql.SqlParser;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the query log and {@code system.queries} say of one statement.
 *
 * @param parameters the parameter values as text
 * @param sqlState "00000" after success, the error's code after failure, and null while it runs
 */
public record QueryRecord(
    Instant startTime,
    long elapsedNanos,
    int processId,
    User user,
    @Nullable String clientHost,
    String workloadGroup,
    String applicationName,
    String text,
    List<@Nullable String> parameters,
    @Nullable String sqlState,
    long loadVersion,
    long rowCount,
    QueryStatistics statistics) {
  public static final String SUCCESS = "00000";
  private static final long SLOW_STATEMENT_NANOS = Duration.ofMillis(250).toNanos();

  /** The errors of a value without single quotes, which no redaction can tell from a name. */
  private static final List<SqlState> UNQUOTED_VALUE_STATES =
      List.of(SqlState.SYNTAX_ERROR, SqlState.UNDEFINED_COLUMN, SqlState.UNDEFINED_TABLE);

  /** Returns whether the times of its stages are worth their space in the log and the history. */
  public boolean isSlow() {
    return elapsedNanos >= SLOW_STATEMENT_NANOS;
  }

  public double getElapsedMillis() {
    return QueryStatistics.toMillis(elapsedNanos);
  }

  /** Returns a record of bounded size, without parameter values. */
  public QueryRecord abbreviate(int maxTextLength) {
    return replaceText(TextTruncation.truncateText(text, maxTextLength, "..."));
  }

  /** Returns a record without literals, comments and parameter values. */
  public QueryRecord redactValues() {
    return replaceText(redactText(text, sqlState));
  }

  static String redactText(String text, @Nullable String sqlState) {
    return UNQUOTED_VALUE_STATES.stream().anyMatch(state -> state.getCode().equals(sqlState))
        ? "?"
        : SqlParser.redactLiterals(text);
  }

  private QueryRecord replaceText(String newText) {
    return new QueryRecord(
        startTime,
        elapsedNanos,
        processId,
        user,
        clientHost,
        workloadGroup,
        applicationName,
        newText,
        List.of(),
        sqlState,
        loadVersion,
        rowCount,
        statistics);
  }
}
