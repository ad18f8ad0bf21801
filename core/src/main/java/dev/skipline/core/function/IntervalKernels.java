package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getDoubles;
import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.function.Kernels.mergeNulls;
import static dev.skipline.core.vector.ScratchArrays.takeUninitializedDoubles;
import static dev.skipline.core.vector.ScratchArrays.takeUninitializedLongs;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.UnboxedIntervals;
import dev.skipline.core.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Operations on {@link UnboxedIntervals}. A null result means that boxed values are needed. */
final class IntervalKernels {
  private IntervalKernels() {}

  static Vector subtractTimestamps(Vector[] arguments, int rowCount) {
    long[] left = getLongs(arguments[0]);
    long[] right = getLongs(arguments[1]);
    long[] micros = takeUninitializedLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      micros[row] = left[row] - right[row];
    }
    return ObjectVector.ofUnboxed(
        rowCount, new UnboxedIntervals(micros, true), mergeNulls(arguments, rowCount));
  }

  /** Returns two vectors of longs whose rows compare as those of {@code arguments} do. */
  static Vector @Nullable [] findComparableLongs(Vector[] arguments) {
    UnboxedIntervals left = UnboxedIntervals.find(arguments[0]);
    UnboxedIntervals right = UnboxedIntervals.find(arguments[1]);
    return left == null || right == null
        ? null
        : new Vector[] {LongVector.of(left.micros()), LongVector.of(right.micros())};
  }

  static @Nullable Vector scaleIntervals(
      Vector intervals, Vector factors, boolean divides, int rowCount) {
    UnboxedIntervals input = UnboxedIntervals.find(intervals);
    if (input == null || input.hasDays()) {
      return null;
    }
    double[] factorValues = getDoubles(factors);
    long[] micros = takeUninitializedLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      double length = (double) input.micros()[row];
      double product = Math.rint(divides ? length / factorValues[row] : length * factorValues[row]);
      if (!(Math.abs(product) < 0x1p62)) {
        return null;
      }
      micros[row] = (long) product;
    }
    return ObjectVector.ofUnboxed(
        rowCount,
        new UnboxedIntervals(micros, false),
        mergeNulls(new Vector[] {intervals, factors}, rowCount));
  }

  /** Returns the seconds of {@code extract(epoch from ...)}, a NUMERIC. */
  static @Nullable Vector extractEpochs(Vector intervals, int rowCount) {
    UnboxedIntervals input = UnboxedIntervals.find(intervals);
    return input == null
        ? null
        : ObjectVector.ofUnboxed(
            rowCount, UnboxedDecimals.ofLongs(input.micros(), 6), intervals.nulls());
  }

  static @Nullable Vector approximateField(DateTimeField field, Vector intervals, int rowCount) {
    UnboxedIntervals input = UnboxedIntervals.find(intervals);
    if (input == null) {
      return null;
    }
    double[] output = takeUninitializedDoubles(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = field.approximateFromInterval(input.boxValue(row));
    }
    return new DoubleVector(rowCount, output, intervals.nulls());
  }
}
