package dev.skipline.engine.dense;

import dev.skipline.storage.encoding.KeyRange;
import com.google.common.math.IntMath;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compensated sums of finite doubles. */
final class DoubleSumSlots extends SlotAccumulator {
  /** No sum of {@link DenseAggregator#MAX_ROW_COUNT} values of this magnitude overflows. */
  private static final double MAX_MAGNITUDE = Double.MAX_VALUE / 2 / DenseAggregator.MAX_ROW_COUNT;

  private double[] sums = {};
  private double[] errors = {};
  private double[] buffer = {};

  @Override
  void resetSlots(int count) {
    super.resetSlots(count);
    if (sums.length < count) {
      sums = new double[IntMath.ceilingPowerOfTwo(count)];
      errors = new double[sums.length];
    }
    // Only -0.0 leaves every addend unchanged.
    Arrays.fill(sums, 0, count, -0.0);
    Arrays.fill(errors, 0, count, 0);
  }

  @Override
  void addValues(int @Nullable [] slots, Vector vector) {
    super.addValues(slots, vector);
    double[] values = ((DoubleVector) vector).values();
    boolean[] nulls = vector.nulls();
    if (nulls != null) {
      buffer = DoubleArrays.grow(buffer, vector.size(), 0);
      DenseKernels.zeroNulls(values, nulls, vector.size(), buffer);
      values = buffer;
    }
    DenseKernels.addDoubles(slots, values, vector.size(), sums, errors);
  }

  @Override
  boolean acceptsValues(Vector vector) {
    return DenseKernels.areWithin(((DoubleVector) vector).values(), vector.size(), MAX_MAGNITUDE);
  }

  @Override
  boolean acceptsOffsets(KeyRange range, SlotRows rows) {
    return range.hasDecimals();
  }

  @Override
  void addOffsets(SlotRows rows, int[] offsets, KeyRange range) {
    buffer = DoubleArrays.grow(buffer, rows.getRowCount(), 0);
    range.decodeDecimals(offsets, rows.getRowCount(), buffer);
    DenseKernels.addDoubles(rows.getSlots(), buffer, rows.getRowCount(), sums, errors);
  }

  @Override
  List<Vector> buildStates(OccupiedCodes occupied) {
    int count = occupied.getCount();
    double[] totalSums = new double[count];
    Arrays.fill(totalSums, -0.0);
    double[] totalErrors = new double[count];
    for (int i = 0; i < count; i++) {
      for (int replica = 0; replica < occupied.replicaCount(); replica++) {
        int slot = occupied.getFirstSlot(i) + replica;
        totalErrors[i] +=
            errors[slot] + DenseKernels.computeRoundingError(totalSums[i], sums[slot]);
        totalSums[i] += sums[slot];
      }
    }
    return List.of(
        LongVector.of(countValues(occupied)),
        new DoubleVector(count, totalSums, null),
        new DoubleVector(count, totalErrors, null));
  }
}
