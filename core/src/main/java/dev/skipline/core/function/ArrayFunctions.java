package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.isPresent;
import static dev.skipline.core.function.Kernels.mapRows;

import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Construction of, and lookups in, one-dimensional arrays. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void registerFunctions(FunctionRegistry registry) {
    registry.defineGeneric("array", _ -> ArrayFunctions::buildArrays);
    registry.defineGeneric("subscript", ArrayFunctions::createSubscript);
    registry.defineGeneric("array_position", call -> createSearch(call, 0, Map::get));
    registry.defineGeneric("any", call -> createSearch(call, 1, ArrayFunctions::testMembership));
  }

  /** Computes a result from the first 1-based position of each normalized element. */
  private interface Search {
    @Nullable Long apply(Map<@Nullable Object, Long> positions, @Nullable Object key);
  }

  private static Vector buildArrays(Vector[] arguments, int rowCount) {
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
    // Row 0 is the result for every subscript that is NULL or out of range.
    VectorBuilder builder = new VectorBuilder(call.type(), constantElements.size() + 1);
    builder.appendNull();
    constantElements.forEach(builder::appendValue);
    Vector elements = builder.build();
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

  private static Kernel createSearch(Call call, int arrayIndex, Search search) {
    Map<@Nullable Object, Long> constantPositions =
        call.arguments().get(arrayIndex) instanceof Constant(List<?> elements, _)
            ? indexElements(elements)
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
