package dev.skipline.engine.partition;

import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;

import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PackedRows#BIT_PACKED} form of a cell's numbers, less their base. The rows are cut
 * into <i>slices</i> of equal length, and word {@code i} holds row {@code i} of each, so that
 * packing is a vector operation. The few <i>exceptions</i> that exceed their bits are stored apart.
 *
 * <pre>
 * the words, in as many bytes as the bits of all slices need
 * per exception: its row (2 bytes), its value (8 bytes)
 * the number of exceptions (2 bytes), the number of slices (1 byte)
 * </pre>
 */
record BitPacking(int bitCount, int sliceCount, IntArrayList exceptionRows) {
  private static final int MIN_ROWS = 256;
  private static final int MAX_SLICE_COUNT = 8;
  private static final int SAMPLE_COUNT = 128;
  private static final int EXCEPTION_BYTES = Character.BYTES + Long.BYTES;
  private static final int FOOTER_BYTES = Character.BYTES + 1;

  /** By bit count, the number of slices that leaves the fewest bits unused. */
  private static final int[] SLICE_COUNTS = new int[Long.SIZE + 1];

  static {
    for (int bits = 1; bits <= Long.SIZE; bits++) {
      int best = 1;
      for (int slices = 2; slices <= Math.min(MAX_SLICE_COUNT, Long.SIZE / bits); slices++) {
        best =
            getWordBytes(bits, slices) * best < getWordBytes(bits, best) * slices ? slices : best;
      }
      SLICE_COUNTS[bits] = best;
    }
  }

  private static int getWordBytes(int bitCount, int sliceCount) {
    return Math.ceilDiv(bitCount * sliceCount, Byte.SIZE);
  }

  /** Returns null unless a packing takes fewer than {@code width} bytes per row. */
  static @Nullable BitPacking choosePacking(
      long[] numbers, int rowCount, long base, long range, int width) {
    if (width == 0 || rowCount < MIN_ROWS || rowCount > Character.MAX_VALUE) {
      return null;
    }
    int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(range);
    int bitCount = chooseBitCount(numbers, rowCount, base, rangeBits);
    IntArrayList exceptionRows = new IntArrayList();
    for (int row = 0; bitCount < rangeBits && row < rowCount; row++) {
      if ((numbers[row] - base) >>> bitCount != 0) {
        exceptionRows.add(row);
      }
    }
    BitPacking packing = new BitPacking(bitCount, SLICE_COUNTS[bitCount], exceptionRows);
    return packing.countBytes(rowCount) < rowCount * width ? packing : null;
  }

  /**
   * A sample misses the rarest values, so exceptions must save two bits a row beyond their cost.
   */
  private static int chooseBitCount(long[] numbers, int rowCount, long base, int rangeBits) {
    int[] countsByBits = new int[Long.SIZE + 1];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      countsByBits[
          Long.SIZE - Long.numberOfLeadingZeros(numbers[index * rowCount / SAMPLE_COUNT] - base)]++;
    }
    int best = rangeBits;
    int bestCost = (rangeBits - 2) * SAMPLE_COUNT;
    for (int bits = rangeBits - 1, exceptionCount = 0; bits > 0; bits--) {
      exceptionCount += countsByBits[bits + 1];
      int cost = bits * SAMPLE_COUNT + exceptionCount * EXCEPTION_BYTES * Byte.SIZE;
      if (cost < bestCost) {
        best = bits;
        bestCost = cost;
      }
    }
    return best;
  }

  int countBytes(int rowCount) {
    return Math.ceilDiv(rowCount, sliceCount) * getWordBytes(bitCount, sliceCount)
        + exceptionRows.size() * EXCEPTION_BYTES
        + FOOTER_BYTES;
  }

  /** Returns the end of what it has written. It may overwrite the trailer. */
  int writeNumbers(long[] numbers, int rowCount, long base, byte[] target, int offset) {
    int wordCount = Math.ceilDiv(rowCount, sliceCount);
    long[] words = ScratchArrays.takeLongs(wordCount);
    for (int from = 0, shift = 0; from < rowCount; from += wordCount, shift += bitCount) {
      packSlice(
          numbers,
          from,
          Math.min(wordCount, rowCount - from),
          base,
          -1L >>> -bitCount,
          shift,
          words);
    }
    int wordBytes = getWordBytes(bitCount, sliceCount);
    CellKernels.writeNumbers(words, wordCount, 0, wordBytes, target, offset);
    int end = offset + wordCount * wordBytes;
    for (int index = 0; index < exceptionRows.size(); index++, end += EXCEPTION_BYTES) {
      int row = exceptionRows.getInt(index);
      LittleEndian.putLong(target, end, row);
      LittleEndian.putLong(target, end + Character.BYTES, numbers[row]);
    }
    LittleEndian.putLong(target, end, exceptionRows.size() | (long) sliceCount << Character.SIZE);
    return end + FOOTER_BYTES;
  }

  private static void packSlice(
      long[] numbers, int from, int count, long base, long mask, int shift, long[] words) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector.fromArray(LONGS, numbers, from + i)
          .sub(base)
          .and(mask)
          .lanewise(VectorOperators.LSHL, shift)
          .or(LongVector.fromArray(LONGS, words, i))
          .intoArray(words, i);
    }
    for (; i < count; i++) {
      words[i] |= ((numbers[from + i] - base) & mask) << shift;
    }
  }

  /** Reads the numbers that end at offset {@code end}, and returns the offset of their start. */
  static int readNumbers(
      byte[] bytes, int end, int bitCount, long base, long[] numbers, int firstRow, int rowCount) {
    int sliceCount = bytes[end - 1];
    int exceptionsStart =
        end
            - FOOTER_BYTES
            - (char) LittleEndian.getLong(bytes, end - FOOTER_BYTES) * EXCEPTION_BYTES;
    int wordCount = Math.ceilDiv(rowCount, sliceCount);
    int wordBytes = getWordBytes(bitCount, sliceCount);
    int start = exceptionsStart - wordCount * wordBytes;
    // The words are written over the first slice, which is therefore unpacked last.
    CellKernels.readNumbers(bytes, start, wordBytes, 0, numbers, firstRow, wordCount);
    for (int slice = sliceCount - 1; slice >= 0; slice--) {
      int from = slice * wordCount;
      unpackSlice(
          numbers,
          firstRow,
          firstRow + from,
          Math.min(wordCount, rowCount - from),
          base,
          -1L >>> -bitCount,
          slice * bitCount);
    }
    for (int offset = exceptionsStart; offset < end - FOOTER_BYTES; offset += EXCEPTION_BYTES) {
      numbers[firstRow + (char) LittleEndian.getLong(bytes, offset)] =
          LittleEndian.getLong(bytes, offset + Character.BYTES);
    }
    return start;
  }

  private static void unpackSlice(
      long[] numbers, int from, int to, int count, long base, long mask, int shift) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector.fromArray(LONGS, numbers, from + i)
          .lanewise(VectorOperators.LSHR, shift)
          .and(mask)
          .add(base)
          .intoArray(numbers, to + i);
    }
    for (; i < count; i++) {
      numbers[to + i] = (numbers[from + i] >>> shift & mask) + base;
    }
  }
}
