package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getArgumentType;
import static dev.skipline.core.function.Kernels.getConstant;
import static dev.skipline.core.function.Kernels.getDoubles;
import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.getZone;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mapLongs;
import static dev.skipline.core.function.Kernels.mapRows;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.type.TypeKind.TIMESTAMP;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.ByteWords;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Comparisons, tests and set membership. Operands have one representation and one scale. */
final class ComparisonKernels {
  private ComparisonKernels() {}

  static void registerFunctions(FunctionRegistry registry) {
    registry.defineGeneric("=", _ -> createComparison(0, 1, 0));
    registry.defineGeneric("<>", _ -> createComparison(1, 0, 1));
    registry.defineGeneric("<", _ -> createComparison(1, 0, 0));
    registry.defineGeneric("<=", _ -> createComparison(1, 1, 0));
    registry.defineGeneric(">", _ -> createComparison(0, 0, 1));
    registry.defineGeneric(">=", _ -> createComparison(0, 1, 1));
    registry.defineGeneric("not", _ -> ComparisonKernels::negateBooleans);
    registry.defineGeneric("is_null", _ -> ComparisonKernels::testNulls);
    registry.defineGeneric("is_true", _ -> createBooleanTest(1));
    registry.defineGeneric("is_false", _ -> createBooleanTest(0));
    registry.defineGeneric("is_distinct", _ -> ComparisonKernels::testDistinct);
    registry.defineGeneric("nullif", _ -> ComparisonKernels::computeNullIf);
    registry
        .define("nullif", TIMESTAMP, TIMESTAMPTZ)
        .withZone()
        .asKernelFactory(call -> {
          Kernel toInstant = mapLongs(0, getZone(call)::toInstant);
          return (arguments, rowCount) ->
              Kernels.shareValues(
                  arguments[0],
                  rowCount,
                  computeNullIf(
                          new Vector[] {toInstant.apply(arguments, rowCount), arguments[1]},
                          rowCount)
                      .nulls());
        });
    registry.defineGeneric("greatest", call -> createExtremum(call.type(), 1));
    registry.defineGeneric("least", call -> createExtremum(call.type(), -1));
    registry.defineGeneric("in", ComparisonKernels::createMembershipTest);
  }

  private static Kernel createComparison(long ifLess, long ifEqual, long ifGreater) {
    return (arguments, rowCount) ->
        new LongVector(
            rowCount,
            compareVectors(arguments, rowCount, ifLess, ifEqual, ifGreater),
            mergeNulls(arguments, rowCount));
  }

  /** Maps each row's order to one of three results, each 0 or 1. */
  private static long[] compareVectors(
      Vector[] arguments, int rowCount, long ifLess, long ifEqual, long ifGreater) {
    Vector[] longs = DecimalKernels.findComparableLongs(arguments, rowCount);
    longs = longs == null ? IntervalKernels.findComparableLongs(arguments) : longs;
    if (longs != null) {
      return compareVectors(longs, rowCount, ifLess, ifEqual, ifGreater);
    }
    long[] output = takeLongs(rowCount);
    if (arguments[0] instanceof LongVector || arguments[0] instanceof DoubleVector) {
      compareKeys(
          getSortKeys(arguments[0], rowCount),
          getSortKeys(arguments[1], rowCount),
          ifLess,
          ifEqual,
          ifGreater,
          output,
          rowCount);
      return output;
    }
    if (arguments[0] instanceof TextVector left) {
      compareTexts(left, (TextVector) arguments[1], ifLess, ifEqual, ifGreater, output, rowCount);
      return output;
    }
    boolean[] nulls = mergeNulls(arguments, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (isPresent(nulls, row)) {
        int order = ValueOrder.compareRows(arguments[0], row, arguments[1], row);
        output[row] = order < 0 ? ifLess : order == 0 ? ifEqual : ifGreater;
      }
    }
    return output;
  }

  private static void compareKeys(
      long[] left,
      long[] right,
      long ifLess,
      long ifEqual,
      long ifGreater,
      long[] output,
      int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = selectByOrder(left[row], right[row], ifLess, ifEqual, ifGreater);
    }
  }

  /** Branch-free, so loops vectorize: the sign of the difference, corrected for overflow. */
  private static long selectByOrder(
      long left, long right, long ifLess, long ifEqual, long ifGreater) {
    long difference = left - right;
    long isLess = (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
    long isUnequal = (difference | -difference) >>> 63;
    return ifEqual ^ (isUnequal & (ifEqual ^ ifGreater)) ^ (isLess & (ifLess ^ ifGreater));
  }

  /** The first eight bytes decide most rows. */
  private static void compareTexts(
      TextVector left,
      TextVector right,
      long ifLess,
      long ifEqual,
      long ifGreater,
      long[] output,
      int rowCount) {
    byte[] leftBytes = left.bytes();
    byte[] rightBytes = right.bytes();
    int[] leftStarts = left.starts();
    int[] leftEnds = left.ends();
    int[] rightStarts = right.starts();
    int[] rightEnds = right.ends();
    for (int row = 0; row < rowCount; row++) {
      long leftKey = ByteWords.readPrefix(leftBytes, leftStarts[row], leftEnds[row]);
      long rightKey = ByteWords.readPrefix(rightBytes, rightStarts[row], rightEnds[row]);
      if (leftKey == rightKey) {
        leftKey =
            Arrays.compareUnsigned(
                leftBytes,
                leftStarts[row],
                leftEnds[row],
                rightBytes,
                rightStarts[row],
                rightEnds[row]);
        rightKey = 0;
      }
      output[row] = selectByOrder(leftKey, rightKey, ifLess, ifEqual, ifGreater);
    }
  }

  private static long[] getSortKeys(Vector vector, int rowCount) {
    if (vector instanceof LongVector longs) {
      return longs.values();
    }
    double[] values = getDoubles(vector);
    long[] keys = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      keys[row] = SortKeys.fromDouble(values[row]);
    }
    return keys;
  }

  private static Vector negateBooleans(Vector[] arguments, int rowCount) {
    long[] input = getLongs(arguments[0]);
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = input[row] ^ 1;
    }
    return new LongVector(rowCount, output, arguments[0].nulls());
  }

  private static Vector testNulls(Vector[] arguments, int rowCount) {
    boolean[] nulls = arguments[0].nulls();
    long[] output =
        nulls == null ? takeLongs(rowCount) : FlagKernels.convertToLongs(nulls, rowCount);
    return new LongVector(rowCount, output, null);
  }

  private static Kernel createBooleanTest(long expected) {
    return (arguments, rowCount) -> {
      long[] input = getLongs(arguments[0]);
      boolean[] nulls = arguments[0].nulls();
      long[] output = takeLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        output[row] = isPresent(nulls, row) ? input[row] ^ expected ^ 1 : 0;
      }
      return new LongVector(rowCount, output, null);
    };
  }

  private static Vector testDistinct(Vector[] arguments, int rowCount) {
    long[] output = compareVectors(arguments, rowCount, 1, 0, 1);
    boolean[] leftNulls = arguments[0].nulls();
    boolean[] rightNulls = arguments[1].nulls();
    for (int row = 0; (leftNulls != null || rightNulls != null) && row < rowCount; row++) {
      if (!isPresent(leftNulls, row) || !isPresent(rightNulls, row)) {
        output[row] = isPresent(leftNulls, row) || isPresent(rightNulls, row) ? 1 : 0;
      }
    }
    return new LongVector(rowCount, output, null);
  }

  private static Vector computeNullIf(Vector[] arguments, int rowCount) {
    long[] equal = compareVectors(arguments, rowCount, 0, 1, 0);
    boolean[] inputNulls = arguments[0].nulls();
    boolean[] otherNulls = arguments[1].nulls();
    boolean[] nulls = FlagKernels.convertToFlags(equal, rowCount);
    for (int row = 0; otherNulls != null && row < rowCount; row++) {
      nulls[row] &= !otherNulls[row];
    }
    for (int row = 0; inputNulls != null && row < rowCount; row++) {
      nulls[row] |= inputNulls[row];
    }
    return Kernels.shareValues(arguments[0], rowCount, nulls);
  }

  private static Kernel createExtremum(DataType type, int direction) {
    if (type.getRepresentation() == Representation.LONG) {
      return (arguments, rowCount) -> computeLongExtremum(arguments, rowCount, direction >> 1);
    }
    return (arguments, rowCount) -> {
      VectorBuilder output = new VectorBuilder(type, rowCount);
      for (int row = 0; row < rowCount; row++) {
        Vector best = arguments[0];
        for (int i = 1; i < arguments.length; i++) {
          if (best.isNull(row)
              || (!arguments[i].isNull(row)
                  && Integer.signum(ValueOrder.compareRows(arguments[i], row, best, row))
                      == direction)) {
            best = arguments[i];
          }
        }
        output.appendRow(best, row);
      }
      return output.build();
    };
  }

  /** Returns each row's maximum or, with an {@code inversion} of -1, its minimum. */
  private static Vector computeLongExtremum(Vector[] arguments, int rowCount, long inversion) {
    if (mergeNulls(arguments, rowCount) == null) {
      long[] best = getLongs(arguments[0]);
      for (int index = 1; index < arguments.length; index++) {
        best = selectExtremes(best, getLongs(arguments[index]), rowCount, inversion);
      }
      return new LongVector(rowCount, best, null);
    }
    long[] output = takeLongs(rowCount);
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(output, 0, rowCount, Long.MIN_VALUE ^ inversion);
    Arrays.fill(nulls, true);
    boolean mayBeNull = true;
    for (Vector argument : arguments) {
      long[] input = getLongs(argument);
      boolean[] inputNulls =
          Objects.requireNonNullElseGet(argument.nulls(), () -> new boolean[rowCount]);
      mayBeNull &= argument.nulls() != null;
      for (int row = 0; row < rowCount; row++) {
        long best = Math.max(output[row] ^ inversion, input[row] ^ inversion) ^ inversion;
        output[row] ^= (output[row] ^ best) & ((inputNulls[row] ? 1 : 0) - 1);
        nulls[row] &= inputNulls[row];
      }
    }
    return new LongVector(rowCount, output, mayBeNull ? nulls : null);
  }

  private static long[] selectExtremes(long[] left, long[] right, int rowCount, long inversion) {
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = Math.max(left[row] ^ inversion, right[row] ^ inversion) ^ inversion;
    }
    return output;
  }

  /** Every argument after the first is a constant that is not NULL. */
  private static Kernel createMembershipTest(Call call) {
    List<Object> items =
        IntStream.range(1, call.arguments().size()).mapToObj(i -> getConstant(call, i)).toList();
    DataType type = getArgumentType(call, 0);
    return switch (type.getRepresentation()) {
      case LONG, DOUBLE -> createKeyMembershipTest(VectorBuilder.buildVector(type, items));
      case TEXT -> TextKernels.testRows(((TextDomain) Domain.ofValues(type, items))::contains);
      case OBJECT -> {
        Set<Object> members = items.stream().map(ValueOrder::normalize).collect(Collectors.toSet());
        yield mapRows(
            DataType.BOOLEAN,
            row -> members.contains(ValueOrder.normalize(row.getValue(0))) ? 1L : 0L);
      }
    };
  }

  private static Kernel createKeyMembershipTest(Vector items) {
    LongOpenHashSet members =
        new LongOpenHashSet(getSortKeys(items, items.size()), 0, items.size(), 0.25f);
    return (arguments, rowCount) -> {
      long[] input = getSortKeys(arguments[0], rowCount);
      long[] output = takeLongs(rowCount);
      for (int row = 0; row < rowCount; row++) {
        output[row] = members.contains(input[row]) ? 1 : 0;
      }
      return new LongVector(rowCount, output, arguments[0].nulls());
    };
  }
}
