package dev.skipline.engine.dense;

import java.util.Arrays;
import static java.util.Objects.requireNonNull;
import dev.skipline.storage.encoding.KeyRange;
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

  /** The range of {@link #extremeOffsets}; null if they are not in use. */
  private @Nullable KeyRange offsetRange;

  /** Like {@link #extremes}, for the rows since the range changed; the least int without a row. */
  private int[] extremeOffsets = {};

  ExtremeSlots(DataType type, boolean isMaximum) {
    this.type = type;
    inversion = isMaximum ? 0 : -1;
  }

  @Override
  void resetSlots(int count) {
    super.resetSlots(count);
    extremes = fillSlots(extremes, count, Long.MIN_VALUE);
    offsetRange = null;
  }

  /** Each change of the range visits all slots, which a chunk with few rows does not repay. */
  @Override
  boolean acceptsOffsets(KeyRange range, SlotRows rows) {
    return range.equals(offsetRange)
        || rows.getCodeCount() == 1
        || getSlotCount() <= 4 * rows.getRowCount();
  }

  @Override
  void addOffsets(SlotRows rows, int[] offsets, KeyRange range) {
    if (!range.equals(offsetRange)) {
      mergeOffsets();
      offsetRange = range;
      extremeOffsets =
          extremeOffsets.length == extremes.length ? extremeOffsets : new int[extremes.length];
      Arrays.fill(extremeOffsets, 0, getSlotCount(), Integer.MIN_VALUE);
    }
    int count = rows.getRowCount();
    int[] slots = rows.getSlots();
    if (slots == null) {
      extremeOffsets[0] =
          Math.max(extremeOffsets[0], OffsetKernels.findGreatest(offsets, count, (int) inversion));
    } else {
      OffsetKernels.keepGreatest(slots, offsets, count, (int) inversion, extremeOffsets);
    }
  }

  private void mergeOffsets() {
    KeyRange range = offsetRange;
    for (int slot = 0; range != null && slot < getSlotCount(); slot++) {
      if (extremeOffsets[slot] != Integer.MIN_VALUE) {
        long key = range.getSortKey(extremeOffsets[slot] ^ (int) inversion);
        extremes[slot] = Math.max(extremes[slot], key ^ inversion);
      }
    }
    offsetRange = null;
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
    mergeOffsets();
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
