package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * A narrow frame of reference for all values, and exceptions for those outside it. With a frame of
 * width 0 this is the sparse encoding: one frequent value, often NULL, and the other rows. No
 * exception lies inside the frame.
 */
final class PatchedSequence extends LongSequence {
  /** With an exception in this many values, expanding vectors is faster than visiting bits. */
  private static final int MAX_EXPANDED_SPARSITY = 24;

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
    for (int start = from, end; start < to; start = end) {
      end = findBatchEnd(start, to);
      int first = offset + start - from;
      boolean expands = canExpand(start, end);
      int count = readPositions(start, end, expands, patches);
      int rank = count == 0 ? 0 : positions.getRank(start);
      exceptions.readLongs(rank, rank + count, addend, patches.values, 0);
      if (expands) {
        BitmapKernels.expandValues(
            patches.values, patches.positionWords, (end - start) / Long.SIZE, output, first);
      }
      for (int i = 0; !expands && i < count; i++) {
        output[first + patches.targets[i]] = patches.values[i];
      }
    }
  }

  @Override
  void readInts(int from, int to, int[] output, int offset) {
    frame.readInts(from, to, output, offset);
    ReadBuffers.Level patches = ReadBuffers.get().levels[depth];
    for (int start = from, end; start < to; start = end) {
      end = findBatchEnd(start, to);
      int first = offset + start - from;
      boolean expands = canExpand(start, end);
      int count = readPositions(start, end, expands, patches);
      int rank = count == 0 ? 0 : positions.getRank(start);
      exceptions.readInts(rank, rank + count, patches.positions, 0);
      if (expands) {
        BitmapKernels.expandValues(
            patches.positions, patches.positionWords, (end - start) / Long.SIZE, output, first);
      }
      for (int i = 0; !expands && i < count; i++) {
        output[first + patches.targets[i]] = patches.positions[i];
      }
    }
  }

  @Override
  void lookUpLongs(int[] indexes, int from, int to, long addend, long[] output, int offset) {
    frame.lookUpLongs(indexes, from, to, addend, output, offset);
    ReadBuffers.Level patches = ReadBuffers.get().levels[depth];
    int[] ranks = patches.positions;
    positions.findIndexes(indexes, from, to, patches);
    int count = 0;
    for (int i = 0; i < to - from; i++) {
      int rank = ranks[i];
      ranks[count] = rank;
      patches.targets[count] = offset + i;
      count += ~rank >>> 31;
    }
    exceptions.lookUpLongs(ranks, 0, count, addend, patches.values, 0);
    for (int i = 0; i < count; i++) {
      output[patches.targets[i]] = patches.values[i];
    }
  }

  @Override
  int getLookupCost() {
    return 32;
  }

  @Override
  void selectLongsInBulk(SelectedRange range, long addend, long[] output, int offset) {
    ReadBuffers.Level patches = ReadBuffers.get().levels[depth];
    SelectedRange patched = selectExceptions(range, patches);
    if (patched.count() == range.count()) {
      exceptions.selectLongs(patched, addend, output, offset);
      return;
    }
    frame.selectLongs(range, addend, output, offset);
    if (patched.count() == 0) {
      return;
    }
    exceptions.selectLongs(patched, addend, patches.values, 0);
    SelectedRange targets = locateExceptions(range, patched, patches);
    if (prefersExpansion(targets)) {
      BitmapKernels.expandValues(
          patches.values, targets.words(), targets.getWordCount(), output, offset);
      return;
    }
    int[] indexes = targets.listIndexes();
    for (int i = 0; i < targets.count(); i++) {
      output[offset + indexes[i]] = patches.values[i];
    }
  }

  @Override
  void selectIntsInBulk(SelectedRange range, int[] output, int offset) {
    ReadBuffers.Level patches = ReadBuffers.get().levels[depth];
    SelectedRange patched = selectExceptions(range, patches);
    if (patched.count() == range.count()) {
      exceptions.selectInts(patched, output, offset);
      return;
    }
    frame.selectInts(range, output, offset);
    patchInts(range, patched, CodeMapper.IDENTITY, output, offset);
  }

  @Override
  boolean repeatsStoredValues() {
    return findFrameValue().isPresent();
  }

  @Override
  void selectMappedInts(SelectedRange range, CodeMapper mapper, int[] output, int offset) {
    int[] frequent = {(int) findFrameValue().orElseThrow()};
    mapper.mapCodes(frequent, 1);
    Arrays.fill(output, offset, offset + range.count(), frequent[0]);
    SelectedRange patched = selectExceptions(range, ReadBuffers.get().levels[depth]);
    patchInts(range, patched, mapper, output, offset);
  }

  /** Overwrites the selected values that are exceptions, after {@link #selectExceptions}. */
  private void patchInts(
      SelectedRange range, SelectedRange patched, CodeMapper mapper, int[] output, int offset) {
    if (patched.count() == 0) {
      return;
    }
    ReadBuffers.Level patches = ReadBuffers.get().levels[depth];
    SelectedRange targets = locateExceptions(range, patched, patches);
    exceptions.selectInts(patched, patches.positions, 0);
    mapper.mapCodes(patches.positions, patched.count());
    if (prefersExpansion(targets)) {
      BitmapKernels.expandValues(
          patches.positions, targets.words(), targets.getWordCount(), output, offset);
      return;
    }
    int[] indexes = targets.listIndexes();
    for (int i = 0; i < targets.count(); i++) {
      output[offset + indexes[i]] = patches.positions[i];
    }
  }

  private static boolean prefersExpansion(SelectedRange targets) {
    return Species.CAN_COMPRESS && targets.count() * MAX_EXPANDED_SPARSITY >= targets.getLength();
  }

  /** Returns the indexes into {@link #exceptions} of the selected values that are exceptions. */
  private SelectedRange selectExceptions(SelectedRange range, ReadBuffers.Level patches) {
    int rank = positions.getRank(range.from());
    int endRank = rank + positions.readWords(range.from(), range.to(), patches);
    concatenateBits(
        range.words(),
        range.firstWord(),
        patches.positionWords,
        0,
        range.getWordCount(),
        patches.childMatches,
        rank % Long.SIZE);
    return SelectedRange.of(patches.childMatches, 0, rank & -Long.SIZE, endRank);
  }

  /** Returns which of the selected values are exceptions, after {@link #selectExceptions}. */
  private static SelectedRange locateExceptions(
      SelectedRange range, SelectedRange patched, ReadBuffers.Level patches) {
    concatenateBits(
        patches.positionWords,
        0,
        range.words(),
        range.firstWord(),
        range.getWordCount(),
        patches.outputWords,
        0);
    return new SelectedRange(patches.outputWords, 0, 0, range.count(), patched.count());
  }

  /**
   * Writes {@code zeroCount} zeros, under 64, and then the bits of {@code words} at {@code masks}.
   */
  private static void concatenateBits(
      long[] words,
      int firstWord,
      long[] masks,
      int firstMask,
      int wordCount,
      long[] output,
      int zeroCount) {
    output[0] = 0;
    BitmapKernels.concatenateBits(words, firstWord, masks, firstMask, wordCount, output, zeroCount);
  }

  /** Returns the value of all but the exceptions, if the frame has only one. */
  OptionalLong findFrameValue() {
    return frame instanceof PackedSequence packed && packed.isConstant()
        ? OptionalLong.of(packed.get(0))
        : OptionalLong.empty();
  }

  int getExceptionCount() {
    return positions.getMemberCount();
  }

  /** Like {@link #findMatches}, for the exceptions, or the other values if {@code inverted}. */
  void markExceptions(boolean inverted, int from, int to, long[] bitmap, int firstWord) {
    ReadBuffers.Level buffers = ReadBuffers.get().levels[depth];
    positions.copyWords(from, to, buffers);
    long inversion = inverted ? -1L : 0;
    for (int word = 0, wordCount = Math.ceilDiv(to - from, Long.SIZE); word < wordCount; word++) {
      bitmap[firstWord + word] = buffers.positionWords[word] ^ inversion;
    }
  }

  /** A batch of more than a word ends at a word, so that it and the next can be expanded. */
  private static int findBatchEnd(int from, int limit) {
    int end = Math.min(limit, from + SelectedRange.MAX_ROWS);
    return end - from >= Long.SIZE ? end & -Long.SIZE : end;
  }

  private boolean canExpand(int from, int to) {
    return Species.CAN_COMPRESS && positions.isDense() && (from | to) % Long.SIZE == 0;
  }

  /** Reads the positions of the exceptions as words or as targets, and returns their count. */
  private int readPositions(int from, int to, boolean asWords, ReadBuffers.Level patches) {
    return asWords
        ? positions.readWords(from, to, patches)
        : positions.readPositions(from, to, patches.targets);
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
