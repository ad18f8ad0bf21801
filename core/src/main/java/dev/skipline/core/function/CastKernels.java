package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getArgumentType;
import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.getZone;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mapDoubles;
import static dev.skipline.core.function.Kernels.mapLongs;
import static dev.skipline.core.function.Kernels.mapRows;
import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.TypeKind.BOOLEAN;
import static dev.skipline.core.type.TypeKind.REAL;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.vector.ScratchArrays.takeDoubles;
import static dev.skipline.core.vector.ScratchArrays.takeInts;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Integers;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Conversions between types. A second argument, if any, names the time zone. Casts that apply a
 * zone to a date or timestamp are bound as calls of {@code timezone} instead.
 */
final class CastKernels {
  private static final Kernel IDENTITY = (arguments, _) -> arguments[0];

  private CastKernels() {}

  static void registerFunctions(FunctionRegistry registry) {
    registry.defineGeneric(
        "cast",
        call ->
            createCast(
                getArgumentType(call, 0),
                call.type(),
                call.arguments().size() > 1 ? new TextFormat(getZone(call)) : TextFormat.UTC));
    registry.defineGeneric("check_length", call -> createParser(call.type(), TextFormat.UTC));
  }

  /** Throws if a value of {@code vector} does not fit a SMALLINT or INTEGER {@code kind}. */
  static void checkIntegerRange(LongVector vector, int rowCount, TypeKind kind) {
    long max = Integers.getMaxValue(kind);
    if (max == Long.MAX_VALUE) {
      return;
    }
    long[] values = vector.values();
    long magnitudeBits = 0;
    for (int row = 0; row < rowCount; row++) {
      magnitudeBits |= values[row] ^ (values[row] >> 63);
    }
    for (int row = 0; magnitudeBits > max && row < rowCount; row++) {
      if (!vector.isNull(row)) {
        Integers.checkRange(values[row], kind);
      }
    }
  }

  private static Kernel createCast(DataType source, DataType target, TextFormat format) {
    if (target.kind() == TEXT) {
      if (target.hasBlankPadding()) {
        Kernel truncation = createCast(source, DataType.ofVarchar(target.precision()), format);
        Kernel trimming = createParser(target, format);
        return chainKernels(truncation, trimming);
      }
      Kernel printer = createPrinter(source, format);
      return target.precision() == 0
          ? printer
          : (arguments, rowCount) ->
              TextKernels.truncateRows(
                  (TextVector) printer.apply(arguments, rowCount), rowCount, target.precision());
    }
    if (source.kind() == TypeKind.WIDE_DECIMAL) {
      return chainKernels(
          createWideDecoder(source.scale()), createCast(DataType.NUMERIC, target, format));
    }
    if (target.kind() == TypeKind.WIDE_DECIMAL) {
      return chainKernels(
          createCast(source, DataType.NUMERIC, format),
          mapRows(target, row -> WideDecimals.encodeValue(row.getNumeric(0), target)));
    }
    if (source.kind() == TypeKind.TIME
        || (target.kind() == TypeKind.TIME && source.getRepresentation() != Representation.TEXT)) {
      return TimeFunctions.createCast(source, target);
    }
    return switch (source.kind()) {
      case TEXT, UNKNOWN -> createParser(target, format);
      case INET -> NetworkFunctions.createCast(target);
      case UUID -> IDENTITY;
      case DATE -> createMultiplier(MICROS_PER_DAY);
      case TIMESTAMP -> CastKernels::convertTimestampsToDates;
      case REAL, DOUBLE -> createFloatingPointCast(source, target);
      case NUMERIC ->
          mapRows(
              target,
              (arguments, rowCount) -> convertUnboxed(arguments[0], target, rowCount),
              row -> convertNumeric(row.getNumeric(0), target));
      case ARRAY -> createArrayCast(requireNonNull(source.elementType()), target, format);
      default -> createFixedPointCast(source, target);
    };
  }

  private static Kernel chainKernels(Kernel first, Kernel second) {
    return (arguments, rowCount) ->
        second.apply(new Vector[] {first.apply(arguments, rowCount)}, rowCount);
  }

  private static Kernel createWideDecoder(int scale) {
    return mapRows(
        DataType.NUMERIC,
        (arguments, rowCount) -> {
          UnboxedDecimals values =
              WideDecimals.decodeRows((TextVector) arguments[0], rowCount, scale);
          return values == null
              ? null
              : ObjectVector.ofUnboxed(rowCount, values, arguments[0].nulls());
        },
        row -> WideDecimals.decodeValue(row.getString(0), scale));
  }

  private static Kernel createPrinter(DataType source, TextFormat format) {
    if (source.kind() == TypeKind.INET) {
      return NetworkFunctions.createCast(DataType.TEXT);
    }
    if (source.getRepresentation() == Representation.TEXT
        && source.kind() != TypeKind.WIDE_DECIMAL) {
      return IDENTITY;
    }
    if (source.kind() == BOOLEAN) {
      return mapRows(DataType.TEXT, row -> Boolean.toString(row.getLong(0) != 0));
    }
    return (arguments, rowCount) -> {
      boolean[] nulls = arguments[0].nulls();
      ByteArrayList bytes = new ByteArrayList(8 * rowCount);
      int[] starts = takeInts(rowCount);
      int[] ends = takeInts(rowCount);
      for (int row = 0; row < rowCount; row++) {
        if (isPresent(nulls, row)) {
          starts[row] = bytes.size();
          format.formatRow(source, arguments[0], row, bytes);
          ends[row] = Kernels.checkTextLength(bytes.size());
        }
      }
      return new TextVector(rowCount, bytes.elements(), starts, ends, nulls);
    };
  }

  private static Kernel createParser(DataType target, TextFormat format) {
    return (arguments, rowCount) -> {
      TextVector input = (TextVector) arguments[0];
      VectorBuilder output = new VectorBuilder(target, rowCount);
      for (int row = 0; row < rowCount; row++) {
        if (input.isNull(row)) {
          output.appendNull();
        } else {
          format.parseInto(target, input.bytes(), input.starts()[row], input.ends()[row], output);
        }
      }
      return output.build();
    };
  }

  private static Kernel createArrayCast(
      DataType sourceElement, DataType target, TextFormat format) {
    DataType targetElement = requireNonNull(target.elementType());
    if (sourceElement.kind().isDateTime()) {
      return mapRows(
          target,
          row ->
              format.parseValue(
                  target, format.formatValue(DataType.ofArray(sourceElement), row.getValue(0))));
    }
    Kernel elementCast = createCast(sourceElement, targetElement, format);
    return mapRows(
        target,
        row -> {
          List<?> elements = (List<?>) row.getValue(0);
          Vector converted =
              elementCast.apply(
                  new Vector[] {VectorBuilder.buildVector(sourceElement, elements)},
                  elements.size());
          List<@Nullable Object> result = new ArrayList<>();
          for (int i = 0; i < elements.size(); i++) {
            result.add(converted.getValue(i));
          }
          return result;
        });
  }

  /** The source is a boolean, an integer or a DECIMAL. */
  private static Kernel createFixedPointCast(DataType source, DataType target) {
    int scale = source.scale();
    long unit = Decimals.getPowerOfTen(scale);
    return switch (target.kind()) {
      case BOOLEAN -> mapLongs(0, value -> value != 0 ? 1 : 0);
      case NUMERIC ->
          (arguments, rowCount) ->
              ObjectVector.ofUnboxed(
                  rowCount,
                  UnboxedDecimals.ofLongs(getLongs(arguments[0]), scale),
                  arguments[0].nulls());
      case REAL ->
          mapRows(target, row -> (double) BigDecimal.valueOf(row.getLong(0), scale).floatValue());
      case DOUBLE ->
          (arguments, rowCount) -> convertToDoubles((LongVector) arguments[0], rowCount, scale);
      case DECIMAL -> createRescaler(source, target);
      default ->
          scale > 0
              ? mapLongs(
                  0,
                  value -> Integers.checkRange(Decimals.divideHalfUp(value, unit), target.kind()))
              : (arguments, rowCount) -> {
                checkIntegerRange((LongVector) arguments[0], rowCount, target.kind());
                return arguments[0];
              };
    };
  }

  private static Kernel createRescaler(DataType source, DataType target) {
    int addedScale = target.scale() - source.scale();
    long factor = Decimals.getPowerOfTen(Math.max(0, addedScale));
    long divisor = Decimals.getPowerOfTen(Math.max(0, -addedScale));
    if (addedScale >= 0 && source.getIntegerDigits() <= target.getIntegerDigits()) {
      return addedScale == 0 ? IDENTITY : createMultiplier(factor);
    }
    long limit = Decimals.getPowerOfTen(target.precision()) / factor;
    return mapLongs(
        0,
        value -> {
          long rounded = Decimals.divideHalfUp(value, divisor);
          if (rounded >= limit || rounded <= -limit) {
            throw Decimals.createOverflowError(target);
          }
          return rounded * factor;
        });
  }

  private static Kernel createMultiplier(long factor) {
    return (arguments, rowCount) -> {
      long[] input = getLongs(arguments[0]);
      long[] output = takeLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        output[row] = input[row] * factor;
      }
      return new LongVector(rowCount, output, arguments[0].nulls());
    };
  }

  private static Vector convertTimestampsToDates(Vector[] arguments, int rowCount) {
    long[] input = getLongs(arguments[0]);
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = Timestamps.toEpochDay(input[row]);
    }
    return new LongVector(rowCount, output, arguments[0].nulls());
  }

  private static Vector convertToDoubles(LongVector vector, int rowCount, int scale) {
    long[] input = vector.values();
    double unit = (double) Decimals.getPowerOfTen(scale);
    double[] output = takeDoubles(rowCount);
    long magnitudeBits = 0;
    for (int row = 0; row < rowCount; row++) {
      magnitudeBits |= input[row] ^ (input[row] >> 63);
    }
    for (int row = 0; row < rowCount; row++) {
      output[row] = (double) input[row];
    }
    // The quotient is correctly rounded when both operands are exact.
    for (int row = 0; scale > 0 && row < rowCount; row++) {
      output[row] /= unit;
    }
    for (int row = 0; scale > 0 && magnitudeBits >= 1L << 53 && row < rowCount; row++) {
      if (input[row] > 1L << 53 || input[row] < -(1L << 53)) {
        output[row] = BigDecimal.valueOf(input[row], scale).doubleValue();
      }
    }
    return new DoubleVector(rowCount, output, vector.nulls());
  }

  private static Kernel createFloatingPointCast(DataType source, DataType target) {
    return switch (target.kind()) {
      case DOUBLE -> IDENTITY;
      case REAL ->
          mapDoubles(
              value -> Double.isFinite(value) ? checkFloatRange((float) value, value == 0) : value);
      case DECIMAL, NUMERIC ->
          mapRows(
              target,
              row -> convertNumeric(convertToNumeric(row.getDouble(0), source.kind()), target));
      default ->
          (arguments, rowCount) ->
              roundToIntegers((DoubleVector) arguments[0], rowCount, target.kind());
    };
  }

  private static Vector roundToIntegers(DoubleVector vector, int rowCount, TypeKind kind) {
    double min = (double) ~Integers.getMaxValue(kind);
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      double rounded = Math.rint(vector.values()[row]);
      if (!(rounded >= min && rounded < -min) && !vector.isNull(row)) {
        throw Integers.createRangeError(kind);
      }
      output[row] = (long) rounded;
    }
    return new LongVector(rowCount, output, vector.nulls());
  }

  private static BigDecimal convertToNumeric(double value, TypeKind source) {
    if (!Double.isFinite(value)) {
      throw SqlException.of(SqlState.FEATURE_NOT_SUPPORTED, "cannot convert %s to numeric", value);
    }
    MathContext context = new MathContext(source == REAL ? 6 : 15, RoundingMode.HALF_EVEN);
    return Decimals.checkNumeric(new BigDecimal(value, context).stripTrailingZeros());
  }

  private static @Nullable Vector convertUnboxed(Vector values, DataType target, int rowCount) {
    if (target.equals(DataType.NUMERIC)) {
      return values;
    }
    if (!target.kind().isFloatingPoint()) {
      return DecimalKernels.roundValues(values, null, RoundingMode.HALF_UP, target, rowCount);
    }
    UnboxedDecimals input = UnboxedDecimals.find(values);
    return target.kind() == TypeKind.DOUBLE
            && input != null
            && input.isFixedPoint()
            && input.commonScale() <= DataType.MAX_DECIMAL_PRECISION
        ? convertToDoubles(
            new LongVector(rowCount, input.lows(), values.nulls()), rowCount, input.commonScale())
        : null;
  }

  private static Object convertNumeric(BigDecimal value, DataType target) {
    return switch (target.kind()) {
      case NUMERIC -> target.precision() == 0 ? value : Decimals.roundToType(value, target);
      case DECIMAL -> Decimals.toUnscaled(value, target);
      case REAL -> checkFloatRange(value.floatValue(), value.signum() == 0);
      case DOUBLE -> checkFloatRange(value.doubleValue(), value.signum() == 0);
      default -> {
        BigInteger rounded = value.setScale(0, RoundingMode.HALF_UP).toBigInteger();
        if (rounded.bitLength() > 63) {
          throw Integers.createRangeError(target.kind());
        }
        yield Integers.checkRange(rounded.longValue(), target.kind());
      }
    };
  }

  /** Returns the {@code result} of an operation on finite values, unless it is out of range. */
  static double checkFloatRange(double result, boolean mayBeZero) {
    if (Double.isInfinite(result) || (result == 0 && !mayBeZero)) {
      throw ArithmeticKernels.createFloatRangeError(result);
    }
    return result;
  }
}
