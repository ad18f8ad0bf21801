package dev.skipline.engine.aggregate;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.DenseKernels;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The exact sum of integers or unscaled decimals. States: count, low, high, where the sum is {@code
 * high * 2^64 + low} and both words are signed, so {@code high} is 0 until a long overflows.
 */
final class LongSumAccumulator implements Accumulator {
  /** Fewer results do not repay the compilation of a division. */
  private static final int MIN_UNBOXED_RESULTS = 64;

  private static final Expression QUOTIENT =
      new ExpressionFactory(ZoneOffset.UTC, 0)
          .createCall(
              "/",
              List.of(
                  new Expression.ColumnReference(0, DataType.NUMERIC),
                  new Expression.ColumnReference(1, DataType.NUMERIC)));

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
  public boolean clearStates(int groupCount) {
    Arrays.fill(states, 0, 2 * groupCount, 0);
    memory.addBytes((long) -Long.BYTES * highWords.length);
    highWords = LongArrays.EMPTY_ARRAY;
    return true;
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    long[] values = Accumulator.getLongs(batch, 0);
    boolean[] nulls = batch.getColumn(0).nulls();
    int rowCount = batch.rowCount();
    for (int row = addUntilOverflow(groupIds, values, nulls, 0, rowCount);
        row < rowCount;
        row = addUntilOverflow(groupIds, values, nulls, row + 1, rowCount)) {
      addSum(groupIds[row], 1, values[row]);
    }
  }

  /** Returns the first row that it has not added. Its loop has no call, and so spills nothing. */
  private int addUntilOverflow(
      int[] groupIds, long[] values, boolean @Nullable [] nulls, int from, int to) {
    long[] words = states;
    for (int row = from; row < to; row++) {
      int index = 2 * groupIds[row];
      long count = nulls != null && nulls[row] ? 0 : 1;
      long value = values[row] & -count;
      long sum = words[index + 1] + value;
      if (((words[index + 1] ^ sum) & (value ^ sum)) < 0) {
        return row;
      }
      words[index] += count;
      words[index + 1] = sum;
    }
    return to;
  }

  @Override
  public void addValues(int groupId, Batch batch) {
    long[] values = Accumulator.getLongs(batch, 0);
    int rowCount = batch.rowCount();
    if (batch.getColumn(0).nulls() != null || !DenseKernels.fitInBits(values, rowCount, 31)) {
      Accumulator.super.addValues(groupId, batch);
      return;
    }
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += values[row];
    }
    addSum(groupId, rowCount, sum);
  }

  @Override
  public void mergeStates(int[] groupIds, Batch partials) {
    long[] counts = Accumulator.getLongs(partials, 0);
    long[] lows = Accumulator.getLongs(partials, 1);
    long[] highs = Accumulator.getLongs(partials, 2);
    int rowCount = partials.rowCount();
    for (int row = mergeUntilOverflow(groupIds, counts, lows, highs, 0, rowCount);
        row < rowCount;
        row = mergeUntilOverflow(groupIds, counts, lows, highs, row + 1, rowCount)) {
      addSum(groupIds[row], counts[row], lows[row]);
      addHighWord(groupIds[row], highs[row]);
    }
  }

  /** Like {@link #addUntilOverflow}; it also stops at a state with a high word. */
  private int mergeUntilOverflow(
      int[] groupIds, long[] counts, long[] lows, long[] highs, int from, int to) {
    long[] words = states;
    for (int row = from; row < to; row++) {
      int index = 2 * groupIds[row];
      long sum = words[index + 1] + lows[row];
      if ((((words[index + 1] ^ sum) & (lows[row] ^ sum)) >>> 63 | highs[row]) != 0) {
        return row;
      }
      words[index] += counts[row];
      words[index + 1] = sum;
    }
    return to;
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
    long[] highs = ScratchArrays.takeLongs(count);
    if (highWords.length > from) {
      System.arraycopy(highWords, from, highs, 0, Math.min(count, highWords.length - from));
    }
    return List.of(
        new LongVector(count, copyWords(from, count, 0), null),
        new LongVector(count, copyWords(from, count, 1), null),
        new LongVector(count, highs, null));
  }

  @Override
  public boolean hasRowStates() {
    return true;
  }

  @Override
  public List<Vector> buildRowStates(Batch values) {
    int rowCount = values.rowCount();
    long[] sums = Accumulator.getLongs(values, 0);
    boolean[] nulls = values.getColumn(0).nulls();
    if (nulls != null) {
      sums = ScratchArrays.takeUninitializedLongs(rowCount);
      DenseKernels.replaceNulls(Accumulator.getLongs(values, 0), nulls, rowCount, 0, sums);
    }
    return List.of(
        CountAccumulator.countEachRow(values),
        new LongVector(rowCount, sums, null),
        new LongVector(rowCount, ScratchArrays.takeLongs(rowCount), null));
  }

  /** Returns the counts if {@code word} is 0, and the low words if it is 1. */
  private long[] copyWords(int from, int count, int word) {
    long[] words = ScratchArrays.takeUninitializedLongs(count);
    for (int i = 0; i < count; i++) {
      words[i] = states[2 * (from + i) + word];
    }
    return words;
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    if (highWords.length <= from && count >= MIN_UNBOXED_RESULTS) {
      return buildNarrowResults(call, from, count);
    }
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

  /** Requires that no sum has a high word. */
  private Vector buildNarrowResults(AggregateCall call, int from, int count) {
    long[] sums = copyWords(from, count, 1);
    boolean[] nulls = null;
    for (int i = 0; i < count; i++) {
      if (getCount(from + i) == 0) {
        nulls = nulls == null ? new boolean[count] : nulls;
        nulls[i] = true;
      }
    }
    if (call.type().kind() != TypeKind.NUMERIC) {
      return new LongVector(count, sums, nulls);
    }
    Vector decimals = ObjectVector.ofUnboxed(count, UnboxedDecimals.ofLongs(sums, scale), nulls);
    if (call.function() != AggregateFunction.AVG) {
      return decimals;
    }
    Vector counts =
        ObjectVector.ofUnboxed(count, UnboxedDecimals.ofLongs(copyWords(from, count, 0), 0), nulls);
    return ExpressionEvaluator.evaluate(QUOTIENT, List.of(decimals, counts)::get, count);
  }
}
