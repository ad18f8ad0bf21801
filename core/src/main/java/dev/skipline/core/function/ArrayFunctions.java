package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mapRows;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.join.ArrayElements;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.BatchLimits;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Construction of, and lookups in, one-dimensional arrays. */
final class ArrayFunctions {
  /** By identity, for as long as a kernel uses it. */
  private static final Map<List<?>, Map<@Nullable Object, Long>> CONSTANT_INDEXES =
      new MapMaker().weakKeys().weakValues().makeMap();

  /** An element's object header and its slot in the list. */
  private static final int BOXING_BYTES = 24;

  private ArrayFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    registry.defineGeneric("array", _ -> ArrayFunctions::buildArrays);
    registry.defineGeneric("subscript", ArrayFunctions::createSubscript);
    registry.defineGeneric("array_position", call -> createSearch(call, 0, Map::get));
    registry.defineGeneric(
        KeySet.FUNCTION, call -> requireNonNull(KeySet.match(call)).createKernel());
    registry.defineGeneric(
        KeyLookup.FUNCTION, call -> requireNonNull(KeyLookup.match(call)).createKernel());
    registry.defineGeneric("any", call -> createSearch(call, 1, ArrayFunctions::testMembership));
    registry.defineGeneric("floor_element", ArrayFunctions::createFloorSearch);
    registry.defineGeneric(
        SearchPosition.FUNCTION, call -> requireNonNull(SearchPosition.match(call)).createKernel());
  }

  /** Computes a result from the first 1-based position of each normalized element. */
  private interface Search {
    @Nullable Long apply(Map<@Nullable Object, Long> positions, @Nullable Object key);
  }

  private static Vector buildArrays(Vector[] arguments, int rowCount) {
    // Every element becomes an object of its own, even if all arguments share one column's bytes.
    long byteCount = 0;
    for (Vector argument : arguments) {
      byteCount += argument.estimateCopyBytes(0, rowCount) + (long) BOXING_BYTES * rowCount;
    }
    BatchLimits.reserveBuffer(byteCount);
    Object[] arrays = new Object[rowCount];
    for (int row = 0; row < rowCount; row++) {
      List<@Nullable Object> elements = new ArrayList<>(arguments.length);
      for (Vector argument : arguments) {
        elements.add(argument.getValue(row));
      }
      arrays[row] = elements;
    }
    return new ObjectVector(rowCount, arrays, null);
  }

  private static Kernel createSubscript(Call call) {
    if (!(call.arguments().getFirst() instanceof Constant(List<?> constantElements, _))) {
      return mapRows(
          call.type(),
          row -> {
            List<?> elements = (List<?>) row.getValue(0);
            return row.getLong(1) >= 1 && row.getLong(1) <= elements.size()
                ? elements.get(row.getInt(1) - 1)
                : null;
          });
    }
    Vector elements = ArrayElements.of(constantElements, call.type()).bySubscript();
    return (arguments, rowCount) -> {
      long[] subscripts = getLongs(arguments[1]);
      boolean[] nulls = arguments[1].nulls();
      int[] rows = new int[rowCount];
      for (int row = 0; row < rowCount; row++) {
        rows[row] =
            isPresent(nulls, row) && subscripts[row] > 0 && subscripts[row] < elements.size()
                ? (int) subscripts[row]
                : 0;
      }
      return elements.selectRows(rows, rowCount);
    };
  }

  /**
   * {@code floor_element(array, value)} returns the greatest element that is at most the value. The
   * array is a constant of ascending LONG values.
   */
  private static Kernel createFloorSearch(Call call) {
    long[] elements =
        ((List<?>) Kernels.getConstant(call, 0)).stream().mapToLong(Long.class::cast).toArray();
    return (arguments, rowCount) -> {
      long[] values = getLongs(arguments[1]);
      long[] results = new long[rowCount];
      boolean[] nulls = new boolean[rowCount];
      for (int row = 0; row < rowCount; row++) {
        int index = Arrays.binarySearch(elements, values[row]);
        nulls[row] = index == -1 || arguments[1].isNull(row);
        results[row] = nulls[row] ? 0 : elements[index < 0 ? -index - 2 : index];
      }
      return new LongVector(rowCount, results, nulls);
    };
  }

  private static Kernel createSearch(Call call, int arrayIndex, Search search) {
    Map<@Nullable Object, Long> constantPositions =
        call.arguments().get(arrayIndex) instanceof Constant(List<?> elements, _)
            ? CONSTANT_INDEXES.computeIfAbsent(elements, ArrayFunctions::indexElements)
            : null;
    return (arguments, rowCount) -> {
      VectorBuilder output = new VectorBuilder(call.type(), rowCount);
      for (int row = 0; row < rowCount; row++) {
        output.appendValue(
            arguments[arrayIndex].getValue(row) instanceof List<?> elements
                ? search.apply(
                    constantPositions == null ? indexElements(elements) : constantPositions,
                    toKey(arguments[1 - arrayIndex].getValue(row)))
                : null);
      }
      return output.build();
    };
  }

  private static @Nullable Long testMembership(
      Map<@Nullable Object, Long> positions, @Nullable Object key) {
    if (key != null && positions.containsKey(key)) {
      return 1L;
    }
    return positions.isEmpty() || (key != null && !positions.containsKey(null)) ? 0L : null;
  }

  private static Map<@Nullable Object, Long> indexElements(List<?> elements) {
    Map<@Nullable Object, Long> positions = HashMap.newHashMap(elements.size());
    for (int i = 0; i < elements.size(); i++) {
      positions.putIfAbsent(toKey(elements.get(i)), i + 1L);
    }
    return positions;
  }

  private static @Nullable Object toKey(@Nullable Object value) {
    return value == null ? null : ValueOrder.normalize(value);
  }
}
