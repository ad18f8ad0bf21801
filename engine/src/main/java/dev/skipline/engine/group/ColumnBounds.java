package dev.skipline.engine.group;

import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.vector.LongBounds;
import java.util.Arrays;

/** The least and greatest value so far of each of several columns of longs. */
public final class ColumnBounds {
  private final long[] mins;
  private final long[] maxs;

  public ColumnBounds(int columnCount) {
    mins = new long[columnCount];
    maxs = new long[columnCount];
    Arrays.fill(mins, Long.MAX_VALUE);
    Arrays.fill(maxs, Long.MIN_VALUE);
  }

  /** Extends the bounds to the values of {@code columns} that are not NULL. */
  public void addRows(LongVector[] columns) {
    for (int column = 0; column < columns.length; column++) {
      addValues(column, columns[column]);
    }
  }

  private void addValues(int column, LongVector vector) {
    long[] values = vector.values();
    if (vector.nulls() == null) {
      LongBounds bounds = LongBounds.of(values, vector.size());
      mins[column] = Math.min(mins[column], bounds.min());
      maxs[column] = Math.max(maxs[column], bounds.max());
      return;
    }
    for (int row = 0; row < vector.size(); row++) {
      if (!vector.isNull(row)) {
        mins[column] = Math.min(mins[column], values[row]);
        maxs[column] = Math.max(maxs[column], values[row]);
      }
    }
  }

  int getColumnCount() {
    return mins.length;
  }

  /** Returns 0 for a column without values. */
  long getMin(int column) {
    return mins[column] > maxs[column] ? 0 : mins[column];
  }

  /** Returns the unsigned difference of the bounds. */
  long getRange(int column) {
    return mins[column] > maxs[column] ? 0 : maxs[column] - mins[column];
  }
}
