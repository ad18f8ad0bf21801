package dev.skipline.storage.encoding;

import dev.skipline.storage.synopsis.Synopsis;

/** Decides when to abandon building a dictionary because too many values are distinct. */
public final class DistinctLimit {
  /** The number of rows between calls of {@link #isExceeded}. */
  static final int CHECK_INTERVAL = 512;

  private static final int MIN_EVIDENCE = 2048;

  private final int maxDistinctCount;
  private int checkpointValueCount;
  private int checkpointDistinctCount;

  /** Creates the limit for a chunk with {@code valueCount} non-NULL values. */
  public DistinctLimit(int valueCount) {
    maxDistinctCount = Math.max(Synopsis.MAX_SET_SIZE, valueCount / 2);
  }

  /**
   * Returns whether to stop, given {@code distinctCount} among the first {@code valueCount} values.
   */
  boolean isExceeded(int valueCount, int distinctCount) {
    if (valueCount >= Math.max(MIN_EVIDENCE, 2 * checkpointValueCount)) {
      // Uniform draws from maxDistinctCount / 2 values would yield new ones at this rate.
      double maxRate = Math.exp(-(double) (valueCount + checkpointValueCount) / maxDistinctCount);
      double rate =
          (double) (distinctCount - checkpointDistinctCount) / (valueCount - checkpointValueCount);
      if (rate > Math.max(0.5, maxRate)) {
        return true;
      }
      checkpointValueCount = valueCount;
      checkpointDistinctCount = distinctCount;
    }
    return distinctCount > maxDistinctCount;
  }
}
