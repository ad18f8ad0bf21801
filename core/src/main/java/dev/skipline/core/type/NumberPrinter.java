package dev.skipline.core.type;

import static dev.skipline.core.type.AsciiText.appendCharacter;
import static dev.skipline.core.type.AsciiText.appendDigits;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/** Writes numbers in PostgreSQL's text format. */
final class NumberPrinter {
  private NumberPrinter() {}

  /** Appends a decimal, or with a {@code scale} of 0 an integer. */
  static void appendDecimal(ByteArrayList output, long unscaled, int scale) {
    if (unscaled < 0) {
      appendCharacter(output, '-');
    }
    appendDigits(output, unscaled, scale + 1);
    if (scale > 0) {
      output.add(output.size() - scale, (byte) '.');
    }
  }

  /** Returns the shortest text that parses back to {@code value}. */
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
