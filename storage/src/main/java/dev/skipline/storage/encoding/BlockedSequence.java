package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;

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
    widthSumsOffset = descriptor.readVarInt();
    blocksOffset = widthSumsOffset + (blockCount + 1) * Short.BYTES;
    bases = open(file, descriptor, blockCount, MAX_DEPTH);
  }

  @Override
  long get(int index) {
    return openBlock(index).get(index % BLOCK_LENGTH);
  }

  @Override
  void readLongs(int from, int to, long addend, long[] output, int offset) {
    for (int start = from & -BLOCK_LENGTH; start < to; start += BLOCK_LENGTH) {
      int first = Math.max(from, start);
      openBlock(start)
          .readLongs(
              first - start,
              Math.min(BLOCK_LENGTH, to - start),
              addend,
              output,
              offset + first - from);
    }
  }

  @Override
  void readInts(int from, int to, int[] output, int offset) {
    for (int start = from & -BLOCK_LENGTH; start < to; start += BLOCK_LENGTH) {
      int first = Math.max(from, start);
      openBlock(start)
          .readInts(
              first - start, Math.min(BLOCK_LENGTH, to - start), output, offset + first - from);
    }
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
    int precedingSum = widthSums & 0xFFFF;
    int width = (widthSums >>> Short.SIZE) - precedingSum;
    Corruption.check(width >= 0 && width <= Long.SIZE, "block width is out of range");
    int offset = blocksOffset + precedingSum * (BLOCK_LENGTH / Byte.SIZE);
    return new PackedSequence(file, offset, width, bases.get(block));
  }

  @Override
  public String toString() {
    return "blocked";
  }
}
