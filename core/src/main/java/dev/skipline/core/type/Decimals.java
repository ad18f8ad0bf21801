package dev.skipline.core.type;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** PostgreSQL's limits, rounding and result scales for DECIMAL and NUMERIC values. */
public final class Decimals {
  /** The most digits before the decimal point, and after it, of a NUMERIC. */
  public static final int MAX_NUMERIC_DIGITS = 1000;

  public static final int MIN_SIGNIFICANT_DIGITS = 16;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();

  private static final int MAX_APPROXIMATE_EXPONENT = 200;
  private static final double[] APPROXIMATE_POWERS =
      IntStream.rangeClosed(-MAX_APPROXIMATE_EXPONENT, MAX_APPROXIMATE_EXPONENT)
          .mapToDouble(exponent -> Double.parseDouble("1e" + exponent))
          .toArray();

  private Decimals() {}

  /** Returns the double nearest to 10 to the power of {@code exponent}, which is -200 to 200. */
  public static double approximatePower(int exponent) {
    return APPROXIMATE_POWERS[exponent + MAX_APPROXIMATE_EXPONENT];
  }

  /** Returns 10 to the power of {@code exponent}, which is 0 to 18. */
  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns DECIMAL if the digits fit it, otherwise NUMERIC. */
  public static DataType selectType(int integerDigits, int scale) {
    long precision = Math.max(1, (long) Math.max(0, integerDigits) + scale);
    return precision <= DataType.MAX_DECIMAL_PRECISION
        ? DataType.ofDecimal((int) precision, scale)
        : DataType.NUMERIC;
  }

  /** Rounds {@code value} half away from zero to the DECIMAL {@code type}. */
  public static long toUnscaled(BigDecimal value, DataType type) {
    return roundToType(value, type).scaleByPowerOfTen(type.scale()).longValue();
  }

  /** Rounds {@code value} to the scale of {@code type}, or throws if it exceeds the precision. */
  public static BigDecimal roundToType(BigDecimal value, DataType type) {
    BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.precision() > type.precision()) {
      throw createOverflowError(type);
    }
    return rounded;
  }

  public static SqlException createOverflowError(DataType type) {
    return SqlException.of(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "numeric field overflow: %s holds absolute values below 10^%d",
        type,
        type.precision() - type.scale());
  }

  /** Returns {@code value} with a scale of at least 0, or throws if it has too many digits. */
  public static BigDecimal checkNumeric(BigDecimal value) {
    long integerDigits = (long) value.precision() - value.scale();
    if (integerDigits > MAX_NUMERIC_DIGITS || value.scale() > MAX_NUMERIC_DIGITS) {
      throw createNumericOverflowError();
    }
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  public static SqlException createNumericOverflowError() {
    return SqlException.of(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value overflows numeric format: the limit is %d digits",
        MAX_NUMERIC_DIGITS);
  }

  public static SqlException createDivisionByZeroError() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  /** Returns {@code divisor}, or throws if it is zero. */
  public static BigDecimal checkDivisor(BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw createDivisionByZeroError();
    }
    return divisor;
  }

  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    return dividend.divide(
        checkDivisor(divisor), selectDivisionScale(dividend, divisor), RoundingMode.HALF_UP);
  }

  /** Returns the scale of a quotient. PostgreSQL estimates its magnitude in base 10,000. */
  public static int selectDivisionScale(BigDecimal dividend, BigDecimal divisor) {
    int weight = getWeight(dividend) - getWeight(divisor);
    if (getLeadingDigit(dividend) <= getLeadingDigit(divisor)) {
      weight--;
    }
    return selectResultScale(4 * weight, Math.max(dividend.scale(), divisor.scale()));
  }

  /** Returns the scale that gives 16 significant digits to a result near 10^{@code exponent}. */
  public static int selectResultScale(int exponent, int inputScale) {
    return Math.clamp(
        Math.max(MIN_SIGNIFICANT_DIGITS - (long) exponent, inputScale), 0, MAX_NUMERIC_DIGITS);
  }

  /**
   * Divides by a positive {@code divisor}, rounding half away from zero. Both have 18 digits at
   * most.
   */
  public static long divideHalfUp(long dividend, long divisor) {
    return (dividend + Long.signum(dividend) * (divisor / 2)) / divisor;
  }

  private static int getWeight(BigDecimal value) {
    return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
  }

  private static int getLeadingDigit(BigDecimal value) {
    int droppedDigits = value.scale() + 4 * getWeight(value);
    if (value.precision() > DataType.MAX_DECIMAL_PRECISION) {
      return value.abs().scaleByPowerOfTen(value.scale() - droppedDigits).intValue();
    }
    long unscaled = Math.abs(value.scaleByPowerOfTen(value.scale()).longValue());
    return (int)
        (unscaled == 0
            ? 0
            : droppedDigits < 0
                ? unscaled * getPowerOfTen(-droppedDigits)
                : unscaled / getPowerOfTen(droppedDigits));
  }
}
