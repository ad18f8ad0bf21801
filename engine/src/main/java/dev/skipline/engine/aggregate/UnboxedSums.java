package dev.skipline.engine.aggregate;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.Decimal128;
import dev.skipline.core.type.Interval;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.UnboxedIntervals;
import dev.skipline.core.vector.UnboxedValues;
import dev.skipline.core.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Partial sums of {@link UnboxedValues} per group, which are boxed when read or about to overflow.
 */
final class UnboxedSums {
  /** Receives the boxed sum of {@code count} values. */
  interface Sink {
    void addSum(int group, long count, Object sum);
  }

  /** A group's count, then a NUMERIC's high word, low word and scale, or days and microseconds. */
  private static final int GROUP_WORDS = 4;

  /** A count and four digits. */
  private static final int DIGIT_WORDS = 5;

  /** Below this, and with under 2^27 rows in a batch, a sum of digits fits a {@link Decimal128}. */
  private static final long MAX_TOP_DIGIT = 1 << 27;

  private static final int MIN_ROWS_PER_GROUP = 16;
  private static final int MAX_GROUP_COUNT = 1 << 24;

  private final boolean isInterval;
  private final MemoryReservation memory;
  private final Sink sink;
  private long[] words = {};

  UnboxedSums(boolean isInterval, MemoryReservation memory, Sink sink) {
    this.isInterval = isInterval;
    this.memory = memory;
    this.sink = sink;
  }

  /** Adds {@code values}, or returns false if they are boxed or the groups are too many. */
  boolean addValues(int[] groupIds, int groupCount, Vector values, int rowCount) {
    UnboxedDecimals decimals = UnboxedDecimals.find(values);
    UnboxedIntervals intervals = UnboxedIntervals.find(values);
    if ((decimals == null && intervals == null) || groupCount > MAX_GROUP_COUNT) {
      return false;
    }
    words = memory.growArray(words, (long) GROUP_WORDS * groupCount);
    boolean[] nulls = values.nulls();
    if (decimals != null
        && rowCount >= MIN_ROWS_PER_GROUP * groupCount
        && addByScale(groupIds, groupCount, decimals, nulls, rowCount)) {
      return true;
    }
    Decimal128 sum = new Decimal128();
    Decimal128 value = new Decimal128();
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      int group = groupIds[row];
      if (decimals != null) {
        decimals.readRow(row, value);
        if (!addDecimal(GROUP_WORDS * group, sum, value)) {
          flushGroups(group, 1);
          sink.addSum(group, 1, decimals.boxValue(row));
        }
      } else if (intervals != null && !addInterval(GROUP_WORDS * group, intervals.boxValue(row))) {
        flushGroups(group, 1);
        sink.addSum(group, 1, intervals.boxValue(row));
      }
    }
    return true;
  }

  /**
   * Sums the 32-bit digits of the rows of each group and scale in longs, which needs neither
   * carries nor padding, and then adds those sums. Returns false if the scales span too much.
   */
  private boolean addByScale(
      int[] groupIds,
      int groupCount,
      UnboxedDecimals decimals,
      boolean @Nullable [] nulls,
      int rowCount) {
    byte[] scales = decimals.scales();
    int minScale = scales == null ? decimals.commonScale() : Integer.MAX_VALUE;
    int maxScale = scales == null ? minScale : 0;
    for (int row = 0; scales != null && row < rowCount; row++) {
      minScale = Math.min(minScale, scales[row]);
      maxScale = Math.max(maxScale, scales[row]);
    }
    int scaleCount = maxScale - minScale + 1;
    if (scaleCount <= 0 || (long) groupCount * scaleCount > rowCount) {
      return false;
    }
    long[] digits = new long[DIGIT_WORDS * groupCount * scaleCount];
    long[] lows = decimals.lows();
    long[] highs = decimals.highs();
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        int index =
            DIGIT_WORDS
                * (groupIds[row] * scaleCount + (scales == null ? 0 : scales[row] - minScale));
        long high = highs == null ? lows[row] >> 63 : highs[row];
        digits[index]++;
        digits[index + 1] += lows[row] & 0xFFFF_FFFFL;
        digits[index + 2] += lows[row] >>> Integer.SIZE;
        digits[index + 3] += high & 0xFFFF_FFFFL;
        digits[index + 4] += high >> Integer.SIZE;
      }
    }
    for (int cell = 0; cell < groupCount * scaleCount; cell++) {
      if (digits[DIGIT_WORDS * cell] > 0) {
        addDigitSums(cell / scaleCount, digits, DIGIT_WORDS * cell, minScale + cell % scaleCount);
      }
    }
    return true;
  }

  private void addDigitSums(int group, long[] digits, int index, int scale) {
    if (Math.abs(digits[index + 4]) < MAX_TOP_DIGIT) {
      Decimal128 value = new Decimal128();
      value.setValue(
          (digits[index + 4] << Integer.SIZE) + digits[index + 3], digits[index + 1], scale);
      value.addUnscaled(digits[index + 2] >>> Integer.SIZE, digits[index + 2] << Integer.SIZE);
      if (addDecimal(GROUP_WORDS * group, new Decimal128(), value)) {
        words[GROUP_WORDS * group] += digits[index] - 1;
        return;
      }
    }
    BigInteger unscaled = BigInteger.ZERO;
    for (int digit = DIGIT_WORDS - 1; digit > 0; digit--) {
      unscaled = unscaled.shiftLeft(Integer.SIZE).add(BigInteger.valueOf(digits[index + digit]));
    }
    flushGroups(group, 1);
    sink.addSum(group, digits[index], new BigDecimal(unscaled, scale));
  }

  private boolean addDecimal(int index, Decimal128 sum, Decimal128 value) {
    sum.setValue(words[index + 1], words[index + 2], (int) words[index + 3]);
    if (!sum.add(value)) {
      return false;
    }
    words[index]++;
    words[index + 1] = sum.getHigh();
    words[index + 2] = sum.getLow();
    words[index + 3] = sum.getScale();
    return true;
  }

  private boolean addInterval(int index, Interval value) {
    long days = words[index + 1] + value.days();
    // A sum that wraps around also exceeds this limit, because the earlier one is within it.
    long micros = words[index + 2] + value.microseconds();
    if (days != (int) days || micros >= 1L << 62 || micros <= -(1L << 62)) {
      return false;
    }
    words[index]++;
    words[index + 1] = days;
    words[index + 2] = micros;
    return true;
  }

  /** Moves the sums of {@code count} groups from {@code from} on to the sink. */
  void flushGroups(int from, int count) {
    for (int group = from; group < Math.min(from + count, words.length / GROUP_WORDS); group++) {
      int index = GROUP_WORDS * group;
      if (words[index] > 0) {
        sink.addSum(
            group,
            words[index],
            isInterval
                ? new Interval(0, (int) words[index + 1], words[index + 2])
                : Decimal128.toBigDecimal(
                    words[index + 1], words[index + 2], (int) words[index + 3]));
        Arrays.fill(words, index, index + GROUP_WORDS, 0);
      }
    }
  }
}
