package dev.skipline.core.expression;

import dev.skipline.core.vector.Vector;
import java.util.function.IntFunction;

/** The ascending rows {@code rows[0..count)} of a batch of {@code rowCount} rows. */
record RowSelection(int[] rows, int count, int rowCount) {
  static RowSelection ofAll(int rowCount) {
    int[] rows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
    return new RowSelection(rows, rowCount, rowCount);
  }

  /** Returns one value per selected row. The other rows are not evaluated, so they cannot fail. */
  Vector evaluate(ExpressionEvaluator evaluator, IntFunction<Vector> columns) {
    return evaluator.evaluate(
        count == rowCount ? columns : column -> columns.apply(column).selectRows(rows, count),
        count);
  }

  /** Returns the selected rows whose element of {@code flags} equals {@code expected}. */
  RowSelection filterRows(boolean[] flags, boolean expected) {
    int[] kept = new int[count];
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      kept[keptCount] = rows[i];
      keptCount += flags[i] == expected ? 1 : 0;
    }
    return new RowSelection(kept, keptCount, rowCount);
  }
}
