package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/** Limits on the size of statements, which bound the time and memory spent before execution. */
public final class SqlLimits {
  /** Characters of SQL text in one request. */
  public static final int MAX_LENGTH = 4 << 20;

  /** Tokens in one request. */
  public static final int MAX_TOKENS = 500_000;

  /** Levels of nested expressions, subqueries and joins. */
  public static final int MAX_DEPTH = 300;

  /** Expressions and columns in one statement after CTEs and shorthand forms are expanded. */
  public static final int MAX_EXPANDED_NODES = 1_000_000;

  public static final int MAX_IDENTIFIER_LENGTH = 255;
  public static final int MAX_PARAMETERS = 65_535;

  /** Columns of a table, a select list, GROUP BY or ORDER BY. */
  public static final int MAX_COLUMNS = 1600;

  /** Elements of an array or a series of timestamps that the broker computes. */
  public static final int MAX_COMPUTED_ELEMENTS = 1_000_000;

  /** Columns of an index key or of {@code cluster_by}. */
  public static final int MAX_KEY_COLUMNS = 32;

  public static final int MAX_SETTING_LENGTH = 1024;
  public static final int MAX_COMMENT_LENGTH = 65_536;
  public static final int MAX_JOINED_TABLES = 64;

  private SqlLimits() {}

  public static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw SqlException.of(
          SqlState.STATEMENT_TOO_COMPLEX, "statement nesting exceeds %d levels", MAX_DEPTH);
    }
  }

  /** Throws if {@code count} of {@code unit} exceeds {@code limit}. */
  public static void checkCount(long count, int limit, String unit) {
    if (count > limit) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "limit of %d %s exceeded", limit, unit);
    }
  }
}
