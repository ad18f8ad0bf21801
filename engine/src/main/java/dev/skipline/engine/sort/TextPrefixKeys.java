package dev.skipline.engine.sort;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.LittleEndian;

/**
 * Sort keys made of the leading bits in which strings differ. Digits and fixed prefixes have few
 * such bits, so a phone number fits whole.
 *
 * @param keys not negative, and in the order of their strings unless they are equal
 * @param isExact whether equal keys stand for equal strings
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record TextPrefixKeys(long[] keys, boolean isExact) {
  private static final int MAX_WORD_COUNT = 4;
  private static final int MAX_KEY_BITS = Long.SIZE - 1;

  static TextPrefixKeys computeKeys(TextVector text) {
    int minLength = Integer.MAX_VALUE;
    int maxLength = 0;
    for (int row = 0; row < text.size(); row++) {
      minLength = Math.min(minLength, text.getLength(row));
      maxLength = Math.max(maxLength, text.getLength(row));
    }
    long[] keys = new long[text.size()];
    int freeBitCount = MAX_KEY_BITS;
    for (int offset = 0; offset < maxLength; offset += Long.BYTES) {
      if (freeBitCount == 0 || offset == MAX_WORD_COUNT * Long.BYTES) {
        return new TextPrefixKeys(keys, false);
      }
      long changingBits = findChangingBits(text, offset);
      long mask = changingBits;
      while (Long.bitCount(mask) > freeBitCount) {
        mask &= mask - 1;
      }
      int bitCount = Long.bitCount(mask);
      for (int row = 0; bitCount > 0 && row < keys.length; row++) {
        keys[row] = (keys[row] << bitCount) | Long.compress(readWord(text, row, offset), mask);
      }
      if (mask != changingBits) {
        return new TextPrefixKeys(keys, false);
      }
      freeBitCount -= bitCount;
    }
    // The length tells padding from zero bytes.
    int lengthBitCount =
        minLength >= maxLength ? 0 : Integer.SIZE - Integer.numberOfLeadingZeros(maxLength);
    if (lengthBitCount > freeBitCount) {
      return new TextPrefixKeys(keys, false);
    }
    for (int row = 0; lengthBitCount > 0 && row < keys.length; row++) {
      keys[row] = (keys[row] << lengthBitCount) | text.getLength(row);
    }
    return new TextPrefixKeys(keys, true);
  }

  private static long findChangingBits(TextVector text, int offset) {
    long anyBits = 0;
    long commonBits = -1;
    for (int row = 0; row < text.size(); row++) {
      long word = readWord(text, row, offset);
      anyBits |= word;
      commonBits &= word;
    }
    return anyBits & ~commonBits;
  }

  /** Returns eight bytes from {@code offset} in big-endian order, padded with zeros. */
  static long readWord(TextVector text, int row, int offset) {
    int end = text.ends()[row];
    return Long.reverseBytes(
        LittleEndian.getPrefix(text.bytes(), Math.min(text.starts()[row] + offset, end), end));
  }
}
