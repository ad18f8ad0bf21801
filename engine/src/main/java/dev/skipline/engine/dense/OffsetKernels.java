package dev.skipline.engine.dense;

import static dev.skipline.storage.encoding.Species.INTS;
import static dev.skipline.storage.encoding.Species.INT_LANES;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the non-negative offsets of a {@link dev.skipline.storage.encoding.KeyRange} in 32-bit
 * lanes. A kernel with a {@code code} reads the rows whose element of {@code codes} equals it, or
 * all rows if {@code codes} is null.
 */
final class OffsetKernels {
  /** A lane holds the sum of {@link #STRIP_ROWS} fields of this width. */
  private static final int FIELD_BITS = 23;

  private static final int STRIP_ROWS = INT_LANES << (Integer.SIZE - FIELD_BITS);

  private OffsetKernels() {}

  static long sumOffsets(
      int @Nullable [] codes, int code, int[] offsets, int count, int maxOffset) {
    int vectorEnd = count & -INT_LANES;
    long sum = 0;
    for (int from = 0; from < vectorEnd; from += STRIP_ROWS) {
      int to = Math.min(vectorEnd, from + STRIP_ROWS);
      for (int shift = 0; shift < Integer.SIZE && maxOffset >>> shift != 0; shift += FIELD_BITS) {
        sum += sumFields(codes, code, offsets, from, to, shift) << shift;
      }
    }
    for (int i = vectorEnd; i < count; i++) {
      sum += codes == null || codes[i] == code ? offsets[i] : 0;
    }
    return sum;
  }

  private static long sumFields(
      int @Nullable [] codes, int code, int[] offsets, int from, int to, int shift) {
    IntVector sums = IntVector.zero(INTS);
    int mask = ((1 << FIELD_BITS) - 1) << shift;
    if (codes == null) {
      for (int i = from; i < to; i += INT_LANES) {
        sums =
            sums.add(
                IntVector.fromArray(INTS, offsets, i)
                    .and(mask)
                    .lanewise(VectorOperators.LSHR, shift));
      }
    } else {
      for (int i = from; i < to; i += INT_LANES) {
        sums =
            sums.add(
                IntVector.fromArray(INTS, offsets, i)
                    .and(mask)
                    .lanewise(VectorOperators.LSHR, shift),
                IntVector.fromArray(INTS, codes, i).eq(code));
      }
    }
    long highSum = sums.lanewise(VectorOperators.LSHR, Short.SIZE).reduceLanes(VectorOperators.ADD);
    return (highSum << Short.SIZE) + sums.and(0xFFFF).reduceLanes(VectorOperators.ADD);
  }

  /** Returns the greatest {@code offset ^ inversion}, or the least int if no row has the code. */
  static int findGreatest(
      int @Nullable [] codes, int code, int[] offsets, int count, int inversion) {
    IntVector lanes = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    int i = 0;
    for (; i <= count - INT_LANES; i += INT_LANES) {
      IntVector keys = IntVector.fromArray(INTS, offsets, i).lanewise(VectorOperators.XOR, inversion);
      if (codes != null) {
        keys = keys.blend(Integer.MIN_VALUE, IntVector.fromArray(INTS, codes, i).compare(VectorOperators.NE, code));
      }
      lanes = lanes.max(keys);
    }
    int greatest = lanes.reduceLanes(VectorOperators.MAX);
    for (; i < count; i++) {
      if (codes == null || codes[i] == code) {
        greatest = Math.max(greatest, offsets[i] ^ inversion);
      }
    }
    return greatest;
  }

  /** Adds {@code step * offset + addend} to the state of each row. Its length is a power of two. */
  static void addOffsets(
      int[] slots, int[] offsets, int count, long step, long addend, long[] states) {
    for (int i = 0; i < count; i++) {
      states[slots[i] & (states.length - 1)] += step * offsets[i] + addend;
    }
  }

  /** Raises each state to the greatest {@code offset ^ inversion} of its rows. */
  static void keepGreatest(int[] slots, int[] offsets, int count, int inversion, int[] states) {
    for (int i = 0; i < count; i++) {
      int key = offsets[i] ^ inversion;
      if (key > states[slots[i] & (states.length - 1)]) {
        states[slots[i] & (states.length - 1)] = key;
      }
    }
  }
}
