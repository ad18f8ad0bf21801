package dev.skipline.storage.encoding;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ChecksummedFile;
import java.util.Arrays;

/** Frame of reference: differences from one base at one bit width. Width 0 is a constant. */
final class PackedSequence extends LongSequence {
  /** With more ranges, one table lookup per value is faster than one SIMD pass per range. */
  private static final int MAX_RANGE_PASSES = 8;

  /** A bit for each code pays off if at least one value is tested for so many codes. */
  private static final int MAX_BITMAP_CODES_PER_VALUE = 256;

  private final ChecksummedFile file;
  private final int dataOffset;
  private final int width;
  private final long base;

  PackedSequence(ChecksummedFile file, int dataOffset, int width, long base) {
    this.file = file;
    this.dataOffset = dataOffset;
    this.width = width;
    this.base = base;
  }

  @Override
  long get(int index) {
    if (width == 0) {
      return base;
    }
    int bit = index * width;
    return base + ((file.getLong(dataOffset + (bit >>> 3)) >>> (bit & 7)) & (-1L >>> -width));
  }

  @Override
  void readLongs(int from, int to, long addend, long[] output, int offset) {
    if (width == 0) {
      Arrays.fill(output, offset, offset + to - from, base + addend);
      return;
    }
    int index = from;
    for (; index < to && index % Byte.SIZE != 0; index++) {
      output[offset + index - from] = get(index) + addend;
    }
    for (; index < to; index += SelectedRange.MAX_ROWS) {
      int count = Math.min(SelectedRange.MAX_ROWS, to - index);
      UnpackKernels.unpackLongs(
          copyPacked(index, count), 0, width, count, base + addend, output, offset + index - from);
    }
  }

  @Override
  void readInts(int from, int to, int[] output, int offset) {
    if (width == 0) {
      Arrays.fill(output, offset, offset + to - from, (int) base);
      return;
    }
    int index = from;
    for (; index < to && index % Byte.SIZE != 0; index++) {
      output[offset + index - from] = (int) get(index);
    }
    for (; index < to; index += SelectedRange.MAX_ROWS) {
      int count = Math.min(SelectedRange.MAX_ROWS, to - index);
      UnpackKernels.unpackInts(
          copyPacked(index, count), 0, width, count, (int) base, output, offset + index - from);
    }
  }

  /** A bulk read is bound by memory bandwidth, so it gets slower with the width. */
  @Override
  int getRandomAccessCost() {
    return 1024 / (width + 4);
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
    return Species.HAS_COMPRESS && width <= UnpackKernels.MAX_INT_WIDTH;
  }

  private void compressInts(SelectedRange range, int addend, int[] output, int offset) {
    UnpackKernels.selectInts(
        copyPacked(range.from(), range.getLength()),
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
      byte[] packed = copyPacked(start, count);
      for (int range = firstRange;
          range < codes.getRangeCount() && codes.getLow(range) <= maximum;
          range++) {
        long low = Math.max(base, codes.getLow(range)) - base;
        long high = Math.min(maximum, codes.getHigh(range)) - base;
        UnpackKernels.markRange(
            packed, width, low, high, bitmap, word, Math.ceilDiv(count, Long.SIZE));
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

  /** Returns the bytes of {@code count} values from index {@code from}, a multiple of 8. */
  private byte[] copyPacked(int from, int count) {
    byte[] packed = ReadBuffers.get().packed;
    file.copyBytes(
        dataOffset + from / Byte.SIZE * width, (int) BitPacker.countBytes(count, width), packed, 0);
    return packed;
  }

  @Override
  public String toString() {
    return width == 0 ? "constant" : "packed" + width;
  }
}
