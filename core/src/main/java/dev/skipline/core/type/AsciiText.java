package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/** Byte-level helpers of the text formats. */
final class AsciiText {
  private static final int MAX_QUOTED_BYTES = 200;

  private AsciiText() {}

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  static boolean isLetter(int character) {
    return (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
  }

  static boolean isSpace(int character) {
    return character <= ' ' && (character == ' ' || (character >= '\t' && character <= '\r'));
  }

  static String toLowerCase(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, StandardCharsets.US_ASCII)
        .toLowerCase(Locale.ROOT);
  }

  static void appendString(ByteArrayList output, String text) {
    output.addElements(output.size(), text.getBytes(UTF_8));
  }

  /** Adds {@code length} bytes to {@code output} and returns its array. */
  static byte[] extendOutput(ByteArrayList output, int length) {
    int size = output.size() + length;
    if (size > output.elements().length) {
      output.ensureCapacity(size + size / 2);
    }
    output.size(size);
    return output.elements();
  }

  /** Returns the input in double quotes for an error message, shortened if it is long. */
  static String quoteInput(byte[] bytes, int start, int end) {
    int length = Math.min(end - start, MAX_QUOTED_BYTES);
    return '"'
        + new String(bytes, start, length, UTF_8).replace("\0", "\\0")
        + (length < end - start ? "...\"" : "\"");
  }

  static SqlException createSyntaxError(TypeKind kind, byte[] bytes, int start, int end) {
    return new SqlException(
        kind.isDateTime() || kind == TypeKind.TIME || kind == TypeKind.INTERVAL
            ? SqlState.INVALID_DATETIME_FORMAT
            : SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type "
            + kind.getSqlName()
            + ": "
            + quoteInput(bytes, start, end));
  }

  static SqlException createSyntaxError(TypeKind kind, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return createSyntaxError(kind, bytes, 0, bytes.length);
  }
}
