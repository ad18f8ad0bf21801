package dev.skipline.engine.vector;

import static dev.skipline.storage.encoding.Species.BYTES;
import static dev.skipline.storage.encoding.Species.BYTE_LANES;
import static dev.skipline.storage.encoding.Species.DOUBLES;
import static dev.skipline.storage.encoding.Species.INTS;
import static dev.skipline.storage.encoding.Species.INT_LANES;
import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;

import dev.skipline.core.type.SortKeys;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * The inner loops of aggregation into arrays. Row {@code i} updates {@code states[slots[i]]}; if
 * {@code slots} is null, each SIMD lane updates the state with its own index. The length of a state
 * array is a power of two, and masking an index with it replaces the slower bounds check.
 */
public final class DenseKernels {
  private static final int[] LANE_INDEXES = Vectors.createSequence(0, INT_LANES);

  private DenseKernels() {}

  /** Returns the exact error of the floating-point sum {@code left + right} (Knuth's two-sum). */
  public static double computeRoundingError(double left, double right) {
    double sum = left + right;
    double roundedRight = sum - left;
    return (left - (sum - roundedRight)) + (right - roundedRight);
  }

  /** Writes for each code one of its {@code replicaCount} slots, a power of two, in turn. */
  public static void spreadOverReplicas(int[] codes, int count, int replicaCount, int[] slots) {
    IntVector replicas = IntVector.fromArray(INTS, LANE_INDEXES, 0).and(replicaCount - 1);
    int shift = Integer.numberOfTrailingZeros(replicaCount);
    int i = 0;
    for (; i <= count - INT_LANES; i += INT_LANES) {
      IntVector.fromArray(INTS, codes, i)
          .lanewise(VectorOperators.LSHL, shift)
          .add(replicas)
          .intoArray(slots, i);
    }
    for (; i < count; i++) {
      slots[i] = codes[i] << shift;
    }
  }

  /** Returns how many of {@code codes[0..count)} equal {@code expected}. */
  public static int countEqual(int[] codes, int count, int expected) {
    int total = 0;
    int i = 0;
    for (; i <= count - INT_LANES; i += INT_LANES) {
      total += IntVector.fromArray(INTS, codes, i).eq(expected).trueCount();
    }
    for (; i < count; i++) {
      total += codes[i] == expected ? 1 : 0;
    }
    return total;
  }

  /** Whether no value is NaN or has a magnitude above {@code limit}. */
  public static boolean areWithin(double[] values, int count, double limit) {
    // The bits of magnitudes have their order, with NaN as the greatest.
    long limitBits = Double.doubleToRawLongBits(limit);
    LongVector signs = LongVector.zero(LONGS);
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      signs =
          signs.or(
              DoubleVector.fromArray(DOUBLES, values, i)
                  .reinterpretAsLongs()
                  .and(Long.MAX_VALUE)
                  .add(Long.MAX_VALUE - limitBits));
    }
    boolean isWithin = signs.reduceLanes(VectorOperators.OR) >= 0;
    for (; i < count; i++) {
      isWithin &= Math.abs(values[i]) <= limit;
    }
    return isWithin;
  }

  public static void addConstant(int @Nullable [] slots, int count, long addend, long[] states) {
    if (slots == null) {
      states[0] += addend * count;
      return;
    }
    for (int i = 0; i < count; i++) {
      states[slots[i] & (states.length - 1)] += addend;
    }
  }

  public static void replaceNulls(
      long[] values, boolean[] nulls, int count, long replacement, long[] output) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector.fromArray(LONGS, values, i)
          .blend(replacement, VectorMask.fromArray(LONGS, nulls, i))
          .intoArray(output, i);
    }
    for (; i < count; i++) {
      output[i] = nulls[i] ? replacement : values[i];
    }
  }

  /** Replaces NULLs by -0.0, which leaves every sum unchanged. */
  public static void zeroNulls(double[] values, boolean[] nulls, int count, double[] output) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      DoubleVector.fromArray(DOUBLES, values, i)
          .blend(-0.0, VectorMask.fromArray(DOUBLES, nulls, i))
          .intoArray(output, i);
    }
    for (; i < count; i++) {
      output[i] = nulls[i] ? -0.0 : values[i];
    }
  }

  /** Returns a bit for each of up to 64 booleans from {@code from}, set if it is TRUE. */
  public static long packBooleans(long[] values, boolean @Nullable [] nulls, int from, int count) {
    long bits = 0;
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      long nullBits = nulls == null ? 0 : VectorMask.fromArray(LONGS, nulls, from + i).toLong();
      bits |= (LongVector.fromArray(LONGS, values, from + i).eq(1).toLong() & ~nullBits) << i;
    }
    for (; i < count; i++) {
      bits |= (nulls != null && nulls[from + i] ? 0 : values[from + i]) << i;
    }
    return bits;
  }

  /** Returns {@code flags[from..from + 64)} as bits. */
  public static long packFlags(boolean[] flags, int from) {
    long bits = 0;
    for (int bit = 0; bit < Long.SIZE; bit += BYTE_LANES) {
      bits |= VectorMask.fromArray(BYTES, flags, from + bit).toLong() << bit;
    }
    return bits;
  }

  public static int countFlags(boolean[] flags, int count) {
    int total = 0;
    int i = 0;
    for (; i <= count - BYTE_LANES; i += BYTE_LANES) {
      total += VectorMask.fromArray(BYTES, flags, i).trueCount();
    }
    for (; i < count; i++) {
      total += flags[i] ? 1 : 0;
    }
    return total;
  }

  public static void countFlags(int[] slots, boolean[] flags, int count, long[] states) {
    int i = 0;
    for (; i <= count - BYTE_LANES; i += BYTE_LANES) {
      for (long bits = VectorMask.fromArray(BYTES, flags, i).toLong();
          bits != 0;
          bits &= bits - 1) {
        states[slots[i + Long.numberOfTrailingZeros(bits)]]++;
      }
    }
    for (; i < count; i++) {
      states[slots[i]] += flags[i] ? 1 : 0;
    }
  }

  /** Whether every value is at least -2^{@code bitCount} and less than 2^{@code bitCount}. */
  public static boolean fitInBits(long[] values, int count, int bitCount) {
    long bias = 1L << bitCount;
    LongVector unions = LongVector.zero(LONGS);
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      unions = unions.or(LongVector.fromArray(LONGS, values, i).add(bias));
    }
    long union = unions.reduceLanes(VectorOperators.OR);
    for (; i < count; i++) {
      union |= values[i] + bias;
    }
    return union >>> (bitCount + 1) == 0;
  }

  /** Adds {@code value + addend} for each value. */
  public static void addLongs(
      int @Nullable [] slots, long[] values, int count, long addend, long[] states) {
    if (slots == null) {
      addFieldsToLanes(values, count, 0, -1, addend, states);
      return;
    }
    for (int i = 0; i < count; i++) {
      states[slots[i] & (states.length - 1)] += values[i] + addend;
    }
  }

  /** Adds {@code ((value >> shift) & mask) + addend} for each value. */
  public static void addFields(
      int @Nullable [] slots,
      long[] values,
      int count,
      int shift,
      long mask,
      long addend,
      long[] states) {
    if (slots == null) {
      addFieldsToLanes(values, count, shift, mask, addend, states);
      return;
    }
    for (int i = 0; i < count; i++) {
      states[slots[i] & (states.length - 1)] += ((values[i] >> shift) & mask) + addend;
    }
  }

  private static void addFieldsToLanes(
      long[] values, int count, int shift, long mask, long addend, long[] states) {
    LongVector sums = LongVector.fromArray(LONGS, states, 0);
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      sums =
          sums.add(
              LongVector.fromArray(LONGS, values, i)
                  .lanewise(VectorOperators.ASHR, shift)
                  .and(mask));
    }
    sums.intoArray(states, 0);
    for (; i < count; i++) {
      states[0] += (values[i] >> shift) & mask;
    }
    states[0] += addend * count;
  }

  public static void addDoubles(
      int @Nullable [] slots, double[] values, int count, double[] sums, double[] errors) {
    if (slots == null) {
      addDoublesToLanes(values, count, sums, errors);
      return;
    }
    for (int i = 0; i < count; i++) {
      addDouble(slots[i], values[i], sums, errors);
    }
  }

  private static void addDouble(int slot, double value, double[] sums, double[] errors) {
    double oldSum = sums[slot & (sums.length - 1)];
    sums[slot & (sums.length - 1)] = oldSum + value;
    errors[slot & (errors.length - 1)] += computeRoundingError(oldSum, value);
  }

  private static void addDoublesToLanes(
      double[] values, int count, double[] sums, double[] errors) {
    DoubleVector sum = DoubleVector.fromArray(DOUBLES, sums, 0);
    DoubleVector error = DoubleVector.fromArray(DOUBLES, errors, 0);
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      DoubleVector value = DoubleVector.fromArray(DOUBLES, values, i);
      DoubleVector next = sum.add(value);
      DoubleVector roundedValue = next.sub(sum);
      error = error.add(sum.sub(next.sub(roundedValue)).add(value.sub(roundedValue)));
      sum = next;
    }
    sum.intoArray(sums, 0);
    error.intoArray(errors, 0);
    for (; i < count; i++) {
      addDouble(0, values[i], sums, errors);
    }
  }

  /** Raises each state to the greatest {@code key ^ inversion} of its rows. */
  public static void keepGreatest(
      int @Nullable [] slots, long[] keys, int count, long inversion, long[] states) {
    if (slots == null) {
      keepGreatestInLanes(keys, count, inversion, states);
      return;
    }
    for (int i = 0; i < count; i++) {
      long key = keys[i] ^ inversion;
      if (key > states[slots[i]]) {
        states[slots[i]] = key;
      }
    }
  }

  /** Returns the maximum of {@code keys[0..count)}, or the minimum if {@code inversion} is -1. */
  public static long findGreatest(long[] keys, int count, long inversion) {
    long[] lanes = new long[LONG_LANES];
    Arrays.fill(lanes, Long.MIN_VALUE);
    keepGreatestInLanes(keys, count, inversion, lanes);
    return Arrays.stream(lanes).max().orElseThrow() ^ inversion;
  }

  private static void keepGreatestInLanes(long[] keys, int count, long inversion, long[] states) {
    LongVector greatest = LongVector.fromArray(LONGS, states, 0);
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      greatest =
          greatest.max(
              LongVector.fromArray(LONGS, keys, i).lanewise(VectorOperators.XOR, inversion));
    }
    greatest.intoArray(states, 0);
    for (; i < count; i++) {
      states[0] = Math.max(states[0], keys[i] ^ inversion);
    }
  }

  /** The SIMD form of {@link SortKeys#fromDouble} and {@link SortKeys#fromDoubleWithSignedZero}. */
  public static void convertToSortKeys(
      double[] values, int count, boolean keepsSignedZero, long[] keys) {
    // Adding 0.0 turns -0.0 into 0.0, and adding -0.0 changes no value.
    double zero = keepsSignedZero ? -0.0 : 0.0;
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      DoubleVector value = DoubleVector.fromArray(DOUBLES, values, i);
      LongVector bits =
          value
              .add(zero)
              .blend(Double.NaN, value.compare(VectorOperators.NE, value))
              .reinterpretAsLongs();
      bits.lanewise(
              VectorOperators.XOR, bits.lanewise(VectorOperators.ASHR, 63).and(Long.MAX_VALUE))
          .intoArray(keys, i);
    }
    for (; i < count; i++) {
      keys[i] = SortKeys.fromDoubleWithSignedZero(values[i] + zero);
    }
  }
}
