package dev.skipline.storage.encoding;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;

/** Frame of reference: differences from one base at one bit width. Width 0 is a constant. */
final class PackedSequence extends LongSequence {
  /** With more ranges, one table lookup per value is faster than one SIMD pass per range. */
  private static final int MAX_RANGE_PASSES = 8;

  /** A bit for each code pays off if at least one value is tested for so many codes. */
  private static final int MAX_BITMAP_CODES_PER_VALUE = 256;

  private final VerifiedRange data;

  /** The position of the first value in {@link #data}. */
  private final int dataStart;

  private final int width;
  private final long base;

  PackedSequence(ChecksummedFile file, int dataOffset, int length, int width, long base) {
    this(
        new VerifiedRange(file, dataOffset, (int) BitPacker.countBytes(length, width)),
        0,
        width,
        base);
  }

  PackedSequence(VerifiedRange data, int dataStart, int width, long base) {
    this.data = data;
    this.dataStart = dataStart;
    this.width = width;
    this.base = base;
  }

  @Override
  long get(int index) {
    if (width == 0) {
      return base;
    }
    int bit = index * width;
    return base + ((data.getLong(dataStart + (bit >>> 3)) >>> (bit & 7)) & (-1L >>> -width));
  }

  @Override
  void readLongs(int from, int to, long addend, long[] output, int offset) {
    if (width == 0) {
      Arrays.fill(output, offset, offset + to - from, base + addend);
      return;
    }
    int index = Math.min(to, (from + Byte.SIZE - 1) & -Byte.SIZE);
    if (from < index) {
      int position = loadValues(from & -Byte.SIZE, index - (from & -Byte.SIZE));
      for (int i = from; i < index; i++) {
        output[offset + i - from] =
            (base + addend + BitPacker.getValue(data.getBytes(), position, width, i % Byte.SIZE));
      }
    }
    for (; index < to; index += SelectedRange.MAX_ROWS) {
      int count = Math.min(SelectedRange.MAX_ROWS, to - index);
      int position = loadValues(index, count);
      UnpackKernels.unpackLongs(
          data.getBytes(), position, width, count, base + addend, output, offset + index - from);
    }
  }

  @Override
  void readInts(int from, int to, int[] output, int offset) {
    if (width == 0) {
      Arrays.fill(output, offset, offset + to - from, (int) base);
      return;
    }
    int index = Math.min(to, (from + Byte.SIZE - 1) & -Byte.SIZE);
    if (from < index) {
      int position = loadValues(from & -Byte.SIZE, index - (from & -Byte.SIZE));
      for (int i = from; i < index; i++) {
        output[offset + i - from] =
            (int) (base + BitPacker.getValue(data.getBytes(), position, width, i % Byte.SIZE));
      }
    }
    for (; index < to; index += SelectedRange.MAX_ROWS) {
      int count = Math.min(SelectedRange.MAX_ROWS, to - index);
      int position = loadValues(index, count);
      UnpackKernels.unpackInts(
          data.getBytes(), position, width, count, (int) base, output, offset + index - from);
    }
  }

  @Override
  void lookUpLongs(int[] indexes, int from, int to, long addend, long[] output, int offset) {
    if (width == 0) {
      Arrays.fill(output, offset, offset + to - from, base + addend);
      return;
    }
    long mask = -1L >>> -width;
    for (int i = from; i < to; ) {
      int firstBit = indexes[i] * width;
      int lastByte = dataStart + ((firstBit + width - 1) >>> 3);
      int end = Math.max(lastByte + 1, data.findBlockEnd(lastByte));
      int origin = data.loadBytes(dataStart + (firstBit >>> 3), end) + dataStart;
      byte[] bytes = data.getBytes();
      int lastBit = (end - dataStart) * Byte.SIZE - width;
      for (; i < to && indexes[i] * width <= lastBit; i++) {
        int bit = indexes[i] * width;
        output[offset + i - from] =
            base
                + addend
                + ((LittleEndian.getLong(bytes, origin + (bit >>> 3)) >>> (bit & 7)) & mask);
      }
    }
  }

  @Override
  int getLookupCost() {
    return canCompressInts() ? 2 * Species.INT_LANES : 8;
  }

  @Override
  void selectLongsInBulk(SelectedRange range, long addend, long[] output, int offset) {
    if (width == 0) {
      Arrays.fill(output, offset, offset + range.count(), base + addend);
    } else if (canCompressInts()) {
      int[] differences = ReadBuffers.get().ints;
      compressInts(range, 0, differences, 0);
      ArrayKernels.widenInts(differences, range.count(), base + addend, output, offset);
    } else {
      super.selectLongsInBulk(range, addend, output, offset);
    }
  }

  @Override
  void selectIntsInBulk(SelectedRange range, int[] output, int offset) {
    if (width == 0) {
      Arrays.fill(output, offset, offset + range.count(), (int) base);
    } else if (canCompressInts()) {
      compressInts(range, (int) base, output, offset);
    } else {
      super.selectIntsInBulk(range, output, offset);
    }
  }

  private boolean canCompressInts() {
    return Species.CAN_COMPRESS && width <= UnpackKernels.MAX_INT_WIDTH;
  }

  private void compressInts(SelectedRange range, int addend, int[] output, int offset) {
    int position = loadValues(range.from(), range.getLength());
    UnpackKernels.selectInts(
        data.getBytes(),
        position,
        width,
        range.words(),
        range.firstWord(),
        range.getWordCount(),
        addend,
        output,
        offset);
  }

  boolean isConstant() {
    return width == 0;
  }

  @Override
  void findMatches(CodeSet codes, int from, int to, long[] bitmap, int firstWord) {
    int wordCount = Math.ceilDiv(to - from, Long.SIZE);
    long mask = BitPacker.getMask(width);
    long maximum =
        Long.compareUnsigned(mask, Long.MAX_VALUE - base) > 0 ? Long.MAX_VALUE : base + mask;
    boolean matchesAll = codes.containsAll(base, maximum);
    Arrays.fill(bitmap, firstWord, firstWord + wordCount, matchesAll ? -1L : 0);
    if (matchesAll || !codes.intersects(base, maximum)) {
      return;
    }
    int firstRange = codes.findRange(base);
    boolean usesTable = codes.findRange(maximum) - firstRange > MAX_RANGE_PASSES;
    if (usesTable
        && width > Short.SIZE
        && width <= UnpackKernels.MAX_INT_WIDTH
        && base >= 0
        && maximum < (long) MAX_BITMAP_CODES_PER_VALUE * ColumnChunk.MAX_ROWS
        && (codes.hasBitmap((int) maximum + 1)
            || maximum < (long) MAX_BITMAP_CODES_PER_VALUE * (to - from))) {
      lookUpBits(codes.getBitmap((int) maximum + 1), from, to, bitmap, firstWord);
      return;
    }
    int batchLength = ColumnChunk.PAGE_ROWS * (usesTable ? 1 : Math.ceilDiv(Long.SIZE, width));
    for (int start = from; start < to; start += batchLength) {
      int count = Math.min(batchLength, to - start);
      int word = firstWord + (start - from) / Long.SIZE;
      if (usesTable) {
        lookUpMatches(codes, start, count, bitmap, word);
        continue;
      }
      int position = loadValues(start, count);
      for (int range = firstRange;
          range < codes.getRangeCount() && codes.getLow(range) <= maximum;
          range++) {
        long low = Math.max(base, codes.getLow(range)) - base;
        long high = Math.min(maximum, codes.getHigh(range)) - base;
        UnpackKernels.markRange(
            data.getBytes(),
            position,
            width,
            low,
            high,
            bitmap,
            word,
            Math.ceilDiv(count, Long.SIZE));
      }
    }
  }

  private void lookUpBits(int[] table, int from, int to, long[] bitmap, int firstWord) {
    int[] values = ReadBuffers.get().ints;
    int[] loaded = new int[ColumnChunk.PAGE_ROWS];
    for (int start = from; start < to; start += ColumnChunk.PAGE_ROWS) {
      int count = Math.min(ColumnChunk.PAGE_ROWS, to - start);
      readInts(start, start + count, values, 0);
      BitmapKernels.lookUpBits(
          values, count, table, loaded, bitmap, firstWord + (start - from) / Long.SIZE);
    }
  }

  private void lookUpMatches(CodeSet codes, int from, int count, long[] bitmap, int firstWord) {
    ReadBuffers buffers = ReadBuffers.get();
    if (width <= Short.SIZE && base >= 0 && base <= ColumnChunk.MAX_ROWS) {
      readInts(from, from + count, buffers.ints, 0);
      BitmapKernels.lookUpFlags(
          buffers.ints,
          count,
          codes.getFlags((int) base + (1 << width)),
          buffers.flags,
          bitmap,
          firstWord);
      return;
    }
    readLongs(from, from + count, buffers.longs, 0);
    for (int index = 0; index < count; index += Long.SIZE) {
      bitmap[firstWord + index / Long.SIZE] = codes.findMembers(buffers.longs, index);
    }
  }

  /** Returns the position in {@code data.getBytes()} of values from a multiple of 8. */
  private int loadValues(int from, int count) {
    int first = dataStart + from / Byte.SIZE * width;
    return data.loadBytes(first, first + (int) BitPacker.countBytes(count, width)) + first;
  }

  @Override
  public String toString() {
    return width == 0 ? "constant" : "packed" + width;
  }
}
