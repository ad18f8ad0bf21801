package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/** State: the count. */
final class CountAccumulator implements Accumulator {
  private final MemoryReservation memory;
  private long[] counts = {};

  CountAccumulator(MemoryReservation memory) {
    this.memory = memory;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    counts = memory.growArray(counts, groupCount);
  }

  @Override
  public boolean clearStates(int groupCount) {
    Arrays.fill(counts, 0, groupCount, 0);
    return true;
  }

  @Override
  public void addValues(int[] groupIds, Batch values) {
    long[] states = counts;
    boolean[] nulls = values.columns().isEmpty() ? null : values.getColumn(0).nulls();
    for (int row = 0; row < values.rowCount(); row++) {
      states[groupIds[row]] += nulls != null && nulls[row] ? 0 : 1;
    }
  }

  @Override
  public void addValues(int groupId, Batch values) {
    int nullCount = values.columns().isEmpty() ? 0 : Vectors.countNulls(values.getColumn(0));
    counts[groupId] += values.rowCount() - nullCount;
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    long[] partialCounts = Accumulator.getLongs(states, 0);
    for (int row = 0; row < states.rowCount(); row++) {
      counts[groupIds[row]] += partialCounts[row];
    }
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    long[] values = ScratchArrays.takeUninitializedLongs(count);
    System.arraycopy(counts, from, values, 0, count);
    return List.of(new LongVector(count, values, null));
  }

  @Override
  public boolean hasRowStates() {
    return true;
  }

  @Override
  public List<Vector> buildRowStates(Batch values) {
    return List.of(countEachRow(values));
  }

  /** Returns 0 for each row whose value is NULL, and otherwise 1. */
  static LongVector countEachRow(Batch values) {
    long[] ones = ScratchArrays.takeUninitializedLongs(values.rowCount());
    Arrays.fill(ones, 0, values.rowCount(), 1);
    boolean[] nulls = values.columns().isEmpty() ? null : values.getColumn(0).nulls();
    for (int row = 0; nulls != null && row < values.rowCount(); row++) {
      ones[row] = nulls[row] ? 0 : 1;
    }
    return new LongVector(values.rowCount(), ones, null);
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    return buildStates(from, count).getFirst();
  }
}
