package dev.skipline.engine.scan;

import static dev.skipline.storage.encoding.Species.INTS;
import static dev.skipline.storage.encoding.Species.INT_LANES;
import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;

import dev.skipline.storage.encoding.BitmapKernels;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/** Finds the last row of each run of a block's rows that are equal in several columns. */
final class RunEnds {
  private final long[] words;
  private int rowCount;

  RunEnds(int maxRowCount) {
    words = new long[Math.ceilDiv(maxRowCount, Long.SIZE)];
  }

  /** Starts a block, which must have a row, as one run. */
  void beginBlock(int blockRowCount) {
    rowCount = blockRowCount;
    Arrays.fill(words, 0);
    words[(rowCount - 1) / Long.SIZE] = 1L << (rowCount - 1);
  }

  void markAllRows() {
    Arrays.fill(words, 0, rowCount / Long.SIZE, -1L);
    if (rowCount % Long.SIZE != 0) {
      words[rowCount / Long.SIZE] = (1L << rowCount) - 1;
    }
  }

  void markChanges(long[] values) {
    int row = 0;
    for (; row + Long.SIZE < rowCount; row += Long.SIZE) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += LONG_LANES) {
        bits |=
            LongVector.fromArray(LONGS, values, row + bit)
                    .compare(VectorOperators.NE, LongVector.fromArray(LONGS, values, row + bit + 1))
                    .toLong()
                << bit;
      }
      words[row / Long.SIZE] |= bits;
    }
    long bits = 0;
    for (int last = row; last + 1 < rowCount; last++) {
      long difference = values[last] ^ values[last + 1];
      bits |= ((difference | -difference) >>> 63) << last;
    }
    words[row / Long.SIZE] |= bits;
  }

  void markChanges(int[] codes) {
    int row = 0;
    for (; row + Long.SIZE < rowCount; row += Long.SIZE) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        bits |=
            IntVector.fromArray(INTS, codes, row + bit)
                    .compare(VectorOperators.NE, IntVector.fromArray(INTS, codes, row + bit + 1))
                    .toLong()
                << bit;
      }
      words[row / Long.SIZE] |= bits;
    }
    long bits = 0;
    for (int last = row; last + 1 < rowCount; last++) {
      long difference = codes[last] ^ codes[last + 1];
      bits |= ((difference | -difference) >>> 63) << last;
    }
    words[row / Long.SIZE] |= bits;
  }

  /** Writes the last row of each run to {@code lastRows}, and returns the number of runs. */
  int listRuns(int[] lastRows) {
    int runCount = 0;
    for (int row = 0; row < rowCount; row += Long.SIZE) {
      runCount = BitmapKernels.appendSetBits(words[row / Long.SIZE], row, lastRows, runCount);
    }
    return runCount;
  }

  /** Gives each row the element of {@code runValues} of its run. */
  void expandRuns(int[] runValues, int[] rowValues) {
    for (int row = 0, run = 0; row < rowCount; row++) {
      rowValues[row] = runValues[run];
      run += (int) (words[row / Long.SIZE] >>> row) & 1;
    }
  }
}
