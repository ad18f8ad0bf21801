package dev.skipline.engine.dense;

import com.google.common.math.IntMath;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.KeyRange;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate state for the slots of a {@link DenseAggregator}, between two flushes. This base
 * class counts NULLs, which is all that {@code count} needs.
 */
class SlotAccumulator {
  private long[] nullCounts = {};
  private long[] replacedValues = {};
  private boolean hasNulls;
  private int slotCount;

  void resetSlots(int count) {
    slotCount = count;
    hasNulls = false;
  }

  /**
   * Adds each row to its slot. If {@code slots} is null, rows may go to any of the first {@link
   * DenseAggregator#MAX_REPLICAS} slots, which lets a kernel use one slot per SIMD worker.
   */
  void addValues(int @Nullable [] slots, Vector values) {
    boolean[] nulls = values.nulls();
    if (nulls == null) {
      return;
    }
    if (!hasNulls) {
      nullCounts = fillSlots(nullCounts, slotCount, 0);
      hasNulls = true;
    }
    int nullCount = Vectors.countNulls(values);
    if (slots == null) {
      nullCounts[0] += nullCount;
    } else if (4 * nullCount > values.size()) {
      replacedValues = fillSlots(replacedValues, values.size(), 0);
      DenseKernels.addLongs(
          slots, replaceNulls(replacedValues, values, 1), values.size(), 0, nullCounts);
    } else {
      DenseKernels.countFlags(slots, nulls, values.size(), nullCounts);
    }
  }

  /** Whether the slots can hold {@code values} with no overflow check. */
  boolean acceptsValues(Vector values) {
    return true;
  }

  /** Whether {@link #addOffsets} takes {@code rows} of a column with this {@code range}. */
  boolean acceptsOffsets(KeyRange range, SlotRows rows) {
    return false;
  }

  /** Adds rows that are not NULL, given as offsets in {@code range}. */
  void addOffsets(SlotRows rows, int[] offsets, KeyRange range) {
    throw new UnsupportedOperationException("the accumulator takes no offsets");
  }

  /** Adds a column of any values. */
  void addValues(SlotRows rows, Vector values) {
    addValues(rows.getSlots(), values);
  }

  /** Returns the state columns of {@code occupied}. */
  List<Vector> buildStates(OccupiedCodes occupied) {
    return List.of(LongVector.of(countValues(occupied)));
  }

  final int getSlotCount() {
    return slotCount;
  }

  final long[] countValues(OccupiedCodes occupied) {
    if (!hasNulls) {
      return occupied.rowCounts();
    }
    long[] counts = new long[occupied.getCount()];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = occupied.rowCounts()[i] - occupied.sumSlots(nullCounts, i);
    }
    return counts;
  }

  /**
   * Returns {@code values}, or a copy in which the NULL rows of {@code vector} are {@code
   * identity}.
   */
  final long[] replaceNulls(long[] values, Vector vector, long identity) {
    if (vector.nulls() == null) {
      return values;
    }
    replacedValues = LongArrays.grow(replacedValues, vector.size(), 0);
    DenseKernels.replaceNulls(values, vector.nulls(), vector.size(), identity, replacedValues);
    return replacedValues;
  }

  static long[] fillSlots(long[] reused, int count, long value) {
    long[] states = reused.length < count ? new long[IntMath.ceilingPowerOfTwo(count)] : reused;
    Arrays.fill(states, 0, count, value);
    return states;
  }
}
