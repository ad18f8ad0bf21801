package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.BlockedSequence.BLOCK_LENGTH;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteSink;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Chooses and writes the encoding of a {@link LongSequence}. Candidates are compared by their size
 * in bits plus a penalty for their decoding time.
 */
final class SequenceEncoder {
  /** Shorter sequences are always packed. */
  private static final int MIN_ADAPTIVE_LENGTH = 64;

  private static final int MAX_SAMPLE_SIZE = 256;

  /** Another encoding replaces plain packing only if it costs less than this share of it. */
  private static final double REQUIRED_COST_RATIO = 0.9;

  private static final int RUN_PENALTY_BITS = 16;
  private static final int EXCEPTION_PENALTY_BITS = 2;

  /** Patching costs about as much as unpacking, so it must save more than this for each value. */
  private static final int PATCHED_PENALTY_BITS = 1;

  /** The range of a {@link PatchedSequence} that needs no exceptions. */
  private record Frame(long base, int width, long cost) {}

  private final ByteSink descriptor;
  private final ByteSink data;
  private final long[] blockBounds;
  private final long[] bounds = new long[2];
  private final long[] sample = new long[MAX_SAMPLE_SIZE];
  private final long[] blockBases = new long[ColumnChunk.MAX_ROWS / BLOCK_LENGTH];
  private final int[] positions;
  private final long[][] childValues = new long[LongSequence.MAX_DEPTH][0];
  private long[] filledValues = {};

  SequenceEncoder(ByteSink descriptor, ByteSink data, int maxLength) {
    this.descriptor = descriptor;
    this.data = data;
    blockBounds = new long[2 * Math.ceilDiv(maxLength, BLOCK_LENGTH)];

    positions = new int[maxLength];
  }

  /** Writes {@code values[0..count)}, leaving the array unchanged. */
  void writeSequence(long[] values, int count) {
    writeSequence(values, count, 0);
  }

  /** Writes the sequence that has {@code values} at {@code rows} and {@code filler} elsewhere. */
  void writeSparse(long[] values, ValueRows rows, long filler) {
    int[] indexes = rows.rows();
    int count = rows.valueCount();
    int length = rows.rowCount();
    if (indexes == null) {
      writeSequence(values, length);
    } else if (prefersSparse(values, indexes, count, length, filler)) {
      descriptor.writeByte(LongSequence.PATCHED_TAG);
      writePacked(values, length, filler, 0);
      PositionSet.writePositions(indexes, count, length, descriptor, data);
      writeSequence(values, count, 1);
    } else {
      filledValues = LongArrays.ensureCapacity(filledValues, positions.length, 0);
      Arrays.fill(filledValues, 0, length, filler);
      for (int i = 0; i < count; i++) {
        filledValues[indexes[i]] = values[i];
      }
      writeSequence(filledValues, length);
    }
  }

  /** Returns whether the values are few, and too scattered for run lengths to do better. */
  private boolean prefersSparse(long[] values, int[] indexes, int count, int length, long filler) {
    int gapCount = 0;
    for (int i = 1; i < count; i++) {
      gapCount += Math.min(1, indexes[i] - indexes[i - 1] - 1);
    }
    if (3 * gapCount < count) {
      return false;
    }
    ArrayKernels.findBounds(values, 0, count, bounds, 0);
    int width = BitPacker.getWidth(Math.max(bounds[1], filler) - Math.min(bounds[0], filler));
    return estimatePatchedCost(length, 0, count, width) < REQUIRED_COST_RATIO * length * width;
  }

  private static long estimatePatchedCost(
      int length, int frameWidth, long exceptionCount, int fullWidth) {
    return (long) length * (frameWidth + PATCHED_PENALTY_BITS)
        + PositionSet.estimateBits(exceptionCount, length)
        + exceptionCount * (fullWidth + EXCEPTION_PENALTY_BITS);
  }

  private void writeSequence(long[] values, int count, int depth) {
    if (count < MIN_ADAPTIVE_LENGTH || depth == LongSequence.MAX_DEPTH) {
      writePacked(values, count);
      return;
    }
    int blockCount = Math.ceilDiv(count, BLOCK_LENGTH);
    // Blocks and runs carry a penalty of half a bit for each value.
    long blockedCost = count / 2;
    for (int block = 0; block < blockCount; block++) {
      int from = block * BLOCK_LENGTH;
      int to = Math.min(count, from + BLOCK_LENGTH);
      ArrayKernels.findBounds(values, from, to, blockBounds, block);
      blockedCost += (long) (to - from) * getBlockWidth(block);
    }
    ArrayKernels.findBounds(blockBounds, 0, 2 * blockCount, bounds, 0);
    long minimum = bounds[0];
    int width = BitPacker.getWidth(bounds[1] - minimum);
    if (width == 0) {
      writePacked(values, count, minimum, 0);
      return;
    }
    blockedCost += (long) blockCount * (width + Short.SIZE);
    int runCount = ArrayKernels.countRuns(values, count);
    long runCost =
        count / 2
            + PositionSet.estimateBits(runCount, count)
            + (long) runCount * (width + RUN_PENALTY_BITS);
    Frame frame = chooseFrame(values, count, minimum, width);
    long leastCost = Math.min(frame.cost(), Math.min(blockedCost, runCost));
    if (leastCost >= REQUIRED_COST_RATIO * count * width) {
      writePacked(values, count, minimum, width);
    } else if (leastCost == runCost) {
      writeRuns(values, count, depth);
    } else if (leastCost == blockedCost) {
      writeBlocked(values, count, blockCount);
    } else {
      writePatched(values, count, frame, depth);
    }
  }

  /** Writes {@code values[0..count)} as a {@link PackedSequence}. */
  void writePacked(long[] values, int count) {
    ArrayKernels.findBounds(values, 0, count, bounds, 0);
    if (count == 0) {
      Arrays.fill(bounds, 0);
    }
    writePacked(values, count, bounds[0], BitPacker.getWidth(bounds[1] - bounds[0]));
  }

  private void writePacked(long[] values, int count, long base, int width) {
    descriptor.writeByte(width);
    descriptor.writeSignedVarLong(base);
    if (width > 0) {
      descriptor.writeVarLong(data.getPosition());
      BitPacker.packValues(values, 0, count, base, width, data);
    }
  }

  private int getBlockWidth(int block) {
    return BitPacker.getWidth(blockBounds[2 * block + 1] - blockBounds[2 * block]);
  }

  /** Returns the frame of least cost, estimated from a sample. It holds at least one value. */
  private Frame chooseFrame(long[] values, int count, long minimum, int fullWidth) {
    int sampleSize = Math.clamp(count / 64, 32, MAX_SAMPLE_SIZE);
    for (int i = 0; i < sampleSize; i++) {
      sample[i] = values[Sampling.getIndex(i, count)];
    }
    Arrays.sort(sample, 0, sampleSize);
    Frame best = new Frame(0, 0, Long.MAX_VALUE);
    int covered = 0;
    int first = 0;
    for (int width = 0;
        width < Math.min(fullWidth, BitPacker.MAX_UNALIGNED_WIDTH) && covered < sampleSize;
        width++) {
      for (int start = 0; start + covered < sampleSize; start++) {
        while (start + covered < sampleSize
            && (sample[start + covered] - sample[start]) >>> width == 0) {
          covered++;
          first = start;
        }
      }
      // Half a sample stands for the exceptions that the sample missed.
      long exceptionCount = (2L * (sampleSize - covered) + 1) * count / (2L * sampleSize);
      long cost = estimatePatchedCost(count, width, exceptionCount, fullWidth);
      if (cost < best.cost()) {
        long margin =
            (BitPacker.getMask(width) - (sample[first + covered - 1] - sample[first])) / 2;
        boolean reachesMinimum = Long.compareUnsigned(sample[first] - minimum, margin) <= 0;
        best = new Frame(reachesMinimum ? minimum : sample[first] - margin, width, cost);
      }
    }
    return best;
  }

  private void writeRuns(long[] values, int count, int depth) {
    int changeCount = BitmapKernels.listChanges(values, count, positions);
    descriptor.writeByte(LongSequence.RUN_LENGTH_TAG);
    PositionSet.writePositions(positions, changeCount, count, descriptor, data);
    long[] runValues = selectPositions(values, changeCount, 1, depth);
    runValues[0] = values[0];
    writeSequence(runValues, changeCount + 1, depth + 1);
  }

  private void writeBlocked(long[] values, int count, int blockCount) {
    descriptor.writeByte(LongSequence.BLOCKED_TAG);
    descriptor.writeVarLong(data.getPosition());
    int widthSum = 0;
    data.writeShort(widthSum);
    for (int block = 0; block < blockCount; block++) {
      widthSum += getBlockWidth(block);
      data.writeShort(widthSum);
    }
    for (int block = 0; block < blockCount; block++) {
      int from = block * BLOCK_LENGTH;
      blockBases[block] = blockBounds[2 * block];
      BitPacker.packValues(
          values,
          from,
          Math.min(count, from + BLOCK_LENGTH),
          blockBases[block],
          getBlockWidth(block),
          data);
    }
    writePacked(blockBases, blockCount);
  }

  private void writePatched(long[] values, int count, Frame frame, int depth) {
    int width = frame.width();
    // A frame that passed Long.MAX_VALUE would wrap around to the least values.
    long base = Math.min(frame.base(), Long.MAX_VALUE - BitPacker.getMask(width));
    int exceptionCount = BitmapKernels.listExceptions(values, count, base, width, positions);
    descriptor.writeByte(LongSequence.PATCHED_TAG);
    writePacked(values, count, base, width);
    PositionSet.writePositions(positions, exceptionCount, count, descriptor, data);
    writeSequence(selectPositions(values, exceptionCount, 0, depth), exceptionCount, depth + 1);
  }

  /** Returns an array that has the values at {@code positions[0..count)} from {@code offset} on. */
  private long[] selectPositions(long[] values, int count, int offset, int depth) {
    long[] selected = LongArrays.grow(childValues[depth], offset + count, 0);
    childValues[depth] = selected;
    for (int i = 0; i < count; i++) {
      selected[offset + i] = values[positions[i]];
    }
    return selected;
  }
}
