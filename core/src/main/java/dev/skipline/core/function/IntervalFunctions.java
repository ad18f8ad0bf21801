package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getConstantText;
import static dev.skipline.core.type.Interval.DAYS_PER_MONTH;
import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;
import static dev.skipline.core.type.TypeKind.DOUBLE;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.INTERVAL;
import static dev.skipline.core.type.TypeKind.TEXT;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DateTimeUnit;
import dev.skipline.core.type.Interval;

/** Construction, truncation and normalization of intervals. */
final class IntervalFunctions {
  private IntervalFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    registry
        .define("make_interval", INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .withResult(INTERVAL)
        .asRowFunction(IntervalFunctions::makeInterval);
    registry
        .define("date_trunc", TEXT, INTERVAL)
        .withConstants(0)
        .withResult(INTERVAL)
        .asRowFunctionFactory(call -> {
          DateTimeUnit unit = DateTimeUnit.parseName(getConstantText(call, 0));
          return row -> truncateInterval(row.getInterval(1), unit);
        });
    registry
        .define("justify_hours", INTERVAL)
        .asRowFunction(row -> justifyHours(row.getInterval(0)));
    registry.define("justify_days", INTERVAL).asRowFunction(row -> justifyDays(row.getInterval(0)));
    registry
        .define("justify_interval", INTERVAL)
        .asRowFunction(row -> justifyInterval(row.getInterval(0)));
  }

  /** The arguments are years, months, weeks, days, hours, minutes and seconds. */
  private static Interval makeInterval(RowArguments row) {
    double micros = Math.rint(row.getDouble(6) * 1e6);
    return Interval.of(
            row.getLong(0) * 12 + row.getLong(1),
            row.getLong(2) * 7 + row.getLong(3),
            row.getLong(4) * MICROS_PER_HOUR + row.getLong(5) * MICROS_PER_MINUTE)
        .add(Interval.of(0, 0, Double.isNaN(micros) ? Long.MAX_VALUE : (long) micros));
  }

  /** Each field moves toward zero. */
  private static Interval truncateInterval(Interval interval, DateTimeUnit unit) {
    if (unit == DateTimeUnit.WEEK) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "unit \"week\" not supported for type interval");
    }
    Interval length = unit.getLength();
    int months = interval.months();
    long micros = interval.microseconds();
    if (length.months() > 0) {
      return new Interval(months - months % length.months(), 0, 0);
    }
    return new Interval(
        months,
        interval.days(),
        unit.isShorterThanDay() ? micros - micros % length.microseconds() : 0);
  }

  private static Interval justifyHours(Interval interval) {
    long micros = interval.microseconds();
    long days = carryUnits(interval.days(), micros, MICROS_PER_DAY);
    return Interval.of(interval.months(), days, micros - (days - interval.days()) * MICROS_PER_DAY);
  }

  private static Interval justifyDays(Interval interval) {
    long months = carryUnits(interval.months(), interval.days(), DAYS_PER_MONTH);
    return Interval.of(
        months,
        interval.days() - (months - interval.months()) * DAYS_PER_MONTH,
        interval.microseconds());
  }

  private static Interval justifyInterval(Interval interval) {
    long startDays = (long) interval.months() * DAYS_PER_MONTH + interval.days();
    long days = carryUnits(startDays, interval.microseconds(), MICROS_PER_DAY);
    return Interval.of(
        days / DAYS_PER_MONTH,
        days % DAYS_PER_MONTH,
        interval.microseconds() - (days - startDays) * MICROS_PER_DAY);
  }

  /** Returns {@code large + small / ratio}, rounded toward zero. */
  private static long carryUnits(long large, long small, long ratio) {
    long floor = large + Math.floorDiv(small, ratio);
    return floor < 0 && small % ratio != 0 ? floor + 1 : floor;
  }
}
