package dev.skipline.engine.collect;

import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;

/**
 * Converts strings to <i>rows</i> of a fixed number of words, and back. Each string has one
 * <i>format</i>, within which equal rows mean equal strings.
 *
 * <table>
 *   <caption>Formats</caption>
 *   <tr><td>8 to 64 hexadecimal digits of one length and case<td>4 bits per digit
 *   <tr><td>A UUID of one case<td>2 words
 *   <tr><td>Any other string, by its word count<td>Its bytes, a byte 1, then zeros
 * </table>
 *
 * <p>The first word of a row is then replaced by a hash of all its words, which is a bijection of
 * that word. So a string is hashed once, and its hash takes no space. All nodes must agree on the
 * formats and the hash.
 */
final class WordCodec {
  static final int FORMAT_COUNT = 256;

  /** Formats of plain bytes have exact word counts up to 8, and then four per power of two. */
  private static final int FIRST_HEX_FORMAT = 128;

  private static final int MIN_HEX_LENGTH = 8;
  private static final int MAX_HEX_LENGTH = 64;
  private static final int FIRST_UUID_FORMAT =
      FIRST_HEX_FORMAT + 2 * (MAX_HEX_LENGTH - MIN_HEX_LENGTH + 1);
  private static final int UUID_LENGTH = 36;
  private static final int NO_FORMAT = -1;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long DIGIT_MASK = 15 * LOW_BITS;
  private static final long CASE_BITS = 0x20 * LOW_BITS;
  private static final long LOW_HALF = 0xFFFFFFFFL;

  private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long SECOND_MULTIPLIER = 0xD6E8FEB86659FD93L;
  private static final long FIRST_INVERSE = invertMultiplier(FIRST_MULTIPLIER);
  private static final long SECOND_INVERSE = invertMultiplier(SECOND_MULTIPLIER);

  /** Nonzero if a character of the current string is not a digit of that case. */
  private long lowerCaseErrors;

  private long upperCaseErrors;

  /** Returns the words in a row of {@code format}. */
  static int getWidth(int format) {
    if (format >= FIRST_HEX_FORMAT) {
      return format >= FIRST_UUID_FORMAT ? 2 : Math.ceilDiv(getHexLength(format), 16);
    }
    return format < 8 ? format + 1 : (5 + (format & 3)) << ((format >> 2) - 1);
  }

  /** Returns at least the words that a string of {@code length} bytes takes. */
  static int getMaxWidth(int length) {
    return length / Long.BYTES + length / 32 + 1;
  }

  private static int getHexLength(int format) {
    return MIN_HEX_LENGTH + ((format - FIRST_HEX_FORMAT) >> 1);
  }

  private static int selectPlainFormat(int length) {
    int fullWords = length >>> 3;
    int shift = 29 - Integer.numberOfLeadingZeros(fullWords | 4);
    return 4 * shift + (fullWords >>> shift);
  }

  /** Writes the row of a string to {@code row}, of {@link #getMaxWidth}, and returns its format. */
  int encodeText(byte[] bytes, int start, int length, long[] row) {
    int format = packText(bytes, start, length, row);
    hashRow(row, getWidth(format));
    return format;
  }

  /** Like {@link #encodeText}, without {@link #hashRow}. */
  int packText(byte[] bytes, int start, int length, long[] row) {
    int format = NO_FORMAT;
    if (length == UUID_LENGTH && bytes[start + 8] == '-') {
      format = encodeUuid(bytes, start, row);
    } else if (length >= MIN_HEX_LENGTH && length <= MAX_HEX_LENGTH) {
      format = encodeHex(bytes, start, length, row);
    }
    return format == NO_FORMAT ? encodePlain(bytes, start, length, row) : format;
  }

  static void hashRow(long[] row, int width) {
    row[0] = mixWord(row[0] ^ hashTail(row, 0, width));
  }

  static boolean isHexFormat(int format) {
    return format >= FIRST_HEX_FORMAT;
  }

  /**
   * Whether a string of only decimal digits belongs elsewhere than in the hexadecimal {@code
   * format}: in that of lower case, or in {@link NumericText}.
   */
  static boolean requiresLetter(int format) {
    return (format & 1) == 1 || getMaxLength(format) <= NumericText.MAX_LENGTH;
  }

  /** Returns 0 unless a hexadecimal digit of {@code word}, which is not hashed, is a letter. */
  static long findLetterBits(long word) {
    return word & ((word << 1) | (word << 2)) & 0x8888888888888888L;
  }

  private int encodeUuid(byte[] bytes, int start, long[] row) {
    if (bytes[start + 13] != '-' || bytes[start + 18] != '-' || bytes[start + 23] != '-') {
      return NO_FORMAT;
    }
    lowerCaseErrors = 0;
    upperCaseErrors = 0;
    row[0] =
        parseDigits(LittleEndian.getLong(bytes, start))
            | (parseDigits(readHalves(bytes, start + 9)) << Integer.SIZE);
    row[1] =
        parseDigits(readHalves(bytes, start + 19))
            | (parseDigits(LittleEndian.getLong(bytes, start + 28)) << Integer.SIZE);
    return selectCase(FIRST_UUID_FORMAT);
  }

  /** Returns the four characters before a hyphen and the four after it. */
  private static long readHalves(byte[] bytes, int offset) {
    return (LittleEndian.getLong(bytes, offset) & LOW_HALF)
        | (LittleEndian.getLong(bytes, offset + 1) & ~LOW_HALF);
  }

  /** Each half of a word has eight digits. The last ones may overlap those before them. */
  private int encodeHex(byte[] bytes, int start, int length, long[] row) {
    lowerCaseErrors = 0;
    upperCaseErrors = 0;
    int last = start + length - Long.BYTES;
    int offset = start;
    do {
      row[(offset - start) >> 4] =
          parseDigits(LittleEndian.getLong(bytes, Math.min(offset, last)))
              | (parseDigits(LittleEndian.getLong(bytes, Math.min(offset + Long.BYTES, last)))
                  << Integer.SIZE);
      offset += 16;
    } while (offset < start + length && (lowerCaseErrors == 0 || upperCaseErrors == 0));
    return selectCase(FIRST_HEX_FORMAT + 2 * (length - MIN_HEX_LENGTH));
  }

  private int selectCase(int lowerCaseFormat) {
    return lowerCaseErrors == 0
        ? lowerCaseFormat
        : upperCaseErrors == 0 ? lowerCaseFormat + 1 : NO_FORMAT;
  }

  /** Returns the 32 bits of eight characters, and records whether they format to the same ones. */
  private long parseDigits(long characters) {
    long digits = ((characters & DIGIT_MASK) + 9 * ((characters >>> 6) & LOW_BITS)) & DIGIT_MASK;
    long letters = findLetters(digits);
    long upperCase = digits + '0' * LOW_BITS + 7 * letters;
    upperCaseErrors |= characters ^ upperCase;
    lowerCaseErrors |= characters ^ (upperCase | CASE_BITS);
    return Long.compress(digits, DIGIT_MASK);
  }

  private static long findLetters(long digits) {
    return ((digits + 6 * LOW_BITS) >>> 4) & LOW_BITS;
  }

  private static long formatDigits(long bits, int format) {
    long digits = Long.expand(bits, DIGIT_MASK);
    long upperCase = digits + '0' * LOW_BITS + 7 * findLetters(digits);
    return (format & 1) == 0 ? upperCase | CASE_BITS : upperCase;
  }

  private static int encodePlain(byte[] bytes, int start, int length, long[] row) {
    int format = selectPlainFormat(length);
    int fullWords = length >>> 3;
    for (int word = 0; word < fullWords; word++) {
      row[word] = LittleEndian.getLong(bytes, start + word * Long.BYTES);
    }
    row[fullWords] =
        LittleEndian.getPrefix(bytes, start + fullWords * Long.BYTES, start + length)
            | (1L << (Byte.SIZE * (length & 7)));
    if (fullWords >= 8) {
      Arrays.fill(row, fullWords + 1, getWidth(format), 0);
    }
    return format;
  }

  /** Returns the bytes that {@link #decodeRow} may overwrite. */
  static int getMaxLength(int format) {
    if (format >= FIRST_HEX_FORMAT) {
      return format >= FIRST_UUID_FORMAT ? UUID_LENGTH : getHexLength(format);
    }
    return getWidth(format) * Long.BYTES;
  }

  /**
   * Writes the string of the row at {@code rows[offset]} to the start of {@code target}, and
   * returns its length.
   */
  static int decodeRow(int format, long[] rows, int offset, byte[] target) {
    int width = getWidth(format);
    long first = unmixWord(rows[offset]) ^ hashTail(rows, offset, width);
    if (format >= FIRST_UUID_FORMAT) {
      LittleEndian.putLong(target, 0, formatDigits(first, format));
      writeHalves(formatDigits(first >>> Integer.SIZE, format), target, 9);
      writeHalves(formatDigits(rows[offset + 1], format), target, 19);
      LittleEndian.putLong(target, 28, formatDigits(rows[offset + 1] >>> Integer.SIZE, format));
      target[8] = target[13] = target[18] = target[23] = '-';
      return UUID_LENGTH;
    }
    int length = format >= FIRST_HEX_FORMAT ? getHexLength(format) : 0;
    for (int index = 0; index < width; index++) {
      long word = index == 0 ? first : rows[offset + index];
      if (format >= FIRST_HEX_FORMAT) {
        int last = length - Long.BYTES;
        LittleEndian.putLong(target, Math.min(16 * index, last), formatDigits(word, format));
        LittleEndian.putLong(
            target,
            Math.min(16 * index + Long.BYTES, last),
            formatDigits(word >>> Integer.SIZE, format));
      } else {
        LittleEndian.putLong(target, index * Long.BYTES, word);
        length = word == 0 ? length : index * Long.BYTES + 7 - Long.numberOfLeadingZeros(word) / 8;
      }
    }
    return length;
  }

  private static void writeHalves(long characters, byte[] target, int offset) {
    LittleEndian.putLong(target, offset, characters);
    LittleEndian.putLong(target, offset + 5, characters >>> Integer.SIZE);
  }

  private static long hashTail(long[] rows, int offset, int width) {
    long hash = 0;
    for (int index = 1; index < width; index++) {
      long word = hash ^ rows[offset + index];
      hash = (word * SECOND_MULTIPLIER) ^ Math.unsignedMultiplyHigh(word, SECOND_MULTIPLIER);
    }
    return hash;
  }

  private static long mixWord(long word) {
    return foldHalves(foldHalves(word) * FIRST_MULTIPLIER) * SECOND_MULTIPLIER;
  }

  private static long unmixWord(long hash) {
    return foldHalves(foldHalves(hash * SECOND_INVERSE) * FIRST_INVERSE);
  }

  /** This function is its own inverse. */
  private static long foldHalves(long word) {
    return word ^ (word >>> Integer.SIZE);
  }

  /** Returns the inverse of {@code odd} modulo 2^64, by Newton's method. */
  private static long invertMultiplier(long odd) {
    long inverse = odd;
    for (int step = 0; step < 5; step++) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }
}
