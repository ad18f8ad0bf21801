package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.Vectors;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One kind of aggregate state for all groups. Input batches hold the {@link AggregateInput#values}.
 *
 * <p>This is the one interface of every state. Its serialized form is the ordinary columns of
 * {@link StateType#getColumnTypes}, so any state can be sent, cached, measured with {@link
 * Batch#estimateBytes}, and split by key with {@link PartialPartitioner}. Merging is associative.
 * An accumulator charges all its memory to the reservation with which it was created.
 */
interface Accumulator {
  void ensureCapacity(int groupCount);

  /**
   * Empties the first {@code groupCount} groups and keeps their memory, or returns false if the
   * accumulator must be replaced instead.
   */
  default boolean clearStates(int groupCount) {
    return false;
  }

  void addValues(int[] groupIds, Batch values);

  /** Adds all rows to one group. */
  default void addValues(int groupId, Batch values) {
    addValues(Vectors.repeatValue(groupId, values.rowCount()), values);
  }

  /** Merges rows that {@link #buildStates} returned, without modifying them. */
  void mergeStates(int[] groupIds, Batch states);

  /**
   * Returns the state columns of the groups {@code [from, from + count)}. These and the results may
   * be in {@code ScratchArrays}.
   */
  List<Vector> buildStates(int from, int count);

  /** Returns the results of {@code call} for the groups {@code [from, from + count)}. */
  Vector buildResults(AggregateCall call, int from, int count);

  /** Lets {@link #buildStates} use the forms of protocol 6, which rollups do not store. */
  default void allowCompactSections() {}

  /** Whether {@link #buildRowStates} is implemented. */
  default boolean hasRowStates() {
    return false;
  }

  /**
   * Returns state columns with a group for each row. They may share the arrays of {@code values}.
   */
  default List<Vector> buildRowStates(Batch values) {
    throw new UnsupportedOperationException("the state of one row needs an accumulator");
  }

  static long[] getLongs(Batch batch, int column) {
    return ((LongVector) batch.getColumn(column)).values();
  }

  static double[] getDoubles(Batch batch, int column) {
    return ((DoubleVector) batch.getColumn(column)).values();
  }

  /** Returns a vector of one boxed value for each group in {@code [from, from + count)}. */
  static Vector buildBoxed(
      DataType type, int from, int count, IntFunction<@Nullable Object> valueByGroup) {
    VectorBuilder builder = new VectorBuilder(type, count);
    for (int group = from; group < from + count; group++) {
      builder.appendValue(valueByGroup.apply(group));
    }
    return builder.build();
  }
}
