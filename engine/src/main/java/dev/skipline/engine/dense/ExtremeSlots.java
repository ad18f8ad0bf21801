package dev.skipline.engine.dense;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.DoubleFormat;
import dev.skipline.storage.encoding.KeyRange;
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

  /** The format of {@link #extremeKeys}; null if they are not in use. */
  private @Nullable DoubleFormat keyFormat;

  /** Like {@link #extremes}, for undecoded doubles; the least long in a slot without a row. */
  private long[] extremeKeys = {};

  ExtremeSlots(DataType type, boolean isMaximum) {
    this.type = type;
    inversion = isMaximum ? 0 : -1;
  }

  @Override
  void resetSlots(int count) {
    super.resetSlots(count);
    extremes = fillSlots(extremes, count, Long.MIN_VALUE);
    keyFormat = null;
  }

  /** Each change of the format visits all slots, which a chunk with few rows does not repay. */
  @Override
  boolean acceptsOffsets(KeyRange range, SlotRows rows) {
    return range.format() == null
        || (range.hasDecimals()
            && (range.format().equals(keyFormat) || getSlotCount() <= 4 * rows.getRowCount()));
  }

  @Override
  void addOffsets(SlotRows rows, int[] offsets, KeyRange range) {
    if (range.format() != null && !range.format().equals(keyFormat)) {
      mergeKeys();
      keyFormat = range.format();
      extremeKeys = fillSlots(extremeKeys, getSlotCount(), Long.MIN_VALUE);
    }
    long[] states = range.format() == null ? extremes : extremeKeys;
    if (rows.hasContiguousSubsets()) {
      for (int subset = 0; subset < rows.getSubsetCount(); subset++) {
        int slot = rows.getSubsetSlot(subset);
        int offset = rows.findExtreme(subset, offsets, (int) inversion);
        states[slot] = Math.max(states[slot], range.getKey(offset) ^ inversion);
      }
      return;
    }
    // Inverting a key negates it and subtracts 1, so the inverted keys are evenly spaced too.
    OffsetKernels.keepGreatest(
        requireNonNull(rows.getSlots()),
        offsets,
        rows.getRowCount(),
        inversion == 0 ? range.step() : -range.step(),
        range.first() ^ inversion,
        states);
  }

  private void mergeKeys() {
    DoubleFormat format = keyFormat;
    for (int slot = 0; format != null && slot < getSlotCount(); slot++) {
      if (extremeKeys[slot] != Long.MIN_VALUE) {
        double value = format.decodeKey(extremeKeys[slot] ^ inversion);
        extremes[slot] = Math.max(extremes[slot], SortKeys.fromDouble(value) ^ inversion);
      }
    }
    keyFormat = null;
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
    mergeKeys();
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
