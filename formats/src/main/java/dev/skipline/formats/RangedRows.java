package dev.skipline.formats;

import java.util.function.Consumer;

/**
 * Rows that are decoded in ranges, so that no column of a range exceeds a byte limit. Metadata does
 * not give the decoded size of dictionary or prefix encoded text, so a range is found by trial.
 */
public interface RangedRows {
  int MAX_RANGE_ROW_COUNT = 2 * InputSplit.TARGET_ROW_COUNT;

  long getRowCount();

  /** Returns a source that throws {@link ColumnLimit.ExceededException} for too many rows. */
  ColumnSource openRange(long firstRow, int rowCount);

  /**
   * Passes consecutive ranges to {@code consumer}, which must have no effect if its source throws.
   */
  default void forEachRange(Consumer<ColumnSource> consumer) {
    forEachRange(MAX_RANGE_ROW_COUNT, consumer);
  }

  /** Does the same with ranges of at most {@code maxRowCount} rows. */
  default void forEachRange(int maxRowCount, Consumer<ColumnSource> consumer) {
    long totalCount = getRowCount();
    int maxCount = maxRowCount;
    for (long firstRow = 0; firstRow < totalCount; ) {
      int count = (int) Math.min(maxCount, totalCount - firstRow);
      try {
        consumer.accept(openRange(firstRow, count));
        firstRow += count;
        maxCount = Math.min(2 * count, maxRowCount);
      } catch (ColumnLimit.ExceededException exceeded) {
        maxCount = exceeded.getFittingRowCount();
      }
    }
  }
}
