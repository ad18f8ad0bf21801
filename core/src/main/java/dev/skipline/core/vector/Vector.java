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

  /** Returns {@code count} rows from {@code firstRow} on. */
  default Vector sliceRows(int firstRow, int count) {
    int[] rows = new int[count];
    for (int i = 0; i < count; i++) {
      rows[i] = firstRow + i;
    }
    return selectRows(rows, count);
  }

  /** Returns the approximate size of {@code count} rows if none shared bytes with another. */
  default long estimateCopyBytes(int firstRow, int count) {
    return 9L * count;
  }

  /** Like {@link #estimateBytes}, without the unused part of a buffer that other vectors share. */
  default long estimateOwnBytes() {
    return Math.min(estimateBytes(), estimateCopyBytes(0, size()));
  }

  /** Returns the approximate heap bytes that this vector keeps reachable. */
  long estimateBytes();
}
