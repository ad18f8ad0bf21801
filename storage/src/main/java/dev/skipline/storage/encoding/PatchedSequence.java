package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;

/**
 * A narrow frame of reference for all values, and exceptions for those outside it. With a frame of
 * width 0 this is the sparse encoding: one frequent value, often NULL, and the other rows.
 */
final class PatchedSequence extends LongSequence {
  private final LongSequence frame;
  private final PositionSet positions;
  private final LongSequence exceptions;
  private final int depth;

  PatchedSequence(ChecksummedFile file, ByteCursor descriptor, int length, int depth) {
    this.depth = depth;
    frame = open(file, descriptor, length, MAX_DEPTH);
    positions = new PositionSet(file, descriptor, length);
    exceptions = open(file, descriptor, positions.getMemberCount(), depth + 1);
  }

  @Override
  long get(int index) {
    int rank = positions.findIndex(index);
    return rank < 0 ? frame.get(index) : exceptions.get(rank);
  }

  @Override
  void readLongs(int from, int to, long addend, long[] output, int offset) {
    frame.readLongs(from, to, addend, output, offset);
    ReadBuffers.Level patches = ReadBuffers.get().levels[depth];
    for (int start = from; start < to; start += ColumnChunk.PAGE_ROWS) {
      if (canExpandPage(start, to)) {
        int rank = positions.getRank(start);
        exceptions.readLongs(
            rank,
            rank + positions.readWords(start, start + ColumnChunk.PAGE_ROWS, patches),
            addend,
            patches.values,
            0);
        BitmapKernels.expandValues(
            patches.values,
            patches.positionWords,
            ColumnChunk.PAGE_WORDS,
            output,
            offset + start - from);
        continue;
      }
      int count = readExceptions(start, to, addend, patches);
      for (int i = 0; i < count; i++) {
        output[offset + start - from + patches.positions[i]] = patches.values[i];
      }
    }
  }

  @Override
  void readInts(int from, int to, int[] output, int offset) {
    frame.readInts(from, to, output, offset);
    ReadBuffers.Level patches = ReadBuffers.get().levels[depth];
    for (int start = from; start < to; start += ColumnChunk.PAGE_ROWS) {
      if (canExpandPage(start, to)) {
        int rank = positions.getRank(start);
        exceptions.readInts(
            rank,
            rank + positions.readWords(start, start + ColumnChunk.PAGE_ROWS, patches),
            patches.positions,
            0);
        BitmapKernels.expandValues(
            patches.positions,
            patches.positionWords,
            ColumnChunk.PAGE_WORDS,
            output,
            offset + start - from);
        continue;
      }
      int count = readExceptions(start, to, 0, patches);
      for (int i = 0; i < count; i++) {
        output[offset + start - from + patches.positions[i]] = (int) patches.values[i];
      }
    }
  }

  private boolean canExpandPage(int from, int limit) {
    return Species.HAS_COMPRESS
        && positions.isDense()
        && from % Long.SIZE == 0
        && limit - from >= ColumnChunk.PAGE_ROWS;
  }

  /** Reads the positions and values of the exceptions of up to a page, and returns their count. */
  private int readExceptions(int from, int limit, long addend, ReadBuffers.Level patches) {
    int count =
        positions.readPositions(
            from, Math.min(limit, from + ColumnChunk.PAGE_ROWS), patches.positions);
    if (count > 0) {
      int rank = positions.getRank(from);
      exceptions.readLongs(rank, rank + count, addend, patches.values, 0);
    }
    return count;
  }

  @Override
  void findMatches(CodeSet codes, int from, int to, long[] bitmap, int firstWord) {
    frame.findMatches(codes, from, to, bitmap, firstWord);
    ReadBuffers.Level buffers = ReadBuffers.get().levels[depth];
    int count = positions.readWords(from, to, buffers);
    if (count == 0) {
      return;
    }
    int rank = positions.getRank(from);
    exceptions.findMatches(codes, rank & -Long.SIZE, rank + count, buffers.childMatches, 0);
    int exception = rank % Long.SIZE;
    for (int word = 0; word * Long.SIZE < to - from; word++) {
      long patched = buffers.positionWords[word];
      long matches = Long.expand(extractBits(buffers.childMatches, exception), patched);
      bitmap[firstWord + word] = (bitmap[firstWord + word] & ~patched) | matches;
      exception += Long.bitCount(patched);
    }
  }

  @Override
  public String toString() {
    return "patched(" + frame + ", " + exceptions + ")";
  }
}
