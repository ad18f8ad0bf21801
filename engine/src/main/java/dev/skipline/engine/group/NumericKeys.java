package dev.skipline.engine.group;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import java.math.BigDecimal;

/** Maps NUMERIC values of up to 16 digits to longs that are equal exactly if the values are. */
final class NumericKeys {
  static final long NO_KEY = Long.MIN_VALUE;

  private static final int MAX_LONG_DIGITS = 18;
  private static final int SCALE_BITS = 8;
  private static final long MAX_UNSCALED = 9_999_999_999_999_999L;

  private NumericKeys() {}

  /**
   * Returns the unscaled value without trailing zeros above one byte for its scale, or {@link
   * #NO_KEY} if either does not fit.
   */
  static long computeKey(BigDecimal value) {
    if (value.signum() == 0) {
      return 0;
    }
    BigDecimal number = value.precision() > MAX_LONG_DIGITS ? value.stripTrailingZeros() : value;
    if (number.precision() > MAX_LONG_DIGITS) {
      return NO_KEY;
    }
    return computeKey(number.scaleByPowerOfTen(number.scale()).longValue(), number.scale());
  }

  /** Returns the key of a row that is not NULL, without boxing it if it has a long form. */
  static long computeKey(Vector values, int row) {
    UnboxedDecimals decimals = UnboxedDecimals.find(values);
    return decimals != null
            && (decimals.highs() == null || decimals.highs()[row] == decimals.lows()[row] >> 63)
        ? computeKey(decimals.lows()[row], decimals.getScale(row))
        : computeKey((BigDecimal) requireNonNull(values.getValue(row)));
  }

  private static long computeKey(long unscaledValue, int valueScale) {
    if (unscaledValue == 0) {
      return 0;
    }
    long unscaled = unscaledValue;
    int scale = valueScale;
    for (; unscaled % 10_000 == 0; scale -= 4) {
      unscaled /= 10_000;
    }
    for (; unscaled % 10 == 0; scale--) {
      unscaled /= 10;
    }
    return unscaled >= -MAX_UNSCALED && unscaled <= MAX_UNSCALED && scale == (byte) scale
        ? (unscaled << SCALE_BITS) | (scale & 0xff)
        : NO_KEY;
  }
}
