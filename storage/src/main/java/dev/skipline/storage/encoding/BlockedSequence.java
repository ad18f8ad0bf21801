package dev.skipline.storage.encoding;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;

/**
 * A base and a bit width for each 128 values, for sorted and locally clustered data.
 *
 * <p>The data is the running sum of the widths (u16 per block, and the total), then the blocks.
 */
final class BlockedSequence extends LongSequence {
  static final int BLOCK_LENGTH = 128;

  private final ChecksummedFile file;
  private final int widthSumsOffset;
  private final int blocksOffset;
  private final LongSequence bases;

  BlockedSequence(ChecksummedFile file, ByteCursor descriptor, int length) {
    int blockCount = Math.ceilDiv(length, BLOCK_LENGTH);
    this.file = file;
    widthSumsOffset = descriptor.readOffset();
    blocksOffset = widthSumsOffset + (blockCount + 1) * Short.BYTES;
    bases = open(file, descriptor, blockCount, MAX_DEPTH);
  }

  @Override
  long get(int index) {
    return openBlock(index).get(index % BLOCK_LENGTH);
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

  /** Copies many blocks at a time, from {@code from}, which is {@code to} or starts a block. */
  private void unpackBlocks(int from, int to, BlockUnpacker unpacker) {
    ReadBuffers buffers = ReadBuffers.get();
    for (int batch = from; batch < to; batch += SelectedRange.MAX_ROWS) {
      int length = Math.min(SelectedRange.MAX_ROWS, to - batch);
      int firstBlock = batch / BLOCK_LENGTH;
      int last = (length - 1) / BLOCK_LENGTH;
      byte[] widthSums = buffers.blockWidthSums;
      file.copyBytes(
          widthSumsOffset + firstBlock * Short.BYTES, (last + 2) * Short.BYTES, widthSums, 0);
      bases.readLongs(firstBlock, firstBlock + last + 1, buffers.blockBases, 0);
      int firstOffset = getBlockOffset(getWidthSums(widthSums, 0));
      int lastSums = getWidthSums(widthSums, last);
      int lastBytes = (int) BitPacker.countBytes(length - last * BLOCK_LENGTH, getWidth(lastSums));
      file.copyBytes(
          blocksOffset + firstOffset,
          getBlockOffset(lastSums) + lastBytes - firstOffset,
          buffers.packed,
          0);
      for (int block = 0; block <= last; block++) {
        int sums = getWidthSums(widthSums, block);
        unpacker.unpackBlock(
            buffers.packed,
            getBlockOffset(sums) - firstOffset,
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

  private static int getBlockOffset(int widthSums) {
    return (widthSums & 0xFFFF) * (BLOCK_LENGTH / Byte.SIZE);
  }

  @Override
  void findMatches(CodeSet codes, int from, int to, long[] bitmap, int firstWord) {
    for (int start = from & -BLOCK_LENGTH; start < to; start += BLOCK_LENGTH) {
      int first = Math.max(from, start);
      int word = firstWord + (first - from) / Long.SIZE;
      openBlock(start)
          .findMatches(codes, first - start, Math.min(BLOCK_LENGTH, to - start), bitmap, word);
    }
  }

  /** Returns the block that holds value {@code index}. */
  private PackedSequence openBlock(int index) {
    int block = index / BLOCK_LENGTH;
    int widthSums = file.getInt(widthSumsOffset + block * Short.BYTES);
    return new PackedSequence(
        file, blocksOffset + getBlockOffset(widthSums), getWidth(widthSums), bases.get(block));
  }

  @Override
  public String toString() {
    return "blocked";
  }
}
