package dev.skipline.core.type;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/** The ranges of the integer types. */
public final class Integers {
  private Integers() {}

  /** Returns the largest value of {@code kind}; the smallest is its bitwise complement. */
  public static long getMaxValue(TypeKind kind) {
    return switch (kind) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  /** Returns {@code value}, or throws if {@code kind} cannot hold it. */
  public static long checkRange(long value, TypeKind kind) {
    long max = getMaxValue(kind);
    if (value > max || value < ~max) {
      throw createRangeError(kind);
    }
    return value;
  }

  public static SqlException createRangeError(TypeKind kind) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, kind.getSqlName() + " out of range");
  }
}
