package dev.skipline.core.type;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Processes eight bytes of text at once in a little-endian long, avoiding a branch per byte. */
public final class ByteWords {
  public static final long LOW_BITS = 0x0101010101010101L;
  public static final long HIGH_BITS = 0x8080808080808080L;

  private static final long WORD_LIMIT = 100_000_000;
  private static final long ZEROS = '0' * LOW_BITS;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteWords() {}

  public static long readWord(byte[] bytes, int offset) {
    return (long) WORDS.get(bytes, offset);
  }

  public static void writeWord(byte[] bytes, int offset, long word) {
    WORDS.set(bytes, offset, word);
  }

  /**
   * Returns the first eight bytes of a string, padded with zeros. If the prefixes of two strings
   * differ, they compare as signed numbers as the strings do.
   */
  public static long readPrefix(byte[] bytes, int start, int end) {
    if (start > bytes.length - Long.BYTES) {
      return readLastPrefix(bytes, start, end);
    }
    int halfBits = 4 * Math.min(end - start, Long.BYTES);
    return (Long.reverseBytes(readWord(bytes, start)) & ~(-1L >>> halfBits >>> halfBits))
        + Long.MIN_VALUE;
  }

  private static long readLastPrefix(byte[] bytes, int start, int end) {
    long prefix = 0;
    for (int offset = start; offset < end; offset++) {
      prefix |= (bytes[offset] & 0xFFL) << (Long.SIZE - Byte.SIZE * (offset - start + 1));
    }
    return prefix + Long.MIN_VALUE;
  }

  /** Returns 1 to 8 characters as digit values in the last bytes of a word, after zeros. */
  static long readDigits(byte[] bytes, int start, int length) {
    return (readWord(bytes, start) ^ ZEROS) << (Long.SIZE - length * Byte.SIZE);
  }

  /**
   * Returns the value of the 1 to 19 decimal digits {@code bytes[start..end)}. The result is
   * negative for any other input and on overflow, and may be for input within eight bytes of the
   * array's end.
   */
  static long parseDigits(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length < 1 || length > 19 || start > bytes.length - Long.BYTES) {
      return -1;
    }
    int headLength = (length - 1) % Long.BYTES + 1;
    long value = combineDigits(readDigits(bytes, start, headLength));
    for (int position = start + headLength; position < end && value >= 0; position += Long.BYTES) {
      long group = combineDigits(readWord(bytes, position) ^ ZEROS);
      value = group < 0 ? -1 : value * 100_000_000 + group;
    }
    return value;
  }

  /**
   * Writes the last {@code digitCount} digits of a {@code value} below 10^8, then filler up to
   * eight bytes.
   */
  static void writeDigits(byte[] bytes, int offset, long value, int digitCount) {
    writeWord(bytes, offset, (splitDigits(value) | ZEROS) >>> (Long.SIZE - digitCount * Byte.SIZE));
  }

  /**
   * Writes the magnitude of {@code value}, padded with zeros to {@code minDigits}, and returns the
   * end. Up to seven bytes of filler follow.
   */
  static int writeMagnitude(byte[] bytes, int offset, long value, int minDigits) {
    if (value <= -WORD_LIMIT || value >= WORD_LIMIT || minDigits > Long.BYTES) {
      return writeLongMagnitude(bytes, offset, value, minDigits);
    }
    return writeShortMagnitude(bytes, offset, Math.abs(value), Math.max(1, minDigits));
  }

  private static int writeShortMagnitude(byte[] bytes, int offset, long value, int minDigits) {
    long digits = splitDigits(value);
    int skippedCount =
        Math.min(Long.BYTES - minDigits, Long.numberOfTrailingZeros(digits) / Byte.SIZE);
    writeWord(bytes, offset, (digits | ZEROS) >>> (skippedCount * Byte.SIZE));
    return offset + Long.BYTES - skippedCount;
  }

  private static int writeLongMagnitude(byte[] bytes, int offset, long value, int minDigits) {
    int position = writeMagnitude(bytes, offset, value / WORD_LIMIT, minDigits - Long.BYTES);
    writeDigits(bytes, position, Math.abs(value % WORD_LIMIT), Long.BYTES);
    return position + Long.BYTES;
  }

  /** Returns the eight digits of a {@code value} below 10^8, the first in the lowest byte. */
  private static long splitDigits(long value) {
    // Splits into two lanes of four digits, four of two and eight of one, dividing by reciprocals.
    long fours = (value / 10_000) | ((value % 10_000) << 32);
    long hundreds = ((fours * 10_486) >>> 20) & 0x0000007F0000007FL;
    long twos = hundreds | ((fours - hundreds * 100) << 16);
    long tens = ((twos * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | ((twos - tens * 10) << 8);
  }

  /** Returns the number whose digits are the bytes of {@code digits}, or -1 if one exceeds 9. */
  static long combineDigits(long digits) {
    if (((digits | (digits + (0x80 - 10) * LOW_BITS)) & HIGH_BITS) != 0) {
      return -1;
    }
    long twos = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long fours = (twos * 100 + (twos >>> 16)) & 0x0000FFFF0000FFFFL;
    return (fours * 10_000 + (fours >>> 32)) & 0xFFFFFFFFL;
  }

  /**
   * Copies {@code length} bytes, and may overwrite the seven that follow them in {@code target}.
   * For short strings this is several times faster than {@link System#arraycopy}.
   */
  public static void copyBytes(byte[] source, int start, byte[] target, int offset, int length) {
    if (length == 1) {
      target[offset] = source[start];
    } else if (length <= 4 * Long.BYTES
        && start + length <= source.length - Long.BYTES
        && offset + length <= target.length - Long.BYTES) {
      for (int i = 0; i < length; i += Long.BYTES) {
        WORDS.set(target, offset + i, readWord(source, start + i));
      }
    } else {
      System.arraycopy(source, start, target, offset, length);
    }
  }
}
