package dev.skipline.core.type;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/** Operations on the bytes of well-formed UTF-8. */
public final class Utf8Text {
  private Utf8Text() {}

  public static boolean isContinuationByte(byte value) {
    return value < -64;
  }

  public static int countCharacters(byte[] bytes, int start, int end) {
    if (isPlainAscii(bytes, start, end)) {
      return end - start;
    }
    int count = 0;
    for (int i = start; i < end; i++) {
      count += isContinuationByte(bytes[i]) ? 0 : 1;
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

  /** Flips the case of the 26 ASCII letters that start at {@code firstLetter}. */
  public static void flipCase(byte[] bytes, char firstLetter) {
    var species = ByteVector.SPECIES_PREFERRED;
    for (int offset = 0; offset < bytes.length; offset += species.length()) {
      var inRange = species.indexInRange(offset, bytes.length);
      ByteVector text = ByteVector.fromArray(species, bytes, offset, inRange);
      var isLetter = text.sub((byte) firstLetter).compare(VectorOperators.ULT, (byte) 26);
      text.lanewise(VectorOperators.XOR, (byte) 0x20, isLetter).intoArray(bytes, offset, inRange);
    }
  }

  /** Whether every byte is from 1 to 127. The result may be false near the end of the array. */
  static boolean isPlainAscii(byte[] bytes, int start, int end) {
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
