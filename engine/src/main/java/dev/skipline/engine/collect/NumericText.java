package dev.skipline.engine.collect;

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

  /** Writes the string of {@code packed} to the start of {@code target}, and returns its length. */
  static int unpackText(long packed, byte[] target) {
    int length = MAX_LENGTH - Long.numberOfLeadingZeros(packed) / 4;
    for (int i = 0; i < length; i++) {
      target[i] = (byte) (DIGIT_BASE + ((packed >>> (4 * (length - 1 - i))) & 15));
    }
    return length;
  }
}
