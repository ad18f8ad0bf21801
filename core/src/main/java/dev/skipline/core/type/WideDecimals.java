package dev.skipline.core.type;

import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The strings that hold WIDE_DECIMAL values. One character gives the sign and the digit count of
 * the unscaled value. Its digits follow, each subtracted from 9 if it is negative. The byte order
 * of the strings of one scale is thus their numeric order.
 */
public final class WideDecimals {
  public static final int MAX_PRECISION = 38;

  /** The whole string of 0. A value of n digits begins n characters above or below it. */
  private static final char ZERO = 'P';

  /** Any number of this many digits is within the limits of {@link Decimal128}. */
  private static final int MAX_UNBOXED_DIGITS = 37;

  private WideDecimals() {}

  /** Rounds {@code value} to {@code type}, or throws if it exceeds the precision. */
  public static String encodeValue(BigDecimal value, DataType type) {
    return encodeUnscaled(Decimals.roundToType(value, type).unscaledValue());
  }

  /** A value with too many digits gives a string that is beyond those of all others. */
  public static String encodeUnscaled(BigInteger unscaled) {
    int sign = unscaled.signum();
    String digits = sign == 0 ? "" : unscaled.abs().toString();
    if (digits.length() > MAX_PRECISION) {
      return Character.toString(ZERO + sign * (MAX_PRECISION + 1));
    }
    return Character.toString(ZERO + sign * digits.length())
        + (sign < 0 ? complementDigits(digits) : digits);
  }

  public static BigDecimal decodeValue(String value, int scale) {
    String digits = value.substring(1);
    return new BigDecimal(
        new BigInteger(value.charAt(0) < ZERO ? "-" + complementDigits(digits) : "0" + digits),
        scale);
  }

  /** Returns the values without boxing them, or null if one has too many digits. */
  public static @Nullable UnboxedDecimals decodeRows(TextVector values, int rowCount, int scale) {
    long[] lows = new long[rowCount];
    long[] highs = new long[rowCount];
    boolean fitsLongs = true;
    byte[] bytes = values.bytes();
    for (int row = 0; row < rowCount; row++) {
      if (values.isNull(row)) {
        continue;
      }
      if (values.getLength(row) > 1 + MAX_UNBOXED_DIGITS) {
        return null;
      }
      boolean isNegative = bytes[values.starts()[row]] < ZERO;
      long low = 0;
      long high = 0;
      for (int index = values.starts()[row] + 1; index < values.ends()[row]; index++) {
        int digit = isNegative ? '9' - bytes[index] : bytes[index] - '0';
        high = 10 * high + Math.unsignedMultiplyHigh(low, 10);
        low = 10 * low + digit;
        high += Long.compareUnsigned(low, digit) < 0 ? 1 : 0;
      }
      lows[row] = isNegative ? -low : low;
      highs[row] = isNegative ? ~high + (low == 0 ? 1 : 0) : high;
      fitsLongs &= highs[row] == lows[row] >> 63;
    }
    return new UnboxedDecimals(lows, fitsLongs ? null : highs, null, scale);
  }

  private static String complementDigits(String digits) {
    char[] complement = new char[digits.length()];
    for (int index = 0; index < complement.length; index++) {
      complement[index] = (char) ('9' - digits.charAt(index) + '0');
    }
    return new String(complement);
  }
}
