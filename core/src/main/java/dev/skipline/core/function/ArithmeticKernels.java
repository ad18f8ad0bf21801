package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.combineLongs;
import static dev.skipline.core.function.Kernels.getDoubles;
import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mapLongs;
import static dev.skipline.core.function.Kernels.mapRows;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.type.TypeKind.BIGINT;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.REAL;
import static dev.skipline.core.type.TypeKind.SMALLINT;
import static dev.skipline.core.vector.ScratchArrays.takeUninitializedDoubles;
import static dev.skipline.core.vector.ScratchArrays.takeUninitializedLongs;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Integers;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on numbers of one representation. A DECIMAL operation is bound only when its result
 * provably fits, so it shares the integer kernels.
 */
final class ArithmeticKernels {
  private ArithmeticKernels() {}

  static void registerFunctions(FunctionRegistry registry) {
    for (String name : List.of("+", "-", "*", "/", "%")) {
      registry.defineGeneric(name, call -> createKernel(name.charAt(0), call.type()));
    }
    for (TypeKind kind : List.of(SMALLINT, INTEGER, BIGINT)) {
      registry.define("-", kind).asKernel(mapLongs(0, value -> negateInteger(value, kind)));
      registry
          .define("abs", kind)
          .asKernel(mapLongs(0, value -> value < 0 ? negateInteger(value, kind) : value));
      registry.define("~", kind).asKernel(mapLongs(0, value -> ~value));
      registry.define("&", kind, kind).asKernel(combineLongs((left, right) -> left & right));
      registry.define("|", kind, kind).asKernel(combineLongs((left, right) -> left | right));
      registry.define("#", kind, kind).asKernel(combineLongs((left, right) -> left ^ right));
      int shiftMask = kind == BIGINT ? 63 : 31;
      int unusedBits = Long.numberOfLeadingZeros(Integers.getMaxValue(kind)) - 1;
      registry
          .define("<<", kind, INTEGER)
          .asKernel(
              combineLongs(
                  (value, shift) -> value << (shift & shiftMask) << unusedBits >> unusedBits));
      registry
          .define(">>", kind, INTEGER)
          .asKernel(combineLongs((value, shift) -> value >> (shift & shiftMask)));
    }
  }

  static SqlException createFloatRangeError(double result) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value out of range: " + (result == 0 ? "underflow" : "overflow"));
  }

  private static Kernel createKernel(char operator, DataType type) {
    return switch (type.getRepresentation()) {
      case LONG ->
          (arguments, rowCount) -> computeLongs(operator, type.kind(), arguments, rowCount);
      case DOUBLE ->
          (arguments, rowCount) -> computeDoubles(operator, type.kind(), arguments, rowCount);
      default ->
          mapRows(
              type,
              (arguments, rowCount) ->
                  DecimalKernels.computeArithmetic(operator, arguments, rowCount),
              row -> computeNumeric(operator, row.getNumeric(0), row.getNumeric(1)));
    };
  }

  private static long negateInteger(long value, TypeKind kind) {
    if (value == ~Integers.getMaxValue(kind)) {
      throw Integers.createRangeError(kind);
    }
    return -value;
  }

  private static Vector computeLongs(
      char operator, TypeKind kind, Vector[] arguments, int rowCount) {
    long[] left = getLongs(arguments[0]);
    long[] right = getLongs(arguments[1]);
    boolean[] nulls = mergeNulls(arguments, rowCount);
    long[] output = takeUninitializedLongs(rowCount);
    // The unchecked loops vectorize. The checked loop runs if a row, maybe a NULL one, is suspect.
    boolean isVerified =
        switch (operator) {
          case '+' -> addUnchecked(left, right, output, rowCount);
          case '-' -> subtractUnchecked(left, right, output, rowCount);
          case '*' -> multiplyUnchecked(left, right, output, rowCount);
          default -> divideUnchecked(left, right, operator == '%', output, rowCount);
        };
    if (!isVerified) {
      computeChecked(operator, left, right, nulls, output, rowCount);
    }
    LongVector result = new LongVector(rowCount, output, nulls);
    CastKernels.checkIntegerRange(result, rowCount, kind);
    return result;
  }

  private static boolean addUnchecked(long[] left, long[] right, long[] output, int rowCount) {
    long overflow = 0;
    for (int row = 0; row < rowCount; row++) {
      long sum = left[row] + right[row];
      overflow |= (left[row] ^ sum) & (right[row] ^ sum);
      output[row] = sum;
    }
    return overflow >= 0;
  }

  private static boolean subtractUnchecked(long[] left, long[] right, long[] output, int rowCount) {
    long overflow = 0;
    for (int row = 0; row < rowCount; row++) {
      long difference = left[row] - right[row];
      overflow |= (left[row] ^ right[row]) & (left[row] ^ difference);
      output[row] = difference;
    }
    return overflow >= 0;
  }

  /**
   * Divides in doubles, which vectorizes. Returns whether that was exact: below 2^51, a rounded
   * quotient cannot reach the next integer.
   */
  private static boolean divideUnchecked(
      long[] left, long[] right, boolean takesRemainder, long[] output, int rowCount) {
    long magnitudeBits = 0;
    long zeroSigns = 0;
    for (int row = 0; row < rowCount; row++) {
      magnitudeBits |= (left[row] ^ (left[row] >> 63)) | (right[row] ^ (right[row] >> 63));
      zeroSigns |= ~(right[row] | -right[row]);
    }
    if (magnitudeBits >>> 51 != 0 || zeroSigns < 0) {
      return false;
    }
    for (int row = 0; row < rowCount; row++) {
      output[row] = (long) ((double) left[row] / (double) right[row]);
    }
    for (int row = 0; takesRemainder && row < rowCount; row++) {
      output[row] = left[row] - output[row] * right[row];
    }
    return true;
  }

  /** Returns whether no product can have overflowed. */
  static boolean multiplyUnchecked(long[] left, long[] right, long[] output, int rowCount) {
    long leftBits = 0;
    long rightBits = 0;
    for (int row = 0; row < rowCount; row++) {
      leftBits |= left[row] ^ (left[row] >> 63);
      rightBits |= right[row] ^ (right[row] >> 63);
      output[row] = left[row] * right[row];
    }
    return Long.numberOfLeadingZeros(leftBits) + Long.numberOfLeadingZeros(rightBits) > 65;
  }

  private static void computeChecked(
      char operator,
      long[] left,
      long[] right,
      boolean @Nullable [] nulls,
      long[] output,
      int rowCount) {
    int row = 0;
    try {
      for (; row < rowCount; row++) {
        if (isPresent(nulls, row)) {
          output[row] =
              switch (operator) {
                case '+' -> Math.addExact(left[row], right[row]);
                case '-' -> Math.subtractExact(left[row], right[row]);
                case '*' -> Math.multiplyExact(left[row], right[row]);
                case '/' -> Math.divideExact(left[row], right[row]);
                default -> left[row] % right[row];
              };
        } else {
          output[row] = 0;
        }
      }
    } catch (ArithmeticException _) {
      throw right[row] == 0
          ? Decimals.createDivisionByZeroError()
          : Integers.createRangeError(BIGINT);
    }
  }

  private static Vector computeDoubles(
      char operator, TypeKind kind, Vector[] arguments, int rowCount) {
    double[] left = getDoubles(arguments[0]);
    double[] right = getDoubles(arguments[1]);
    boolean[] nulls = mergeNulls(arguments, rowCount);
    double[] output = takeUninitializedDoubles(rowCount);
    switch (operator) {
      case '+' -> addDoubles(left, right, output, rowCount);
      case '-' -> subtractDoubles(left, right, output, rowCount);
      case '*' -> multiplyDoubles(left, right, output, rowCount);
      default -> divideDoubles(left, right, output, rowCount);
    }
    for (int row = 0; kind == REAL && row < rowCount; row++) {
      // A double has over twice a float's precision, so rounding twice equals float arithmetic.
      output[row] = (float) output[row];
    }
    if (operator == '/' && nulls != null) {
      FloatingPointChecks.replaceNullRows(output, nulls, rowCount);
    }
    boolean mayFail =
        FloatingPointChecks.hasSpecialResult(
            operator == '*' || operator == '/', left, right, output, rowCount);
    for (int row = 0; mayFail && row < rowCount; row++) {
      if ((output[row] == 0 || !Double.isFinite(output[row])) && isPresent(nulls, row)) {
        checkSpecialResult(operator, left[row], right[row], output[row]);
      }
    }
    return new DoubleVector(rowCount, output, nulls);
  }

  private static void addDoubles(double[] left, double[] right, double[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = left[row] + right[row];
    }
  }

  private static void subtractDoubles(
      double[] left, double[] right, double[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = left[row] - right[row];
    }
  }

  private static void multiplyDoubles(
      double[] left, double[] right, double[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = left[row] * right[row];
    }
  }

  private static void divideDoubles(double[] left, double[] right, double[] output, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = left[row] / right[row];
    }
  }

  /** Throws if a zero, infinite or NaN {@code result} is an error. */
  private static void checkSpecialResult(char operator, double left, double right, double result) {
    if (operator == '/' && right == 0 && !Double.isNaN(left)) {
      throw Decimals.createDivisionByZeroError();
    }
    boolean mayUnderflow = (operator == '*' || operator == '/') && left != 0 && right != 0;
    if (Double.isFinite(left) && Double.isFinite(right) && (result != 0 || mayUnderflow)) {
      throw createFloatRangeError(result);
    }
  }

  private static BigDecimal computeNumeric(char operator, BigDecimal left, BigDecimal right) {
    return Decimals.checkNumeric(
        switch (operator) {
          case '+' -> left.add(right);
          case '-' -> left.subtract(right);
          case '*' -> left.multiply(right);
          case '/' -> Decimals.divide(left, right);
          default ->
              left.remainder(Decimals.checkDivisor(right))
                  .setScale(Math.max(left.scale(), right.scale()), RoundingMode.UNNECESSARY);
        });
  }
}
