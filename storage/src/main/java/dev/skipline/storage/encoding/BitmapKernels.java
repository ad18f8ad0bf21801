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
import dev.skipline.storage.io.LittleEndian;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** SIMD conversions between arrays, bitmaps and lists of indexes. */
public final class BitmapKernels {
  private static final int[] BIT_INDEXES = IntStream.range(0, Long.SIZE).toArray();

  private BitmapKernels() {}

  /** Writes {@code flags[0..64 * wordCount)} as bits from {@code firstWord} on. */
  static void packFlags(boolean[] flags, int wordCount, long[] bitmap, int firstWord) {
    for (int word = 0; word < wordCount; word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += BYTE_LANES) {
        bits |= VectorMask.fromArray(BYTES, flags, word * Long.SIZE + bit).toLong() << bit;
      }
      bitmap[firstWord + word] = bits;
    }
  }

  /** Copies {@code wordCount} little-endian words. */
  static void convertToWords(byte[] bytes, int wordCount, long[] words) {
    int word = 0;
    for (; word <= wordCount - LONG_LANES; word += LONG_LANES) {
      ByteVector.fromArray(BYTES, bytes, word * Long.BYTES)
          .reinterpretAsLongs()
          .intoArray(words, word);
    }
    for (; word < wordCount; word++) {
      words[word] = LittleEndian.getLong(bytes, word * Long.BYTES);
    }
  }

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
    return countBits(bitmap, page * PAGE_WORDS, (page + 1) * PAGE_WORDS);
  }

  /** Returns the number of set bits in {@code words[from..to)}. */
  public static int countBits(long[] words, int from, int to) {
    LongVector counts = LongVector.zero(LONGS);
    int word = from;
    for (; word <= to - LONG_LANES; word += LONG_LANES) {
      counts =
          counts.add(LongVector.fromArray(LONGS, words, word).lanewise(VectorOperators.BIT_COUNT));
    }
    int count = (int) counts.reduceLanes(VectorOperators.ADD);
    for (; word < to; word++) {
      count += Long.bitCount(words[word]);
    }
    return count;
  }

  /**
   * Keeps the selected rows of a page whose element of {@code values}, a page long and in the order
   * of those rows, is not zero. Returns whether a row remains.
   */
  static boolean retainNonZero(int[] values, long[] bitmap, int page) {
    long remaining = 0;
    for (int word = page * PAGE_WORDS, next = 0; word < (page + 1) * PAGE_WORDS; word++) {
      long nonZero = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        nonZero |=
            IntVector.fromArray(INTS, values, next + bit).compare(VectorOperators.NE, 0).toLong()
                << bit;
      }
      next += Long.bitCount(bitmap[word]);
      bitmap[word] = Long.expand(nonZero, bitmap[word]);
      remaining |= bitmap[word];
    }
    return remaining != 0;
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

  /** Moves the selected values of {@code range}, which starts at {@code offset}, to the front. */
  static void compressValues(SelectedRange range, long[] values, int offset) {
    int next = offset;
    for (int word = 0, wordCount = range.getWordCount(); word < wordCount; word++) {
      long bits = range.words()[range.firstWord() + word];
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

  static void compressValues(SelectedRange range, int[] values, int offset) {
    int next = offset;
    for (int word = 0, wordCount = range.getWordCount(); word < wordCount; word++) {
      long bits = range.words()[range.firstWord() + word];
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
   * Like {@link #lookUpFlags}, in a table of bits. {@code indexes} is rounded up to whole words.
   */
  static void lookUpBits(
      int[] indexes, int count, int[] table, int[] loaded, long[] bitmap, int firstWord) {
    for (int i = 0; i < count; i++) {
      loaded[i] = table[indexes[i] >>> 5];
    }
    for (int first = 0; first < count; first += Long.SIZE) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        bits |=
            IntVector.fromArray(INTS, loaded, first + bit)
                    .lanewise(VectorOperators.LSHR, IntVector.fromArray(INTS, indexes, first + bit))
                    .and(1)
                    .compare(VectorOperators.NE, 0)
                    .toLong()
                << bit;
      }
      bitmap[firstWord + first / Long.SIZE] = bits;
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
    packFlags(flags, Math.ceilDiv(count, Long.SIZE), bitmap, firstWord);
  }
}
