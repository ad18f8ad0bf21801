package dev.skipline.engine.histogram;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions about a histogram without sorting it. The range of its values is divided into
 * equal buckets, and the entries of the buckets that matter become smaller histograms.
 */
final class HistogramSearch {
  private static final int MAX_BUCKET_BITS = 11;

  /** Bounds the buffers of a split that keeps every bucket. */
  private static final int MAX_SPLIT_BITS = 6;

  /** Up to this many values are copied to an array and selected there instead. */
  private static final int MAX_COPIED_VALUES = 4096;

  private final Histogram histogram;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;
  private long valueCount;

  HistogramSearch(Histogram histogram) {
    this.histogram = histogram;
    histogram.readEntries(this::addToSummary);
  }

  private void addToSummary(long[] values, long @Nullable [] counts, int entryCount) {
    long least = min;
    long greatest = max;
    for (int i = 0; i < entryCount; i++) {
      least = Math.min(least, values[i]);
      greatest = Math.max(greatest, values[i]);
    }
    min = least;
    max = greatest;
    valueCount += entryCount;
    for (int i = 0; counts != null && i < entryCount; i++) {
      valueCount += counts[i] - 1;
    }
  }

  long countValues() {
    return valueCount;
  }

  /** Returns the values at the ascending, zero-based {@code ranks}. */
  long[] selectRanks(long[] ranks) {
    long[] results = new long[ranks.length];
    if (min == max) {
      Arrays.fill(results, min);
    } else if (valueCount <= MAX_COPIED_VALUES) {
      long[] values = copyValues();
      Quickselect.selectRanks(values, ranks);
      Arrays.setAll(results, i -> values[(int) ranks[i]]);
    } else {
      selectByBucket(ranks, results);
    }
    return results;
  }

  private long[] copyValues() {
    long[] copy = new long[(int) valueCount];
    int[] size = {0};
    histogram.readEntries((values, counts, entryCount) -> {
      if (counts == null) {
        System.arraycopy(values, 0, copy, size[0], entryCount);
        size[0] += entryCount;
      }
      for (int i = 0; counts != null && i < entryCount; i++) {
        Arrays.fill(copy, size[0], size[0] + (int) counts[i], values[i]);
        size[0] += (int) counts[i];
      }
    });
    return copy;
  }

  private void selectByBucket(long[] ranks, long[] results) {
    int bucketBits =
        Math.min(MAX_BUCKET_BITS, Long.SIZE - Long.numberOfLeadingZeros(histogram.countEntries()));
    int shift = computeShift(bucketBits);
    // The rank of each bucket's first value, and then the value count.
    long[] firstRanks = new long[(1 << bucketBits) + 1];
    histogram.readEntries((values, counts, entryCount) -> {
      for (int i = 0; i < entryCount; i++) {
        firstRanks[(int) ((values[i] - min) >>> shift) + 1] += counts == null ? 1 : counts[i];
      }
    });
    boolean[] isSelected = new boolean[1 << bucketBits];
    int[] bucketsByRank = new int[ranks.length];
    for (int bucket = 0, index = 0; index < ranks.length; bucket++) {
      firstRanks[bucket + 1] += firstRanks[bucket];
      for (; index < ranks.length && ranks[index] < firstRanks[bucket + 1]; index++) {
        bucketsByRank[index] = bucket;
        isSelected[bucket] = true;
      }
    }
    @Nullable Histogram[] buckets = splitEntries(shift, isSelected);
    for (int from = 0, to = 0; from < ranks.length; from = to) {
      int bucket = bucketsByRank[from];
      while (to < ranks.length && bucketsByRank[to] == bucket) {
        to++;
      }
      Histogram entries = requireNonNull(buckets[bucket]);
      long[] localRanks =
          Arrays.stream(ranks, from, to).map(rank -> rank - firstRanks[bucket]).toArray();
      System.arraycopy(
          new HistogramSearch(entries).selectRanks(localRanks), 0, results, from, to - from);
      entries.releaseMemory();
    }
  }

  /** Returns the right shift that maps {@code value - min} to {@code bucketBits} bits. */
  private int computeShift(int bucketBits) {
    return Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(max - min) - bucketBits);
  }

  /** Returns the entries of each selected bucket. They are not compacted while they are added. */
  private @Nullable Histogram[] splitEntries(int shift, boolean[] isSelected) {
    @Nullable Histogram[] buckets = new Histogram[isSelected.length];
    Arrays.setAll(buckets, bucket -> isSelected[bucket] ? histogram.createBucket() : null);
    histogram.readEntries((values, counts, entryCount) -> {
      for (int i = 0; i < entryCount; i++) {
        Histogram bucket = buckets[(int) ((values[i] - min) >>> shift)];
        if (bucket != null) {
          bucket.addValue(values[i], counts == null ? 1 : counts[i]);
        }
      }
    });
    return buckets;
  }

  /** Passes each distinct value of {@code histogram} once, with its total count, in any order. */
  static void readDistinctEntries(Histogram histogram, EntryConsumer consumer) {
    if (histogram.tryCompact()) {
      histogram.readEntries(consumer);
      return;
    }
    HistogramSearch search = new HistogramSearch(histogram);
    boolean[] isSelected = new boolean[1 << MAX_SPLIT_BITS];
    Arrays.fill(isSelected, true);
    for (Histogram bucket : search.splitEntries(search.computeShift(MAX_SPLIT_BITS), isSelected)) {
      readDistinctEntries(requireNonNull(bucket), consumer);
      bucket.releaseMemory();
    }
  }
}
