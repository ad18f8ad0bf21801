package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.BlockedSequence.BLOCK_LENGTH;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteSink;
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

  private static final int EXCEPTION_PENALTY_BITS = 2;
  private static final int RUN_PENALTY_BITS = 4;

  /** The range of a {@link PatchedSequence} that needs no exceptions. */
  private record Frame(long base, int width, long cost) {}

  private final ByteSink descriptor;
  private final ByteSink data;
  private final long[] blockBounds;
  private final long[] bounds = new long[2];
  private final long[] sample = new long[MAX_SAMPLE_SIZE];
  private final long[] packedValues;
  private final int[] positions;
  private final long[][] childValues;

  SequenceEncoder(ByteSink descriptor, ByteSink data, int maxLength) {
    this.descriptor = descriptor;
    this.data = data;
    blockBounds = new long[2 * Math.ceilDiv(maxLength, BLOCK_LENGTH)];
    packedValues = new long[maxLength];
    positions = new int[maxLength];
    childValues = new long[LongSequence.MAX_DEPTH][maxLength];
  }

  /** Writes {@code values[0..count)}, leaving the array unchanged. */
  void writeSequence(long[] values, int count) {
    writeSequence(values, count, 0);
  }

  private void writeSequence(long[] values, int count, int depth) {
    if (count < MIN_ADAPTIVE_LENGTH || depth == LongSequence.MAX_DEPTH) {
      writePacked(values, count);
      return;
    }
    int blockCount = Math.ceilDiv(count, BLOCK_LENGTH);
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
        PositionSet.estimateBits(runCount, count) + (long) runCount * (width + RUN_PENALTY_BITS);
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
      long cost =
          (long) count * width
              + PositionSet.estimateBits(exceptionCount, count)
              + exceptionCount * (fullWidth + EXCEPTION_PENALTY_BITS);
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
    long[] runValues = childValues[depth];
    runValues[0] = values[0];
    int changeCount = 0;
    for (int i = 1; i < count; i++) {
      positions[changeCount] = i;
      runValues[changeCount + 1] = values[i];
      changeCount += countIfNonzero(values[i] ^ values[i - 1]);
    }
    descriptor.writeByte(LongSequence.RUN_LENGTH_TAG);
    PositionSet.writePositions(positions, changeCount, count, descriptor, data);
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
      packedValues[block] = blockBounds[2 * block];
      BitPacker.packValues(
          values,
          from,
          Math.min(count, from + BLOCK_LENGTH),
          packedValues[block],
          getBlockWidth(block),
          data);
    }
    writePacked(packedValues, blockCount);
  }

  private void writePatched(long[] values, int count, Frame frame, int depth) {
    long[] exceptions = childValues[depth];
    int width = frame.width();
    // A frame that passed Long.MAX_VALUE would wrap around to the least values.
    long base = Math.min(frame.base(), Long.MAX_VALUE - BitPacker.getMask(width));
    int exceptionCount = 0;
    for (int i = 0; i < count; i++) {
      long difference = values[i] - base;
      int increment = countIfNonzero(difference >>> width);
      positions[exceptionCount] = i;
      exceptions[exceptionCount] = values[i];
      exceptionCount += increment;
      packedValues[i] = base + (difference & (increment - 1L));
    }
    descriptor.writeByte(LongSequence.PATCHED_TAG);
    writePacked(packedValues, count, base, width);
    PositionSet.writePositions(positions, exceptionCount, count, descriptor, data);
    writeSequence(exceptions, exceptionCount, depth + 1);
  }

  /** Returns 1 if {@code value} is not 0, and otherwise 0, without a branch. */
  private static int countIfNonzero(long value) {
    return (int) ((value | -value) >>> 63);
  }
}
