package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;

/** The indexes at which the value changes, and the value of each run. */
final class RunLengthSequence extends LongSequence {
  private final PositionSet changes;
  private final LongSequence runValues;
  private final int depth;

  RunLengthSequence(ChecksummedFile file, ByteCursor descriptor, int length, int depth) {
    this.depth = depth;
    changes = new PositionSet(file, descriptor, length);
    runValues = open(file, descriptor, changes.getMemberCount() + 1, depth + 1);
  }

  @Override
  long get(int index) {
    int rank = changes.findIndex(index);
    return runValues.get(rank < 0 ? ~rank : rank + 1);
  }

  @Override
  void lookUpLongs(int[] indexes, int from, int to, long addend, long[] output, int offset) {
    ReadBuffers.Level buffers = ReadBuffers.get().levels[depth];
    changes.findIndexes(indexes, from, to, buffers);
    int[] runs = buffers.positions;
    for (int i = 0; i < to - from; i++) {
      // A member starts the run after its rank.
      runs[i] = (runs[i] ^ (runs[i] >> 31)) + (~runs[i] >>> 31);
    }
    int count = to - from;
    int span = count == 0 ? 0 : runs[count - 1] + 1 - runs[0];
    if (span > SelectedRange.MAX_ROWS || !runValues.prefersBulkRead(count, span)) {
      runValues.lookUpLongs(runs, 0, count, addend, output, offset);
      return;
    }
    // Indexes that are sparse among the rows may be dense among the runs.
    runValues.readLongs(runs[0], runs[0] + span, addend, buffers.values, 0);
    for (int i = 0; i < count; i++) {
      output[offset + i] = buffers.values[runs[i] - runs[0]];
    }
  }

  @Override
  int getLookupCost() {
    return 32;
  }

  @Override
  void readLongs(int from, int to, long addend, long[] output, int offset) {
    ReadBuffers.Level runs = ReadBuffers.get().levels[depth];
    for (int start = from; start < to; start += SelectedRange.MAX_ROWS) {
      int runCount = readRunEnds(start, to, runs);
      int firstRun = changes.getRank(start);
      runValues.readLongs(firstRun, firstRun + runCount, addend, runs.values, 0);
      ArrayKernels.fillRuns(runs.values, runs.positions, runCount, output, offset + start - from);
    }
  }

  @Override
  void readInts(int from, int to, int[] output, int offset) {
    readInts(from, to, CodeMapper.IDENTITY, output, offset);
  }

  private void readInts(int from, int to, CodeMapper mapper, int[] output, int offset) {
    ReadBuffers.Level runs = ReadBuffers.get().levels[depth];
    for (int start = from; start < to; start += SelectedRange.MAX_ROWS) {
      int runCount = readRunEnds(start, to, runs);
      int firstRun = changes.getRank(start);
      runValues.readInts(firstRun, firstRun + runCount, runs.targets, 0);
      mapper.mapCodes(runs.targets, runCount);
      ArrayKernels.fillRuns(runs.targets, runs.positions, runCount, output, offset + start - from);
    }
  }

  @Override
  boolean repeatsStoredValues() {
    return true;
  }

  @Override
  void selectMappedInts(SelectedRange range, CodeMapper mapper, int[] output, int offset) {
    if (range.count() == range.getLength()) {
      readInts(range.from(), range.to(), mapper, output, offset);
      return;
    }
    int[] values = ReadBuffers.get().ints;
    readInts(range.from(), range.to(), mapper, values, 0);
    BitmapKernels.compressValues(range, values, 0, output, offset);
  }

  /** The values must fit an int if {@code readsValues}; otherwise the codes are 0. */
  CodeRuns readRuns(int length, boolean readsValues) {
    int[] starts = new int[changes.getMemberCount() + 1];
    ReadBuffers.Level runs = ReadBuffers.get().levels[depth];
    for (int start = 0, run = 1; start < length; start += SelectedRange.MAX_ROWS) {
      int changeCount = readRunEnds(start, length, runs) - 1;
      for (int change = 0; change < changeCount; change++) {
        starts[run + change] = start + runs.positions[change];
      }
      run += changeCount;
    }
    int[] codes = new int[starts.length];
    if (readsValues) {
      runValues.readInts(0, codes.length, codes, 0);
    }
    return new CodeRuns(starts, codes);
  }

  /** Reads the ends of the runs of one batch, of which the first may be empty, and counts them. */
  private int readRunEnds(int from, int limit, ReadBuffers.Level runs) {
    int to = Math.min(limit, from + SelectedRange.MAX_ROWS);
    int changeCount = changes.readPositions(from, to, runs.positions);
    runs.positions[changeCount] = to - from;
    return changeCount + 1;
  }

  @Override
  void findMatches(CodeSet codes, int from, int to, long[] bitmap, int firstWord) {
    ReadBuffers.Level buffers = ReadBuffers.get().levels[depth];
    int firstRun = changes.getRank(from);
    int endRun = firstRun + changes.readWords(from, to, buffers) + 1;
    runValues.findMatches(codes, firstRun & -Long.SIZE, endRun, buffers.childMatches, 0);
    int run = firstRun % Long.SIZE;
    for (int word = 0; word * Long.SIZE < to - from; word++) {
      // Deposit a bit at each run start where the outcome flips, then take the prefix XOR.
      long starts = buffers.positionWords[word];
      long previous = extractBits(buffers.childMatches, run);
      long flips = Long.expand(previous ^ extractBits(buffers.childMatches, run + 1), starts);
      flips ^= flips << 1;
      flips ^= flips << 2;
      flips ^= flips << 4;
      flips ^= flips << 8;
      flips ^= flips << 16;
      flips ^= flips << 32;
      bitmap[firstWord + word] = flips ^ -(previous & 1);
      run += Long.bitCount(starts);
    }
  }

  @Override
  public String toString() {
    return "runs(" + runValues + ")";
  }
}
