package dev.skipline.core.type;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;

import com.google.common.math.LongMath;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.function.DoubleUnaryOperator;

/**
 * A PostgreSQL interval. The fields are independent because months and days vary in length. The
 * natural order counts 30 days a month and 24 hours a day, so it is inconsistent with equals.
 */
public record Interval(int months, int days, long microseconds) implements Comparable<Interval> {
  public static final Interval ZERO = new Interval(0, 0, 0);
  public static final int DAYS_PER_MONTH = 30;

  /** Returns the interval, or throws if a field is out of range. */
  public static Interval of(long months, long days, long microseconds) {
    if (months != (int) months
        || days != (int) days
        || microseconds == Long.MIN_VALUE
        || microseconds == Long.MAX_VALUE) {
      throw createRangeError();
    }
    return new Interval((int) months, (int) days, microseconds);
  }

  public Interval add(Interval other) {
    return of(
        (long) months + other.months,
        (long) days + other.days,
        LongMath.saturatedAdd(microseconds, other.microseconds));
  }

  public Interval negate() {
    return of(-(long) months, -(long) days, -microseconds);
  }

  public Interval multiply(double factor) {
    return scaleFields(field -> field * factor);
  }

  public Interval divide(double divisor) {
    if (divisor == 0) {
      throw Decimals.createDivisionByZeroError();
    }
    return scaleFields(field -> field / divisor);
  }

  /** Returns the length as a stride of {@code date_bin}, or throws if it is not a valid one. */
  public long toStrideMicros() {
    long length =
        LongMath.saturatedAdd(LongMath.saturatedMultiply(days, MICROS_PER_DAY), microseconds);
    if (months != 0) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "timestamps cannot be binned into intervals containing months or years");
    }
    if (length <= 0 || length > Timestamps.MAX_TIMESTAMP) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "stride must be greater than zero and at most 28000 years");
    }
    return length;
  }

  /** Returns the length in whole days, rounded down. */
  long getTotalDays() {
    return (long) months * DAYS_PER_MONTH + days + Math.floorDiv(microseconds, MICROS_PER_DAY);
  }

  @Override
  public int compareTo(Interval other) {
    int order = Long.compare(getTotalDays(), other.getTotalDays());
    return order != 0
        ? order
        : Long.compare(
            Timestamps.getMicroOfDay(microseconds), Timestamps.getMicroOfDay(other.microseconds));
  }

  /** Fractions of a month carry into days, and fractions of a day into microseconds. */
  private Interval scaleFields(DoubleUnaryOperator operator) {
    double scaledMonths = operator.applyAsDouble(months);
    double scaledDays = operator.applyAsDouble(days);
    if (!(Math.abs(scaledMonths) + Math.abs(scaledDays) < 0x1p40)) {
      throw createRangeError();
    }
    double carriedDays = roundToMillionths(scaledMonths % 1 * DAYS_PER_MONTH);
    double carriedSeconds =
        roundToMillionths((scaledDays % 1 + carriedDays - (int) carriedDays) * 86_400);
    return of(
        (long) scaledMonths,
        (long) scaledDays + (long) carriedDays + (long) (carriedSeconds / 86_400),
        (long)
            Math.rint(
                operator.applyAsDouble((double) microseconds) + carriedSeconds % 86_400 * 1e6));
  }

  private static double roundToMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  private static SqlException createRangeError() {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range");
  }
}
