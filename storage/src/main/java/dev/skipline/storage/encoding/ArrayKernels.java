package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.Species.INTS;
import static dev.skipline.storage.encoding.Species.INT_LANES;
import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/** SIMD loops over decoded arrays that the JIT compiler does not vectorize by itself. */
public final class ArrayKernels {
  private ArrayKernels() {}

  /**
   * Writes the minimum and maximum of {@code values[from..to)} to {@code bounds[2 * index]} and the
   * next element.
   */
  static void findBounds(long[] values, int from, int to, long[] bounds, int index) {
    LongVector minimums = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    LongVector maximums = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    int i = from;
    for (; i <= to - LONG_LANES; i += LONG_LANES) {
      LongVector vector = LongVector.fromArray(LONGS, values, i);
      minimums = minimums.min(vector);
      maximums = maximums.max(vector);
    }
    long minimum = minimums.reduceLanes(VectorOperators.MIN);
    long maximum = maximums.reduceLanes(VectorOperators.MAX);
    for (; i < to; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    bounds[2 * index] = minimum;
    bounds[2 * index + 1] = maximum;
  }

  /** Returns the number of runs of equal values in {@code values[0..count)}, at least 1. */
  static int countRuns(long[] values, int count) {
    int runCount = 1;
    int i = 1;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      runCount +=
          LongVector.fromArray(LONGS, values, i)
              .compare(VectorOperators.NE, LongVector.fromArray(LONGS, values, i - 1))
              .trueCount();
    }
    for (; i < count; i++) {
      runCount += values[i] != values[i - 1] ? 1 : 0;
    }
    return runCount;
  }

  /**
   * Replaces each code by {@code base + code * multiplier}, and {@code nullCode} by {@code
   * nullValue}.
   */
  static void scaleCodes(
      long[] codes, int count, long base, long multiplier, long nullCode, long nullValue) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector vector = LongVector.fromArray(LONGS, codes, i);
      vector.mul(multiplier).add(base).blend(nullValue, vector.eq(nullCode)).intoArray(codes, i);
    }
    for (; i < count; i++) {
      codes[i] = codes[i] == nullCode ? nullValue : base + codes[i] * multiplier;
    }
  }

  /**
   * Fills {@code output} from {@code offset} on with runs: run {@code i} holds {@code values[i]}
   * and ends at {@code offset + ends[i]}. Whole vectors are stored, and the next run overwrites the
   * excess, so short runs cause no branch misprediction.
   */
  static void fillRuns(long[] values, int[] ends, int runCount, long[] output, int offset) {
    int vectorLimit = ends[runCount - 1] - LONG_LANES;
    int start = 0;
    for (int run = 0; run < runCount; start = ends[run++]) {
      if (ends[run] > vectorLimit) {
        Arrays.fill(output, offset + start, offset + ends[run], values[run]);
        continue;
      }
      LongVector vector = LongVector.broadcast(LONGS, values[run]);
      vector.intoArray(output, offset + start);
      for (int i = start + LONG_LANES; i < ends[run]; i += LONG_LANES) {
        vector.intoArray(output, offset + i);
      }
    }
  }

  static void fillRuns(int[] values, int[] ends, int runCount, int[] output, int offset) {
    int vectorLimit = ends[runCount - 1] - INT_LANES;
    int start = 0;
    for (int run = 0; run < runCount; start = ends[run++]) {
      if (ends[run] > vectorLimit) {
        Arrays.fill(output, offset + start, offset + ends[run], values[run]);
        continue;
      }
      IntVector vector = IntVector.broadcast(INTS, values[run]);
      vector.intoArray(output, offset + start);
      for (int i = start + INT_LANES; i < ends[run]; i += INT_LANES) {
        vector.intoArray(output, offset + i);
      }
    }
  }

  /** Like the method for longs, modulo 2^32. */
  public static void scaleCodes(
      int[] codes, int count, int base, int multiplier, int nullCode, int nullValue) {
    int i = 0;
    for (; i <= count - INT_LANES; i += INT_LANES) {
      IntVector vector = IntVector.fromArray(INTS, codes, i);
      vector.mul(multiplier).add(base).blend(nullValue, vector.eq(nullCode)).intoArray(codes, i);
    }
    for (; i < count; i++) {
      codes[i] = codes[i] == nullCode ? nullValue : base + codes[i] * multiplier;
    }
  }

  /**
   * Replaces each value by {@code (value + addend) / divisor}. The sums must be from 0 to 2^30, the
   * quotients below 2^20, and {@code divisor} at most 2^30.
   */
  public static void divideInts(int[] values, int count, int addend, int divisor) {
    // Adding the bias rounds the estimate to the quotient or its successor, in the low bits.
    float bias = 0x1.8p23f;
    float reciprocal = 1f / divisor;
    int i = 0;
    for (; i <= count - INT_LANES; i += INT_LANES) {
      IntVector dividends = IntVector.fromArray(INTS, values, i).add(addend);
      IntVector estimates =
          ((FloatVector) dividends.convert(VectorOperators.I2F, 0))
              .mul(reciprocal)
              .add(bias)
              .reinterpretAsInts()
              .sub(Float.floatToRawIntBits(bias));
      estimates
          .add(dividends.sub(estimates.mul(divisor)).lanewise(VectorOperators.ASHR, 31))
          .intoArray(values, i);
    }
    for (; i < count; i++) {
      values[i] = (values[i] + addend) / divisor;
    }
  }

  /** Replaces each of {@code indexes[0..count)} by its element of {@code table}. */
  public static void lookUpInts(int[] indexes, int count, int[] table) {
    for (int i = 0; i < count; i++) {
      indexes[i] = table[indexes[i]];
    }
  }

  /** Writes {@code values[i] + addend} to {@code output[offset + i]}. */
  static void widenInts(int[] values, int count, long addend, long[] output, int offset) {
    for (int i = 0; i < count; i++) {
      output[offset + i] = values[i] + addend;
    }
  }

  /** Writes {@code (int) values[i]} to {@code output[offset + i]}. */
  static void narrowLongs(long[] values, int count, int[] output, int offset) {
    for (int i = 0; i < count; i++) {
      output[offset + i] = (int) values[i];
    }
  }

  /** Sets {@code output[i]} to whether {@code values[i]} equals {@code expected}. */
  static void markEqual(long[] values, int count, long expected, boolean[] output) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector.fromArray(LONGS, values, i).eq(expected).intoArray(output, i);
    }
    for (; i < count; i++) {
      output[i] = values[i] == expected;
    }
  }

  /** Sets {@code output[i]} to {@code replacement} where {@code values[i]} is {@code expected}. */
  static void replaceWhereEqual(
      long[] values, int count, long expected, long replacement, long[] output) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector.fromArray(LONGS, output, i)
          .blend(replacement, LongVector.fromArray(LONGS, values, i).eq(expected))
          .intoArray(output, i);
    }
    for (; i < count; i++) {
      output[i] = values[i] == expected ? replacement : output[i];
    }
  }

  /**
   * Shifts the {@code width} bits of {@code words[i]} from bit {@code shift} into {@code
   * output[i]}.
   */
  static void appendFields(long[] words, int count, int shift, int width, int[] output) {
    int mask = (1 << width) - 1;
    for (int i = 0; i < count; i++) {
      output[i] = output[i] << width | ((int) (words[i] >>> shift) & mask);
    }
  }

  static void gatherInts(int[] indexes, int count, int[] table) {
    int i = 0;
    for (; i <= count - INT_LANES; i += INT_LANES) {
      IntVector.fromArray(INTS, table, 0, indexes, i).intoArray(indexes, i);
    }
    for (; i < count; i++) {
      indexes[i] = table[indexes[i]];
    }
  }

  /** Adds the element of {@code table} at each of {@code indexes} to that of {@code sums}. */
  static void addGathered(int[] indexes, int count, long[] table, long[] sums) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector.fromArray(LONGS, table, 0, indexes, i)
          .add(LongVector.fromArray(LONGS, sums, i))
          .intoArray(sums, i);
    }
    for (; i < count; i++) {
      sums[i] += table[indexes[i]];
    }
  }

  /** Writes the bits of each of {@code words} that {@code mask} has after a right shift. */
  public static void extractFields(long[] words, int count, int shift, int mask, int[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = (int) (words[i] >>> shift) & mask;
    }
  }

  /** Returns the first index of {@code expected} in {@code values[from..to)}, or {@code to}. */
  static int findValue(long[] values, int from, int to, long expected) {
    int i = from;
    while (i <= to - LONG_LANES && !LongVector.fromArray(LONGS, values, i).eq(expected).anyTrue()) {
      i += LONG_LANES;
    }
    while (i < to && values[i] != expected) {
      i++;
    }
    return i;
  }

  /** Converts whole vectors of sort keys to doubles, and returns the number converted. */
  static int convertSortKeys(long[] keys, int count, double[] output) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector vector = LongVector.fromArray(LONGS, keys, i);
      vector
          .lanewise(VectorOperators.XOR, Long.MAX_VALUE, vector.lt(0))
          .reinterpretAsDoubles()
          .intoArray(output, i);
    }
    return i;
  }
}
