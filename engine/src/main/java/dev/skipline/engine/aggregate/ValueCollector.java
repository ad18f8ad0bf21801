package dev.skipline.engine.aggregate;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.collect.GroupValues;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.histogram.SortedDistribution;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects each group's values, for DISTINCT aggregates, concatenations and percentiles of OBJECTs.
 * State: the values as an ARRAY if the state type is boxed, otherwise as serialized {@link
 * GroupValues}. The lists hold a boxed value as its index in a dictionary.
 */
final class ValueCollector implements Accumulator {
  private static final int BOXED_VALUE_BYTES = 64;

  private final DataType valueType;
  private final boolean boxed;
  private final boolean takesHexText;
  private final MemoryReservation memory;
  private final GroupValues lists;

  /**
   * The dictionary when duplicates are removed. Its key includes the group, since another group may
   * have an equal value in another form, such as 1.00 for 1.0.
   */
  private final @Nullable GroupTable distinctValues;

  /** The dictionary when duplicates are kept. */
  private final @Nullable VectorBuilder allValues;

  ValueCollector(StateType type, MemoryReservation memory) {
    this.memory = memory;
    valueType = type.valueType();
    boxed = type.boxed();
    boolean distinct = type.kind() == StateType.Kind.DISTINCT_VALUES;
    lists = GroupValues.create(!boxed && !Vectors.hasSortKeys(valueType), distinct, memory);
    takesHexText = distinct && !boxed && !Vectors.hasSortKeys(valueType);
    distinctValues =
        boxed && distinct ? new GroupTable(List.of(DataType.INTEGER, valueType), memory) : null;
    allValues = boxed && !distinct ? new VectorBuilder(valueType, 0) : null;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    lists.ensureCapacity(groupCount);
  }

  @Override
  public boolean clearStates(int groupCount) {
    return !boxed && lists.clearGroups();
  }

  @Override
  public void allowCompactSections() {
    lists.allowCompactSections();
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    if (takesHexText && batch.columns().size() > 1 && batch.getColumn(1) instanceof LongVector) {
      lists.addHexText(groupIds, batch);
      return;
    }
    lists.addValues(groupIds, boxed ? addToDictionary(groupIds, batch) : batch.getColumn(0));
  }

  private Vector addToDictionary(int[] groupIds, Batch batch) {
    int[] ids = Vectors.createSequence(allValues == null ? 0 : allValues.size(), batch.rowCount());
    if (allValues == null) {
      Vector groups = LongVector.of(Vectors.widenToLongs(Arrays.copyOf(groupIds, ids.length)));
      requireNonNull(distinctValues)
          .addKeys(new Batch(ids.length, List.of(groups, batch.getColumn(0))), ids);
    } else {
      memory.addBytes(2 * estimateBoxedBytes(batch.getColumn(0), BOXED_VALUE_BYTES));
      allValues.appendVector(batch.getColumn(0));
    }
    return LongVector.of(Vectors.widenToLongs(ids));
  }

  private Vector readValues(int group) {
    if (!boxed) {
      return lists.readValues(group, valueType);
    }
    long[] indexes = Vectors.toSortKeys(lists.readValues(group, DataType.BIGINT));
    int[] ids = new int[indexes.length];
    Arrays.setAll(ids, i -> (int) indexes[i]);
    return allValues == null
        ? requireNonNull(distinctValues).selectKeys(ids).getColumn(1)
        : allValues.build().selectRows(ids, ids.length);
  }

  private static long estimateBoxedBytes(Vector values, long bytesPerValue) {
    return bytesPerValue * values.size()
        + (values instanceof TextVector text ? Vectors.countTextBytes(text) : 0);
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    if (!boxed) {
      lists.addSerialized(groupIds, states.columns());
      return;
    }
    for (int row = 0; row < states.rowCount(); row++) {
      List<?> values = (List<?>) requireNonNull(states.getColumn(0).getValue(row));
      addValues(
          groupIds[row],
          new Batch(values.size(), List.of(VectorBuilder.buildVector(valueType, values))));
    }
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    return boxed
        ? List.of(Accumulator.buildBoxed(DataType.ofArray(valueType), from, count, this::boxValues))
        : lists.serializeGroups(from, count);
  }

  private List<@Nullable Object> boxValues(int group) {
    Vector values = readValues(group);
    memory.addBytes(estimateBoxedBytes(values, BOXED_VALUE_BYTES));
    return Vectors.boxValues(values);
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    if (call.function() == AggregateFunction.COUNT && !boxed) {
      long[] counts = new long[count];
      Arrays.setAll(counts, i -> lists.countValues(from + i));
      return LongVector.of(counts);
    }
    StateType plainType =
        StateType.of(
            new AggregateCall(
                call.function(), call.arguments(), false, call.filter(), call.type()));
    if (plainType.kind() == StateType.Kind.VALUES) {
      OrderedSetResults orderedSet =
          call.function().isOrderedSet() ? new OrderedSetResults(call) : null;
      return Accumulator.buildBoxed(
          call.type(),
          from,
          count,
          group ->
              orderedSet == null
                  ? concatenateValues(call, group)
                  : computeOrderedSetResult(orderedSet, group));
    }
    Accumulator accumulator = plainType.createAccumulator(memory);
    accumulator.ensureCapacity(count);
    for (int i = 0; i < count; i++) {
      Vector values = readValues(from + i);
      accumulator.addValues(i, new Batch(values.size(), List.of(values)));
    }
    return accumulator.buildResults(call, 0, count);
  }

  private @Nullable Object computeOrderedSetResult(OrderedSetResults results, int group) {
    Vector values = readValues(group);
    memory.addBytes(results.estimateArrayBytes());
    memory.checkAvailable((long) SortedDistribution.BYTES_PER_ROW * values.size());
    return results.computeResult(new SortedDistribution(values, _ -> 1));
  }

  private @Nullable Object concatenateValues(AggregateCall call, int group) {
    Vector values = readValues(group);
    long workingBytes = estimateBoxedBytes(values, Concatenations.estimateBytesPerValue(call));
    memory.addBytes(workingBytes);
    Object result = Concatenations.computeResult(call, values);
    if (!(result instanceof List)) {
      memory.addBytes((result instanceof String text ? text.length() : 0) - workingBytes);
    }
    return result;
  }
}
