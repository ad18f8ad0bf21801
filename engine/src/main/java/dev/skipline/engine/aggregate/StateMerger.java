package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import java.util.List;
import java.util.stream.IntStream;

/** Merges the {@link StoredStates} of one aggregate into groups that the caller has numbered. */
public final class StateMerger implements AutoCloseable {

  private final List<DataType> stateTypes;
  private final int groupCount;
  private final MemoryReservation memory;
  private final Accumulator accumulator;

  public StateMerger(AggregateCall call, int groupCount, MemoryBudget budget) {
    StateType type = StateType.of(call);
    stateTypes = type.getColumnTypes();
    this.groupCount = groupCount;
    memory = new MemoryReservation(budget);
    accumulator = type.createAccumulator(memory);
    accumulator.ensureCapacity(groupCount);
  }

  /** Merges each row of {@code stored} into its group. It may retain the bytes of a text column. */
  public void mergeStates(int[] groupIds, Batch stored) {
    accumulator.mergeStates(
        groupIds,
        new Batch(
            stored.rowCount(),
            IntStream.range(0, stateTypes.size())
                .mapToObj(column ->
                    StoredStates.decodeColumn(stored.getColumn(column), stateTypes.get(column)))
                .toList()));
  }

  /** Returns the states of all groups, in their stored form. */
  public Batch buildStates() {
    return StoredStates.encodeBatch(new Batch(groupCount, accumulator.buildStates(0, groupCount)));
  }

  @Override
  public void close() {
    memory.close();
  }
}
