package dev.skipline.engine.plan;

import org.jspecify.annotations.Nullable;

/**
 * Buckets of group bounds for ranges of an integer key by which rows are sorted. From each chunk, a
 * bucket gets only its heaviest group. Bucket {@code b} is of range {@code b % countRanges()}, and
 * the periods of a time series take the sets of ranges in turn. Rows with NULL or a value outside
 * all ranges have no bound.
 *
 * @param rangeBits a range has 2 to the power of this many values
 * @param timeKeyIndex that of a further key that is a timestamp, or null
 * @param periodMicros the length of a period of that key
 * @param heavyShare the share of runs, at most, that is expected to hold the first groups
 */
public record RunBuckets(
    int keyIndex,
    long minValue,
    long maxValue,
    int rangeBits,
    @Nullable Integer timeKeyIndex,
    long periodMicros,
    double heavyShare) {
  /** The protocol version from which every node computes them. */
  public static final int FEATURE_LEVEL = 5;

  public int countRanges() {
    return findRange(maxValue) + 1;
  }

  public int findRange(long value) {
    return (int) ((value - minValue) >> rangeBits);
  }
}
