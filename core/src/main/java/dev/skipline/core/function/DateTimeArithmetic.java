package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.combineLongs;
import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.getZone;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.TypeKind.DATE;
import static dev.skipline.core.type.TypeKind.DOUBLE;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.INTERVAL;
import static dev.skipline.core.type.TypeKind.TIMESTAMP;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.UnboxedIntervals;
import java.time.LocalDate;
import java.util.List;

/**
 * Operators on dates, timestamps and intervals. Binding moves a date or time to the left of "+".
 */
final class DateTimeArithmetic {
  private DateTimeArithmetic() {}

  static void registerFunctions(FunctionRegistry registry) {

    for (String name : List.of("+", "-")) {
      long sign = name.equals("+") ? 1 : -1;
      registry
          .define(name, DATE, INTEGER)
          .asKernel(combineLongs((date, days) -> Timestamps.checkDate(date + sign * days)));
      registry
          .define(name, TIMESTAMP, INTERVAL)
          .asKernel(createIntervalAddition(sign, ZoneOffsets.UTC));
      registry
          .define(name, TIMESTAMPTZ, INTERVAL)
          .withZone()
          .asKernelFactory(call -> createIntervalAddition(sign, getZone(call)));
    }
    registry
        .define("-", DATE, DATE)
        .withResult(INTEGER)
        .asKernel(combineLongs((left, right) -> left - right));
    for (TypeKind kind : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry
          .define("-", kind, kind)
          .withResult(INTERVAL)
          .asKernel(IntervalKernels::subtractTimestamps);
    }
    registry.define("-", INTERVAL).asRowFunction(row -> row.getInterval(0).negate());
    registry
        .define("+", INTERVAL, INTERVAL)
        .asRowFunction(row -> row.getInterval(0).add(row.getInterval(1)));
    registry
        .define("-", INTERVAL, INTERVAL)
        .asRowFunction(row -> row.getInterval(0).add(row.getInterval(1).negate()));
    registry.define("*", INTERVAL, DOUBLE).asKernel(createMultiplication(0));
    registry.define("*", DOUBLE, INTERVAL).withResult(INTERVAL).asKernel(createMultiplication(1));
    registry
        .define("/", INTERVAL, DOUBLE)
        .asKernel(
            Kernels.mapRows(
                DataType.INTERVAL,
                (arguments, rowCount) ->
                    IntervalKernels.scaleIntervals(arguments[0], arguments[1], true, rowCount),
                row -> row.getInterval(0).divide(row.getDouble(1))));
    registry
        .define("age", TIMESTAMP, TIMESTAMP)
        .withResult(INTERVAL)
        .asRowFunction(row -> computeAge(row.getLong(0), row.getLong(1), ZoneOffsets.UTC));
    registry
        .define("age", TIMESTAMPTZ, TIMESTAMPTZ)
        .withZone()
        .withResult(INTERVAL)
        .asRowFunctionFactory(call -> {
          ZoneOffsets zone = getZone(call);
          return row -> computeAge(row.getLong(0), row.getLong(1), zone);
        });
  }

  private static Kernel createMultiplication(int intervalIndex) {
    return Kernels.mapRows(
        DataType.INTERVAL,
        (arguments, rowCount) ->
            IntervalKernels.scaleIntervals(
                arguments[intervalIndex], arguments[1 - intervalIndex], false, rowCount),
        row -> row.getInterval(intervalIndex).multiply(row.getDouble(1 - intervalIndex)));
  }

  private static Kernel createIntervalAddition(long sign, ZoneOffsets zone) {
    return (arguments, rowCount) -> {
      long[] times = getLongs(arguments[0]);
      UnboxedIntervals unboxed = UnboxedIntervals.find(arguments[1]);
      long[] lengths =
          unboxed != null && (!unboxed.hasDays() || zone.isUtc()) ? unboxed.micros() : null;
      boolean[] nulls = mergeNulls(arguments, rowCount);
      long[] output = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        if (isPresent(nulls, row)) {
          output[row] =
              lengths != null
                  ? addMicros(times[row], sign * lengths[row])
                  : addInterval(
                      times[row],
                      (Interval) requireNonNull(arguments[1].getValue(row)),
                      sign,
                      zone);
        }
      }
      return new LongVector(rowCount, output, nulls);
    };
  }

  /** Adds months and then days in local time, then the microseconds as elapsed time. */
  private static long addInterval(long time, Interval interval, long sign, ZoneOffsets zone) {
    long result = time;
    if (interval.months() != 0) {
      long local = zone.toLocal(result);
      long epochDay =
          Timestamps.checkDate(
              Timestamps.toLocalDate(local).plusMonths(sign * interval.months()).toEpochDay());
      result = zone.toInstant(epochDay * MICROS_PER_DAY + Timestamps.getMicroOfDay(local));
    }
    if (interval.days() != 0) {
      result =
          zone.toInstant(
              addMicros(
                  zone.toLocal(result),
                  LongMath.saturatedMultiply(sign * interval.days(), MICROS_PER_DAY)));
    }
    return addMicros(result, LongMath.saturatedMultiply(sign, interval.microseconds()));
  }

  private static long addMicros(long time, long micros) {
    return Timestamps.checkTimestamp(LongMath.saturatedAdd(time, micros));
  }

  /** Subtracts field by field, borrowing the length of the earlier time's month. */
  private static Interval computeAge(long end, long start, ZoneOffsets zone) {
    if (end < start) {
      return computeAge(/* end= */ start, /* start= */ end, zone).negate();
    }
    long earlier = zone.toLocal(start);
    long later = zone.toLocal(end);
    LocalDate earlierDate = Timestamps.toLocalDate(earlier);
    LocalDate laterDate = Timestamps.toLocalDate(later);
    long micros = Timestamps.getMicroOfDay(later) - Timestamps.getMicroOfDay(earlier);
    int days = laterDate.getDayOfMonth() - earlierDate.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        (laterDate.getYear() - earlierDate.getYear()) * 12
            + laterDate.getMonthValue()
            - earlierDate.getMonthValue();
    return new Interval(
        days < 0 ? months - 1 : months,
        days < 0 ? days + earlierDate.lengthOfMonth() : days,
        Timestamps.getMicroOfDay(micros));
  }
}
