package dev.skipline.storage.encoding;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A base and a bit width for each 128 values, for sorted and locally clustered data.
 *
 * <p>The data is the running sum of the widths (u16 per block, and the total), then the blocks.
 */
final class BlockedSequence extends LongSequence {
  static final int BLOCK_LENGTH = 128;

  private final ChecksummedFile file;
  private final int blockCount;
  private final int lastBlockLength;
  private final int blocksOffset;
  private final VerifiedRange widthSums;
  private final LongSequence bases;
  private @Nullable VerifiedRange blocks;

  BlockedSequence(ChecksummedFile file, ByteCursor descriptor, int length) {
    this.file = file;
    blockCount = Math.ceilDiv(length, BLOCK_LENGTH);
    int widthSumsOffset = descriptor.readOffset();
    blocksOffset = widthSumsOffset + (blockCount + 1) * Short.BYTES;
    widthSums = new VerifiedRange(file, widthSumsOffset, blocksOffset - widthSumsOffset);
    bases = open(file, descriptor, blockCount, MAX_DEPTH);
    lastBlockLength = length - (blockCount - 1) * BLOCK_LENGTH;
  }

  private VerifiedRange getBlocks() {
    if (blocks == null) {
      int lastSums = (int) widthSums.getLong((blockCount - 1) * Short.BYTES);
      blocks = new VerifiedRange(file, blocksOffset, getEndOffset(lastSums, lastBlockLength));
    }
    return blocks;
  }

  @Override
  long get(int index) {
    return openBlock(index).get(index % BLOCK_LENGTH);
  }

  @Override
  void lookUpLongs(int[] indexes, int from, int to, long addend, long[] output, int offset) {
    VerifiedRange data = getBlocks();
    ReadBuffers buffers = ReadBuffers.get();
    for (int i = from; i < to; ) {
      int firstBlock = indexes[i] / BLOCK_LENGTH;
      int endBlock =
          Math.min(
              indexes[to - 1] / BLOCK_LENGTH + 1,
              firstBlock + SelectedRange.MAX_ROWS / BLOCK_LENGTH);
      readBlockHeaders(firstBlock, endBlock, buffers);
      for (; i < to && indexes[i] < endBlock * BLOCK_LENGTH; i++) {
        int block = indexes[i] / BLOCK_LENGTH - firstBlock;
        int sums = getWidthSums(buffers.blockWidthSums, block);
        int index = indexes[i] % BLOCK_LENGTH;
        int start = getBlockOffset(sums);
        int origin =
            data.loadBytes(
                start + index * getWidth(sums) / Byte.SIZE, getEndOffset(sums, index + 1));
        output[offset + i - from] =
            buffers.blockBases[block]
                + addend
                + BitPacker.getValue(data.getBytes(), origin + start, getWidth(sums), index);
      }
    }
  }

  @Override
  int getLookupCost() {
    return 32;
  }

  /** Reads the width sums and the bases of up to {@link SelectedRange#MAX_ROWS} values. */
  private void readBlockHeaders(int firstBlock, int endBlock, ReadBuffers buffers) {
    int from = firstBlock * Short.BYTES;
    int to = (endBlock + 1) * Short.BYTES;
    int origin = widthSums.loadBytes(from, to);
    System.arraycopy(widthSums.getBytes(), origin + from, buffers.blockWidthSums, 0, to - from);
    bases.readLongs(firstBlock, endBlock, buffers.blockBases, 0);
  }

  @Override
  void readLongs(int from, int to, long addend, long[] output, int offset) {
    int aligned = Math.min(to, (from + BLOCK_LENGTH - 1) & -BLOCK_LENGTH);
    if (from < aligned) {
      int first = from % BLOCK_LENGTH;
      openBlock(from).readLongs(first, first + aligned - from, addend, output, offset);
    }
    unpackBlocks(
        aligned,
        to,
        (packed, packedOffset, width, start, count, base) -> {
          int position = offset + start - from;
          if (width == 0) {
            Arrays.fill(output, position, position + count, base + addend);
          } else {
            UnpackKernels.unpackLongs(
                packed, packedOffset, width, count, base + addend, output, position);
          }
        });
  }

  @Override
  void readInts(int from, int to, int[] output, int offset) {
    int aligned = Math.min(to, (from + BLOCK_LENGTH - 1) & -BLOCK_LENGTH);
    if (from < aligned) {
      int first = from % BLOCK_LENGTH;
      openBlock(from).readInts(first, first + aligned - from, output, offset);
    }
    unpackBlocks(
        aligned,
        to,
        (packed, packedOffset, width, start, count, base) -> {
          int position = offset + start - from;
          if (width == 0) {
            Arrays.fill(output, position, position + count, (int) base);
          } else {
            UnpackKernels.unpackInts(
                packed, packedOffset, width, count, (int) base, output, position);
          }
        });
  }

  /** Receives the {@code count} values from index {@code start}. */
  private interface BlockUnpacker {
    void unpackBlock(byte[] packed, int packedOffset, int width, int start, int count, long base);
  }

  /** Loads many blocks at a time, from {@code from}, which is {@code to} or starts a block. */
  private void unpackBlocks(int from, int to, BlockUnpacker unpacker) {
    ReadBuffers buffers = ReadBuffers.get();
    for (int batch = from; batch < to; batch += SelectedRange.MAX_ROWS) {
      int length = Math.min(SelectedRange.MAX_ROWS, to - batch);
      int firstBlock = batch / BLOCK_LENGTH;
      int last = (length - 1) / BLOCK_LENGTH;
      readBlockHeaders(firstBlock, firstBlock + last + 1, buffers);
      VerifiedRange data = getBlocks();
      int origin =
          data.loadBytes(
              getBlockOffset(getWidthSums(buffers.blockWidthSums, 0)),
              getEndOffset(
                  getWidthSums(buffers.blockWidthSums, last), length - last * BLOCK_LENGTH));
      for (int block = 0; block <= last; block++) {
        int sums = getWidthSums(buffers.blockWidthSums, block);
        unpacker.unpackBlock(
            data.getBytes(),
            origin + getBlockOffset(sums),
            getWidth(sums),
            batch + block * BLOCK_LENGTH,
            Math.min(BLOCK_LENGTH, length - block * BLOCK_LENGTH),
            buffers.blockBases[block]);
      }
    }
  }

  /** Returns the sums of the widths before (low half) and after (high half) a block. */
  private static int getWidthSums(byte[] widthSums, int block) {
    return (int) LittleEndian.getLong(widthSums, block * Short.BYTES);
  }

  private static int getWidth(int widthSums) {
    int width = (widthSums >>> Short.SIZE) - (widthSums & 0xFFFF);
    Corruption.check(width >= 0 && width <= Long.SIZE, "block width is out of range");
    return width;
  }

  /** Returns the end of the first {@code count} values of a block. */
  private static int getEndOffset(int widthSums, int count) {
    return getBlockOffset(widthSums) + (int) BitPacker.countBytes(count, getWidth(widthSums));
  }

  private static int getBlockOffset(int widthSums) {
    return (widthSums & 0xFFFF) * (BLOCK_LENGTH / Byte.SIZE);
  }

  @Override
  void findMatches(CodeSet codes, int from, int to, long[] bitmap, int firstWord) {
    ReadBuffers buffers = ReadBuffers.get();
    for (int batch = from & -BLOCK_LENGTH; batch < to; batch += SelectedRange.MAX_ROWS) {
      int end = Math.min(to, batch + SelectedRange.MAX_ROWS);
      readBlockHeaders(batch / BLOCK_LENGTH, Math.ceilDiv(end, BLOCK_LENGTH), buffers);
      for (int start = batch, block = 0; start < end; start += BLOCK_LENGTH, block++) {
        int first = Math.max(from, start);
        openBlock(getWidthSums(buffers.blockWidthSums, block), buffers.blockBases[block])
            .findMatches(
                codes,
                first - start,
                Math.min(BLOCK_LENGTH, to - start),
                bitmap,
                firstWord + (first - from) / Long.SIZE);
      }
    }
  }

  /** Returns the block that holds value {@code index}. */
  private PackedSequence openBlock(int index) {
    int block = index / BLOCK_LENGTH;
    return openBlock((int) widthSums.getLong(block * Short.BYTES), bases.get(block));
  }

  private PackedSequence openBlock(int sums, long base) {
    return new PackedSequence(getBlocks(), getBlockOffset(sums), getWidth(sums), base);
  }

  @Override
  public String toString() {
    return "blocked";
  }
}
