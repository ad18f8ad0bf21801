package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** Writes numbers in PostgreSQL's text format. */
final class NumberPrinter {
  private NumberPrinter() {}

  /** Writes a decimal, or with a {@code scale} of 0 an integer, and returns the end. */
  static int writeDecimal(byte[] bytes, int offset, long unscaled, int scale) {
    bytes[offset] = '-';
    int end =
        ByteWords.writeMagnitude(bytes, offset + (int) (unscaled >>> 63), unscaled, scale + 1);
    return scale == 0 ? end : insertPoint(bytes, end - scale, end);
  }

  private static int insertPoint(byte[] bytes, int position, int end) {
    for (int i = end; i > position; i--) {
      bytes[i] = bytes[i - 1];
    }
    bytes[position] = '.';
    return end + 1;
  }

  /** Writes the shortest text that parses back to {@code value}, and returns the end. */
  static int writeFloatingPoint(byte[] bytes, int offset, double value, boolean isReal) {
    // No two decimals of up to 6 digits round to the same real, or of up to 15 to the same double.
    double factor = isReal ? 1e3 : 1e6;
    double scaled = Math.rint(value * factor);
    double parsed = isReal ? (float) (scaled / factor) : scaled / factor;
    if (parsed != value
        || Math.abs(scaled) >= (isReal ? 1e6 : 1e15)
        || (Math.abs(value) < 1e-4 && Double.compare(value, 0) != 0)) {
      byte[] text = formatFloatingPoint(value, isReal).getBytes(UTF_8);
      System.arraycopy(text, 0, bytes, offset, text.length);
      return offset + text.length;
    }
    int end = writeDecimal(bytes, offset, (long) scaled, isReal ? 3 : 6);
    while (bytes[end - 1] == '0') {
      end--;
    }
    return bytes[end - 1] == '.' ? end - 1 : end;
  }

  /** The general and slower form of {@link #writeFloatingPoint}. */
  static String formatFloatingPoint(double value, boolean isReal) {
    String text = isReal ? Float.toString((float) value) : Double.toString(value);
    double magnitude = Math.abs(value);
    if ((magnitude >= 1e-3 && magnitude < 1e6) || value == 0 || !Double.isFinite(value)) {
      return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
    }
    BigDecimal decimal = new BigDecimal(text).abs().stripTrailingZeros();
    if (magnitude >= (isReal ? 0x1p24 : 0x1p53) || magnitude < (isReal ? 0x1p-142 : 0x1p-1067)) {
      decimal = findShortestInterior(magnitude, isReal, Math.max(1, decimal.precision() - 1));
    }
    String sign = value < 0 ? "-" : "";
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= -4 && exponent < (isReal ? 6 : 15)) {
      return sign + decimal.toPlainString();
    }
    return sign
        + decimal.scaleByPowerOfTen(-exponent).toPlainString()
        + (exponent < 0 ? "e-" : "e+")
        + (Math.abs(exponent) < 10 ? "0" : "")
        + Math.abs(exponent);
  }

  /**
   * Returns the shortest decimal strictly inside the rounding interval of {@code magnitude}. Java
   * differs from PostgreSQL in accepting the interval's ends, and in printing at least two digits.
   */
  private static BigDecimal findShortestInterior(double magnitude, boolean isReal, int minDigits) {
    BigDecimal exact = new BigDecimal(magnitude);
    double gapAbove = isReal ? Math.ulp((float) magnitude) : Math.ulp(magnitude);
    double gapBelow =
        magnitude - (isReal ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude));
    for (int digitCount = minDigits; ; digitCount++) {
      for (RoundingMode mode : List.of(RoundingMode.HALF_EVEN, RoundingMode.UP)) {
        BigDecimal candidate = exact.round(new MathContext(digitCount, mode));
        BigDecimal error = candidate.subtract(exact).multiply(BigDecimal.TWO);
        if (error.abs().compareTo(new BigDecimal(error.signum() < 0 ? gapBelow : gapAbove)) < 0) {
          return candidate.stripTrailingZeros();
        }
      }
    }
  }
}
