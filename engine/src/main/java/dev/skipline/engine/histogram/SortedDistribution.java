package dev.skipline.engine.histogram;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/** The distribution of values of any type, found by sorting them. */
public final class SortedDistribution implements Distribution {
  public static final int BYTES_PER_ROW = RowSorter.BYTES_PER_ROW + Long.BYTES;

  private final Vector values;
  private final int[] sortedRows;

  /** The rank of each sorted row's first occurrence, and then the value count. */
  private final long[] firstRanks;

  /** {@code countsByRow} returns the occurrences of a row of {@code values}, at least 1. */
  public SortedDistribution(Vector values, IntToLongFunction countsByRow) {
    this.values = values;
    sortedRows =
        RowSorter.sortRows(
            new Batch(values.size(), List.of(values)), List.of(new SortKey(0, false, false)));
    firstRanks = new long[values.size() - Vectors.countNulls(values) + 1];
    for (int i = 1; i < firstRanks.length; i++) {
      firstRanks[i] = firstRanks[i - 1] + countsByRow.applyAsLong(sortedRows[i - 1]);
    }
  }

  @Override
  public long countValues() {
    return firstRanks[firstRanks.length - 1];
  }

  @Override
  public Vector selectRanks(long[] ranks) {
    int[] rows = new int[ranks.length];
    for (int i = 0; i < rows.length; i++) {
      int index = Arrays.binarySearch(firstRanks, ranks[i]);
      rows[i] = sortedRows[index >= 0 ? index : -index - 2];
    }
    return values.selectRows(rows, rows.length);
  }

  @Override
  public Object findMode(boolean descending) {
    int modeRow = -1;
    long modeCount = 0;
    int rowCount = firstRanks.length - 1;
    for (int from = 0, to = 0; from < rowCount; from = to) {
      while (to < rowCount
          && ValueOrder.compareRows(values, sortedRows[from], values, sortedRows[to]) == 0) {
        to++;
      }
      long count = firstRanks[to] - firstRanks[from];
      if (count > modeCount || (descending && count == modeCount)) {
        modeRow = sortedRows[from];
        modeCount = count;
      }
    }
    return requireNonNull(values.getValue(modeRow));
  }
}
