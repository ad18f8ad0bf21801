package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.combineLongs;
import static dev.skipline.core.function.Kernels.mapLongs;
import static dev.skipline.core.function.Kernels.mapRows;
import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.TypeKind.DATE;
import static dev.skipline.core.type.TypeKind.DOUBLE;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.INTERVAL;
import static dev.skipline.core.type.TypeKind.TIME;
import static dev.skipline.core.type.TypeKind.TIMESTAMP;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.Timestamps;

/** Conversions and arithmetic of the type {@code time}. */
final class TimeFunctions {
  private TimeFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    registry
        .define("+", TIME, INTERVAL)
        .asRowFunction(row -> shiftTime(row.getLong(0), row.getInterval(1), 1));
    registry
        .define("+", INTERVAL, TIME)
        .withResult(TIME)
        .asRowFunction(row -> shiftTime(row.getLong(1), row.getInterval(0), 1));
    registry
        .define("-", TIME, INTERVAL)
        .asRowFunction(row -> shiftTime(row.getLong(0), row.getInterval(1), -1));
    registry
        .define("-", TIME, TIME)
        .withResult(INTERVAL)
        .asRowFunction(row -> new Interval(0, 0, row.getLong(0) - row.getLong(1)));
    registry
        .define("+", DATE, TIME)
        .withResult(TIMESTAMP)
        .asKernel(combineLongs(TimeFunctions::addToDate));
    registry
        .define("+", TIME, DATE)
        .withResult(TIMESTAMP)
        .asKernel(combineLongs((time, date) -> addToDate(date, time)));
    registry
        .define("round_timestamp", TIME, INTEGER)
        .asKernel(
            combineLongs((time, digitCount) -> {
              long unit = Decimals.getPowerOfTen(6 - Math.clamp(digitCount, 0, 6));
              return (time + unit / 2) / unit * unit;
            }));
    registry
        .define("make_time", INTEGER, INTEGER, DOUBLE)
        .withResult(TIME)
        .asRowFunction(row ->
            Timestamps.toMicroOfDay(
                row.getLong(0),
                row.getLong(1),
                DateTimeFunctions.toMicroOfMinute(row.getDouble(2))));
  }

  /** Returns the kernel of a cast from or to TIME, other than one from or to text. */
  static Kernel createCast(DataType source, DataType target) {
    return switch (source.kind()) {
      case TIMESTAMP -> mapLongs(0, Timestamps::getMicroOfDay);
      case INTERVAL -> mapRows(target, row -> shiftTime(0, row.getInterval(0), 1));
      default -> mapRows(target, row -> new Interval(0, 0, row.getLong(0)));
    };
  }

  /** Days and months do not change a time, and the result wraps around at midnight. */
  private static long shiftTime(long time, Interval interval, int sign) {
    return Timestamps.getMicroOfDay(time + sign * (interval.microseconds() % MICROS_PER_DAY));
  }

  private static long addToDate(long epochDay, long time) {
    return Timestamps.checkTimestamp(epochDay * MICROS_PER_DAY + time);
  }
}
