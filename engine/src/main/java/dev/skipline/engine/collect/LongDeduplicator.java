package dev.skipline.engine.collect;

import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.storage.io.LittleEndian;

/** Removes duplicate longs. */
final class LongDeduplicator extends Deduplicator {
  LongDeduplicator(MemoryReservation memory) {
    super(memory);
  }

  @Override
  void countPartitionBytes(ByteRange range, int bits, int[] byteCounts) {
    byte[] bytes = range.bytes();
    for (int offset = range.start(), end = range.end(); offset < end; offset += Long.BYTES) {
      byteCounts[hashValue(LittleEndian.getLong(bytes, offset), bits)] += Long.BYTES;
    }
  }

  @Override
  void scatterEntries(ByteRange range, int bits, int[] offsets, byte[] target) {
    byte[] bytes = range.bytes();
    for (int offset = range.start(), end = range.end(); offset < end; offset += Long.BYTES) {
      long value = LittleEndian.getLong(bytes, offset);
      int partition = hashValue(value, bits);
      LittleEndian.putLong(target, offsets[partition], value);
      offsets[partition] += Long.BYTES;
    }
  }

  private static int hashValue(long value, int bits) {
    return (int) ((value * 0x9E3779B97F4A7C15L) >>> -bits);
  }

  @Override
  int filterEntries(byte[] entries, int from, int to, int target) {
    int bits = selectTableBits((to - from) / Long.BYTES);
    long[] slots = clearTable(1L << bits);
    int mask = (1 << bits) - 1;
    int end = target;
    boolean containsZero = false;
    for (int offset = from; offset < to; offset += Long.BYTES) {
      long value = LittleEndian.getLong(entries, offset);
      if (value == 0) {
        containsZero = true;
        continue;
      }
      long product = value * 0xD6E8FEB86659FD93L;
      int slot = hashValue(product ^ (product >>> 32), bits);
      long entry = slots[slot];
      // The signs are both set only if the entry is neither empty nor the value. Telling those two
      // apart by arithmetic keeps an unpredictable branch out of the loop.
      while (((entry | -entry) & ((entry - value) | (value - entry))) < 0) {
        slot = (slot + 1) & mask;
        entry = slots[slot];
      }
      slots[slot] = value;
      LittleEndian.putLong(entries, end, value);
      end += (int) (~(entry | -entry) >>> 63) * Long.BYTES;
    }
    if (containsZero) {
      LittleEndian.putLong(entries, end, 0);
      end += Long.BYTES;
    }
    return end;
  }
}
