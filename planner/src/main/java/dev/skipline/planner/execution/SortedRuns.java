package dev.skipline.planner.execution;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowComparator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * The maximal runs of sorted rows with equal keys: a window's partitions or its peer groups.
 *
 * @param starts the first row of each run, then the row count
 */
record SortedRuns(int[] runOfRow, int[] starts) {
  static SortedRuns of(Batch sortedKeys, List<SortKey> order) {
    int[] runOfRow = new int[sortedKeys.rowCount()];
    IntArrayList starts = new IntArrayList();
    for (int row = 0; row < runOfRow.length; row++) {
      if (row == 0 || RowComparator.compareRows(sortedKeys, row - 1, sortedKeys, row, order) != 0) {
        starts.add(row);
      }
      runOfRow[row] = starts.size() - 1;
    }
    starts.add(runOfRow.length);
    return new SortedRuns(runOfRow, starts.toIntArray());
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
