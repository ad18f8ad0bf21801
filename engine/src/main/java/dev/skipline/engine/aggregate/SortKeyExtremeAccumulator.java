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

  /** Tells a group with the least key from one without a value. */
  private boolean[] hasLeastKey = {};

  SortKeyExtremeAccumulator(DataType type, boolean isMaximum, MemoryReservation memory) {
    this.type = type;
    this.memory = memory;
    inversion = isMaximum ? 0 : -1;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    int oldLength = extremes.length;
    extremes = memory.growArray(extremes, groupCount);
    hasLeastKey = memory.growArray(hasLeastKey, groupCount);
    Arrays.fill(extremes, oldLength, extremes.length, Long.MIN_VALUE);
  }

  @Override
  public boolean clearStates(int groupCount) {
    Arrays.fill(extremes, 0, groupCount, Long.MIN_VALUE);
    Arrays.fill(hasLeastKey, 0, groupCount, false);
    return true;
  }

  @Override
  public void addValues(int[] groupIds, Batch values) {
    long[] keys = Vectors.toReversibleSortKeys(values.getColumn(0));
    boolean[] nulls = values.getColumn(0).nulls();
    long[] states = extremes;
    // A branch on the comparison would serialize the cache misses of groups with few rows.
    for (int row = 0; row < values.rowCount(); row++) {
      int group = groupIds[row];
      long key = keys[row] ^ inversion;
      long nullMask = nulls != null && nulls[row] ? -1 : 0;
      if (((key ^ Long.MIN_VALUE) | nullMask) == 0) {
        hasLeastKey[group] = true;
      }
      states[group] = Math.max(states[group], key ^ ((key ^ Long.MIN_VALUE) & nullMask));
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
      if (extremes[from + i] != Long.MIN_VALUE || hasLeastKey[from + i]) {
        keys[i] = extremes[from + i] ^ inversion;
      } else {
        nulls = nulls == null ? new boolean[count] : nulls;
        nulls[i] = true;
      }
    }
    return List.of(Vectors.fromSortKeys(type, count, keys, nulls));
  }

  @Override
  public boolean hasRowStates() {
    return true;
  }

  @Override
  public List<Vector> buildRowStates(Batch values) {
    return List.of(values.getColumn(0));
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    return buildStates(from, count).getFirst();
  }
}
