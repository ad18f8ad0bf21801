package dev.skipline.engine.collect;

import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.storage.io.LittleEndian;
import java.util.List;

/** Removes duplicate longs, through a bitmap when their range is small enough. */
final class LongDeduplicator extends Deduplicator {
  LongDeduplicator(MemoryReservation memory) {
    super(memory);
  }

  @Override
  ByteRange removeDuplicates(List<ByteRange> ranges, int byteCount) {
    long maxWordCount = Math.max(byteCount / Long.BYTES, Math.min(byteCount, 1 << 17));
    long[] bounds = {Long.MAX_VALUE, Long.MIN_VALUE};
    for (ByteRange range : ranges) {
      widenBounds(range, bounds);
      if ((bounds[1] - bounds[0]) >>> 6 >= maxWordCount) {
        return super.removeDuplicates(ranges, byteCount);
      }
    }
    int wordCount = (int) ((bounds[1] - bounds[0]) >>> 6) + 1;
    long[] bitmap = clearTable(wordCount);
    ranges.forEach(range -> setBits(range, bounds[0], bitmap));
    return listBits(bitmap, wordCount, bounds[0]);
  }

  private static void widenBounds(ByteRange range, long[] bounds) {
    long min = bounds[0];
    long max = bounds[1];
    for (int offset = range.start(); offset < range.end(); offset += Long.BYTES) {
      long value = LittleEndian.getLong(range.bytes(), offset);
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    bounds[0] = min;
    bounds[1] = max;
  }

  private static void setBits(ByteRange range, long min, long[] bitmap) {
    byte[] bytes = range.bytes();
    for (int offset = range.start(), end = range.end(); offset < end; offset += Long.BYTES) {
      long bit = LittleEndian.getLong(bytes, offset) - min;
      bitmap[(int) (bit >>> 6)] |= 1L << bit;
    }
  }

  private static ByteRange listBits(long[] bitmap, int wordCount, long min) {
    int count = 0;
    for (int word = 0; word < wordCount; word++) {
      count += Long.bitCount(bitmap[word]);
    }
    byte[] entries = new byte[count * Long.BYTES];
    int offset = 0;
    for (int word = 0; word < wordCount; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1, offset += Long.BYTES) {
        LittleEndian.putLong(entries, offset, min + 64L * word + Long.numberOfTrailingZeros(bits));
      }
    }
    return new ByteRange(entries, 0, offset);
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
