package dev.skipline.engine.histogram;

/** Predicts from other groups of a similar size whether compacting a histogram is worthwhile. */
final class CompactionHistory {
  private static final int MIN_SAMPLE_ENTRIES = 4096;

  /** Entries before and after compaction, indexed by the bit length of the count before. */
  private final long[] inputCounts = new long[Long.SIZE];

  private final long[] outputCounts = new long[Long.SIZE];

  void addCompaction(long inputCount, long outputCount) {
    inputCounts[computeSizeClass(inputCount)] += inputCount;
    outputCounts[computeSizeClass(inputCount)] += outputCount;
  }

  /** Whether compacting {@code entryCount} entries may remove at least half of them. */
  boolean expectsGain(long entryCount) {
    int sizeClass = computeSizeClass(entryCount);
    return inputCounts[sizeClass] < MIN_SAMPLE_ENTRIES
        || 2 * outputCounts[sizeClass] <= inputCounts[sizeClass];
  }

  private static int computeSizeClass(long entryCount) {
    return Long.SIZE - Long.numberOfLeadingZeros(entryCount);
  }
}
