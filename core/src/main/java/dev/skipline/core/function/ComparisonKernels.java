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

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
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
    long[] output = new long[rowCount];
    if (arguments[0] instanceof LongVector || arguments[0] instanceof DoubleVector) {
      long[] left = getSortKeys(arguments[0], rowCount);
      long[] right = getSortKeys(arguments[1], rowCount);
      for (int row = 0; row < rowCount; row++) {
        // Branch-free, so the loop vectorizes: the sign of the difference, corrected for overflow.
        long difference = left[row] - right[row];
        long isLess = (difference ^ ((left[row] ^ right[row]) & (difference ^ left[row]))) >>> 63;
        long isUnequal = (difference | -difference) >>> 63;
        output[row] =
            ifEqual ^ (isUnequal & (ifEqual ^ ifGreater)) ^ (isLess & (ifLess ^ ifGreater));
      }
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

  private static long[] getSortKeys(Vector vector, int rowCount) {
    if (vector instanceof LongVector longs) {
      return longs.values();
    }
    double[] values = getDoubles(vector);
    long[] keys = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      keys[row] = SortKeys.fromDouble(values[row]);
    }
    return keys;
  }

  private static Vector negateBooleans(Vector[] arguments, int rowCount) {
    long[] input = getLongs(arguments[0]);
    long[] output = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      output[row] = input[row] ^ 1;
    }
    return new LongVector(rowCount, output, arguments[0].nulls());
  }

  private static Vector testNulls(Vector[] arguments, int rowCount) {
    boolean[] nulls = arguments[0].nulls();
    long[] output = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      output[row] = isPresent(nulls, row) ? 0 : 1;
    }
    return new LongVector(rowCount, output, null);
  }

  private static Kernel createBooleanTest(long expected) {
    return (arguments, rowCount) -> {
      long[] input = getLongs(arguments[0]);
      boolean[] nulls = arguments[0].nulls();
      long[] output = new long[rowCount];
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
    for (int row = 0; row < rowCount; row++) {
      if (!isPresent(leftNulls, row) || !isPresent(rightNulls, row)) {
        output[row] = isPresent(leftNulls, row) || isPresent(rightNulls, row) ? 1 : 0;
      }
    }
    return new LongVector(rowCount, output, null);
  }

  private static Vector computeNullIf(Vector[] arguments, int rowCount) {
    long[] distinct = getLongs(testDistinct(arguments, rowCount));
    boolean[] inputNulls = arguments[0].nulls();
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = distinct[row] == 0 || !isPresent(inputNulls, row);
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
    long[] output = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(output, Long.MIN_VALUE ^ inversion);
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

  /** Every argument after the first is a constant that is not NULL. */
  private static Kernel createMembershipTest(Call call) {
    List<Object> items =
        IntStream.range(1, call.arguments().size()).mapToObj(i -> getConstant(call, i)).toList();
    DataType type = getArgumentType(call, 0);
    return switch (type.getRepresentation()) {
      case LONG, DOUBLE ->
          createKeyMembershipTest(
              getSortKeys(VectorBuilder.buildVector(type, items), items.size()));
      case TEXT -> TextKernels.testRows(((TextDomain) Domain.ofValues(type, items))::contains);
      case OBJECT -> {
        Set<Object> members = items.stream().map(ValueOrder::normalize).collect(Collectors.toSet());
        yield mapRows(
            DataType.BOOLEAN,
            row -> members.contains(ValueOrder.normalize(row.getValue(0))) ? 1L : 0L);
      }
    };
  }

  private static Kernel createKeyMembershipTest(long[] keys) {
    LongOpenHashSet members = new LongOpenHashSet(keys, 0.25f);
    return (arguments, rowCount) -> {
      long[] input = getSortKeys(arguments[0], rowCount);
      long[] output = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        output[row] = members.contains(input[row]) ? 1 : 0;
      }
      return new LongVector(rowCount, output, arguments[0].nulls());
    };
  }
}
