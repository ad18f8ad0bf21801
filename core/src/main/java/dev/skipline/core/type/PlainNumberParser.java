package dev.skipline.core.type;

import static dev.skipline.core.type.ByteWords.HIGH_BITS;
import static dev.skipline.core.type.ByteWords.LOW_BITS;

/**
 * Parses many numbers or booleans in their usual spellings, with the results of {@link TextFormat}
 * but with no branch on a value's length, sign or decimal point.
 */
public final class PlainNumberParser {
  private static final long TRUE_WORD = 0x65757274L;
  private static final long FALSE_WORD = 0x65736c6166L;
  private static final long POINTS = ('.' ^ '0') * LOW_BITS;

  private PlainNumberParser() {}

  /**
   * Replaces ranges ({@code start << 32 | end}) in {@code words[from..to)} with their {@linkplain
   * TextFormat#parseWord values}, and returns the index of the first that it leaves to the caller.
   *
   * @param bytes extends nine bytes past every range
   * @param stopsAtGroups whether to leave numbers such as 1.234, whose point may group digits
   */
  public static int parseRanges(
      DataType type, boolean stopsAtGroups, byte[] bytes, long[] words, int from, int to) {
    return switch (type.kind()) {
      case BOOLEAN -> parseBooleans(bytes, words, from, to);
      case SMALLINT, INTEGER, BIGINT ->
          parseIntegers(Integers.getMaxValue(type.kind()), bytes, words, from, to);
      case DECIMAL, REAL, DOUBLE -> parseFractions(type, stopsAtGroups, bytes, words, from, to);
      default -> from;
    };
  }

  private static int parseBooleans(byte[] bytes, long[] words, int from, int to) {
    for (int index = from; index < to; index++) {
      int start = (int) (words[index] >>> Integer.SIZE);
      int length = (int) words[index] - start;
      long value = countMatch(bytes[start], 't');
      long expected = FALSE_WORD + value * (TRUE_WORD - FALSE_WORD);
      if ((length - 1) * (length + value - "false".length()) != 0
          || (ByteWords.readWord(bytes, start) ^ expected) << (-length * Byte.SIZE) != 0) {
        return index;
      }
      words[index] = value;
    }
    return to;
  }

  private static int parseIntegers(long maxValue, byte[] bytes, long[] words, int from, int to) {
    for (int index = from; index < to; index++) {
      int start = (int) (words[index] >>> Integer.SIZE);
      int end = (int) words[index];
      int sign = countMatch(bytes[start], '-');
      int length = end - start - sign;
      long magnitude =
          length > 0 && length <= Long.BYTES
              ? ByteWords.combineDigits(ByteWords.readDigits(bytes, start + sign, length))
              : ByteWords.parseDigits(bytes, start + sign, end);
      if (magnitude < 0 || magnitude > maxValue) {
        return index;
      }
      words[index] = (magnitude ^ -sign) + sign;
    }
    return to;
  }

  private static int parseFractions(
      DataType type, boolean stopsAtGroups, byte[] bytes, long[] words, int from, int to) {
    TypeKind kind = type.kind();
    for (int index = from; index < to; index++) {
      int start = (int) (words[index] >>> Integer.SIZE);
      int sign = countMatch(bytes[start], '-');
      int length = (int) words[index] - start - sign;
      if (length < 1 || length > Long.BYTES) {
        return index;
      }
      long digits = ByteWords.readDigits(bytes, start + sign, length);
      long pointBit = Long.lowestOneBit(((digits ^ POINTS) - LOW_BITS) & ~digits & HIGH_BITS);
      int pointCount = Long.bitCount(pointBit);
      // The digits before the point move up by one byte, over it.
      long movedMask = (pointBit << 1) - pointCount;
      long magnitude =
          ByteWords.combineDigits((digits & ~movedMask) | ((digits << Byte.SIZE) & movedMask));
      int scale = (Long.numberOfLeadingZeros(pointBit) >>> 3) & -pointCount;
      if (magnitude < 0
          || scale < pointCount
          || (stopsAtGroups && ((scale ^ 3) | ((magnitude - 1000) >>> 63)) == 0)) {
        return index;
      }
      if (kind != TypeKind.DECIMAL) {
        // The divisor is 1 or both operands are exact, so the value is rounded only once.
        long divisor = Decimals.getPowerOfTen(scale);
        double value =
            kind == TypeKind.REAL ? (float) magnitude / divisor : (double) magnitude / divisor;
        words[index] = Double.doubleToRawLongBits(value) | ((long) sign << 63);
      } else if (scale <= type.scale()
          && magnitude < Decimals.getPowerOfTen(type.precision() - type.scale() + scale)) {
        words[index] = ((magnitude ^ -sign) + sign) * Decimals.getPowerOfTen(type.scale() - scale);
      } else {
        return index;
      }
    }
    return to;
  }

  /** Returns 1 if {@code value} is {@code expected}, and otherwise 0. */
  private static int countMatch(byte value, char expected) {
    return ((Byte.toUnsignedInt(value) ^ expected) - 1) >>> 31;
  }
}
