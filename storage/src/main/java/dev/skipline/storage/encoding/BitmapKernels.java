package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.ColumnChunk.PAGE_WORDS;
import static dev.skipline.storage.encoding.Species.BYTES;
import static dev.skipline.storage.encoding.Species.BYTE_LANES;
import static dev.skipline.storage.encoding.Species.HAS_COMPRESS;
import static dev.skipline.storage.encoding.Species.INTS;
import static dev.skipline.storage.encoding.Species.INT_LANES;
import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;

import dev.skipline.storage.io.BitPacker;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** SIMD conversions between arrays, bitmaps and lists of indexes. */
public final class BitmapKernels {
  private static final int[] BIT_INDEXES = IntStream.range(0, Long.SIZE).toArray();

  private BitmapKernels() {}

  /**
   * Appends {@code firstIndex} plus the number of each set bit of {@code bits} to {@code
   * indexes[0..count)} and returns the new count. Up to 64 elements after {@code count} may change.
   */
  public static int appendSetBits(long bits, int firstIndex, int[] indexes, int count) {
    int newCount = count;
    if (HAS_COMPRESS && bits != 0 && count <= indexes.length - Long.SIZE) {
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        long laneBits = (bits >>> bit) & BitPacker.getMask(INT_LANES);
        IntVector.fromArray(INTS, BIT_INDEXES, bit)
            .compress(VectorMask.fromLong(INTS, laneBits))
            .add(firstIndex)
            .intoArray(indexes, newCount);
        newCount += Long.bitCount(laneBits);
      }
      return newCount;
    }
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      indexes[newCount++] = firstIndex + Long.numberOfTrailingZeros(rest);
    }
    return newCount;
  }

  /** Lists the rows below {@code rowCount} that are not NULL, and returns their count. */
  public static int listValueRows(boolean[] nulls, int rowCount, int[] rows) {
    int count = 0;
    int row = 0;
    for (; row <= rowCount - BYTE_LANES; row += BYTE_LANES) {
      long nullBits = VectorMask.fromArray(BYTES, nulls, row).toLong();
      count = appendSetBits(nullBits ^ BitPacker.getMask(BYTE_LANES), row, rows, count);
    }
    for (; row < rowCount; row++) {
      if (!nulls[row]) {
        rows[count++] = row;
      }
    }
    return count;
  }

  /** Lists the indexes whose value differs from the previous one, and returns their count. */
  static int listChanges(long[] values, int length, int[] indexes) {
    int count = 0;
    int index = 1;
    for (; index <= length - Long.SIZE; index += Long.SIZE) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += LONG_LANES) {
        bits |=
            LongVector.fromArray(LONGS, values, index + bit)
                    .compare(
                        VectorOperators.NE, LongVector.fromArray(LONGS, values, index + bit - 1))
                    .toLong()
                << bit;
      }
      count = appendSetBits(bits, index, indexes, count);
    }
    for (; index < length; index++) {
      if (values[index] != values[index - 1]) {
        indexes[count++] = index;
      }
    }
    return count;
  }

  /** Lists the indexes whose difference from {@code base} needs more than {@code width} bits. */
  static int listExceptions(long[] values, int length, long base, int width, int[] indexes) {
    long excessBits = ~BitPacker.getMask(width);
    int count = 0;
    int index = 0;
    for (; index <= length - Long.SIZE; index += Long.SIZE) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += LONG_LANES) {
        bits |=
            LongVector.fromArray(LONGS, values, index + bit)
                    .sub(base)
                    .and(excessBits)
                    .compare(VectorOperators.NE, 0)
                    .toLong()
                << bit;
      }
      count = appendSetBits(bits, index, indexes, count);
    }
    for (; index < length; index++) {
      if (((values[index] - base) & excessBits) != 0) {
        indexes[count++] = index;
      }
    }
    return count;
  }

  /**
   * Stores consecutive {@code values} at the elements, from {@code output[offset]} on, whose bit is
   * set in the first {@code wordCount} words of {@code bitmap}. Requires {@link
   * Species#HAS_COMPRESS}.
   */
  static void expandValues(long[] values, long[] bitmap, int wordCount, long[] output, int offset) {
    int next = 0;
    for (int word = 0; word < wordCount; word++) {
      for (int bit = 0; bit < Long.SIZE; bit += LONG_LANES) {
        long laneBits = (bitmap[word] >>> bit) & BitPacker.getMask(LONG_LANES);
        VectorMask<Long> mask = VectorMask.fromLong(LONGS, laneBits);
        int index = offset + word * Long.SIZE + bit;
        LongVector.fromArray(LONGS, output, index)
            .blend(LongVector.fromArray(LONGS, values, next).expand(mask), mask)
            .intoArray(output, index);
        next += Long.bitCount(laneBits);
      }
    }
  }

  static void expandValues(int[] values, long[] bitmap, int wordCount, int[] output, int offset) {
    int next = 0;
    for (int word = 0; word < wordCount; word++) {
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        long laneBits = (bitmap[word] >>> bit) & BitPacker.getMask(INT_LANES);
        VectorMask<Integer> mask = VectorMask.fromLong(INTS, laneBits);
        int index = offset + word * Long.SIZE + bit;
        IntVector.fromArray(INTS, output, index)
            .blend(IntVector.fromArray(INTS, values, next).expand(mask), mask)
            .intoArray(output, index);
        next += Long.bitCount(laneBits);
      }
    }
  }

  static int countPageRows(long[] bitmap, int page) {
    int count = 0;
    for (int word = 0; word < PAGE_WORDS; word++) {
      count += Long.bitCount(bitmap[page * PAGE_WORDS + word]);
    }
    return count;
  }

  /**
   * Intersects one page of {@code bitmap} with {@code other}, and returns whether a row remains.
   */
  static boolean intersectPage(long[] bitmap, long[] other, int page) {
    boolean hasRows = false;
    for (int word = 0; word < PAGE_WORDS; word += LONG_LANES) {
      int index = page * PAGE_WORDS + word;
      LongVector common =
          LongVector.fromArray(LONGS, bitmap, index).and(LongVector.fromArray(LONGS, other, index));
      common.intoArray(bitmap, index);
      hasRows |= common.compare(VectorOperators.NE, 0).anyTrue();
    }
    return hasRows;
  }

  /** Lists the selected rows of a page that has few of them. */
  static void listPageRows(long[] bitmap, int page, int[] rows) {
    int count = 0;
    for (int word = page * PAGE_WORDS; word < (page + 1) * PAGE_WORDS; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        rows[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
  }

  /** Moves the selected ones among a page's values, which start at {@code offset}, to the front. */
  static void compressPage(long[] bitmap, int page, long[] values, int offset) {
    int next = offset;
    for (int word = 0; word < PAGE_WORDS; word++) {
      long bits = bitmap[page * PAGE_WORDS + word];
      int first = offset + word * Long.SIZE;
      if (HAS_COMPRESS) {
        for (int bit = 0; bit < Long.SIZE; bit += LONG_LANES) {
          long laneBits = (bits >>> bit) & BitPacker.getMask(LONG_LANES);
          LongVector.fromArray(LONGS, values, first + bit)
              .compress(VectorMask.fromLong(LONGS, laneBits))
              .intoArray(values, next);
          next += Long.bitCount(laneBits);
        }
      } else {
        for (; bits != 0; bits &= bits - 1) {
          values[next++] = values[first + Long.numberOfTrailingZeros(bits)];
        }
      }
    }
  }

  static void compressPage(long[] bitmap, int page, int[] values, int offset) {
    int next = offset;
    for (int word = 0; word < PAGE_WORDS; word++) {
      long bits = bitmap[page * PAGE_WORDS + word];
      int first = offset + word * Long.SIZE;
      if (HAS_COMPRESS) {
        for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
          long laneBits = (bits >>> bit) & BitPacker.getMask(INT_LANES);
          IntVector.fromArray(INTS, values, first + bit)
              .compress(VectorMask.fromLong(INTS, laneBits))
              .intoArray(values, next);
          next += Long.bitCount(laneBits);
        }
      } else {
        for (; bits != 0; bits &= bits - 1) {
          values[next++] = values[first + Long.numberOfTrailingZeros(bits)];
        }
      }
    }
  }

  /**
   * Writes {@code table[index]} for each of {@code indexes[0..count)} as bits from {@code
   * firstWord} on. {@code flags} is temporary storage, rounded up to whole words.
   */
  static void lookUpFlags(
      int[] indexes, int count, boolean[] table, boolean[] flags, long[] bitmap, int firstWord) {
    for (int i = 0; i < count; i++) {
      flags[i] = table[indexes[i]];
    }
    for (int word = 0; word * Long.SIZE < count; word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += BYTE_LANES) {
        bits |= VectorMask.fromArray(BYTES, flags, word * Long.SIZE + bit).toLong() << bit;
      }
      bitmap[firstWord + word] = bits;
    }
  }
}
