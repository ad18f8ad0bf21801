package dev.skipline.engine.collect;

import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.vector.TextHashes;
import dev.skipline.storage.io.LittleEndian;

/**
 * Packs strings such as phone numbers, account numbers and IPv4 addresses into longs: up to 16 of
 * the 15 adjacent characters {@code +,-./0123456789}, as the hexadecimal digits 1 to 15.
 */
public final class NumericText {
  /** No packed string has a digit 0 after another digit. */
  public static final long NOT_NUMERIC = 0x10;

  public static final int MAX_LENGTH = 16;
  private static final int DIGIT_BASE = '+' - 1;
  private static final long LOW_BITS = 0x0101010101010101L;

  private NumericText() {}

  /** Returns the packed form of {@code bytes[start..end)}, or {@link #NOT_NUMERIC}. */
  public static long packText(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length > MAX_LENGTH) {
      return NOT_NUMERIC;
    }
    return length < Long.BYTES
        ? packShortText(bytes, start, end)
        : packDigits(readDigits(bytes, start), readDigits(bytes, end - Long.BYTES), length);
  }

  /**
   * Writes {@link #packText} of each row to {@code packed}, and returns whether all are numeric.
   */
  public static boolean packRows(TextVector text, long[] packed) {
    byte[] bytes = text.bytes();
    int[] starts = text.starts();
    int[] ends = text.ends();
    boolean areNumeric = true;
    for (int row = 0, count = text.size(); row < count; row++) {
      packed[row] = packText(bytes, starts[row], ends[row]);
      areNumeric &= packed[row] != NOT_NUMERIC;
    }
    return areNumeric;
  }

  private static long readDigits(byte[] bytes, int offset) {
    return Long.reverseBytes(LittleEndian.getLong(bytes, offset)) - DIGIT_BASE * LOW_BITS;
  }

  /** Packs the first and the last eight digits, of one byte each, which may overlap. */
  private static long packDigits(long head, long tail, int length) {
    // The lowest invalid byte gets no borrow, and is 0 or above 15.
    if (((head | (head - LOW_BITS) | tail | (tail - LOW_BITS)) & ~(15 * LOW_BITS)) != 0) {
      return NOT_NUMERIC;
    }
    return (Long.compress(head, 15 * LOW_BITS) << (4 * (length - Long.BYTES)))
        | Long.compress(tail, 15 * LOW_BITS);
  }

  private static long packShortText(byte[] bytes, int start, int end) {
    long packed = 0;
    for (int offset = start; offset < end; offset++) {
      int digit = bytes[offset] - DIGIT_BASE;
      if (digit < 1 || digit > 15) {
        return NOT_NUMERIC;
      }
      packed = (packed << 4) | digit;
    }
    return packed;
  }

  public static int getLength(long packed) {
    return MAX_LENGTH - Long.numberOfLeadingZeros(packed) / 4;
  }

  /** Writes the string of {@code packed} to the start of {@code target}, and returns its length. */
  static int unpackText(long packed, byte[] target) {
    return unpackText(packed, target, 0);
  }

  /**
   * Writes the string of {@code packed} at {@code offset}, and returns its end. It overwrites
   * {@link #MAX_LENGTH} bytes.
   */
  public static int unpackText(long packed, byte[] target, int offset) {
    int length = getLength(packed);
    long digits = packed << (4 * (MAX_LENGTH - length));
    LittleEndian.putLong(target, offset, toCharacters(digits >>> Integer.SIZE));
    LittleEndian.putLong(target, offset + Long.BYTES, toCharacters(digits));
    return offset + length;
  }

  /** Returns the {@link TextHashes#hashBytes} of the string of {@code packed}. */
  public static long hashText(long packed) {
    int length = getLength(packed);
    long tail = toCharacters(packed);
    return length < Long.BYTES
        ? TextHashes.hashShortText(tail >>> Byte.SIZE >>> (Byte.SIZE * (7 - length)), length)
        : TextHashes.hashEnds(toCharacters(packed >>> (4 * (length - Long.BYTES))), tail, length);
  }

  /** Returns the characters of the low eight digits, the first one lowest. */
  private static long toCharacters(long digits) {
    return Long.reverseBytes(Long.expand(digits, 15 * LOW_BITS)) + DIGIT_BASE * LOW_BITS;
  }

  /** The inverse of {@link #packRows}, with the ranges in scratch arrays. */
  public static TextVector unpackRows(LongVector packed) {
    int count = packed.size();
    long[] values = packed.values();
    int byteCount = 0;
    for (int row = 0; row < count; row++) {
      byteCount += getLength(values[row]);
    }
    byte[] bytes = new byte[byteCount + MAX_LENGTH];
    int[] starts = ScratchArrays.takeUninitializedInts(count);
    int[] ends = ScratchArrays.takeUninitializedInts(count);
    for (int row = 0, offset = 0; row < count; row++) {
      starts[row] = offset;
      offset = unpackText(values[row], bytes, offset);
      ends[row] = offset;
    }
    return new TextVector(count, bytes, starts, ends, packed.nulls());
  }
}
