package dev.skipline.core.expression;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;
import java.util.function.IntFunction;

/** The ascending rows {@code rows[0..count)} of a batch of {@code rowCount} rows. */
record BatchRows(int[] rows, int count, int rowCount) {
  static BatchRows ofAll(int rowCount) {
    int[] rows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
    return new BatchRows(rows, rowCount, rowCount);
  }

  /** Returns one value per selected row. The other rows are not evaluated, so they cannot fail. */
  Vector evaluate(ExpressionEvaluator evaluator, IntFunction<Vector> columns) {
    Cancellation.checkCurrent();
    return evaluator.evaluate(
        count == rowCount ? columns : column -> columns.apply(column).selectRows(rows, count),
        count);
  }

  /** Returns this selection with no unused elements in its array. */
  BatchRows trimArray() {
    return new BatchRows(Arrays.copyOf(rows, count), count, rowCount);
  }

  /** Returns the selected rows whose element of {@code flags} equals {@code expected}. */
  BatchRows filterRows(boolean[] flags, boolean expected) {
    int[] kept = new int[count];
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      kept[keptCount] = rows[i];
      keptCount += flags[i] == expected ? 1 : 0;
    }
    return new BatchRows(kept, keptCount, rowCount);
  }
}
