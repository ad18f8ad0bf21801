package dev.skipline.core.join;

import static dev.skipline.core.join.CodeArray.clampOffset;

import dev.skipline.core.vector.Vector;

/** The indexes of sort keys. Their loops do not branch on whether a value matches. */
abstract sealed class NumberKeyIndex extends KeyIndex {
  static NumberKeyIndex create(long[] keys, int keyCount) {
    long span = keyCount == 0 ? -1 : keys[keyCount - 1] - keys[0];
    if (span == keyCount - 1L) {
      return new Consecutive(keyCount == 0 ? 0 : keys[0], keyCount);
    }
    return JoinPolicy.prefersBitmap(span, keyCount)
        ? new Bitmap(keys, keyCount, (int) span + 1)
        : new Hashed(keys, keyCount);
  }

  private static final class Consecutive extends NumberKeyIndex {
    private final long first;
    private final int keyCount;

    Consecutive(long first, int keyCount) {
      this.first = first;
      this.keyCount = keyCount;
    }

    @Override
    void probeValues(Vector values, int[] positions) {
      long[] input = getSortKeys(values);
      for (int row = 0, rowCount = values.size(); row < rowCount; row++) {
        int offset = clampOffset(input[row], first, keyCount);
        positions[row] = (offset + 1) & ((offset - keyCount) >> 31);
      }
    }

    @Override
    public long estimateBytes() {
      return 0;
    }
  }

  /** A bit per value of the range, and the number of keys before each word. */
  private static final class Bitmap extends NumberKeyIndex {
    private final long first;
    private final int bitCount;
    private final int[] words;
    private final int[] ranks;

    Bitmap(long[] keys, int keyCount, int bitCount) {
      first = keys[0];
      this.bitCount = bitCount;
      // Bit number bitCount is clear, and stands for all values outside the range.
      words = new int[bitCount / Integer.SIZE + 1];
      ranks = new int[words.length];
      for (int index = 0; index < keyCount; index++) {
        int offset = (int) (keys[index] - first);
        words[offset >>> 5] |= 1 << offset;
      }
      for (int word = 1; word < words.length; word++) {
        ranks[word] = ranks[word - 1] + Integer.bitCount(words[word - 1]);
      }
    }

    @Override
    void probeValues(Vector values, int[] positions) {
      long[] input = getSortKeys(values);
      for (int row = 0, rowCount = values.size(); row < rowCount; row++) {
        int offset = clampOffset(input[row], first, bitCount);
        int lowerBits = words[offset >>> 5] << ~offset;
        positions[row] = (ranks[offset >>> 5] + Integer.bitCount(lowerBits)) & (lowerBits >> 31);
      }
    }

    @Override
    public void findMembers(Vector values, boolean[] flags) {
      new CodeArray(words).findFlags(getSortKeys(values), values.size(), first, flags);
    }

    @Override
    public long estimateBytes() {
      return 8L * words.length;
    }
  }

  /** Linear probing behind a filter of 16 to 32 bits a key, which rejects most absent values. */
  private static final class Hashed extends NumberKeyIndex {
    private static final int FILTER_BITS_PER_SLOT_LOG2 = 3;

    private final long[] keys;
    private final int[] slots;
    private final long[] filter;
    private final int shift;

    Hashed(long[] keys, int keyCount) {
      this.keys = keys;
      slots = new int[countSlots(keyCount)];
      filter = new long[(slots.length << FILTER_BITS_PER_SLOT_LOG2) / Long.SIZE];
      shift = Long.SIZE - Integer.numberOfTrailingZeros(slots.length) - FILTER_BITS_PER_SLOT_LOG2;
      for (int index = 0; index < keyCount; index++) {
        int bit = hashKey(keys[index]);
        filter[bit >>> 6] |= 1L << bit;
        int slot = bit >>> FILTER_BITS_PER_SLOT_LOG2;
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = index + 1;
      }
    }

    private int hashKey(long key) {
      long product = key * 0x9E3779B97F4A7C15L;
      return (int) (((product ^ (product >>> 32)) * 0xD6E8FEB86659FD93L) >>> shift);
    }

    @Override
    void probeValues(Vector values, int[] positions) {
      long[] input = getSortKeys(values);
      int[] candidates = new int[values.size()];
      int candidateCount = 0;
      for (int row = 0; row < candidates.length; row++) {
        int bit = hashKey(input[row]);
        positions[row] = 0;
        candidates[candidateCount] = row;
        candidateCount += (int) (filter[bit >>> 6] >>> bit) & 1;
      }
      // A pass of its own lets the cache misses of many rows overlap.
      for (int index = 0; index < candidateCount; index++) {
        int row = candidates[index];
        positions[row] = slots[hashKey(input[row]) >>> FILTER_BITS_PER_SLOT_LOG2];
      }
      for (int index = 0; index < candidateCount; index++) {
        int row = candidates[index];
        if (positions[row] != 0 && keys[positions[row] - 1] != input[row]) {
          positions[row] = findPosition(input[row]);
        }
      }
    }

    private int findPosition(long key) {
      int slot = hashKey(key) >>> FILTER_BITS_PER_SLOT_LOG2;
      while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
        slot = (slot + 1) & (slots.length - 1);
      }
      return slots[slot];
    }

    @Override
    public long estimateBytes() {
      return 5L * slots.length;
    }
  }
}
