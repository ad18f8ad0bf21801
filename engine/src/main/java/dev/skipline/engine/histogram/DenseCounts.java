package dev.skipline.engine.histogram;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.engine.vector.LongBounds;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A counter for each group and each integer of a <i>window</i>, in front of the groups' histograms.
 * The window begins near the least value, since measures mostly have a long upper tail. It widens
 * with the number of rows, which must repay the pass over all counters.
 */
final class DenseCounts {
  /** The counters stay in the L2 cache. */
  private static final int MAX_COUNTER_COUNT = 1 << 17;

  private static final int MAX_COUNTERS_PER_ROW = 4;
  private static final int FIRST_WINDOW_ROWS = 2048;
  private static final int ROW_GROWTH_PER_WINDOW = 8;

  /** No counter overflows within so many rows. */
  private static final long MAX_WINDOW_ROWS = 1 << 29;

  private final MemoryReservation memory;
  private final IntFunction<Histogram> histograms;
  private int[] counters = {};
  private int[] missedRows = {};
  private long base;
  private int windowBits;

  /** The groups that have counters; 0 without a window. */
  private int countedGroupCount;

  private long totalRowCount;
  private long nextWindowRowCount = FIRST_WINDOW_ROWS;

  DenseCounts(MemoryReservation memory, IntFunction<Histogram> histograms) {
    this.memory = memory;
    this.histograms = histograms;
  }

  /** Adds the rows that are not NULL, or returns false and adds none. */
  boolean addValues(
      int[] groupIds, long[] values, boolean @Nullable [] nulls, int rowCount, int groupCount) {
    totalRowCount += rowCount;
    if (totalRowCount >= nextWindowRowCount && rowCount > 0) {
      flushCounts();
      chooseWindow(LongBounds.of(values, rowCount), groupCount);
    }
    if (countedGroupCount == 0) {
      return false;
    }
    missedRows = memory.growArray(missedRows, rowCount);
    int missCount = countRows(groupIds, values, nulls, rowCount);
    for (int i = 0; i < missCount; i++) {
      histograms.apply(groupIds[missedRows[i]]).addValue(values[missedRows[i]], 1);
    }
    if (2 * missCount > rowCount && rowCount >= Long.SIZE) {
      flushCounts();
    }
    return true;
  }

  /** Lists the rows that have no counter in {@link #missedRows}, and returns their number. */
  private int countRows(int[] groupIds, long[] values, boolean @Nullable [] nulls, int rowCount) {
    int[] counts = counters;
    int[] missed = missedRows;
    long first = base;
    int bits = windowBits;
    int endGroup = countedGroupCount;
    int missCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      long offset = values[row] - first;
      if (offset >>> bits == 0 && groupIds[row] < endGroup) {
        counts[groupIds[row] << bits | (int) offset]++;
      } else {
        missed[missCount++] = row;
      }
    }
    return missCount;
  }

  private void chooseWindow(LongBounds sample, int groupCount) {
    nextWindowRowCount =
        totalRowCount + Math.min(MAX_WINDOW_ROWS, (ROW_GROWTH_PER_WINDOW - 1) * totalRowCount);
    // Some further groups may appear.
    int groupCapacity = groupCount + groupCount / 4;
    long maxLength =
        Math.min(MAX_COUNTER_COUNT, MAX_COUNTERS_PER_ROW * totalRowCount) / groupCapacity;
    long span = sample.max() - sample.min();
    if (maxLength < 2 || span < 0 || span / Long.SIZE > maxLength) {
      return;
    }
    windowBits = Long.numberOfTrailingZeros(Long.highestOneBit(Math.min(maxLength, 3 * span + 2)));
    base = sample.min() - (1L << windowBits) / 16;
    counters = memory.growArray(counters, (long) groupCapacity << windowBits);
    countedGroupCount = groupCapacity;
  }

  /** Moves the counts to the histograms, and ends the window. */
  void flushCounts() {
    for (int index = 0, end = countedGroupCount << windowBits; index < end; index++) {
      if (counters[index] != 0) {
        histograms
            .apply(index >>> windowBits)
            .addValue(base + (index & ((1 << windowBits) - 1)), counters[index]);
        counters[index] = 0;
      }
    }
    countedGroupCount = 0;
  }
}
