package dev.skipline.broker.statement;

import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlStatement;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One parsed statement. It is immutable and may be executed any number of times.
 *
 * @param text the SQL, with any password redacted
 * @param parameterCount the greatest parameter number in it
 */
public record ParsedStatement(
    String text, SqlStatement statement, int parameterCount, boolean hasRepeatedParameter) {
  /** The tokens and nodes that one space or punctuation mark stands for. */
  private static final int BYTES_PER_SEPARATOR = 200;

  /** The savepoint statements that a driver puts before its user's statement. */
  private static final Pattern SAVEPOINT_PREFIX =
      Pattern.compile("(?i)(?:\\s*+(?:SAVEPOINT|RELEASE(?: SAVEPOINT)?) \\w++\\s*+;){0,4}");

  private static final Pattern ODBC_SAVEPOINT = Pattern.compile("(?i)\\b_(?:EXEC|per_query)_SVP_");

  /**
   * Returns whether {@code text} names a savepoint of psqlODBC. If such a savepoint is not set,
   * that driver rolls back, begins another transaction and reports the failure of only one
   * statement.
   */
  public static boolean hasOdbcSavepoint(String text) {
    return ODBC_SAVEPOINT.matcher(text).find();
  }

  /** Returns the length of the SAVEPOINT and RELEASE statements at the start of {@code sql}. */
  public static int findSavepointPrefixLength(String sql) {
    Matcher prefix = SAVEPOINT_PREFIX.matcher(sql);
    return prefix.lookingAt() ? prefix.end() : 0;
  }

  /** Whether it is a COPY or INSERT, which uses up the session's load settings. */
  public boolean addsRows() {
    return statement instanceof SqlStatement.CopyFrom || statement instanceof SqlStatement.Insert;
  }

  /** Returns the approximate heap bytes that parsing {@code sql} needs, and its result retains. */
  public static long estimateBytes(String sql) {
    int separatorCount = 1;
    for (int index = 0; index < sql.length(); index++) {
      char character = sql.charAt(index);
      boolean isSeparator =
          character <= ' '
              ? index > 0 && sql.charAt(index - 1) > ' '
              : character < '0' || (character > '9' && character < 'A');
      separatorCount += isSeparator ? 1 : 0;
    }
    return 4L * sql.length()
        + (long) BYTES_PER_SEPARATOR * Math.min(separatorCount, SqlLimits.MAX_TOKENS / 2);
  }
}
