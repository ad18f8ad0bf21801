package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.Species.BYTES;
import static dev.skipline.storage.encoding.Species.BYTE_LANES;
import static dev.skipline.storage.encoding.Species.INTS;
import static dev.skipline.storage.encoding.Species.INT_LANES;
import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;
import static dev.skipline.storage.encoding.Species.SHORTS;
import static dev.skipline.storage.encoding.Species.SHORT_LANES;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import com.google.common.primitives.Shorts;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.LittleEndian;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;

/**
 * SIMD decoding and filtering of the output of {@link BitPacker}.
 *
 * <p>One byte permutation moves the bytes of each value into its own lane, and a shift per lane
 * aligns the value with the top of the lane. A comparison needs no more than that, because the bits
 * below the value cannot change its order. A vector of eight or more values starts at a byte
 * boundary, so its permutation and shifts are the same throughout a loop. No vector is passed to
 * another method, because it would be boxed whenever that method is not inlined.
 *
 * <p>The packed input starts at {@code packedOffset}, and is followed by {@link #PADDING_BYTES} of
 * any content.
 */
public final class UnpackKernels {
  /** Filters round the count up to 64 values, and the last load reads a whole vector. */
  public static final int PADDING_BYTES = 64 * Long.BYTES + 64;

  /** The greatest width up to which a 32-bit lane holds a value at each of its bit offsets. */
  public static final int MAX_INT_WIDTH = 26;

  // Tables by width and by the bit offset, within a byte, of a vector's first value.
  private static final int TABLE_ROWS = (Long.SIZE + 1) * Byte.SIZE;
  private static final byte[] SHORT_PERMUTATIONS = buildPermutations(Short.BYTES);
  private static final byte[] INT_PERMUTATIONS = buildPermutations(Integer.BYTES);
  private static final byte[] LONG_PERMUTATIONS = buildPermutations(Long.BYTES);
  private static final int[] INT_SHIFTS = computeShifts(Integer.SIZE, INT_LANES).toArray();
  private static final long[] LONG_SHIFTS =
      computeShifts(Long.SIZE, LONG_LANES).asLongStream().toArray();

  /** Shifts as multipliers, because AVX2 has no variable shift of 16-bit lanes. */
  private static final short[] SHORT_MULTIPLIERS =
      Shorts.toArray(computeShifts(Short.SIZE, SHORT_LANES).mapToObj(shift -> 1 << shift).toList());

  private UnpackKernels() {}

  /**
   * Writes {@code base} plus each of {@code count} values of a positive width to {@code output}.
   */
  public static void unpackInts(
      byte[] packed,
      int packedOffset,
      int width,
      int count,
      int base,
      int[] output,
      int outputOffset) {
    ByteVector permutation =
        ByteVector.fromArray(BYTES, INT_PERMUTATIONS, getTableRow(width, 0) * BYTE_LANES);
    IntVector shifts = IntVector.fromArray(INTS, INT_SHIFTS, getTableRow(width, 0) * INT_LANES);
    int i =
        width > MAX_INT_WIDTH
            ? unpackWideInts(packed, packedOffset, width, count, base, output, outputOffset)
            : 0;
    for (int bit = packedOffset * Byte.SIZE;
        width <= MAX_INT_WIDTH && i <= count - INT_LANES;
        i += INT_LANES, bit += INT_LANES * width) {
      if (INT_LANES < Byte.SIZE) {
        permutation =
            ByteVector.fromArray(BYTES, INT_PERMUTATIONS, getTableRow(width, bit) * BYTE_LANES);
        shifts = IntVector.fromArray(INTS, INT_SHIFTS, getTableRow(width, bit) * INT_LANES);
      }
      permutation
          .selectFrom(ByteVector.fromArray(BYTES, packed, bit >>> 3))
          .reinterpretAsInts()
          .lanewise(LSHL, shifts)
          .lanewise(LSHR, Integer.SIZE - width)
          .add(base)
          .intoArray(output, outputOffset + i);
    }
    for (; i < count; i++) {
      output[outputOffset + i] = base + (int) BitPacker.getValue(packed, packedOffset, width, i);
    }
  }

  /** Unpacks whole vectors of values that may span five bytes, and returns their number. */
  private static int unpackWideInts(
      byte[] packed,
      int packedOffset,
      int width,
      int count,
      int base,
      int[] output,
      int outputOffset) {
    if (width > Integer.SIZE || INT_LANES < Byte.SIZE) {
      return 0;
    }
    ByteVector permutation =
        ByteVector.fromArray(BYTES, INT_PERMUTATIONS, getTableRow(width, 0) * BYTE_LANES);
    IntVector startBits =
        IntVector.fromArray(INTS, INT_SHIFTS, getTableRow(width, 0) * INT_LANES)
            .neg()
            .add(Integer.SIZE - width);
    IntVector nextByteShifts = startBits.neg().add(Byte.SIZE);
    int i = 0;
    for (int position = packedOffset;
        i <= count - INT_LANES;
        i += INT_LANES, position += INT_LANES / Byte.SIZE * width) {
      permutation
          .selectFrom(ByteVector.fromArray(BYTES, packed, position))
          .reinterpretAsInts()
          .lanewise(LSHR, startBits)
          .or(
              permutation
                  .selectFrom(ByteVector.fromArray(BYTES, packed, position + 1))
                  .reinterpretAsInts()
                  .lanewise(LSHL, nextByteShifts))
          .and(-1 >>> -width)
          .add(base)
          .intoArray(output, outputOffset + i);
    }
    return i;
  }

  /**
   * Like {@link #unpackInts}, for a width of at most {@link #MAX_INT_WIDTH} and only the values
   * whose bit is set in {@code wordCount} words from {@code firstWord}. One more vector of {@code
   * output} may change. Requires {@link Species#CAN_COMPRESS}.
   */
  public static void selectInts(
      byte[] packed,
      int packedOffset,
      int width,
      long[] bitmap,
      int firstWord,
      int wordCount,
      int base,
      int[] output,
      int outputOffset) {
    ByteVector permutation =
        ByteVector.fromArray(BYTES, INT_PERMUTATIONS, getTableRow(width, 0) * BYTE_LANES);
    IntVector shifts = IntVector.fromArray(INTS, INT_SHIFTS, getTableRow(width, 0) * INT_LANES);
    int stride = INT_LANES / Byte.SIZE * width;
    int position = packedOffset;
    int next = outputOffset;
    for (int word = 0; word < wordCount; word++) {
      long bits = bitmap[firstWord + word];
      for (int lane = 0; lane < Long.SIZE; lane += INT_LANES, position += stride) {
        long laneBits = (bits >>> lane) & ((1L << INT_LANES) - 1);
        permutation
            .selectFrom(ByteVector.fromArray(BYTES, packed, position))
            .reinterpretAsInts()
            .lanewise(LSHL, shifts)
            .lanewise(LSHR, Integer.SIZE - width)
            .add(base)
            .compress(VectorMask.fromLong(INTS, laneBits))
            .intoArray(output, next);
        next += Long.bitCount(laneBits);
      }
    }
  }

  /**
   * Writes {@code base} plus each of {@code count} values of a positive width to {@code output}.
   */
  public static void unpackLongs(
      byte[] packed,
      int packedOffset,
      int width,
      int count,
      long base,
      long[] output,
      int outputOffset) {
    ByteVector permutation =
        ByteVector.fromArray(BYTES, LONG_PERMUTATIONS, getTableRow(width, 0) * BYTE_LANES);
    LongVector shifts =
        LongVector.fromArray(LONGS, LONG_SHIFTS, getTableRow(width, 0) * LONG_LANES);
    int i = 0;
    for (int bit = packedOffset * Byte.SIZE;
        i <= count - LONG_LANES;
        i += LONG_LANES, bit += LONG_LANES * width) {
      if (LONG_LANES < Byte.SIZE) {
        permutation =
            ByteVector.fromArray(BYTES, LONG_PERMUTATIONS, getTableRow(width, bit) * BYTE_LANES);
        shifts = LongVector.fromArray(LONGS, LONG_SHIFTS, getTableRow(width, bit) * LONG_LANES);
      }
      permutation
          .selectFrom(ByteVector.fromArray(BYTES, packed, bit >>> 3))
          .reinterpretAsLongs()
          .lanewise(LSHL, shifts)
          .lanewise(LSHR, Long.SIZE - width)
          .add(base)
          .intoArray(output, outputOffset + i);
    }
    for (; i < count; i++) {
      output[outputOffset + i] = base + BitPacker.getValue(packed, packedOffset, width, i);
    }
  }

  /**
   * Sets the bits, in {@code wordCount} words from {@code firstWord} on, of the values between the
   * unsigned bounds {@code low} and {@code high}, which must fit the positive {@code width}.
   */
  public static void markRange(
      byte[] packed,
      int packedOffset,
      int width,
      long low,
      long high,
      long[] bitmap,
      int firstWord,
      int wordCount) {
    // A value matches if value - low <= high - low, unsigned. Adding the sign bit makes that
    // signed.
    long bias = (low << -width) + Long.MIN_VALUE;
    long limit = ((high - low + 1) << -width) - 1 + Long.MIN_VALUE;
    if (width == 1) {
      for (int word = 0; word < wordCount; word++) {
        long ones = LittleEndian.getLong(packed, packedOffset + word * Long.BYTES);
        bitmap[firstWord + word] |= (ones & -high) | (~ones & (low - 1));
      }
    } else if (width <= 10 || width == 12 || width == Short.SIZE) {
      markShortRange(
          packed,
          packedOffset,
          width,
          (short) (bias >>> 48),
          (short) (limit >>> 48),
          bitmap,
          firstWord,
          wordCount);
    } else if (width <= MAX_INT_WIDTH || width == 28 || width == Integer.SIZE) {
      markIntRange(
          packed,
          packedOffset,
          width,
          (int) (bias >>> 32),
          (int) (limit >>> 32),
          bitmap,
          firstWord,
          wordCount);
    } else {
      markLongRange(packed, packedOffset, width, bias, limit, bitmap, firstWord, wordCount);
    }
  }

  private static void markShortRange(
      byte[] packed,
      int packedOffset,
      int width,
      short bias,
      short limit,
      long[] bitmap,
      int firstWord,
      int wordCount) {
    ByteVector permutation =
        ByteVector.fromArray(BYTES, SHORT_PERMUTATIONS, getTableRow(width, 0) * BYTE_LANES);
    ShortVector multipliers =
        ShortVector.fromArray(SHORTS, SHORT_MULTIPLIERS, getTableRow(width, 0) * SHORT_LANES);
    int stride = SHORT_LANES / Byte.SIZE * width;
    int position = packedOffset;
    for (int word = 0; word < wordCount; word++) {
      long outside = 0;
      for (int lane = 0; lane < Long.SIZE; lane += SHORT_LANES, position += stride) {
        ByteVector bytes = ByteVector.fromArray(BYTES, packed, position);
        outside |=
            permutation
                    .selectFrom(bytes)
                    .reinterpretAsShorts()
                    .mul(multipliers)
                    .sub(bias)
                    .compare(GT, limit)
                    .toLong()
                << lane;
      }
      bitmap[firstWord + word] |= ~outside;
    }
  }

  private static void markIntRange(
      byte[] packed,
      int packedOffset,
      int width,
      int bias,
      int limit,
      long[] bitmap,
      int firstWord,
      int wordCount) {
    ByteVector permutation =
        ByteVector.fromArray(BYTES, INT_PERMUTATIONS, getTableRow(width, 0) * BYTE_LANES);
    IntVector shifts = IntVector.fromArray(INTS, INT_SHIFTS, getTableRow(width, 0) * INT_LANES);
    int bit = packedOffset * Byte.SIZE;
    for (int word = 0; word < wordCount; word++) {
      long outside = 0;
      for (int lane = 0; lane < Long.SIZE; lane += INT_LANES, bit += INT_LANES * width) {
        if (INT_LANES < Byte.SIZE) {
          permutation =
              ByteVector.fromArray(BYTES, INT_PERMUTATIONS, getTableRow(width, bit) * BYTE_LANES);
          shifts = IntVector.fromArray(INTS, INT_SHIFTS, getTableRow(width, bit) * INT_LANES);
        }
        outside |=
            permutation
                    .selectFrom(ByteVector.fromArray(BYTES, packed, bit >>> 3))
                    .reinterpretAsInts()
                    .lanewise(LSHL, shifts)
                    .sub(bias)
                    .compare(GT, limit)
                    .toLong()
                << lane;
      }
      bitmap[firstWord + word] |= ~outside;
    }
  }

  private static void markLongRange(
      byte[] packed,
      int packedOffset,
      int width,
      long bias,
      long limit,
      long[] bitmap,
      int firstWord,
      int wordCount) {
    ByteVector permutation =
        ByteVector.fromArray(BYTES, LONG_PERMUTATIONS, getTableRow(width, 0) * BYTE_LANES);
    LongVector shifts =
        LongVector.fromArray(LONGS, LONG_SHIFTS, getTableRow(width, 0) * LONG_LANES);
    int bit = packedOffset * Byte.SIZE;
    for (int word = 0; word < wordCount; word++) {
      long outside = 0;
      for (int lane = 0; lane < Long.SIZE; lane += LONG_LANES, bit += LONG_LANES * width) {
        if (LONG_LANES < Byte.SIZE) {
          permutation =
              ByteVector.fromArray(BYTES, LONG_PERMUTATIONS, getTableRow(width, bit) * BYTE_LANES);
          shifts = LongVector.fromArray(LONGS, LONG_SHIFTS, getTableRow(width, bit) * LONG_LANES);
        }
        outside |=
            permutation
                    .selectFrom(ByteVector.fromArray(BYTES, packed, bit >>> 3))
                    .reinterpretAsLongs()
                    .lanewise(LSHL, shifts)
                    .sub(bias)
                    .compare(GT, limit)
                    .toLong()
                << lane;
      }
      bitmap[firstWord + word] |= ~outside;
    }
  }

  private static int getTableRow(int width, int bit) {
    return width * Byte.SIZE + (bit & 7);
  }

  private static byte[] buildPermutations(int laneBytes) {
    byte[] table = new byte[TABLE_ROWS * BYTE_LANES];
    for (int i = 0; i < table.length; i++) {
      int lane = i % BYTE_LANES / laneBytes;
      table[i] =
          (byte) ((getStartBit(i / BYTE_LANES, lane) / Byte.SIZE + i % laneBytes) % BYTE_LANES);
    }
    return table;
  }

  private static IntStream computeShifts(int laneBits, int laneCount) {
    return IntStream.range(0, TABLE_ROWS * laneCount)
        .map(i ->
            laneBits
                - i / laneCount / Byte.SIZE
                - getStartBit(i / laneCount, i % laneCount) % Byte.SIZE);
  }

  private static int getStartBit(int row, int lane) {
    return row % Byte.SIZE + lane * (row / Byte.SIZE);
  }
}
