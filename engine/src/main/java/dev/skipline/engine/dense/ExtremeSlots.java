package dev.skipline.engine.dense;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The minimum or maximum of LONG or DOUBLE values. */
final class ExtremeSlots extends SlotAccumulator {
  private final DataType type;

  /** XORed into sort keys so that the extreme is the greatest. */
  private final long inversion;

  private long[] extremes = {};
  private long[] sortKeys = {};

  ExtremeSlots(DataType type, boolean isMaximum) {
    this.type = type;
    inversion = isMaximum ? 0 : -1;
  }

  @Override
  void resetSlots(int count) {
    super.resetSlots(count);
    extremes = fillSlots(extremes, count, Long.MIN_VALUE);
  }

  @Override
  void addValues(int @Nullable [] slots, Vector vector) {
    super.addValues(slots, vector);
    long[] keys;
    if (vector instanceof DoubleVector doubles) {
      sortKeys = LongArrays.grow(sortKeys, vector.size(), 0);
      DenseKernels.convertToSortKeys(doubles.values(), vector.size(), true, sortKeys);
      keys = sortKeys;
    } else {
      keys = ((LongVector) vector).values();
    }
    DenseKernels.keepGreatest(
        slots,
        replaceNulls(keys, vector, Long.MIN_VALUE ^ inversion),
        vector.size(),
        inversion,
        extremes);
  }

  @Override
  List<Vector> buildStates(OccupiedCodes occupied) {
    long[] valueCounts = countValues(occupied);
    long[] keys = new long[valueCounts.length];
    boolean[] nulls = new boolean[keys.length];
    for (int i = 0; i < keys.length; i++) {
      long extreme = Long.MIN_VALUE;
      for (int replica = 0; replica < occupied.replicaCount(); replica++) {
        extreme = Math.max(extreme, extremes[occupied.getFirstSlot(i) + replica]);
      }
      keys[i] = extreme ^ inversion;
      nulls[i] = valueCounts[i] == 0;
    }
    return List.of(Vectors.fromSortKeys(type, keys.length, keys, nulls));
  }
}
