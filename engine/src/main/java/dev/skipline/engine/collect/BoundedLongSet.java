package dev.skipline.engine.collect;

import java.util.function.ObjIntConsumer;

/** A set of the longs within a range. A <i>word index</i> is a value divided by 64. */
sealed interface BoundedLongSet permits LongBitmap, LongBlocks {
  /**
   * A range has a margin of this fraction on each side, so it includes the margins of any smaller.
   */
  int MARGIN_DIVISOR = 32;

  boolean coversWords(long first, long wordCount);

  /** Extends the range to the given words, which include those of all earlier calls. */
  void growRange(long first, long wordCount);

  /** Frees all memory. The set may not be used afterwards. */
  void releaseMemory();

  /** Returns how many values one call of {@link #addValues} needs to repay its cache misses. */
  int getMinBatchSize();

  /** Adds values from index {@code from} until one is outside the range, and returns its index. */
  int addValues(long[] values, int from, int to);

  /** Adds {@code values[0..count)}, which ascend and are within the range. */
  default void addAscending(long[] values, int count) {
    addValues(values, 0, count);
  }

  /** Adds a {@link LongSection#BITMAP} within the range. */
  void addSection(ByteRange section);

  long countValues();

  /** Returns an upper bound of {@link #countValues} that is cheaper to compute. */
  default long estimateValueCount() {
    return countValues();
  }

  /** Passes the values in ascending order, in arrays with their count. */
  void readValues(ObjIntConsumer<long[]> consumer);

  /** Returns the values, at least one, as gaps or as a bitmap. */
  ByteRange serialize();
}
