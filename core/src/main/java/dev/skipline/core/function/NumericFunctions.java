package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getArgumentType;
import static dev.skipline.core.function.Kernels.mapLongs;
import static dev.skipline.core.function.Kernels.mapRows;
import static dev.skipline.core.type.TypeKind.DECIMAL;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.NUMERIC;

import ch.obermuhlner.math.big.BigDecimalMath;
import com.google.common.math.LongMath;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Integers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Functions of DECIMAL and NUMERIC values, with PostgreSQL 15's result scales. */
final class NumericFunctions {
  /** Bounds the time of a series expansion, which a cancellation cannot interrupt. */
  private static final int MAX_SERIES_DIGITS = 80;

  private static final int GUARD_DIGITS = 20;

  private NumericFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    FunctionDefinition.ResultTypeRule argumentType = arguments -> arguments.getFirst().type();
    registry.define("-", DECIMAL).withResult(argumentType).asKernel(mapLongs(0, value -> -value));
    registry.define("abs", DECIMAL).withResult(argumentType).asKernel(mapLongs(0, Math::abs));
    registry
        .define("sign", DECIMAL)
        .withResult(_ -> DataType.ofDecimal(1, 0))
        .asKernel(mapLongs(0, Long::signum));
    registry
        .define("-", NUMERIC)
        .asKernel(
            mapRows(
                DataType.NUMERIC,
                (arguments, rowCount) -> DecimalKernels.negateValues(arguments[0], false, rowCount),
                row -> row.getNumeric(0).negate()));
    registry
        .define("abs", NUMERIC)
        .asKernel(
            mapRows(
                DataType.NUMERIC,
                (arguments, rowCount) -> DecimalKernels.negateValues(arguments[0], true, rowCount),
                row -> row.getNumeric(0).abs()));
    registry
        .define("sign", NUMERIC)
        .asRowFunction(row -> BigDecimal.valueOf(row.getNumeric(0).signum()));

    // set_scale(value, scale) drops the digits of a DECIMAL or NUMERIC beyond scale, rounding down.
    registry.defineGeneric("set_scale", NumericFunctions::createScaleSetter);
    defineRounding(registry, "ceil", RoundingMode.CEILING);
    defineRounding(registry, "floor", RoundingMode.FLOOR);
    defineRoundingToScale(registry, "round", RoundingMode.HALF_UP);
    defineRoundingToScale(registry, "trunc", RoundingMode.DOWN);

    registry
        .define("div", NUMERIC, NUMERIC)
        .asRowFunction(row ->
            Decimals.checkNumeric(
                row.getNumeric(0)
                    .divide(Decimals.checkDivisor(row.getNumeric(1)), 0, RoundingMode.DOWN)));
    registry.define("sqrt", NUMERIC).asRowFunction(row -> computeSquareRoot(row.getNumeric(0)));
    registry.define("exp", NUMERIC).asRowFunction(row -> computeExponential(row.getNumeric(0)));
    registry.define("ln", NUMERIC).asRowFunction(row -> computeNaturalLogarithm(row.getNumeric(0)));
    registry
        .define("log", NUMERIC)
        .asRowFunction(row -> computeLogarithm(BigDecimal.TEN, row.getNumeric(0)));
    registry
        .define("log", NUMERIC, NUMERIC)
        .asRowFunction(row -> computeLogarithm(row.getNumeric(0), row.getNumeric(1)));
    registry
        .define("power", NUMERIC, NUMERIC)
        .asRowFunction(row -> computePower(row.getNumeric(0), row.getNumeric(1)));
    registry
        .define("width_bucket", NUMERIC, NUMERIC, NUMERIC, INTEGER)
        .withResult(INTEGER)
        .asRowFunction(row ->
            findBucket(row.getNumeric(0), row.getNumeric(1), row.getNumeric(2), row.getLong(3)));
  }

  private static Kernel createScaleSetter(Call call) {
    DataType source = getArgumentType(call, 0);
    return mapRows(
        call.type(),
        row ->
            (source.kind() == DECIMAL
                    ? BigDecimal.valueOf(row.getLong(0), source.scale())
                    : row.getNumeric(0))
                .setScale(row.getInt(1), RoundingMode.FLOOR));
  }

  private static void defineRounding(FunctionRegistry registry, String name, RoundingMode mode) {
    registry
        .define(name, DECIMAL)
        .withResult(arguments -> findRoundedType(arguments.getFirst().type(), 0))
        .asKernelFactory(call -> createDecimalRounding(call, mode));
    registry
        .define(name, NUMERIC)
        .withResult(arguments ->
            mode == RoundingMode.FLOOR
                ? FloorQuotient.findFloorType(arguments.getFirst())
                : DataType.NUMERIC)
        .asKernelFactory(call ->
            mapRows(
                call.type(),
                (arguments, rowCount) ->
                    DecimalKernels.roundValues(arguments[0], null, mode, call.type(), rowCount),
                row -> {
                  BigDecimal rounded = row.getNumeric(0).setScale(0, mode);
                  return call.type().kind() == NUMERIC ? rounded : (Object) rounded.longValue();
                }));
  }

  private static void defineRoundingToScale(
      FunctionRegistry registry, String name, RoundingMode mode) {
    defineRounding(registry, name, mode);
    registry
        .define(name, DECIMAL, INTEGER)
        .withResult(arguments ->
            arguments.get(1) instanceof Constant(Long scale, _)
                ? findRoundedType(arguments.getFirst().type(), scale.intValue())
                : null)
        .asKernelFactory(call -> createDecimalRounding(call, mode));
    registry
        .define(name, NUMERIC, INTEGER)
        .asKernel(
            mapRows(
                DataType.NUMERIC,
                (arguments, rowCount) ->
                    DecimalKernels.roundValues(
                        arguments[0], arguments[1], mode, DataType.NUMERIC, rowCount),
                row -> {
                  int limit = Decimals.MAX_NUMERIC_DIGITS + 1;
                  BigDecimal rounded =
                      row.getNumeric(0).setScale(Math.clamp(row.getLong(1), -limit, limit), mode);
                  return Decimals.checkNumeric(rounded.scale() < 0 ? rounded.setScale(0) : rounded);
                }));
  }

  private static @Nullable DataType findRoundedType(DataType type, int scale) {
    return scale < 0 || scale > type.scale()
        ? null
        : Decimals.selectType(type.getIntegerDigits() + (scale < type.scale() ? 1 : 0), scale);
  }

  private static Kernel createDecimalRounding(Call call, RoundingMode mode) {
    long divisor = Decimals.getPowerOfTen(getArgumentType(call, 0).scale() - call.type().scale());
    return mapLongs(0, value -> LongMath.divide(value, divisor, mode));
  }

  private static BigDecimal computeSquareRoot(BigDecimal value) {
    MathFunctions.checkSquareRootArgument(value.signum());
    int exponent = 2 * Math.floorDiv(getExponent(value), 4) + 1;
    int scale = Decimals.selectResultScale(exponent, value.scale());
    // One truncated digit decides the rounding; rounded guard digits could turn into a false tie.
    BigInteger truncated = value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
    return new BigDecimal(truncated, scale + 1).setScale(scale, RoundingMode.HALF_UP);
  }

  private static BigDecimal computeExponential(BigDecimal value) {
    int exponent = (int) (value.doubleValue() / Math.log(10));
    return computeRounded(
        exponent,
        Decimals.selectResultScale(exponent, value.scale()),
        context -> BigDecimalMath.exp(value, checkPrecision(context)));
  }

  private static BigDecimal computeNaturalLogarithm(BigDecimal value) {
    int exponent = estimateLogarithmExponent(value);
    return computeRounded(
        exponent,
        Decimals.selectResultScale(exponent, value.scale()),
        context -> BigDecimalMath.log(value, checkPrecision(context)));
  }

  private static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
    int exponent = estimateLogarithmExponent(value) - estimateLogarithmExponent(base);
    return computeRounded(
        exponent,
        Decimals.selectResultScale(exponent, Math.max(base.scale(), value.scale())),
        context ->
            BigDecimalMath.log(value, checkPrecision(context))
                .divide(Decimals.checkDivisor(BigDecimalMath.log(base, context)), context));
  }

  private static BigDecimal computePower(BigDecimal base, BigDecimal power) {
    boolean isInteger = power.stripTrailingZeros().scale() <= 0;
    MathFunctions.checkPowerArguments(base.signum(), power.signum(), isInteger);
    if (base.signum() == 0) {
      return (power.signum() == 0 ? BigDecimal.ONE : BigDecimal.ZERO)
          .setScale(
              Decimals.selectResultScale(
                  0,
                  isInteger && power.compareTo(BigDecimal.valueOf(Integer.MAX_VALUE)) <= 0
                      ? base.scale()
                      : 0));
    }
    if (getExponent(power) >= 9) {
      throw Decimals.createNumericOverflowError();
    }
    int exponent = (int) (estimateLog10(base.abs()) * power.doubleValue());
    int scale =
        isInteger
            ? Decimals.selectResultScale(0, base.scale())
            : Decimals.selectResultScale(
                estimatePowerExponent(base, power), Math.max(base.scale(), power.scale()));
    return computeRounded(
        exponent,
        scale,
        context ->
            isInteger
                ? base.pow(power.intValue(), context)
                : BigDecimalMath.pow(base, power, checkPrecision(context)));
  }

  /** The estimate from 8 digits of the logarithm, by which PostgreSQL selects a result's scale. */
  private static int estimatePowerExponent(BigDecimal base, BigDecimal power) {
    int scale = Math.max(0, 8 - estimateLogarithmExponent(base));
    BigDecimal logarithm =
        BigDecimal.valueOf(estimateLog10(base) * Math.log(10))
            .setScale(scale, RoundingMode.HALF_UP);
    return (int)
        (logarithm.multiply(power).setScale(scale, RoundingMode.HALF_UP).doubleValue()
            / Math.log(10));
  }

  /**
   * Computes a result near 10^{@code exponent} with guard digits, and rounds it to {@code scale}.
   */
  private static BigDecimal computeRounded(
      int exponent, int scale, Function<MathContext, BigDecimal> function) {
    if (exponent > Decimals.MAX_NUMERIC_DIGITS) {
      throw Decimals.createNumericOverflowError();
    }
    if (exponent < -scale - 2) {
      return BigDecimal.valueOf(0, scale);
    }
    return Decimals.checkNumeric(
        function
            .apply(new MathContext(exponent + scale + GUARD_DIGITS))
            .setScale(scale, RoundingMode.HALF_UP));
  }

  private static MathContext checkPrecision(MathContext context) {
    int digitCount = context.getPrecision() - GUARD_DIGITS;
    if (digitCount > MAX_SERIES_DIGITS) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "numeric logarithm or exponential has %d digits; the limit is %d",
          digitCount,
          MAX_SERIES_DIGITS);
    }
    return context;
  }

  private static int estimateLogarithmExponent(BigDecimal value) {
    MathFunctions.checkLogarithmArgument(value.signum());
    BigDecimal distance = value.subtract(BigDecimal.ONE);
    return distance.abs().compareTo(BigDecimal.valueOf(1, 1)) <= 0
        ? getExponent(distance)
        : (int) Math.log10(Math.abs(estimateLog10(value) * Math.log(10)));
  }

  private static double estimateLog10(BigDecimal value) {
    int exponent = getExponent(value);
    return exponent + Math.log10(value.scaleByPowerOfTen(-exponent).doubleValue());
  }

  private static int getExponent(BigDecimal value) {
    return value.signum() == 0 ? 0 : value.precision() - value.scale() - 1;
  }

  private static long findBucket(
      BigDecimal value, BigDecimal low, BigDecimal high, long bucketCount) {
    MathFunctions.checkBucketArguments(low.compareTo(high) != 0, bucketCount);
    BigDecimal count = BigDecimal.valueOf(bucketCount);
    BigDecimal index = Decimals.divide(value.subtract(low).multiply(count), high.subtract(low));
    return value.subtract(low).signum() * high.subtract(low).signum() < 0
        ? 0
        : Integers.checkRange(index.min(count).longValue() + 1, INTEGER);
  }
}
