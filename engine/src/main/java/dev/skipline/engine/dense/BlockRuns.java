package dev.skipline.engine.dense;

import static dev.skipline.storage.encoding.Species.INTS;
import static dev.skipline.storage.encoding.Species.INT_LANES;

import it.unimi.dsi.fastutil.ints.IntArrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The runs of equal codes in a block of rows, as a key that follows the sort order has them. A run
 * is aggregated in SIMD lanes, while each of its rows would wait for the store of the row before.
 */
final class BlockRuns {
  /** The search ends once it has found so many runs more than the rows so far allow. */
  private static final int MAX_EXCESS_RUNS = 16;

  /** The first row of each run, and then the row count. */
  private int[] starts = {};

  private int[] runCodes = {};
  private int runCount;

  /** Finds the runs of {@code codes[0..rowCount)}, unless their mean length is too short. */
  boolean findRuns(int[] codes, int rowCount, int minRunRows) {
    starts = IntArrays.grow(starts, rowCount / minRunRows + MAX_EXCESS_RUNS + 2 * INT_LANES + 2, 0);
    int count = 1;
    int row = 1;
    for (; row <= rowCount - INT_LANES; row += INT_LANES) {
      long changes =
          IntVector.fromArray(INTS, codes, row)
              .compare(VectorOperators.NE, IntVector.fromArray(INTS, codes, row - 1))
              .toLong();
      // The first change is written even if there is none, which makes the branch predictable.
      starts[count] = row + Long.numberOfTrailingZeros(changes);
      count += (int) (-changes >>> 63);
      for (changes &= changes - 1; changes != 0; changes &= changes - 1) {
        starts[count++] = row + Long.numberOfTrailingZeros(changes);
      }
      if ((count - MAX_EXCESS_RUNS) * minRunRows > row) {
        return false;
      }
    }
    for (; row < rowCount; row++) {
      starts[count] = row;
      count += codes[row] == codes[row - 1] ? 0 : 1;
    }
    if (count * minRunRows > rowCount) {
      return false;
    }

    starts[count] = rowCount;
    runCount = count;
    runCodes = IntArrays.grow(runCodes, count, 0);
    for (int run = 0; run < count; run++) {
      runCodes[run] = codes[starts[run]];
    }
    return true;
  }

  int getRunCount() {
    return runCount;
  }

  int getCode(int run) {
    return runCodes[run];
  }

  int countRows(int run) {
    return starts[run + 1] - starts[run];
  }

  long sumOffsets(int run, int[] offsets) {
    return OffsetKernels.sumOffsets(offsets, starts[run], starts[run + 1]);
  }

  long sumValues(int run, long[] values) {
    long sum = 0;
    for (int row = starts[run], end = starts[run + 1]; row < end; row++) {
      sum += values[row];
    }
    return sum;
  }

  /** Returns the greatest offset, or the least if {@code inversion} is -1. */
  int findExtreme(int run, int[] offsets, int inversion) {
    return OffsetKernels.findExtreme(offsets, starts[run], starts[run + 1], inversion);
  }
}
