package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;

/** The minimum or maximum of LONG or DOUBLE values. State: the value, or NULL. */
final class SortKeyExtremeAccumulator implements Accumulator {
  private final DataType type;
  private final MemoryReservation memory;

  /** XORed into sort keys so that the extreme is the greatest. */
  private final long inversion;

  private long[] extremes = {};
  private boolean[] present = {};

  SortKeyExtremeAccumulator(DataType type, boolean isMaximum, MemoryReservation memory) {
    this.type = type;
    this.memory = memory;
    inversion = isMaximum ? 0 : -1;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    int oldLength = extremes.length;
    extremes = memory.growArray(extremes, groupCount);
    present = memory.growArray(present, groupCount);
    Arrays.fill(extremes, oldLength, extremes.length, Long.MIN_VALUE);
  }

  @Override
  public boolean clearStates(int groupCount) {
    Arrays.fill(extremes, 0, groupCount, Long.MIN_VALUE);
    Arrays.fill(present, 0, groupCount, false);
    return true;
  }

  @Override
  public void addValues(int[] groupIds, Batch values) {
    long[] keys = Vectors.toReversibleSortKeys(values.getColumn(0));
    boolean[] nulls = values.getColumn(0).nulls();
    for (int row = 0; row < values.rowCount(); row++) {
      int group = groupIds[row];
      long key = keys[row] ^ inversion;
      if ((key > extremes[group] || key == Long.MIN_VALUE) && (nulls == null || !nulls[row])) {
        extremes[group] = Math.max(extremes[group], key);
        present[group] = true;
      }
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    addValues(groupIds, states);
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    long[] keys = ScratchArrays.takeLongs(count);
    boolean[] nulls = null;
    for (int i = 0; i < count; i++) {
      if (present[from + i]) {
        keys[i] = extremes[from + i] ^ inversion;
      } else {
        nulls = nulls == null ? new boolean[count] : nulls;
        nulls[i] = true;
      }
    }
    return List.of(Vectors.fromSortKeys(type, count, keys, nulls));
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    return buildStates(from, count).getFirst();
  }
}
