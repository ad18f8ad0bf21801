package dev.skipline.sql;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/** Errors that several stages of SQL processing report. */
public final class SqlErrors {
  private SqlErrors() {}

  public static SqlException createUnsupportedError(String feature) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  public static SqlException createUndefinedRelationError(Object name) {
    return SqlException.of(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist", name);
  }
}
