package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.memory.MemoryReservation;

/**
 * The variance of doubles by pairwise updates, which avoid subtracting large squares. States:
 * count, mean, and the sum of squared deviations, which is NaN after any non-finite value.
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
    double[] means = Accumulator.getDoubles(partials, 1);
    double[] deviations = Accumulator.getDoubles(partials, 2);
    for (int row = 0; row < partials.rowCount(); row++) {
      if (counts[row] > 0) {
        mergeMoments(3 * groupIds[row], (double) counts[row], means[row], deviations[row]);
      }
    }
  }

  private void mergeMoments(int index, double count, double mean, double squaredDeviations) {
    double oldCount = states[index];
    double difference = mean - states[index + 1];
    double shift = difference * (count / (oldCount + count));
    states[index] += count;
    states[index + 1] += shift;
    states[index + 2] += squaredDeviations + oldCount * difference * shift;
    if (Double.isInfinite(states[index + 2])) {
      throw createOverflowError();
    }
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
