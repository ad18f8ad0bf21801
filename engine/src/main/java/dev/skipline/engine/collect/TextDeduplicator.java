package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.engine.vector.TextHashes;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/**
 * Removes duplicate {@link TextEntries} in bulk. A long list is radix-partitioned first, so that
 * the hash table stays in the CPU cache.
 */
final class TextDeduplicator {
  private static final int PARTITION_BYTES = 1 << 17;
  private static final int MAX_PARTITION_BITS = 10;

  private final MemoryReservation memory;
  private long[] table = {};
  private long[] hashes = {};

  TextDeduplicator(MemoryReservation memory) {
    this.memory = memory;
  }

  /** Returns the distinct entries of {@code ranges}, of {@code byteCount} bytes, in a new array. */
  ByteRange removeDuplicates(List<ByteRange> ranges, int byteCount) {
    int bits =
        Math.min(
            MAX_PARTITION_BITS, 32 - Integer.numberOfLeadingZeros(byteCount / PARTITION_BYTES));
    byte[] entries = bits == 0 ? ByteRange.concatenate(ranges) : new byte[byteCount];
    if (bits == 0) {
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

  private static void countPartitionBytes(ByteRange range, int bits, int[] byteCounts) {
    int offset = range.start();
    while (offset < range.end()) {
      int size = TextEntries.readSize(range.bytes(), offset);
      byteCounts[selectPartition(range.bytes(), offset, size, bits)] += size;
      offset += size;
    }
  }

  private static void scatterEntries(ByteRange range, int bits, int[] offsets, byte[] target) {
    int offset = range.start();
    while (offset < range.end()) {
      int size = TextEntries.readSize(range.bytes(), offset);
      int partition = selectPartition(range.bytes(), offset, size, bits);
      Vectors.copyText(range.bytes(), offset, target, offsets[partition], size);
      offsets[partition] += size;
      offset += size;
    }
  }

  private static int selectPartition(byte[] bytes, int offset, int size, int bits) {
    return (int) TextHashes.hashBytes(bytes, offset, size) & ((1 << bits) - 1);
  }

  /**
   * Moves the distinct entries of {@code [from, to)} down to {@code target}, and returns their end.
   * A slot holds the high half of a hash, then the offset of its entry plus one.
   */
  private int filterEntries(byte[] entries, int from, int to, int target) {
    int count = hashEntries(entries, from, to);
    // Each collision is a branch miss, so the table is sparse while it fits the cache.
    int bits = (count < 1 << 14 ? 34 : 33) - Integer.numberOfLeadingZeros(count);
    table = memory.growArray(table, 1L << bits);
    long[] slots = table;
    Arrays.fill(slots, 0, 1 << bits, 0);
    int offset = from;
    int end = target;
    for (int i = 0; i < count; i++) {
      int size = (int) hashes[i];
      long hash = hashes[i] - size;
      int slot = (int) (hash >>> -bits);
      while (slots[slot] != 0
          && !((slots[slot] ^ hash) >>> 32 == 0
              && Vectors.areBytesEqual(entries, (int) slots[slot] - 1, entries, offset, size))) {
        slot = (slot + 1) & ((1 << bits) - 1);
      }
      if (slots[slot] == 0) {
        slots[slot] = hash + end + 1;
        Vectors.copyText(entries, offset, entries, end, size);
        end += size;
      }
      offset += size;
    }
    return end;
  }

  /** Stores the high half of each entry's hash above its size, and returns the entry count. */
  private int hashEntries(byte[] entries, int from, int to) {
    int count = 0;
    int offset = from;
    while (offset < to) {
      int size = TextEntries.readSize(entries, offset);
      if (count == hashes.length) {
        hashes = memory.growArray(hashes, count + 1L);
      }
      hashes[count++] = (TextHashes.hashBytes(entries, offset, size) & (-1L << 32)) + size;
      offset += size;
    }
    return count;
  }
}
