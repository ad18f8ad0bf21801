package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;

/** Sorts longs of a narrow range in a reused bitmap. A second bitmap marks its nonzero words. */
final class BitmapSorter {
  private static final long MAX_SPAN = 1 << 26;

  /** Fewer values do not repay the allocation of the bitmap. */
  private static final int MIN_FIRST_COUNT = 2048;

  private final MemoryReservation memory;
  private long[] words = {};
  private long[] usedWords = {};
  private long min;
  private long span;

  BitmapSorter(MemoryReservation memory) {
    this.memory = memory;
  }

  /**
   * Prepares for {@code count} values from {@code newMin} to {@code max}, and returns false if they
   * are too sparse.
   */
  boolean beginValues(long count, long newMin, long max) {
    min = newMin;
    span = max - min;
    if (span < 0
        || span > Math.min(MAX_SPAN, count * LongGaps.MAX_MEAN_GAP)
        || (span >> 6 >= words.length && count < MIN_FIRST_COUNT)) {
      return false;
    }
    if (span >> 6 >= words.length) {
      // The margin spares a new bitmap for each slightly wider set.
      words = memory.growArray(words, span / 60 + 1);
      usedWords = memory.growArray(usedWords, words.length / Long.SIZE + 1L);
    }
    return true;
  }

  void addValues(long[] values, int count) {
    for (int i = 0; i < count; i++) {
      int bit = (int) (values[i] - min);
      words[bit >>> 6] |= 1L << bit;
      usedWords[bit >>> 12] |= 1L << (bit >>> 6);
    }
  }

  /** Removes all values, about {@code count}, and returns the distinct ones as {@link LongGaps}. */
  ByteRange drainValues(long count, long[] block) {
    LongGaps gaps = new LongGaps(count, span);
    BitLister lister = new BitLister(block, gaps::appendValues);
    for (int index = 0; index <= span >> 12; index++) {
      for (long used = usedWords[index]; used != 0; used &= used - 1) {
        int word = index * Long.SIZE + Long.numberOfTrailingZeros(used);
        lister.addWord(min + ((long) word << 6), words[word]);
        words[word] = 0;
      }
      usedWords[index] = 0;
    }
    lister.flushValues();
    return gaps.buildSection();
  }
}
