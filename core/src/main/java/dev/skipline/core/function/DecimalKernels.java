package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;
import static dev.skipline.core.vector.ScratchArrays.takeUninitializedLongs;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimal128;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Integers;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * NUMERIC operations in 64 bits, then in 128. Each returns null if an operand is boxed or a row
 * needs more bits, and the caller then computes all rows with {@link java.math.BigDecimal}.
 */
final class DecimalKernels {
  /** More than twice the error of a value that is approximated and scaled in doubles. */
  private static final double MAX_RELATIVE_ERROR = 0x1p-48;

  private DecimalKernels() {}

  /** {@code operator} is one of {@code + - * / %}. */
  static @Nullable Vector computeArithmetic(char operator, Vector[] arguments, int rowCount) {
    UnboxedDecimals left = UnboxedDecimals.find(arguments[0]);
    UnboxedDecimals right = UnboxedDecimals.find(arguments[1]);
    if (left == null || right == null || operator == '%') {
      return null;
    }
    boolean[] nulls = mergeNulls(arguments, rowCount);
    UnboxedDecimals result =
        operator == '/'
            ? DecimalDivision.divideRows(left, right, nulls, rowCount)
            : computeFixedPoint(operator, left, right, rowCount);
    if (result == null && operator != '/') {
      result = computeWide(operator, left, right, nulls, rowCount);
    }
    return result == null ? null : ObjectVector.ofUnboxed(rowCount, result, nulls);
  }

  /** Returns two vectors of longs whose rows compare as those of {@code arguments} do. */
  static Vector @Nullable [] findComparableLongs(Vector[] arguments, int rowCount) {
    UnboxedDecimals left = UnboxedDecimals.find(arguments[0]);
    UnboxedDecimals right = UnboxedDecimals.find(arguments[1]);
    if (left == null || right == null) {
      return null;
    }
    UnboxedDecimals differences = computeFixedPoint('-', left, right, rowCount);
    long[] signs = differences == null ? compareWide(left, right, rowCount) : differences.lows();
    return new Vector[] {
      new LongVector(rowCount, signs, null), new LongVector(rowCount, takeLongs(rowCount), null)
    };
  }

  /** Returns the sign of each difference. Doubles decide it unless the values are very close. */
  private static long[] compareWide(UnboxedDecimals left, UnboxedDecimals right, int rowCount) {
    double[] leftValues = left.approximateUnscaled(rowCount, rowCount);
    double[] rightValues = right.approximateUnscaled(rowCount, rowCount);
    long[] signs = takeUninitializedLongs(rowCount);
    Decimal128 value = new Decimal128();
    Decimal128 operand = new Decimal128();
    for (int row = 0; row < rowCount; row++) {
      double scaled =
          leftValues[row] * Decimals.approximatePower(right.getScale(row) - left.getScale(row));
      double difference = scaled - rightValues[row];
      signs[row] = Double.doubleToRawLongBits(difference) >> 63 | 1;
      if (Math.abs(difference) <= Math.abs(scaled) * MAX_RELATIVE_ERROR) {
        left.readRow(row, value);
        right.readRow(row, operand);
        signs[row] =
            value.subtract(operand)
                ? value.getSign()
                : left.boxValue(row).compareTo(right.boxValue(row));
      }
    }
    return signs;
  }

  /** Rounds to {@code scales} or, if that is null, to the scale of the result {@code type}. */
  static @Nullable Vector roundValues(
      Vector values, @Nullable Vector scales, RoundingMode mode, DataType type, int rowCount) {
    UnboxedDecimals input = UnboxedDecimals.find(values);
    if (input == null) {
      return null;
    }
    boolean[] nulls =
        scales == null ? values.nulls() : mergeNulls(new Vector[] {values, scales}, rowCount);
    long[] rowScales = scales == null ? null : Kernels.getLongs(scales);
    long[] output = takeLongs(rowCount);
    Decimal128 value = new Decimal128();
    int commonScale = rowScales == null ? type.scale() : rowCount == 0 ? 0 : (int) rowScales[0];
    if (commonScale < 0 || commonScale > Decimal128.MAX_SCALE) {
      return null;
    }
    long max =
        type.kind().isInteger()
            ? Integers.getMaxValue(type.kind())
            : type.precision() == 0 || type.precision() > DataType.MAX_DECIMAL_PRECISION
                ? Long.MAX_VALUE
                : Decimals.getPowerOfTen(type.precision()) - 1;
    double[] estimates = input.approximateUnscaled(rowCount, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (!isPresent(nulls, row)) {
        continue;
      }
      double estimate =
          estimates[row] * Decimals.approximatePower(commonScale - input.getScale(row));
      double error = Math.abs(estimate) * MAX_RELATIVE_ERROR;
      double rounded = roundEstimate(estimate - error, mode);
      output[row] = (long) rounded;
      if (rounded != roundEstimate(estimate + error, mode)) {
        input.readRow(row, value);
        boolean fits =
            value.getScale() <= commonScale
                ? value.pad(commonScale)
                : value.setValue(input.boxValue(row).setScale(commonScale, mode));
        if (!fits || !value.fitsLong()) {
          return null;
        }
        output[row] = value.getLow();
      }
      if ((rowScales != null && rowScales[row] != commonScale)
          || output[row] > max
          || output[row] < -max) {
        return null;
      }
    }
    return type.kind() == TypeKind.NUMERIC
        ? ObjectVector.ofUnboxed(rowCount, UnboxedDecimals.ofLongs(output, commonScale), nulls)
        : new LongVector(rowCount, output, nulls);
  }

  /** A tie may round either way, because the two ends of an error interval then still differ. */
  private static double roundEstimate(double value, RoundingMode mode) {
    return switch (mode) {
      case FLOOR -> Math.floor(value);
      case CEILING -> Math.ceil(value);
      case DOWN -> Math.copySign(Math.floor(Math.abs(value)), value);
      default -> Math.rint(value);
    };
  }

  /** Negates every value or, if {@code isAbsolute}, the negative ones. */
  static @Nullable Vector negateValues(Vector values, boolean isAbsolute, int rowCount) {
    UnboxedDecimals input = UnboxedDecimals.find(values);
    if (input == null) {
      return null;
    }
    UnboxedDecimals output = UnboxedDecimals.allocate(rowCount);
    Decimal128 value = new Decimal128();
    for (int row = 0; row < rowCount; row++) {
      input.readRow(row, value);
      value.applySign(isAbsolute ? value.getHigh() >> 63 : -1);
      output.writeRow(row, value);
    }
    return ObjectVector.ofUnboxed(rowCount, output, values.nulls());
  }

  private static @Nullable UnboxedDecimals computeFixedPoint(
      char operator, UnboxedDecimals left, UnboxedDecimals right, int rowCount) {
    if (!left.isFixedPoint() || !right.isFixedPoint()) {
      return null;
    }
    long[] output = takeUninitializedLongs(rowCount);
    if (operator == '*') {
      int scale = left.commonScale() + right.commonScale();
      return scale <= Decimal128.MAX_SCALE
              && ArithmeticKernels.multiplyUnchecked(left.lows(), right.lows(), output, rowCount)
          ? UnboxedDecimals.ofLongs(output, scale)
          : null;
    }
    int scale = Math.max(left.commonScale(), right.commonScale());
    if (scale - Math.min(left.commonScale(), right.commonScale())
        > DataType.MAX_DECIMAL_PRECISION) {
      return null;
    }
    long leftFactor = Decimals.getPowerOfTen(scale - left.commonScale());
    long rightFactor = Decimals.getPowerOfTen(scale - right.commonScale());
    long signedFactor = operator == '+' ? rightFactor : -rightFactor;
    long[] leftValues = left.lows();
    long[] rightValues = right.lows();
    long leftBits = 0;
    long rightBits = 0;
    for (int row = 0; row < rowCount; row++) {
      leftBits |= leftValues[row] ^ (leftValues[row] >> 63);
      rightBits |= rightValues[row] ^ (rightValues[row] >> 63);
      output[row] = leftValues[row] * leftFactor + rightValues[row] * signedFactor;
    }
    long limit = 1L << 61;
    return leftBits < limit / leftFactor && rightBits < limit / rightFactor
        ? UnboxedDecimals.ofLongs(output, scale)
        : null;
  }

  private static @Nullable UnboxedDecimals computeWide(
      char operator,
      UnboxedDecimals left,
      UnboxedDecimals right,
      boolean @Nullable [] nulls,
      int rowCount) {
    UnboxedDecimals output = UnboxedDecimals.allocate(rowCount);
    Decimal128 value = new Decimal128();
    Decimal128 operand = new Decimal128();
    for (int row = 0; row < rowCount; row++) {
      if (isPresent(nulls, row)) {
        left.readRow(row, value);
        right.readRow(row, operand);
        boolean fits =
            switch (operator) {
              case '+' -> value.add(operand);
              case '-' -> value.subtract(operand);
              default -> value.multiply(operand);
            };
        if (!fits) {
          return null;
        }
        output.writeRow(row, value);
      }
    }
    return output;
  }
}
