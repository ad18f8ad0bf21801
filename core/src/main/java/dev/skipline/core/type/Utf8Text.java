package dev.skipline.core.type;

/** Character positions in well-formed UTF-8. */
public final class Utf8Text {
  private Utf8Text() {}

  public static boolean isContinuationByte(byte value) {
    return value < -64;
  }

  public static int countCharacters(byte[] bytes, int start, int end) {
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
    int position = start;
    for (int skipped = 0; skipped < count && position < end; skipped++) {
      do {
        position++;
      } while (position < end && isContinuationByte(bytes[position]));
    }
    return position;
  }
}
