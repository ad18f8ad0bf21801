package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The exact variance of integers or unscaled decimals. States: those of {@link LongSumAccumulator},
 * then the sum of squares as three unsigned words, least significant first.
 */
final class LongVarianceAccumulator implements Accumulator {
  private static final int WORD_COUNT = 3;

  /** Within these limits, the squares of a batch add up without a carry. */
  private static final int NARROW_BITS = 23;

  private static final int MAX_NARROW_ROWS = 1 << 16;

  private final int scale;
  private final MemoryReservation memory;
  private final LongSumAccumulator sums;
  private long[] squareSums = {};

  LongVarianceAccumulator(int scale, MemoryReservation memory) {
    this.scale = scale;
    this.memory = memory;
    sums = new LongSumAccumulator(scale, memory);
  }

  @Override
  public void ensureCapacity(int groupCount) {
    sums.ensureCapacity(groupCount);
    squareSums = memory.growArray(squareSums, (long) WORD_COUNT * groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    sums.addValues(groupIds, batch);
    LongVector values = (LongVector) batch.getColumn(0);
    int rowCount = batch.rowCount();
    int groupCount = squareSums.length / WORD_COUNT;
    if (values.nulls() == null
        && groupCount <= rowCount
        && rowCount <= MAX_NARROW_ROWS
        && DenseKernels.fitInBits(values.values(), rowCount, NARROW_BITS)) {
      long[] batchSums = new long[groupCount];
      long[] numbers = values.values();
      for (int row = 0; row < rowCount; row++) {
        batchSums[groupIds[row]] += numbers[row] * numbers[row];
      }
      for (int group = 0; group < groupCount; group++) {
        addWord(WORD_COUNT * group, batchSums[group]);
      }
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      long value = values.isNull(row) ? 0 : values.values()[row];
      addWord(WORD_COUNT * groupIds[row], value * value);
      if (value != (int) value) {
        addWord(WORD_COUNT * groupIds[row] + 1, Math.multiplyHigh(value, value));
      }
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    sums.mergeStates(groupIds, states);
    for (int word = 0; word < WORD_COUNT; word++) {
      long[] words = Accumulator.getLongs(states, 3 + word);
      for (int row = 0; row < states.rowCount(); row++) {
        addWord(WORD_COUNT * groupIds[row] + word, words[row]);
      }
    }
  }

  /** A square is below 2^127 and the count below 2^63, so the last word never carries. */
  private void addWord(int index, long value) {
    squareSums[index] += value;
    if (Long.compareUnsigned(squareSums[index], value) < 0) {
      addWord(index + 1, 1);
    }
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    List<Vector> states = new ArrayList<>(sums.buildStates(from, count));
    for (int word = 0; word < WORD_COUNT; word++) {
      long[] words = new long[count];
      for (int i = 0; i < count; i++) {
        words[i] = squareSums[WORD_COUNT * (from + i) + word];
      }
      states.add(LongVector.of(words));
    }
    return states;
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    return Accumulator.buildBoxed(
        call.type(),
        from,
        count,
        group ->
            Variances.computeExact(
                call.function(), sums.getCount(group), sums.getSum(group), getSquareSum(group)));
  }

  private BigDecimal getSquareSum(int group) {
    byte[] magnitude = new byte[WORD_COUNT * Long.BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(magnitude);
    for (int word = WORD_COUNT - 1; word >= 0; word--) {
      buffer.putLong(squareSums[WORD_COUNT * group + word]);
    }
    return new BigDecimal(new BigInteger(1, magnitude), 2 * scale);
  }
}
