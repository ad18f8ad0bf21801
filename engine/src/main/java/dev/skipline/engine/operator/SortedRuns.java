package dev.skipline.engine.operator;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowComparator;
import java.util.Arrays;
import java.util.List;

/**
 * The maximal runs of sorted rows with equal keys: a window's partitions or its peer groups.
 *
 * @param starts the first row of each run, then the row count
 */
@SuppressWarnings("ArrayRecordComponent")
record SortedRuns(int[] runOfRow, int[] starts) {
  static SortedRuns of(Batch sortedRows, List<SortKey> order) {
    boolean[] isFirst = new boolean[sortedRows.rowCount()];
    order.forEach(key -> markChanges(sortedRows.getColumn(key.column()), isFirst));
    int[] runOfRow = new int[isFirst.length];
    int[] starts = new int[isFirst.length + 2];
    int run = 0;
    for (int row = 1; row < isFirst.length; row++) {
      starts[run + 1] = row;
      run += isFirst[row] ? 1 : 0;
      runOfRow[row] = run;
    }
    starts[run + 1] = isFirst.length;
    return new SortedRuns(runOfRow, Arrays.copyOf(starts, run + 2));
  }

  /** Sets the flag of each row whose value is distinct from that of the row before it. */
  static void markChanges(Vector values, boolean[] flags) {
    if (values instanceof LongVector longs && longs.nulls() == null) {
      long[] keys = longs.values();
      for (int row = 1; row < flags.length; row++) {
        flags[row] |= keys[row] != keys[row - 1];
      }
      return;
    }
    SortKey key = new SortKey(0, false, false);
    for (int row = 1; row < flags.length; row++) {
      Cancellation.checkCurrent(row);
      flags[row] =
          flags[row] || RowComparator.compareValues(values, row - 1, values, row, key) != 0;
    }
  }

  int getStart(int row) {
    return starts[runOfRow[row]];
  }

  int getEnd(int row) {
    return starts[runOfRow[row] + 1];
  }

  /** Returns the first row of the run that is {@code offset} runs after that of {@code row}. */
  int findStart(int row, long offset) {
    return starts[Math.clamp(runOfRow[row] + offset, 0, starts.length - 1)];
  }
}
