package dev.skipline.cluster.input;

import java.util.Arrays;
import dev.skipline.storage.io.BitPacker;
import java.util.stream.IntStream;
import dev.skipline.storage.io.LittleEndian;

/**
 * A direct-mapped cache from the short texts of one CSV column to their parsed values. Most columns
 * repeat a few values, and a lookup costs less than a parse, or than a branch on NULL.
 */
final class FieldCache {
  private static final int SLOT_BITS = 8;
  private static final int KEY_BYTES = 2 * Long.BYTES;
  private static final int SLOT_LENGTH = 4;

  /** By text length, the masks of the key's two words. The last byte is left for a tag. */
  private static final long[] KEY_MASKS =
      IntStream.range(0, 2 * (KEY_BYTES + 1))
          .mapToLong(i -> BitPacker.getMask(Byte.SIZE * Math.clamp(i / 2 - i % 2 * 8L, 0, 8 - i % 2)))
          .toArray();

  /** For each slot: the key's two words, the value, and 1 if that is NULL. */
  private final long[] slots = new long[SLOT_LENGTH << SLOT_BITS];

  void clear() {
    Arrays.fill(slots, 0);
  }

  /**
   * Looks up every {@code stride}th field from {@code firstField} for the rows {@code [from, to)}.
   * Lists the rows that were not found in {@code missedRows}, and returns their count.
   */
  int findValues(
      RecordTokenizer fields, int firstField, int stride, int from, int to, long[] words, boolean[] nulls, int[] missedRows) {
    byte[] bytes = fields.getBytes();
    long[] table = slots;
    long missedBits = 0;
    for (int row = from, field = firstField; row < to; row++, field += stride) {
      
      int start = fields.getStart(field);
      long difference = 1;
      if (start <= bytes.length - KEY_BYTES) {
        int length = Math.min(KEY_BYTES, fields.getEnd(field) - start);
        long low = readLowKey(bytes, start, length);
        long high = readHighKey(bytes, start, length, fields.isEscaped(field));
        int slot = findSlot(low, high);
        difference = (table[slot] ^ low) | (table[slot + 1] ^ high);
        words[row] = table[slot + 2];
        nulls[row] = table[slot + 3] != 0;
      }
      missedBits |= ((difference | -difference) >>> 63) << (row - from);
    }
    int missCount = 0;
    for (; missedBits != 0; missedBits &= missedBits - 1) {
      missedRows[missCount++] = from + Long.numberOfTrailingZeros(missedBits);
    }
    return missCount;
  }

  void putValue(RecordTokenizer fields, int field, long word, boolean isNull) {
    byte[] bytes = fields.getBytes();
    int start = fields.getStart(field);
    int length = fields.getEnd(field) - start;
    if (length < KEY_BYTES && start <= bytes.length - KEY_BYTES) {
      long low = readLowKey(bytes, start, length);
      long high = readHighKey(bytes, start, length, fields.isEscaped(field));
      int slot = findSlot(low, high);
      slots[slot] = low;
      slots[slot + 1] = high;
      slots[slot + 2] = word;
      slots[slot + 3] = isNull ? 1 : 0;
    }
  }

  private static long readLowKey(byte[] bytes, int start, int length) {
    return LittleEndian.getLong(bytes, start) & KEY_MASKS[2 * length];
  }

  /** The tag is never 0, so no key matches an empty slot. */
  private static long readHighKey(byte[] bytes, int start, int length, boolean isEscaped) {
    long tag = length + (isEscaped ? 64 : 32);
    return (LittleEndian.getLong(bytes, start + Long.BYTES) & KEY_MASKS[2 * length + 1]) | (tag << 56);
  }

  private static int findSlot(long low, long high) {
    long hash = (low + Long.rotateLeft(high, 29)) * 0x9E3779B97F4A7C15L;
    return SLOT_LENGTH * (int) (hash >>> -SLOT_BITS);
  }
}
