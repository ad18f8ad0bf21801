package dev.skipline.engine.aggregate;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sums of NUMERIC or INTERVAL values. States: count, sum and, for variances, sum of squares. */
final class ObjectSumAccumulator implements Accumulator {
  private static final int BYTES_PER_GROUP = 192;

  private final DataType type;
  private final boolean sumsSquares;
  private final MemoryReservation memory;
  private final UnboxedSums unboxedSums;
  private long[] counts = {};
  private Object[] sums = {};
  private BigDecimal[] squareSums = {};

  ObjectSumAccumulator(DataType type, boolean sumsSquares, MemoryReservation memory) {
    this.type = type;
    this.sumsSquares = sumsSquares;
    this.memory = memory;
    unboxedSums =
        new UnboxedSums(
            type.kind() == TypeKind.INTERVAL,
            memory,
            (group, count, sum) -> addSum(group, count, sum, BigDecimal.ZERO));
  }

  @Override
  public void ensureCapacity(int groupCount) {
    counts = memory.growArray(counts, groupCount);
    sums = memory.growArray(sums, groupCount);
    squareSums = memory.growArray(squareSums, groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Batch values) {
    if (!sumsSquares
        && unboxedSums.addValues(groupIds, counts.length, values.getColumn(0), values.rowCount())) {
      return;
    }
    for (int row = 0; row < values.rowCount(); row++) {
      Object value = values.getColumn(0).getValue(row);
      if (value != null) {
        addSum(
            groupIds[row], 1, value, sumsSquares ? ((BigDecimal) value).pow(2) : BigDecimal.ZERO);
      }
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    for (int row = 0; row < states.rowCount(); row++) {
      Object sum = states.getColumn(1).getValue(row);
      if (sum != null) {
        Object squareSum = sumsSquares ? states.getColumn(2).getValue(row) : BigDecimal.ZERO;
        addSum(
            groupIds[row],
            Accumulator.getLongs(states, 0)[row],
            sum,
            (BigDecimal) requireNonNull(squareSum));
      }
    }
  }

  private void addSum(int group, long count, Object sum, BigDecimal squareSum) {
    if (counts[group] == 0) {
      memory.addBytes(
          BYTES_PER_GROUP + (sum instanceof BigDecimal number ? 2L * number.precision() : 0));
      sums[group] = sum;
      squareSums[group] = squareSum;
    } else if (sum instanceof BigDecimal number) {
      sums[group] = number.add((BigDecimal) sums[group]);
      squareSums[group] = squareSums[group].add(squareSum);
    } else {
      sums[group] = ((Interval) sum).add((Interval) sums[group]);
    }
    counts[group] += count;
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    unboxedSums.flushGroups(from, count);
    List<Vector> states = new ArrayList<>();
    states.add(LongVector.of(Arrays.copyOfRange(counts, from, from + count)));
    states.add(Accumulator.buildBoxed(type, from, count, group -> sums[group]));
    if (sumsSquares) {
      states.add(Accumulator.buildBoxed(type, from, count, group -> squareSums[group]));
    }
    return states;
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    unboxedSums.flushGroups(from, count);
    return Accumulator.buildBoxed(
        call.type(), from, count, group -> computeResult(call.function(), group));
  }

  private @Nullable Object computeResult(AggregateFunction function, int group) {
    if (counts[group] == 0 || function == AggregateFunction.SUM) {
      return sums[group];
    }
    if (sums[group] instanceof Interval sum) {
      return sum.divide((double) counts[group]);
    }
    BigDecimal sum = (BigDecimal) sums[group];
    return function == AggregateFunction.AVG
        ? Decimals.divide(sum, BigDecimal.valueOf(counts[group]))
        : Variances.computeExact(function, counts[group], sum, squareSums[group]);
  }
}
