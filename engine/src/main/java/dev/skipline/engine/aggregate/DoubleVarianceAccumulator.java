package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;

/**
 * The variance of doubles by the updates of Youngs and Cramer, which subtract no large squares.
 * States: count, sum, and the sum of squared deviations, which is NaN after any non-finite value.
 * Unlike a mean, the sum is exact for values of few digits, however far they are from zero.
 */
final class DoubleVarianceAccumulator extends DoubleAccumulator {
  DoubleVarianceAccumulator(MemoryReservation memory) {
    super(memory);
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    DoubleVector values = (DoubleVector) batch.getColumn(0);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!values.isNull(row)) {
        double value = values.values()[row];
        mergeMoments(3 * groupIds[row], 1, value, Double.isFinite(value) ? 0 : Double.NaN);
      }
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch partials) {
    long[] counts = Accumulator.getLongs(partials, 0);
    double[] sums = Accumulator.getDoubles(partials, 1);
    double[] deviations = Accumulator.getDoubles(partials, 2);
    for (int row = 0; row < partials.rowCount(); row++) {
      if (counts[row] > 0) {
        mergeMoments(3 * groupIds[row], (double) counts[row], sums[row], deviations[row]);
      }
    }
  }

  private void mergeMoments(int index, double count, double sum, double squaredDeviations) {
    double oldCount = states[index];
    double oldSum = states[index + 1];
    double newCount = oldCount + count;
    double newSum = oldSum + sum;
    states[index] = newCount;
    states[index + 1] = newSum;
    states[index + 2] += squaredDeviations;
    if (oldCount == 0 || !Double.isFinite(oldSum) || !Double.isFinite(sum)) {
      return;
    }
    if (count == 1) {
      // The operations and their order are PostgreSQL's, and so is the rounding.
      double difference = sum * newCount - newSum;
      states[index + 2] += difference * difference * (1 / (newCount * oldCount));
    } else {
      double difference = subtractProducts(sum, oldCount, oldSum, count);
      states[index + 2] += difference * (difference / (newCount * oldCount * count));
    }
    if (Double.isInfinite(newSum) || Double.isInfinite(states[index + 2])) {
      throw createOverflowError();
    }
  }

  /** Returns {@code a * b - c * d} without the cancellation of rounded products. */
  static double subtractProducts(double a, double b, double c, double d) {
    double product = c * d;
    return Math.fma(a, b, -product) - Math.fma(c, d, -product);
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    VectorBuilder results = new VectorBuilder(call.type(), count);
    for (int index = 3 * from; index < 3 * (from + count); index += 3) {
      long divisor = Variances.getDivisor(call.function(), (long) states[index]);
      if (divisor <= 0) {
        results.appendNull();
      } else {
        double variance = states[index + 2] / divisor;
        results.appendDouble(
            Variances.isDeviation(call.function()) ? Math.sqrt(variance) : variance);
      }
    }
    return results.build();
  }
}
