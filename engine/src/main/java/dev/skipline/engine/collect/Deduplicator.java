package dev.skipline.engine.collect;

import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/**
 * Removes duplicates from a serialized list in bulk. A long list is radix-partitioned first, so
 * that the hash table stays in the CPU cache.
 */
abstract sealed class Deduplicator permits LongDeduplicator, TextDeduplicator {
  private static final int PARTITION_BYTES = 1 << 17;
  private static final int MAX_PARTITION_BITS = 10;

  final MemoryReservation memory;
  private long[] table = {};

  Deduplicator(MemoryReservation memory) {
    this.memory = memory;
  }

  /** Returns the distinct entries of {@code ranges}, of {@code byteCount} bytes, in a new array. */
  ByteRange removeDuplicates(List<ByteRange> ranges, int byteCount) {
    int bits =
        Math.min(
            MAX_PARTITION_BITS, 32 - Integer.numberOfLeadingZeros(byteCount / PARTITION_BYTES));
    byte[] entries = new byte[byteCount];
    if (bits == 0) {
      ByteRange.copyAll(ranges, entries, 0);
      return new ByteRange(entries, 0, filterEntries(entries, 0, byteCount, 0));
    }
    int[] offsets = new int[1 << bits];
    ranges.forEach(range -> countPartitionBytes(range, bits, offsets));
    Vectors.convertCountsToOffsets(offsets);
    ranges.forEach(range -> scatterEntries(range, bits, offsets, entries));
    int end = 0;
    for (int partition = 0; partition < offsets.length; partition++) {
      end =
          filterEntries(
              entries, partition == 0 ? 0 : offsets[partition - 1], offsets[partition], end);
    }
    return new ByteRange(entries, 0, end);
  }

  abstract void countPartitionBytes(ByteRange range, int bits, int[] byteCounts);

  abstract void scatterEntries(ByteRange range, int bits, int[] offsets, byte[] target);

  /** Moves the distinct entries of {@code [from, to)} down to {@code target}; returns their end. */
  abstract int filterEntries(byte[] entries, int from, int to, int target);

  /** Each collision is a branch miss, so the table is sparse while it fits the cache. */
  static int selectTableBits(int entryCount) {
    return (entryCount < 1 << 14 ? 34 : 33) - Integer.numberOfLeadingZeros(entryCount);
  }

  final long[] clearTable(long length) {
    table = memory.growArray(table, length);
    Arrays.fill(table, 0, (int) length, 0);
    return table;
  }
}
