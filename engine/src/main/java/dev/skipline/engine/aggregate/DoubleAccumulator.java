package dev.skipline.engine.aggregate;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;
import java.util.List;

/** An accumulator whose states are a count and two doubles. */
abstract sealed class DoubleAccumulator implements Accumulator
    permits DoubleSumAccumulator, DoubleVarianceAccumulator {
  private final MemoryReservation memory;

  /** The three states, interleaved. The count is exact up to 2^53. */
  double[] states = {};

  DoubleAccumulator(MemoryReservation memory) {
    this.memory = memory;
  }

  @Override
  public final void ensureCapacity(int groupCount) {
    states = memory.growArray(states, 3L * groupCount);
  }

  @Override
  public final boolean clearStates(int groupCount) {
    Arrays.fill(states, 0, 3 * groupCount, 0);
    return true;
  }

  @Override
  public final List<Vector> buildStates(int from, int count) {
    long[] counts = ScratchArrays.takeUninitializedLongs(count);
    double[] first = ScratchArrays.takeUninitializedDoubles(count);
    double[] second = ScratchArrays.takeUninitializedDoubles(count);
    for (int i = 0; i < count; i++) {
      counts[i] = (long) states[3 * (from + i)];
      first[i] = states[3 * (from + i) + 1];
      second[i] = states[3 * (from + i) + 2];
    }
    return List.of(
        new LongVector(count, counts, null),
        new DoubleVector(count, first, null),
        new DoubleVector(count, second, null));
  }

  static SqlException createOverflowError() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
  }
}
