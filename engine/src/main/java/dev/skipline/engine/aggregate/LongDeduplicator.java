package dev.skipline.engine.aggregate;

import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;

/**
 * Removes duplicates from ranges of longs without leaving the CPU cache: through a bitmap when the
 * values are dense, and otherwise through a small hash table, after radix partitioning if needed.
 */
final class LongDeduplicator {
  private static final int MAX_HASHED_VALUES = 1 << 14;

  private final MemoryReservation memory;
  private long[] table = {};
  private long[] partitioned = {};

  LongDeduplicator(MemoryReservation memory) {
    this.memory = memory;
  }

  /**
   * Writes the distinct values of {@code values[from..to)} to {@code values} at {@code target},
   * which is at most {@code from}, and returns their end.
   */
  int removeDuplicates(long[] values, int from, int to, int target) {
    if (from == to) {
      return target;
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    long wordCount = ((max - min) >>> 6) + 1;
    if (wordCount <= Math.max(to - from, Math.min(16L * (to - from), 1 << 17))) {
      return filterByBitmap(values, from, to, target, min, (int) wordCount);
    }
    if (to - from <= MAX_HASHED_VALUES) {
      return filterByHash(values, from, to, values, target);
    }
    int[] ends = partitionValues(values, from, to);
    int end = target;
    for (int partition = 0; partition < ends.length; partition++) {
      int start = partition == 0 ? 0 : ends[partition - 1];
      end = filterByHash(partitioned, start, ends[partition], values, end);
    }
    return end;
  }

  private int filterByBitmap(long[] values, int from, int to, int target, long min, int wordCount) {
    long[] bitmap = clearTable(wordCount);
    int end = target;
    for (int i = from; i < to; i++) {
      long value = values[i];
      long bit = value - min;
      long word = bitmap[(int) (bit >>> 6)];
      bitmap[(int) (bit >>> 6)] = word | (1L << bit);
      values[end] = value;
      end += (int) (~word >>> bit) & 1;
    }
    return end;
  }

  private int[] partitionValues(long[] values, int from, int to) {
    int bits = Math.min(9, 33 - Integer.numberOfLeadingZeros((to - from) / MAX_HASHED_VALUES));
    int[] offsets = new int[1 << bits];
    for (int i = from; i < to; i++) {
      offsets[selectPartition(values[i], bits)]++;
    }
    Vectors.convertCountsToOffsets(offsets);
    partitioned = memory.growArray(partitioned, (long) to - from);
    for (int i = from; i < to; i++) {
      partitioned[offsets[selectPartition(values[i], bits)]++] = values[i];
    }
    return offsets;
  }

  private static int selectPartition(long value, int bits) {
    return (int) ((value * 0x9E3779B97F4A7C15L) >>> -bits);
  }

  private int filterByHash(long[] source, int from, int to, long[] output, int target) {
    // Each collision is a branch miss, so the table is sparse while it fits the cache.
    int bits = (to - from <= MAX_HASHED_VALUES ? 34 : 33) - Integer.numberOfLeadingZeros(to - from);
    long[] slots = clearTable(1L << bits);
    int mask = (1 << bits) - 1;
    int end = target;
    boolean containsZero = false;
    for (int i = from; i < to; i++) {
      long value = source[i];
      if (value == 0) {
        containsZero = true;
        continue;
      }
      long product = value * 0xD6E8FEB86659FD93L;
      int slot = selectPartition(product ^ (product >>> 32), bits);
      long entry = slots[slot];
      // The signs are both set only if the entry is neither empty nor the value. Telling those two
      // apart by arithmetic keeps an unpredictable branch out of the loop.
      while (((entry | -entry) & ((entry - value) | (value - entry))) < 0) {
        slot = (slot + 1) & mask;
        entry = slots[slot];
      }
      slots[slot] = value;
      output[end] = value;
      end += (int) (~(entry | -entry) >>> 63);
    }
    if (containsZero) {
      output[end++] = 0;
    }
    return end;
  }

  private long[] clearTable(long length) {
    table = memory.growArray(table, length);
    Arrays.fill(table, 0, (int) length, 0);
    return table;
  }
}
