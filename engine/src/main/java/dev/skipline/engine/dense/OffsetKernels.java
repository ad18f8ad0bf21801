package dev.skipline.engine.dense;

import static dev.skipline.storage.encoding.Species.INTS;
import static dev.skipline.storage.encoding.Species.INT_LANES;

import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** Aggregates the offsets of a {@link dev.skipline.storage.encoding.KeyRange} in 32-bit lanes. */
final class OffsetKernels {
  /** The codes that one masked pass serves. */
  static final int PASS_CODE_COUNT = 4;

  /** A lane holds the count of {@link #STRIP_ROWS} fields of this width above their sum. */
  static final int FIELD_BITS = 17;

  static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final int MAX_BRANCHING_SLOTS = 2048;
  private static final int COUNT_SHIFT = 24;
  private static final int STRIP_ROWS = INT_LANES << (COUNT_SHIFT - FIELD_BITS);

  /**
   * The vector at index {@code n} has all bits set in its last {@code n} lanes, and none before.
   */
  private static final int[] TAIL_MASKS =
      IntStream.range(0, 2 * INT_LANES).map(lane -> lane < INT_LANES ? 0 : -1).toArray();

  private OffsetKernels() {}

  /** Returns the sum of {@code offsets[from..to)}, which are fewer than 2^15. */
  static long sumOffsets(int[] offsets, int from, int to) {
    // The low half follows from the sum modulo 2^32 and the sum of the high halves.
    IntVector wrappedSums = IntVector.zero(INTS);
    IntVector highSums = IntVector.zero(INTS);
    int i = from;
    for (; i <= to - INT_LANES; i += INT_LANES) {
      IntVector vector = IntVector.fromArray(INTS, offsets, i);
      wrappedSums = wrappedSums.add(vector);
      highSums = highSums.add(vector.lanewise(VectorOperators.LSHR, Short.SIZE));
    }
    long sum = 0;
    if (to >= INT_LANES) {
      IntVector last =
          IntVector.fromArray(INTS, offsets, to - INT_LANES)
              .and(IntVector.fromArray(INTS, TAIL_MASKS, to - i));
      wrappedSums = wrappedSums.add(last);
      highSums = highSums.add(last.lanewise(VectorOperators.LSHR, Short.SIZE));
    } else {
      for (; i < to; i++) {
        sum += offsets[i];
      }
    }
    long highSum = (long) highSums.reduceLanes(VectorOperators.ADD) << Short.SIZE;
    return sum + highSum + (wrappedSums.reduceLanes(VectorOperators.ADD) - (int) highSum);
  }

  /**
   * Counts the rows of each code below {@code codeCount}, and adds the sum of their {@code fields},
   * shifted left by {@code shift}, to {@code sums}.
   *
   * @param fields of at most {@link #FIELD_BITS}
   * @param lanes temporary storage for {@link #PASS_CODE_COUNT} vectors
   */
  static void sumByCode(
      int[] codes,
      int codeCount,
      int[] fields,
      int count,
      int shift,
      int[] lanes,
      int[] rowCounts,
      long[] sums) {
    Arrays.fill(rowCounts, 0);
    int vectorEnd = count & -INT_LANES;
    for (int from = 0; from < vectorEnd; from += STRIP_ROWS) {
      int to = Math.min(vectorEnd, from + STRIP_ROWS);
      for (int code = 0, remaining = to - from; code < codeCount && remaining > 0; code++) {
        if (code % PASS_CODE_COUNT == 0) {
          sumFourCodes(codes, code, fields, from, to, lanes);
        }
        IntVector vector = IntVector.fromArray(INTS, lanes, code % PASS_CODE_COUNT * INT_LANES);
        int rowCount =
            vector.lanewise(VectorOperators.LSHR, COUNT_SHIFT).reduceLanes(VectorOperators.ADD);
        sums[code] +=
            (long) vector.and((1 << COUNT_SHIFT) - 1).reduceLanes(VectorOperators.ADD) << shift;
        rowCounts[code] += rowCount;
        remaining -= rowCount;
      }
    }
    for (int i = vectorEnd; i < count; i++) {
      rowCounts[codes[i]]++;
      sums[codes[i]] += (long) fields[i] << shift;
    }
  }

  private static void sumFourCodes(
      int[] codes, int firstCode, int[] values, int from, int to, int[] lanes) {
    IntVector first = IntVector.zero(INTS);
    IntVector second = IntVector.zero(INTS);
    IntVector third = IntVector.zero(INTS);
    IntVector fourth = IntVector.zero(INTS);
    for (int i = from; i < to; i += INT_LANES) {
      IntVector rowCodes = IntVector.fromArray(INTS, codes, i);
      IntVector fields = IntVector.fromArray(INTS, values, i).or(1 << COUNT_SHIFT);
      first = first.add(fields, rowCodes.eq(firstCode));
      second = second.add(fields, rowCodes.eq(firstCode + 1));
      third = third.add(fields, rowCodes.eq(firstCode + 2));
      fourth = fourth.add(fields, rowCodes.eq(firstCode + 3));
    }
    first.intoArray(lanes, 0);
    second.intoArray(lanes, INT_LANES);
    third.intoArray(lanes, 2 * INT_LANES);
    fourth.intoArray(lanes, 3 * INT_LANES);
  }

  /** Returns the bits of the greatest of {@code values[0..count)}; 64 if one is negative. */
  static int findWidth(long[] values, int count) {
    long union = 0;
    for (int i = 0; i < count; i++) {
      union |= values[i];
    }
    return Long.SIZE - Long.numberOfLeadingZeros(union);
  }

  /** Writes the {@link #FIELD_BITS} from bit {@code shift} of each offset. */
  static void extractFields(int[] offsets, int count, int shift, int[] fields) {
    for (int i = 0; i < count; i++) {
      fields[i] = (offsets[i] >>> shift) & FIELD_MASK;
    }
  }

  /** Returns a bit for each of the 32 codes from {@code firstCode}, set if a row has the code. */
  static int findOccurringCodes(int[] codes, int count, int firstCode) {
    IntVector ones = IntVector.broadcast(INTS, 1);
    IntVector lanes = IntVector.zero(INTS);
    int i = 0;
    for (; i <= count - INT_LANES; i += INT_LANES) {
      IntVector rowCodes = IntVector.fromArray(INTS, codes, i);
      lanes =
          lanes.lanewise(
              VectorOperators.OR,
              ones.lanewise(VectorOperators.LSHL, rowCodes),
              rowCodes.and(-Integer.SIZE).eq(firstCode));
    }
    int bits = lanes.reduceLanes(VectorOperators.OR);
    for (; i < count; i++) {
      bits |= (codes[i] & -Integer.SIZE) == firstCode ? 1 << codes[i] : 0;
    }
    return bits;
  }

  /** Returns the greatest of {@code offsets[from..to)}, or the least if {@code inversion} is -1. */
  static int findExtreme(int[] offsets, int from, int to, int inversion) {
    // With the sign bit cleared, an inverted offset is not negative either.
    int flip = inversion >>> 1;
    IntVector lanes = IntVector.zero(INTS);
    int i = from;
    for (; i <= to - INT_LANES; i += INT_LANES) {
      lanes = lanes.max(IntVector.fromArray(INTS, offsets, i).lanewise(VectorOperators.XOR, flip));
    }
    int greatest = 0;
    if (to >= INT_LANES) {
      lanes =
          lanes.max(
              IntVector.fromArray(INTS, offsets, to - INT_LANES)
                  .lanewise(VectorOperators.XOR, flip)
                  .and(IntVector.fromArray(INTS, TAIL_MASKS, to - i)));
    } else {
      for (; i < to; i++) {
        greatest = Math.max(greatest, offsets[i] ^ flip);
      }
    }
    return Math.max(greatest, lanes.reduceLanes(VectorOperators.MAX)) ^ flip;
  }

  /** Adds {@code step * offset + addend} to the state of each row. Its length is a power of two. */
  static void addOffsets(
      int[] slots, int[] offsets, int count, long step, long addend, long[] states) {
    for (int i = 0; step == 1 && i < count; i++) {
      states[slots[i] & (states.length - 1)] += offsets[i] + addend;
    }
    for (int i = 0; step != 1 && i < count; i++) {
      states[slots[i] & (states.length - 1)] += step * offsets[i] + addend;
    }
  }

  /** Raises each state to the greatest {@code step * offset + addend} of its rows. */
  static void keepGreatest(
      int[] slots, int[] offsets, int count, long step, long addend, long[] states) {
    // Among many slots, each has few rows, of which an unpredictable share raises it.
    for (int i = 0; states.length > MAX_BRANCHING_SLOTS && i < count; i++) {
      int slot = slots[i] & (states.length - 1);
      states[slot] = Math.max(states[slot], step * offsets[i] + addend);
    }
    for (int i = 0; states.length <= MAX_BRANCHING_SLOTS && i < count; i++) {
      long key = step * offsets[i] + addend;
      if (key > states[slots[i] & (states.length - 1)]) {
        states[slots[i] & (states.length - 1)] = key;
      }
    }
  }
}
