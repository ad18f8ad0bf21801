package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code corr}, {@code covar_*} and {@code regr_*} over the pairs (y, x) without a NULL, by the
 * updates of Youngs and Cramer. States: the count, the sum of the products of deviations, and for y
 * and then x the sum, the sum of squared deviations and the value that all rows have, or NaN.
 *
 * <p>Rounding gives a constant such as 0.1 tiny deviations that depend on the merge order. The
 * common value replaces them by 0, so that a slope over a constant x is always NULL.
 */
final class RegressionAccumulator implements Accumulator {
  private static final int COUNT = 0;
  private static final int PRODUCTS = 1;
  private static final int Y = 2;
  private static final int X = 5;
  private static final int STATE_COUNT = 8;

  // Offsets from Y and X.
  private static final int SUM = 0;
  private static final int SQUARES = 1;
  private static final int COMMON_VALUE = 2;

  static final List<DataType> COLUMN_TYPES = Collections.nCopies(STATE_COUNT, DataType.DOUBLE);

  private final MemoryReservation memory;

  /** The states, interleaved. The count is exact up to 2^53. */
  private double[] states = {};

  RegressionAccumulator(MemoryReservation memory) {
    this.memory = memory;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    states = memory.growArray(states, (long) STATE_COUNT * groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    DoubleVector ys = (DoubleVector) batch.getColumn(0);
    DoubleVector xs = (DoubleVector) batch.getColumn(1);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (ys.isNull(row) || xs.isNull(row)) {
        continue;
      }
      double y = ys.values()[row];
      double x = xs.values()[row];
      int index = STATE_COUNT * groupIds[row];
      double oldCount = states[index + COUNT];
      double newCount = oldCount + 1;
      double scale = oldCount == 0 ? 0 : 1 / (newCount * oldCount);
      double yDifference = addValue(index + Y, y, newCount, scale);
      double xDifference = addValue(index + X, x, newCount, scale);
      states[index + COUNT] = newCount;
      states[index + PRODUCTS] += xDifference * yDifference * scale;
    }
  }

  /**
   * Returns the deviation of {@code value} from the new mean times the new count, which is NaN
   * unless it is finite. The operations and their order are PostgreSQL's, and so is the rounding.
   */
  private double addValue(int variable, double value, double newCount, double scale) {
    double oldSum = states[variable + SUM];
    double newSum = oldSum + value;
    double difference = value * newCount - newSum;
    states[variable + SUM] = newSum;
    states[variable + SQUARES] += difference * difference * scale;
    mergeCommonValue(variable, value, newCount == 1);
    if (Double.isFinite(states[variable + SQUARES])) {
      return difference;
    }
    checkOverflow(variable, oldSum, value);
    return Double.NaN;
  }

  private void mergeCommonValue(int variable, double value, boolean isFirst) {
    if (isFirst) {
      states[variable + COMMON_VALUE] = value;
    } else if (states[variable + COMMON_VALUE] != value) {
      states[variable + COMMON_VALUE] = Double.NaN;
    }
  }

  /** Handles squared deviations that are not finite after the addition of two sums. */
  private void checkOverflow(int variable, double oldSum, double addedSum) {
    if (Double.isFinite(oldSum) && Double.isFinite(addedSum)) {
      throw DoubleAccumulator.createOverflowError();
    }
    states[variable + SQUARES] = Double.NaN;
  }

  @Override
  public void mergeStates(int[] groupIds, Batch partials) {
    double[][] columns = new double[STATE_COUNT][];
    Arrays.setAll(columns, column -> Accumulator.getDoubles(partials, column));
    double[] partial = new double[STATE_COUNT];
    for (int row = 0; row < partials.rowCount(); row++) {
      for (int column = 0; column < STATE_COUNT; column++) {
        partial[column] = columns[column][row];
      }
      int index = STATE_COUNT * groupIds[row];
      if (states[index + COUNT] == 0) {
        System.arraycopy(partial, 0, states, index, STATE_COUNT);
      } else if (partial[COUNT] > 0) {
        double count = states[index + COUNT];
        double scale = 1 / ((count + partial[COUNT]) * count * partial[COUNT]);
        double yDifference = mergeVariable(index, Y, partial, scale);
        double xDifference = mergeVariable(index, X, partial, scale);
        states[index + COUNT] += partial[COUNT];
        states[index + PRODUCTS] += partial[PRODUCTS] + xDifference * (yDifference * scale);
      }
    }
  }

  /**
   * Returns the difference of the two means times both counts, which is NaN unless it is finite.
   */
  private double mergeVariable(int index, int offset, double[] partial, double scale) {
    int variable = index + offset;
    double oldSum = states[variable + SUM];
    double difference =
        DoubleVarianceAccumulator.subtractProducts(
            partial[offset + SUM], states[index + COUNT], oldSum, partial[COUNT]);
    states[variable + SUM] += partial[offset + SUM];
    states[variable + SQUARES] += partial[offset + SQUARES] + difference * (difference * scale);
    mergeCommonValue(variable, partial[offset + COMMON_VALUE], false);
    if (Double.isFinite(states[variable + SQUARES]) && Double.isFinite(states[variable + SUM])) {
      return difference;
    }
    checkOverflow(variable, oldSum, partial[offset + SUM]);
    return Double.NaN;
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    List<Vector> columns = new ArrayList<>(STATE_COUNT);
    for (int column = 0; column < STATE_COUNT; column++) {
      double[] values = new double[count];
      for (int i = 0; i < count; i++) {
        values[i] = states[STATE_COUNT * (from + i) + column];
      }
      columns.add(new DoubleVector(count, values, null));
    }
    return columns;
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    return Accumulator.buildBoxed(
        call.type(), from, count, group -> computeResult(call.function(), STATE_COUNT * group));
  }

  private @Nullable Object computeResult(AggregateFunction function, int index) {
    double count = states[index + COUNT];
    if (count == 0) {
      return null;
    }
    double syy = isConstant(index + Y) ? 0 : states[index + Y + SQUARES];
    double sxx = isConstant(index + X) ? 0 : states[index + X + SQUARES];
    double products = states[index + PRODUCTS];
    double sxy =
        (isConstant(index + Y) || isConstant(index + X)) && !Double.isNaN(products) ? 0 : products;
    double ySum = states[index + Y + SUM];
    double xSum = states[index + X + SUM];
    return switch (function) {
      case COVAR_POP -> sxy / count;
      case COVAR_SAMP -> count < 2 ? null : sxy / (count - 1);
      case CORR -> sxx == 0 || syy == 0 ? null : sxy / Math.sqrt(sxx * syy);
      case REGR_AVGX -> xSum / count;
      case REGR_AVGY -> ySum / count;
      case REGR_SXX -> sxx;
      case REGR_SYY -> syy;
      case REGR_SXY -> sxy;
      case REGR_SLOPE -> sxx == 0 ? null : sxy / sxx;
      case REGR_INTERCEPT -> sxx == 0 ? null : (ySum - xSum * sxy / sxx) / count;
      case REGR_R2 -> sxx == 0 ? null : Double.valueOf(syy == 0 ? 1 : sxy * sxy / (sxx * syy));
      default -> throw new IllegalArgumentException("not a regression aggregate: " + function);
    };
  }

  private boolean isConstant(int variable) {
    return Double.isFinite(states[variable + COMMON_VALUE]);
  }
}
