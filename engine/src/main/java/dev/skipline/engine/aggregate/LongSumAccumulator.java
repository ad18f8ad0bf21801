package dev.skipline.engine.aggregate;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;

/**
 * The exact sum of integers or unscaled decimals. States: count, low, high, where the sum is {@code
 * high * 2^64 + low} and both words are signed, so {@code high} is 0 until a long overflows.
 */
final class LongSumAccumulator implements Accumulator {
  private final int scale;
  private final MemoryReservation memory;

  /** Count and low word, interleaved to share a cache line. */
  private long[] states = {};

  /** Grown only on overflow. */
  private long[] highWords = {};

  LongSumAccumulator(int scale, MemoryReservation memory) {
    this.scale = scale;
    this.memory = memory;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    states = memory.growArray(states, 2L * groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    long[] values = Accumulator.getLongs(batch, 0);
    boolean[] nulls = batch.getColumn(0).nulls();
    for (int row = 0; row < batch.rowCount(); row++) {
      long count = nulls != null && nulls[row] ? 0 : 1;
      addSum(groupIds[row], count, values[row] & -count);
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch partials) {
    long[] counts = Accumulator.getLongs(partials, 0);
    long[] lows = Accumulator.getLongs(partials, 1);
    long[] highs = Accumulator.getLongs(partials, 2);
    for (int row = 0; row < partials.rowCount(); row++) {
      addSum(groupIds[row], counts[row], lows[row]);
      addHighWord(groupIds[row], highs[row]);
    }
  }

  private void addSum(int group, long count, long value) {
    long oldSum = states[2 * group + 1];
    long sum = oldSum + value;
    states[2 * group] += count;
    states[2 * group + 1] = sum;
    if (((oldSum ^ sum) & (value ^ sum)) < 0) {
      addHighWord(group, Long.signum(value));
    }
  }

  private void addHighWord(int group, long value) {
    if (value != 0) {
      highWords = memory.growArray(highWords, group + 1L);
      highWords[group] += value;
    }
  }

  private long getHighWord(int group) {
    return group < highWords.length ? highWords[group] : 0;
  }

  long getCount(int group) {
    return states[2 * group];
  }

  BigDecimal getSum(int group) {
    long low = states[2 * group + 1];
    long high = getHighWord(group);
    return high == 0
        ? BigDecimal.valueOf(low, scale)
        : new BigDecimal(
            BigInteger.valueOf(high).shiftLeft(64).add(BigInteger.valueOf(low)), scale);
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    long[] counts = new long[count];
    long[] lows = new long[count];
    long[] highs = new long[count];
    for (int i = 0; i < count; i++) {
      counts[i] = getCount(from + i);
      lows[i] = states[2 * (from + i) + 1];
      highs[i] = getHighWord(from + i);
    }
    return List.of(LongVector.of(counts), LongVector.of(lows), LongVector.of(highs));
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    VectorBuilder results = new VectorBuilder(call.type(), count);
    for (int group = from; group < from + count; group++) {
      if (getCount(group) == 0) {
        results.appendNull();
      } else if (call.function() == AggregateFunction.AVG) {
        results.appendValue(Decimals.divide(getSum(group), BigDecimal.valueOf(getCount(group))));
      } else if (call.type().kind() == TypeKind.NUMERIC) {
        results.appendValue(getSum(group));
      } else if (getHighWord(group) == 0) {
        results.appendLong(states[2 * group + 1]);
      } else {
        throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
      }
    }
    return results.build();
  }
}
