package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.DenseKernels;

/**
 * A compensated sum. States: count, sum, and the accumulated rounding error, which is meaningless
 * once the sum is infinite or NaN.
 */
final class DoubleSumAccumulator extends DoubleAccumulator {
  DoubleSumAccumulator(MemoryReservation memory) {
    super(memory);
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    double[] values = Accumulator.getDoubles(batch, 0);
    boolean[] nulls = batch.getColumn(0).nulls();
    for (int row = 0; row < batch.rowCount(); row++) {
      if (nulls == null || !nulls[row]) {
        addSum(3 * groupIds[row], 1, values[row]);
      }
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch partials) {
    long[] counts = Accumulator.getLongs(partials, 0);
    double[] sums = Accumulator.getDoubles(partials, 1);
    double[] errors = Accumulator.getDoubles(partials, 2);
    for (int row = 0; row < partials.rowCount(); row++) {
      if (counts[row] > 0) {
        addSum(3 * groupIds[row], (double) counts[row], sums[row]);
        states[3 * groupIds[row] + 2] += errors[row];
      }
    }
  }

  private void addSum(int index, double count, double value) {
    double oldSum = states[index + 1];
    // The initial 0.0 would turn a sum of -0.0 into 0.0.
    double sum = states[index] == 0 ? value : oldSum + value;

    states[index] += count;
    states[index + 1] = sum;
    states[index + 2] += DenseKernels.computeRoundingError(oldSum, value);
    if (Double.isInfinite(sum) && Double.isFinite(oldSum) && Double.isFinite(value)) {
      throw createOverflowError();
    }
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    VectorBuilder results = new VectorBuilder(call.type(), count);
    for (int index = 3 * from; index < 3 * (from + count); index += 3) {
      double sum = states[index + 1];
      if (Double.isFinite(sum) && states[index + 2] != 0) {
        sum += states[index + 2];
      }
      if (states[index] == 0) {
        results.appendNull();
      } else if (call.function() == AggregateFunction.AVG) {
        // The sum behind PostgreSQL's average starts at 0.0.
        results.appendDouble((0.0 + sum) / states[index]);
      } else if (call.type().kind() == TypeKind.DOUBLE) {
        results.appendDouble(sum);
      } else if (Float.isFinite((float) sum) == Double.isFinite(sum)) {
        results.appendDouble((float) sum);
      } else {
        throw createOverflowError();
      }
    }
    return results.build();
  }
}
