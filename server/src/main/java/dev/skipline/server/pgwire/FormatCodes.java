package dev.skipline.server.pgwire;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Arrays;

/** The format codes of a Bind message: none for all text, one for all values, or one per value. */
record FormatCodes(boolean[] isBinary) {
  static final FormatCodes ALL_TEXT = new FormatCodes(new boolean[0]);

  static FormatCodes read(MessageBody body) {
    boolean[] isBinary = new boolean[body.readUnsignedShort()];
    for (int index = 0; index < isBinary.length; index++) {
      int code = body.readUnsignedShort();
      if (code > 1) {
        throw SqlException.of(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: %d", code);
      }
      isBinary[index] = code == 1;
    }
    return new FormatCodes(isBinary);
  }

  /** Returns for each of {@code valueCount} values whether its format is binary. */
  boolean[] expand(int valueCount) {
    if (isBinary.length == valueCount) {
      return isBinary;
    }
    if (isBinary.length > 1) {
      throw SqlException.of(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d format codes for %d values",
          isBinary.length,
          valueCount);
    }
    boolean[] expanded = new boolean[valueCount];
    Arrays.fill(expanded, isBinary.length == 1 && isBinary[0]);
    return expanded;
  }
}
