package dev.skipline.core.type;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;

/**
 * The text and binary forms of UUID values. A value is held as its canonical text, whose byte order
 * is PostgreSQL's order.
 */
public final class Uuids {

  private static final int TEXT_LENGTH = 36;

  /** The positions of the hyphens in the canonical text. */
  private static final long HYPHEN_BITS = 1L << 8 | 1L << 13 | 1L << 18 | 1L << 23;

  private Uuids() {}

  /** Accepts 32 hexadecimal digits, a hyphen after any group of four, and braces around all. */
  static byte[] parseText(byte[] bytes, int start, int end) {
    boolean hasBraces = end - start >= 2 && bytes[start] == '{' && bytes[end - 1] == '}';
    int position = hasBraces ? start + 1 : start;
    int limit = hasBraces ? end - 1 : end;
    byte[] text = new byte[TEXT_LENGTH];
    for (int index = 0, digitCount = 0; index < TEXT_LENGTH; index++) {
      if ((HYPHEN_BITS >>> index & 1) != 0) {
        text[index] = '-';
        continue;
      }
      if (digitCount > 0 && digitCount % 4 == 0 && position < limit && bytes[position] == '-') {
        position++;
      }
      if (position == limit || !HexFormat.isHexDigit(bytes[position])) {
        throw AsciiText.createSyntaxError(TypeKind.UUID, bytes, start, end);
      }
      text[index] = (byte) (bytes[position++] | 0x20);
      digitCount++;
    }
    if (position < limit) {
      throw AsciiText.createSyntaxError(TypeKind.UUID, bytes, start, end);
    }
    return text;
  }

  static String readBinary(ByteBuffer input) {
    return new UUID(input.getLong(), input.getLong()).toString();
  }

  public static byte[] toBinary(String value) {
    return HexFormat.of().parseHex(value.replace("-", ""));
  }
}
