package dev.skipline.core.vector;

import org.jspecify.annotations.Nullable;

/**
 * The values of one column for a run of rows. Arrays may be longer than {@link #size}. A vector is
 * not modified after it has been handed to other code. The value in a NULL row is unspecified but
 * safe to read.
 */
public sealed interface Vector permits LongVector, DoubleVector, TextVector, ObjectVector {
  int size();

  /** Returns a flag per row, or null when no row is NULL. */
  boolean @Nullable [] nulls();

  default boolean isNull(int row) {
    boolean[] nulls = nulls();
    return nulls != null && nulls[row];
  }

  /** Returns the boxed value, as {@link dev.skipline.core.type.Representation} defines it. */
  @Nullable Object getValue(int row);

  /** Returns the rows {@code rows[0..count)}, which may repeat and be in any order. */
  Vector selectRows(int[] rows, int count);

  /** Returns the approximate heap bytes that this vector keeps reachable. */
  long estimateBytes();
}
