package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.Species.BYTES;
import static dev.skipline.storage.encoding.Species.BYTE_LANES;
import static dev.skipline.storage.encoding.Species.INTS;
import static dev.skipline.storage.encoding.Species.INT_LANES;
import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;

import dev.skipline.storage.io.BitPacker;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * SIMD decoding and filtering of the output of {@link BitPacker}.
 *
 * <p>One byte permutation moves the bytes of each value into its own lane, and a shift per lane
 * aligns the value with the top of the lane. A comparison needs no more than that, because the bits
 * below the value cannot change its order. The packed input starts at index 0 and is followed by at
 * least {@link #PADDING_BYTES} bytes of any content.
 */
public final class UnpackKernels {
  /** Filters round the count up to 64 values, and the last load reads a whole vector. */
  public static final int PADDING_BYTES = 64 * Long.BYTES + 64;

  /** The greatest width at which a 32-bit lane holds a value at any bit offset. */
  public static final int MAX_INT_WIDTH = 25;

  // Tables by width and by the bit offset, within a byte, of a vector's first value.
  private static final int TABLE_ROWS = (Long.SIZE + 1) * Byte.SIZE;
  private static final byte[] INT_PERMUTATIONS = buildPermutations(Integer.BYTES);
  private static final byte[] LONG_PERMUTATIONS = buildPermutations(Long.BYTES);
  private static final int[] INT_SHIFTS = computeShifts(Integer.SIZE, INT_LANES).toArray();
  private static final long[] LONG_SHIFTS =
      computeShifts(Long.SIZE, LONG_LANES).asLongStream().toArray();

  private UnpackKernels() {}

  /** Writes {@code base} plus each of {@code count} values of width 1 to 25 to {@code output}. */
  public static void unpackInts(
      byte[] packed, int width, int count, int base, int[] output, int outputOffset) {
    int i = 0;
    for (; i <= count - INT_LANES; i += INT_LANES) {
      loadInts(packed, width, i)
          .lanewise(VectorOperators.LSHR, Integer.SIZE - width)
          .add(base)
          .intoArray(output, outputOffset + i);
    }
    for (; i < count; i++) {
      output[outputOffset + i] = base + (int) BitPacker.getValue(packed, 0, width, i);
    }
  }

  /**
   * Writes {@code base} plus each of {@code count} values of a positive width to {@code output}.
   */
  public static void unpackLongs(
      byte[] packed, int width, int count, long base, long[] output, int outputOffset) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      loadLongs(packed, width, i)
          .lanewise(VectorOperators.LSHR, Long.SIZE - width)
          .add(base)
          .intoArray(output, outputOffset + i);
    }
    for (; i < count; i++) {
      output[outputOffset + i] = base + BitPacker.getValue(packed, 0, width, i);
    }
  }

  /**
   * Sets the bits, in {@code wordCount} words from {@code firstWord} on, of the values between the
   * unsigned bounds {@code low} and {@code high}, which must fit the positive {@code width}.
   */
  public static void markRange(
      byte[] packed, int width, long low, long high, long[] bitmap, int firstWord, int wordCount) {
    long alignedLow = low << -width;
    long alignedSpan = ((high - low + 1) << -width) - 1;
    if (width <= MAX_INT_WIDTH) {
      markIntRange(
          packed,
          width,
          (int) (alignedLow >>> 32),
          (int) (alignedSpan >>> 32),
          bitmap,
          firstWord,
          wordCount);
    } else {
      markLongRange(packed, width, alignedLow, alignedSpan, bitmap, firstWord, wordCount);
    }
  }

  // Adding the sign bit to both sides turns the unsigned comparison into a signed one.
  private static void markIntRange(
      byte[] packed, int width, int low, int span, long[] bitmap, int firstWord, int wordCount) {
    IntVector bias = IntVector.broadcast(INTS, low + Integer.MIN_VALUE);
    IntVector limit = IntVector.broadcast(INTS, span + Integer.MIN_VALUE);
    for (int word = 0; word < wordCount; word++) {
      long outside = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        outside |=
            loadInts(packed, width, word * Long.SIZE + bit)
                    .sub(bias)
                    .compare(VectorOperators.GT, limit)
                    .toLong()
                << bit;
      }
      bitmap[firstWord + word] |= ~outside;
    }
  }

  private static void markLongRange(
      byte[] packed, int width, long low, long span, long[] bitmap, int firstWord, int wordCount) {
    LongVector bias = LongVector.broadcast(LONGS, low + Long.MIN_VALUE);
    LongVector limit = LongVector.broadcast(LONGS, span + Long.MIN_VALUE);
    for (int word = 0; word < wordCount; word++) {
      long outside = 0;
      for (int bit = 0; bit < Long.SIZE; bit += LONG_LANES) {
        outside |=
            loadLongs(packed, width, word * Long.SIZE + bit)
                    .sub(bias)
                    .compare(VectorOperators.GT, limit)
                    .toLong()
                << bit;
      }
      bitmap[firstWord + word] |= ~outside;
    }
  }

  private static IntVector loadInts(byte[] packed, int width, int index) {
    int bit = index * width;
    int row = width * Byte.SIZE + (INT_LANES < Byte.SIZE ? bit & 7 : 0);
    return ByteVector.fromArray(BYTES, INT_PERMUTATIONS, row * BYTE_LANES)
        .selectFrom(ByteVector.fromArray(BYTES, packed, bit >>> 3))
        .reinterpretAsInts()
        .lanewise(VectorOperators.LSHL, IntVector.fromArray(INTS, INT_SHIFTS, row * INT_LANES));
  }

  private static LongVector loadLongs(byte[] packed, int width, int index) {
    int bit = index * width;
    int row = width * Byte.SIZE + (LONG_LANES < Byte.SIZE ? bit & 7 : 0);
    return ByteVector.fromArray(BYTES, LONG_PERMUTATIONS, row * BYTE_LANES)
        .selectFrom(ByteVector.fromArray(BYTES, packed, bit >>> 3))
        .reinterpretAsLongs()
        .lanewise(VectorOperators.LSHL, LongVector.fromArray(LONGS, LONG_SHIFTS, row * LONG_LANES));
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
