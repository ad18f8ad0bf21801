package dev.skipline.engine.dense;

import com.google.common.math.IntMath;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.storage.encoding.KeyRange;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compensated sums of finite doubles. */
final class DoubleSumSlots extends SlotAccumulator implements RowCounter {
  /** No sum of {@link DenseAggregator#MAX_ROW_COUNT} values of this magnitude overflows. */
  private static final double MAX_MAGNITUDE = Double.MAX_VALUE / 2 / DenseAggregator.MAX_ROW_COUNT;

  private double[] sums = {};
  private double[] errors = {};
  private double[] buffer = {};

  /** The rows that {@link #decimals} does not hold, if {@link #countsRows}. */
  private long[] rowCounts = {};

  private boolean countsRows;
  private final DecimalSums decimals = new DecimalSums(this::addTotal);

  /** Makes {@link #countRows} valid from the next reset on, and returns this object. */
  RowCounter startCounting() {
    countsRows = true;
    return this;
  }

  @Override
  public long countRows(int firstSlot, int slotCount) {
    return OccupiedCodes.sumRange(rowCounts, firstSlot, slotCount)
        + decimals.countRows(firstSlot, slotCount);
  }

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
    rowCounts = countsRows ? fillSlots(rowCounts, count, 0) : rowCounts;
  }

  @Override
  void addValues(SlotRows rows, Vector values) {
    if (countsRows) {
      rows.addRowCounts(rowCounts);
    }
    super.addValues(rows, values);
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
    return decimals.prepareBlock(range, rows);
  }

  @Override
  void addOffsets(SlotRows rows, int[] offsets, KeyRange range) {
    decimals.addOffsets(rows, offsets);
  }

  private void addTotal(int slot, long rowCount, double sum, double error) {
    errors[slot] += error + DenseKernels.computeRoundingError(sums[slot], sum);
    sums[slot] += sum;
    if (countsRows) {
      rowCounts[slot] += rowCount;
    }
  }

  @Override
  List<Vector> buildStates(OccupiedCodes occupied) {
    decimals.flushWords();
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
