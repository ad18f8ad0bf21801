package dev.skipline.core.type;

/** Operations on the bytes of well-formed UTF-8. */
public final class Utf8Text {
  private Utf8Text() {}

  public static boolean isContinuationByte(byte value) {
    return value < -64;
  }

  public static int countCharacters(byte[] bytes, int start, int end) {
    int count = end - start;
    int position = start;
    for (; position < end && position <= bytes.length - Long.BYTES; position += Long.BYTES) {
      long word = ByteWords.readWord(bytes, position);
      long continuations = word & ~(word << 1) & ByteWords.HIGH_BITS;
      count -=
          Long.bitCount(continuations << (Byte.SIZE * Math.max(0, position + Long.BYTES - end)));
    }
    for (; position < end; position++) {
      count -= isContinuationByte(bytes[position]) ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns the offset {@code count} characters after {@code start}, or {@code end} if that is
   * less.
   */
  public static int skipCharacters(byte[] bytes, int start, int end, long count) {
    if (count >= end - start) {
      return end;
    }
    if (count > 0 && isPlainAscii(bytes, start, start + (int) count)) {
      return start + (int) count;
    }
    int position = start;
    for (int skipped = 0; skipped < count && position < end; skipped++) {
      do {
        position++;
      } while (position < end && isContinuationByte(bytes[position]));
    }
    return position;
  }

  /** Whether every byte is from 1 to 127. The result may be false near the end of the array. */
  public static boolean isPlainAscii(byte[] bytes, int start, int end) {
    if (end > bytes.length - Long.BYTES) {
      return false;
    }
    for (int position = start; ; position += Long.BYTES) {
      long word = ByteWords.readWord(bytes, position);
      long violations = (word | (word - ByteWords.LOW_BITS)) & ByteWords.HIGH_BITS;
      if (violations != 0 || position + Long.BYTES >= end) {
        return position + Long.numberOfTrailingZeros(violations) / Byte.SIZE >= end;
      }
    }
  }
}
