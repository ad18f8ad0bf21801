package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.combineLongs;
import static dev.skipline.core.function.Kernels.getArgumentType;
import static dev.skipline.core.function.Kernels.getConstant;
import static dev.skipline.core.function.Kernels.getConstantText;
import static dev.skipline.core.function.Kernels.getDoubles;
import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.getZone;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mapLongs;
import static dev.skipline.core.function.Kernels.mapRows;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;
import static dev.skipline.core.type.TypeKind.DATE;
import static dev.skipline.core.type.TypeKind.DOUBLE;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.INTERVAL;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.type.TypeKind.TIMESTAMP;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;
import static dev.skipline.core.vector.ScratchArrays.takeDoubles;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DateTimeUnit;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Truncation, binning, field extraction, zone conversion and construction of dates and times. */
final class DateTimeFunctions {
  private static final long MAX_BLOCK_SPAN_MICROS = 366 * MICROS_PER_DAY;

  private DateTimeFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    IntervalFunctions.registerFunctions(registry);

    registry
        .define("date_trunc", TEXT, TIMESTAMP)
        .withConstants(0)
        .withResult(TIMESTAMP)
        .asKernelFactory(call -> createTruncation(call, ZoneOffsets.UTC));
    registry
        .define("date_trunc", TEXT, TIMESTAMPTZ)
        .withConstants(0)
        .withZone()
        .withResult(TIMESTAMPTZ)
        .asKernelFactory(call -> createTruncation(call, getZone(call).getRegion()));
    registry
        .define("date_trunc", TEXT, TIMESTAMPTZ, TEXT)
        .withConstants(0, 2)
        .withResult(TIMESTAMPTZ)
        .asKernelFactory(call -> createTruncation(call, getZone(call).getRegion()));
    for (TypeKind kind : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry
          .define("date_bin", INTERVAL, kind, kind)
          .withConstants(0)
          .withResult(kind)
          .asKernelFactory(call -> createBinning((Interval) getConstant(call, 0)));
      registry
          .define("round_timestamp", kind, INTEGER)
          .asKernel(
              combineLongs((time, precision) ->
                  Timestamps.roundToPrecision(time, Math.clamp(precision, 0, 6))));
      registry
          .define("timezone", TEXT, kind)
          .withConstants(0)
          .withResult(kind == TIMESTAMP ? TIMESTAMPTZ : TIMESTAMP)
          .asKernelFactory(call -> {
            ZoneOffsets zone = TimeZones.parseName(getConstantText(call, 0));
            return kind == TIMESTAMP && !zone.isUtc()
                ? mapLongs(1, local -> Timestamps.checkTimestamp(zone.toInstant(local)))
                : (arguments, rowCount) -> convertToLocal(zone, arguments[1], rowCount);
          });
    }
    FunctionDefinition.ResultTypeRule fieldType =
        arguments ->
            arguments.getFirst() instanceof Constant(String name, _)
                ? DateTimeField.parseName(name).getResultType(arguments.get(1).type().kind())
                : null;
    for (TypeKind kind : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      registry
          .define("extract", TEXT, kind)
          .withResult(fieldType)
          .asKernelFactory(DateTimeFunctions::createExtraction);
    }
    for (TypeKind kind : List.of(TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      registry
          .define("date_part", TEXT, kind)
          .withConstants(0)
          .withResult(DOUBLE)
          .asKernelFactory(DateTimeFunctions::createFractionalExtraction);
    }
    registry
        .define("extract_offset", TEXT, TIMESTAMPTZ)
        .withZone()
        .withResult(fieldType)
        .asKernelFactory(call -> {
          DateTimeField field = DateTimeField.parseName(getConstantText(call, 0));
          ZoneOffsets zone = getZone(call);
          return mapLongs(1, instant -> field.extractFromTime(zone.getOffset(instant)));
        });
    registry
        .define("to_timestamp", DOUBLE)
        .withResult(TIMESTAMPTZ)
        .asKernel(DateTimeFunctions::convertEpochSeconds);
    registry
        .define("make_date", INTEGER, INTEGER, INTEGER)
        .withResult(DATE)
        .asRowFunction(DateTimeFunctions::makeDate);
    registry
        .define("make_timestamp", INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .withResult(TIMESTAMP)
        .asRowFunction(DateTimeFunctions::makeTimestamp);
    registry
        .define("make_timestamptz", INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE, TEXT)
        .withConstants(6)
        .withResult(TIMESTAMPTZ)
        .asRowFunctionFactory(call -> {
          ZoneOffsets zone = TimeZones.parseOffsetOrName(getConstantText(call, 6));
          return row -> Timestamps.checkTimestamp(zone.toInstant(makeTimestamp(row)));
        });
  }

  private static Vector convertToLocal(ZoneOffsets zone, Vector instants, int rowCount) {
    if (zone.isUtc()) {
      return instants;
    }
    long[] input = getLongs(instants);
    boolean[] nulls = instants.nulls();
    long[] output = takeLongs(rowCount);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      min = Math.min(min, input[row]);
      max = Math.max(max, input[row]);
    }
    // Most blocks lie between two transitions. The value of a NULL row may be out of range.
    boolean hasOneOffset =
        rowCount > 1
            && min >= Timestamps.MIN_TIMESTAMP
            && max <= Timestamps.MAX_TIMESTAMP
            && max - min < MAX_BLOCK_SPAN_MICROS
            && zone.findTransitions(min, max).length == 0;
    long offset = hasOneOffset ? zone.getOffset(min) : 0;
    for (int row = 0; row < rowCount; row++) {
      if (isPresent(nulls, row)) {
        output[row] =
            Timestamps.checkTimestamp(
                hasOneOffset ? input[row] + offset : zone.toLocal(input[row]));
      }
    }
    return new LongVector(rowCount, output, nulls);
  }

  private static Kernel createTruncation(Call call, ZoneOffsets zone) {
    DateTimeUnit unit = DateTimeUnit.parseName(getConstantText(call, 0));
    if (!unit.isShorterThanDay()) {
      LongUnaryOperator truncation =
          local -> Timestamps.checkTimestamp(zone.toInstant(unit.truncate(local)));
      return (arguments, rowCount) ->
          mapByDay(convertToLocal(zone, arguments[1], rowCount), rowCount, truncation);
    }
    long width = unit.getLength().microseconds();
    return (arguments, rowCount) -> {
      // The result keeps the input's offset, so the two runs of a repeated hour stay apart.
      long[] input = getLongs(arguments[1]);
      long[] local = getLongs(convertToLocal(zone, arguments[1], rowCount));
      long[] output = takeLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        output[row] = input[row] - Math.floorMod(local[row], width);
      }
      return new LongVector(rowCount, output, arguments[1].nulls());
    };
  }

  /** Applies a {@code function} of a local time that depends on its date alone, caching by date. */
  private static Vector mapByDay(Vector localTimes, int rowCount, LongUnaryOperator function) {
    long[] input = getLongs(localTimes);
    boolean[] nulls = localTimes.nulls();
    long[] output = takeLongs(rowCount);
    int slotCount = Math.min(128, Integer.highestOneBit(rowCount));
    long[] cachedDays = new long[slotCount];
    long[] cachedResults = new long[slotCount];
    Arrays.fill(cachedDays, Long.MIN_VALUE);
    for (int row = 0; row < rowCount; row++) {
      if (isPresent(nulls, row)) {
        long day = Timestamps.toEpochDay(input[row]);
        int slot = (int) day & (slotCount - 1);
        if (cachedDays[slot] != day) {
          cachedDays[slot] = day;
          cachedResults[slot] = function.applyAsLong(input[row]);
        }
        output[row] = cachedResults[slot];
      }
    }
    return new LongVector(rowCount, output, nulls);
  }

  private static Kernel createBinning(Interval stride) {
    long width = stride.toStrideMicros();
    return (arguments, rowCount) -> {
      long[] input = getLongs(arguments[1]);
      long[] origins = getLongs(arguments[2]);
      boolean[] nulls = mergeNulls(arguments, rowCount);
      long[] output = takeLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        if (isPresent(nulls, row)) {
          output[row] =
              Timestamps.checkTimestamp(
                  input[row] - Math.floorMod(input[row] - origins[row], width));
        }
      }
      return new LongVector(rowCount, output, nulls);
    };
  }

  /** Binding converts a TIMESTAMPTZ to local time first, unless the field is the epoch. */
  private static Kernel createExtraction(Call call) {
    DateTimeField field = DateTimeField.parseName(getConstantText(call, 0));
    TypeKind source = getArgumentType(call, 1).kind();
    if (source == INTERVAL) {
      return mapRows(
          call.type(),
          (arguments, rowCount) ->
              field == DateTimeField.EPOCH
                  ? IntervalKernels.extractEpochs(arguments[1], rowCount)
                  : null,
          row -> field.extractFromInterval(row.getInterval(1)));
    }
    if (source == DATE) {
      return mapLongs(1, field::extractFromDate);
    }
    if (field == DateTimeField.EPOCH) {
      return (arguments, _) -> arguments[1];
    }
    if (!field.getResolution().isShorterThanDay()) {
      return (arguments, rowCount) -> mapByDay(arguments[1], rowCount, field::extractFromTime);
    }
    return (arguments, rowCount) -> {
      long[] input = getLongs(arguments[1]);
      long[] output = takeLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        output[row] = field.extractFromTime(input[row]);
      }
      return new LongVector(rowCount, output, arguments[1].nulls());
    };
  }

  /** Binding uses {@code extract} for the fields that are whole numbers. */
  private static Kernel createFractionalExtraction(Call call) {
    DateTimeField field = DateTimeField.parseName(getConstantText(call, 0));
    if (getArgumentType(call, 1).kind() == INTERVAL) {
      return mapRows(
          call.type(),
          (arguments, rowCount) -> IntervalKernels.approximateField(field, arguments[1], rowCount),
          row -> field.approximateFromInterval(row.getInterval(1)));
    }
    return (arguments, rowCount) -> {
      long[] input = getLongs(arguments[1]);
      double[] output = takeDoubles(rowCount);
      for (int row = 0; row < rowCount; row++) {
        output[row] = field.approximateMicros(field.extractFromTime(input[row]));
      }
      return new DoubleVector(rowCount, output, arguments[1].nulls());
    };
  }

  private static Vector convertEpochSeconds(Vector[] arguments, int rowCount) {

    long epochSeconds = Timestamps.POSTGRES_EPOCH / MICROS_PER_SECOND;
    double[] input = getDoubles(arguments[0]);
    boolean[] nulls = arguments[0].nulls();
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (isPresent(nulls, row)) {
        double micros = Math.rint((input[row] - epochSeconds) * 1e6);
        output[row] =
            Timestamps.checkTimestamp(
                Math.abs(micros) < 1e18
                    ? (long) micros + Timestamps.POSTGRES_EPOCH
                    : Long.MAX_VALUE);
      }
    }
    return new LongVector(rowCount, output, nulls);
  }

  static long toMicroOfMinute(double seconds) {
    double micros = Math.rint(seconds * 1e6);
    if (!(micros >= 0 && micros <= Timestamps.MICROS_PER_MINUTE)) {
      throw SqlException.of(
          SqlState.DATETIME_FIELD_OVERFLOW, "time field value out of range: second %s", seconds);
    }
    return (long) micros;
  }

  private static long makeTimestamp(RowArguments row) {
    long micros = toMicroOfMinute(row.getDouble(5));
    return Timestamps.checkTimestamp(
        makeDate(row) * MICROS_PER_DAY
            + Timestamps.toMicroOfDay(row.getLong(3), row.getLong(4), micros));
  }

  /** A negative year is BC. */
  private static long makeDate(RowArguments row) {
    int year = row.getInt(0);
    if (year == 0) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date field value out of range: year 0");
    }
    return Timestamps.toEpochDay(year < 0 ? year + 1 : year, row.getInt(1), row.getInt(2));
  }
}
