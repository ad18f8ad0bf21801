package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.mapDoubles;
import static dev.skipline.core.type.TypeKind.DOUBLE;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.REAL;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.Integers;
import dev.skipline.core.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;

/** Functions of floating-point numbers. StrictMath makes every node compute the same bits. */
final class MathFunctions {
  private MathFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    for (TypeKind kind : List.of(REAL, DOUBLE)) {
      registry.define("-", kind).asKernel(mapDoubles(value -> -value));
      registry.define("abs", kind).asKernel(mapDoubles(Math::abs));
    }
    Map<String, DoubleUnaryOperator> operators = new HashMap<>();
    operators.put("ceil", Math::ceil);
    operators.put("floor", Math::floor);
    operators.put("round", Math::rint);
    operators.put("trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value));
    operators.put("sign", value -> value > 0 ? 1 : value < 0 ? -1 : 0);
    operators.put("sqrt", value -> Math.sqrt(checkSquareRootArgument(value)));
    operators.put("cbrt", StrictMath::cbrt);
    operators.put("ln", value -> StrictMath.log(checkLogarithmArgument(value)));
    operators.put("log", value -> StrictMath.log10(checkLogarithmArgument(value)));
    operators.put("exp", addRangeCheck(StrictMath::exp));
    operators.put("degrees", addRangeCheck(value -> value / (Math.PI / 180)));
    operators.put("radians", addRangeCheck(value -> value * (Math.PI / 180)));
    operators.put("sin", addDomainCheck(StrictMath::sin));
    operators.put("cos", addDomainCheck(StrictMath::cos));
    operators.put("tan", addDomainCheck(StrictMath::tan));
    operators.put("asin", addDomainCheck(StrictMath::asin));
    operators.put("acos", addDomainCheck(StrictMath::acos));
    operators.put("atan", StrictMath::atan);
    operators.forEach(
        (name, operator) -> registry.define(name, DOUBLE).asKernel(mapDoubles(operator)));

    registry.define("pi").withResult(DOUBLE).asRowFunction(_ -> Math.PI);
    registry
        .define("atan2", DOUBLE, DOUBLE)
        .asRowFunction(row -> StrictMath.atan2(row.getDouble(0), row.getDouble(1)));
    registry
        .define("power", DOUBLE, DOUBLE)
        .asRowFunction(row -> computePower(row.getDouble(0), row.getDouble(1)));
    registry
        .define("width_bucket", DOUBLE, DOUBLE, DOUBLE, INTEGER)
        .withResult(INTEGER)
        .asRowFunction(row ->
            findBucket(row.getDouble(0), row.getDouble(1), row.getDouble(2), row.getLong(3)));
  }

  static double checkSquareRootArgument(double value) {
    if (value < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "cannot take square root of a negative number");
    }
    return value;
  }

  static double checkLogarithmArgument(double value) {
    if (value <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  static void checkPowerArguments(double baseSign, double exponentSign, boolean isIntegerExponent) {
    if (baseSign == 0 && exponentSign < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "zero raised to a negative power is undefined");
    }
    if (baseSign < 0 && !isIntegerExponent) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  static void checkBucketArguments(boolean hasValidBounds, long bucketCount) {
    if (!hasValidBounds || bucketCount <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
          "width_bucket requires a positive count, distinct finite bounds and an operand that is not NaN");
    }
  }

  private static double computePower(double base, double exponent) {
    checkPowerArguments(base, exponent, Double.isNaN(exponent) || Math.floor(exponent) == exponent);
    // C's pow returns 1 in these cases and Java's returns NaN.
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    double result = StrictMath.pow(base, exponent);
    return Double.isFinite(base) && Double.isFinite(exponent)
        ? CastKernels.checkFloatRange(result, base == 0)
        : result;
  }

  private static long findBucket(double value, double low, double high, long bucketCount) {
    checkBucketArguments(
        !Double.isNaN(value) && Double.isFinite(high - low) && low != high, bucketCount);
    if (low < high ? value < low : value > low) {
      return 0;
    }
    if (low < high ? value >= high : value <= high) {
      return Integers.checkRange(bucketCount + 1, INTEGER);
    }
    // Multiplying first keeps a whole number on a bucket's bound exact.
    double product = bucketCount * (value - low);
    return Double.isFinite(product)
        ? Integers.checkRange((long) (product / (high - low) + 1), INTEGER)
        : Math.min(bucketCount, (long) (bucketCount * ((value - low) / (high - low))) + 1);
  }

  private static DoubleUnaryOperator addRangeCheck(DoubleUnaryOperator operator) {
    return value -> {
      double result = operator.applyAsDouble(value);
      return Double.isFinite(value) ? CastKernels.checkFloatRange(result, value == 0) : result;
    };
  }

  private static DoubleUnaryOperator addDomainCheck(DoubleUnaryOperator operator) {
    return value -> {
      double result = operator.applyAsDouble(value);
      if (Double.isNaN(result) && !Double.isNaN(value)) {
        throw SqlException.of(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input %s is out of range", value);
      }
      return result;
    };
  }
}
