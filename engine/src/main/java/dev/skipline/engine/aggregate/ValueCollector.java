package dev.skipline.engine.aggregate;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects each group's values, for DISTINCT aggregates, exact percentiles and concatenations.
 * State: the values as an ARRAY if the state type is boxed, otherwise as {@link ValueLists} bytes.
 *
 * <p>In memory a value is a long: its sort key, or else its index in a dictionary.
 */
final class ValueCollector implements Accumulator {
  private static final int BOXED_VALUE_BYTES = 64;

  private final DataType valueType;
  private final boolean boxed;
  private final MemoryReservation memory;
  private final GroupedLongs collected;

  /** The dictionary when duplicates are removed. */
  private final @Nullable GroupTable distinctValues;

  /** The dictionary when duplicates are kept. */
  private final @Nullable VectorBuilder allValues;

  ValueCollector(StateType type, MemoryReservation memory) {
    this.memory = memory;
    valueType = type.valueType();
    boxed = type.boxed();
    boolean distinct = type.kind() == StateType.Kind.DISTINCT_VALUES;
    boolean needsDictionary = boxed || !Vectors.hasSortKeys(valueType);
    collected = new GroupedLongs(distinct, memory);
    distinctValues =
        needsDictionary && distinct ? new GroupTable(List.of(valueType), memory) : null;
    allValues = needsDictionary && !distinct ? new VectorBuilder(valueType, 0) : null;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    collected.setGroupCount(groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    Vector values = batch.getColumn(0);
    collected.addValues(
        groupIds, encodeValues(values), boxed ? null : values.nulls(), values.size());
  }

  private long[] encodeValues(Vector values) {
    int[] ids;
    if (distinctValues != null) {
      ids = new int[values.size()];
      distinctValues.addKeys(new Batch(ids.length, List.of(values)), ids);
    } else if (allValues != null) {
      ids = Vectors.createSequence(allValues.size(), values.size());
      memory.addBytes(
          2 * ValueLists.countBytes(values)
              + (long) ids.length * (boxed ? 2 * BOXED_VALUE_BYTES : 8));
      allValues.appendVector(values);
    } else {
      return Vectors.toSortKeys(values);
    }
    return Vectors.widenToLongs(ids);
  }

  private Vector decodeValues(int group) {
    long[] encoded = collected.copyValues(group);
    if (distinctValues == null && allValues == null) {
      return Vectors.fromSortKeys(valueType, encoded.length, encoded, null);
    }
    int[] ids = new int[encoded.length];
    Arrays.setAll(ids, i -> (int) encoded[i]);
    return distinctValues != null
        ? distinctValues.selectKeys(ids).getColumn(0)
        : requireNonNull(allValues).build().selectRows(ids, ids.length);
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    for (int row = 0; row < states.rowCount(); row++) {
      int group = groupIds[row];
      Consumer<Vector> add = values -> addValues(group, new Batch(values.size(), List.of(values)));
      if (states.getColumn(0) instanceof TextVector lists) {
        ValueLists.readValues(valueType, lists, row, add);
      } else if (states.getColumn(0).getValue(row) instanceof List<?> values) {
        add.accept(VectorBuilder.buildVector(valueType, values));
      }
    }
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    if (boxed) {
      return List.of(
          Accumulator.buildBoxed(DataType.ofArray(valueType), from, count, this::boxValues));
    }
    byte[] bytes = {};
    int[] starts = new int[count];
    int[] ends = new int[count];
    for (int i = 0; i < count; i++) {
      Vector values = decodeValues(from + i);
      starts[i] = i == 0 ? 0 : ends[i - 1];
      long end = starts[i] + ValueLists.countBytes(values);
      bytes = memory.growArray(bytes, end);
      ends[i] = (int) end;
      ValueLists.writeValues(values, bytes, starts[i]);
    }
    // The caller charges for the result.
    memory.addBytes(-bytes.length);
    return List.of(new TextVector(count, bytes, starts, ends, null));
  }

  private List<@Nullable Object> boxValues(int group) {
    Vector values = decodeValues(group);
    memory.addBytes((long) BOXED_VALUE_BYTES * values.size() + ValueLists.countBytes(values));
    return Vectors.boxValues(values);
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    if (call.function() == AggregateFunction.COUNT && !boxed) {
      long[] counts = new long[count];
      Arrays.setAll(counts, i -> collected.countValues(from + i));
      return LongVector.of(counts);
    }
    StateType plainType =
        StateType.of(
            new AggregateCall(
                call.function(), call.arguments(), false, call.filter(), call.type()));
    if (plainType.kind() == StateType.Kind.VALUES) {
      return Accumulator.buildBoxed(
          call.type(), from, count, group -> computeOrderedResult(call, group));
    }
    Accumulator accumulator = plainType.createAccumulator(memory);
    accumulator.ensureCapacity(count);
    for (int i = 0; i < count; i++) {
      Vector values = decodeValues(from + i);
      accumulator.addValues(i, new Batch(values.size(), List.of(values)));
    }
    return accumulator.buildResults(call, 0, count);
  }

  private @Nullable Object computeOrderedResult(AggregateCall call, int group) {
    Vector values = decodeValues(group);
    long workingBytes =
        ValueLists.countBytes(values) + values.size() * OrderedResults.estimateBytesPerValue(call);
    memory.addBytes(workingBytes);
    Object result = OrderedResults.computeResult(call, values);
    if (!(result instanceof List)) {
      memory.addBytes((result instanceof String text ? text.length() : 0) - workingBytes);
    }
    return result;
  }
}
