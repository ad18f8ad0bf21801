package dev.skipline.engine.collect;

import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;

/** Removes duplicate {@link TextEntries}. */
final class TextDeduplicator extends Deduplicator {
  private long[] hashes = {};

  TextDeduplicator(MemoryReservation memory) {
    super(memory);
  }

  @Override
  void countPartitionBytes(ByteRange range, int bits, int[] byteCounts) {
    int offset = range.start();
    while (offset < range.end()) {
      int size = TextEntries.readSize(range.bytes(), offset);
      byteCounts[selectPartition(range.bytes(), offset, size, bits)] += size;
      offset += size;
    }
  }

  @Override
  void scatterEntries(ByteRange range, int bits, int[] offsets, byte[] target) {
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
    return (int) KeyHashes.hashBytes(bytes, offset, size) & ((1 << bits) - 1);
  }

  /** A slot holds the high half of a hash, then the offset of its entry plus one. */
  @Override
  int filterEntries(byte[] entries, int from, int to, int target) {
    int count = hashEntries(entries, from, to);
    int bits = selectTableBits(count);
    long[] slots = clearTable(1L << bits);
    int offset = from;
    int end = target;
    for (int i = 0; i < count; i++) {
      int size = (int) hashes[i];
      long hash = hashes[i] - size;
      int slot = (int) (hash >>> -bits);
      while (slots[slot] != 0
          && !((slots[slot] ^ hash) >>> 32 == 0
              && areEqual(entries, (int) slots[slot] - 1, offset, size))) {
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

  private static boolean areEqual(byte[] entries, int earlier, int later, int size) {
    return Arrays.equals(entries, earlier, earlier + size, entries, later, later + size);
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
      hashes[count++] = (KeyHashes.hashBytes(entries, offset, size) & (-1L << 32)) + size;
      offset += size;
    }
    return count;
  }
}
