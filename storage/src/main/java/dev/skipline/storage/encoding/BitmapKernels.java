package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.ColumnChunk.PAGE_WORDS;
import static dev.skipline.storage.encoding.Species.BYTES;
import static dev.skipline.storage.encoding.Species.BYTE_LANES;
import static dev.skipline.storage.encoding.Species.CAN_COMPRESS;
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
  static void convertToWords(byte[] bytes, int offset, int wordCount, long[] words) {
    int word = 0;
    for (; word <= wordCount - LONG_LANES; word += LONG_LANES) {
      ByteVector.fromArray(BYTES, bytes, offset + word * Long.BYTES)
          .reinterpretAsLongs()
          .intoArray(words, word);
    }
    for (; word < wordCount; word++) {
      words[word] = LittleEndian.getLong(bytes, offset + word * Long.BYTES);
    }
  }

  /**
   * Appends {@code firstIndex} plus the number of each set bit of {@code bits} to {@code
   * indexes[0..count)} and returns the new count. Up to 64 elements after {@code count} may change.
   */
  public static int appendSetBits(long bits, int firstIndex, int[] indexes, int count) {
    int newCount = count;
    if (Species.HAS_COMPRESS && bits != 0 && count <= indexes.length - Long.SIZE) {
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

  /**
   * Like {@link #appendSetBits}, for up to 64 words that have few set bits each. One element after
   * the new count may change.
   */
  static int appendSparseBits(
      long[] words, int firstWord, int wordCount, int firstIndex, int[] indexes, int count) {
    int next = count;
    for (long rest = findNonZeroWords(words, firstWord, wordCount); rest != 0; rest &= rest - 1) {
      int word = Long.numberOfTrailingZeros(rest);
      long bits = words[firstWord + word];
      int first = firstIndex + word * Long.SIZE;
      int end = next + Long.bitCount(bits);
      // Writing two indexes at a time, present or not, makes the branch predictable.
      for (; bits != 0; next += 2) {
        indexes[next] = first + Long.numberOfTrailingZeros(bits);
        bits &= bits - 1;
        if (next + 1 < indexes.length) {
          indexes[next + 1] = first + Long.numberOfTrailingZeros(bits);
        }
        bits &= bits - 1;
      }
      next = end;
    }
    return next;
  }

  private static long findNonZeroWords(long[] words, int firstWord, int wordCount) {
    long nonZero = 0;
    int word = 0;
    for (; word <= wordCount - LONG_LANES; word += LONG_LANES) {
      nonZero |=
          LongVector.fromArray(LONGS, words, firstWord + word)
                  .compare(VectorOperators.NE, 0)
                  .toLong()
              << word;
    }
    for (; word < wordCount; word++) {
      nonZero |= words[firstWord + word] == 0 ? 0 : 1L << word;
    }
    return nonZero;
  }

  /** Lists the {@code rowCount} rows that {@code bitmap} has in {@code pages}. */
  public static void listRows(long[] bitmap, long pages, int rowCount, int[] rows) {
    boolean isSparse = rowCount <= Long.bitCount(pages) * PAGE_WORDS * 2;
    int count = 0;
    for (long rest = pages; rest != 0; ) {
      int page = Long.numberOfTrailingZeros(rest);
      int pageCount =
          Math.min(Long.SIZE / PAGE_WORDS, Long.numberOfTrailingZeros(~(rest >>> page)));
      int firstWord = page * PAGE_WORDS;
      int wordCount = pageCount * PAGE_WORDS;
      if (isSparse) {
        count = appendSparseBits(bitmap, firstWord, wordCount, firstWord * Long.SIZE, rows, count);
      }
      for (int word = firstWord; !isSparse && word < firstWord + wordCount; word++) {
        count = appendSetBits(bitmap[word], word * Long.SIZE, rows, count);
      }
      rest &= ~(BitPacker.getMask(pageCount) << page);
    }
  }

  /** Returns the number of rows that {@code bitmap} has in {@code pages}. */
  public static int countRows(long[] bitmap, long pages) {
    int count = 0;
    for (long rest = pages; rest != 0; rest &= rest + Long.lowestOneBit(rest)) {
      int firstPage = Long.numberOfTrailingZeros(rest);
      int endPage = firstPage + Long.numberOfTrailingZeros(~(rest >>> firstPage));
      count += countBits(bitmap, firstPage * PAGE_WORDS, endPage * PAGE_WORDS);
    }
    return count;
  }

  /** Returns those {@code pages} in which {@code bitmap} has a row. */
  public static long findOccupiedPages(long[] bitmap, long pages) {
    long occupied = 0;
    for (long rest = pages; rest != 0; rest &= rest - 1) {
      int firstWord = Long.numberOfTrailingZeros(rest) * PAGE_WORDS;
      LongVector union = LongVector.fromArray(LONGS, bitmap, firstWord);
      for (int word = LONG_LANES; word < PAGE_WORDS; word += LONG_LANES) {
        union = union.or(LongVector.fromArray(LONGS, bitmap, firstWord + word));
      }
      occupied |= union.compare(VectorOperators.NE, 0).anyTrue() ? Long.lowestOneBit(rest) : 0;
    }
    return occupied;
  }

  /**
   * Writes {@code addend} plus each of {@code count} unsigned bytes to {@code output[offset..]}. It
   * reads and writes whole vectors, at least one.
   */
  static void widenBytes(byte[] bytes, int from, int count, int addend, int[] output, int offset) {
    int i = 0;
    do {
      ((IntVector)
              ByteVector.fromArray(Species.QUARTER_BYTES, bytes, from + i)
                  .convertShape(VectorOperators.B2I, INTS, 0))
          .and(0xFF)
          .add(addend)
          .intoArray(output, offset + i);
      i += INT_LANES;
    } while (i < count);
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
   * Species#CAN_COMPRESS}.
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

  /**
   * Appends to {@code output[0..count)} the values of the rows that {@code subset} has in {@code
   * page}, and returns the new count. One more vector of {@code output} may change.
   *
   * @param values from index {@code from} on, one for each row that {@code superset} has in the
   *     page, and then a word of slack
   */
  public static int selectSubset(
      int[] values, int from, long[] superset, long[] subset, int page, int[] output, int count) {
    int next = count;
    for (int word = page * PAGE_WORDS, start = from; word < (page + 1) * PAGE_WORDS; word++) {
      long bits = Long.compress(subset[word], superset[word]);
      int length = Long.bitCount(superset[word]);
      if (CAN_COMPRESS) {
        for (int bit = 0; bit < length; bit += INT_LANES) {
          long laneBits = (bits >>> bit) & BitPacker.getMask(INT_LANES);
          IntVector.fromArray(INTS, values, start + bit)
              .compress(VectorMask.fromLong(INTS, laneBits))
              .intoArray(output, next);
          next += Long.bitCount(laneBits);
        }
      } else {
        for (; bits != 0; bits &= bits - 1) {
          output[next++] = values[start + Long.numberOfTrailingZeros(bits)];
        }
      }
      start += length;
    }
    return next;
  }

  /** Adds bit {@code i} of {@code bitmap} to each of {@code values[0..count)}. */
  public static void addBits(long[] bitmap, int count, int[] values) {
    int i = 0;
    for (; i <= count - INT_LANES; i += INT_LANES) {
      IntVector.fromArray(INTS, values, i)
          .add(1, VectorMask.fromLong(INTS, bitmap[i >>> 6] >>> i))
          .intoArray(values, i);
    }
    for (; i < count; i++) {
      values[i] += (int) (bitmap[i >>> 6] >>> i) & 1;
    }
  }

  /**
   * Writes the bits of {@code wordCount} words at their {@code masks} to {@code output} from bit
   * {@code position} on, and returns the next position. The bits of {@code output} from {@code
   * position} to the end of its word must be 0, and so they are afterward.
   */
  public static int concatenateBits(
      long[] words,
      int firstWord,
      long[] masks,
      int firstMask,
      int wordCount,
      long[] output,
      int position) {
    int next = position;
    long pending = output[next >>> 6];
    for (int word = 0; word < wordCount; word++) {
      long mask = masks[firstMask + word];
      long bits = Long.compress(words[firstWord + word], mask);
      int end = next + Long.bitCount(mask);
      pending |= bits << next;
      output[next >>> 6] = pending;
      // The word under construction stays in a register, and no branch tests whether it is full.
      pending = (pending & ((end >>> 6) - (next >>> 6) - 1L)) | ((bits >>> 1) >>> ~next);
      next = end;
    }
    output[next >>> 6] = pending;
    return next;
  }

  public static int countPageRows(long[] bitmap, int page) {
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
      if (CAN_COMPRESS) {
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

  /** Copies the selected values of {@code range}, which starts at {@code values[from]}. */
  static void compressValues(
      SelectedRange range, int[] values, int from, int[] output, int offset) {
    int next = offset;
    for (int word = 0, wordCount = range.getWordCount(); word < wordCount; word++) {
      long bits = range.words()[range.firstWord() + word];
      int first = from + word * Long.SIZE;
      if (CAN_COMPRESS) {
        for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
          long laneBits = (bits >>> bit) & BitPacker.getMask(INT_LANES);
          IntVector.fromArray(INTS, values, first + bit)
              .compress(VectorMask.fromLong(INTS, laneBits))
              .intoArray(output, next);
          next += Long.bitCount(laneBits);
        }
      } else {
        for (; bits != 0; bits &= bits - 1) {
          output[next++] = values[first + Long.numberOfTrailingZeros(bits)];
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
