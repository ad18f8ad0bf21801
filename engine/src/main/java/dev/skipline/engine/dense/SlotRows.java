package dev.skipline.engine.dense;

import static dev.skipline.storage.encoding.Species.INT_LANES;
import static java.util.Objects.requireNonNull;

import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.storage.encoding.ArrayKernels;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The codes of one block of rows, and what the accumulators derive from them, computed once. A
 * <i>subset</i> is rows of one code that are aggregated together in SIMD lanes: a run, or else all
 * rows of the code.
 */
final class SlotRows {
  /** Up to this many masked SIMD passes are faster than one scalar pass. */
  private static final int MAX_MASKED_PASSES = INT_LANES / 4 + 1;

  /** The same for the passes that find which codes occur, 32 codes each. */
  private static final int MAX_MARKED_CODES = INT_LANES / 2 * Integer.SIZE;

  static final int MAX_MASKED_CODES = MAX_MASKED_PASSES * OffsetKernels.PASS_CODE_COUNT;

  /**
   * The mean length that repays the reduction of a run's lanes, for each replica. Rows that use
   * replicas in turn wait less for each other.
   */
  private static final int MIN_RUN_ROWS = 12;

  private final int[] lanes = new int[OffsetKernels.PASS_CODE_COUNT * INT_LANES];
  private final int[] rowCounts = new int[MAX_MASKED_CODES];
  private final BlockRuns runs = new BlockRuns();
  private long[] sums = new long[MAX_MASKED_CODES];
  private int @Nullable [] codes;
  private int[] slots = {};
  private int[] fields = {};
  private int rowCount;
  private int codeCount;
  private int replicaCount;
  private boolean hasSlots;
  private boolean hasRuns;

  /** {@code newCodes} is null if there is only one code. */
  void beginBlock(
      int @Nullable [] newCodes, int newRowCount, int newCodeCount, int newReplicaCount) {
    codes = newCodes;
    rowCount = newRowCount;
    codeCount = newCodeCount;
    replicaCount = newReplicaCount;
    hasSlots = false;
    hasRuns =
        newCodes != null
            && codeCount > OffsetKernels.PASS_CODE_COUNT
            && runs.findRuns(newCodes, rowCount, MIN_RUN_ROWS * replicaCount);
    sums = LongArrays.grow(sums, hasRuns ? runs.getRunCount() : 0, 0);
  }

  int getRowCount() {
    return rowCount;
  }

  int getCodeCount() {
    return codeCount;
  }

  private int getFirstSlot(int code) {
    return code * replicaCount;
  }

  int getReplicaCount() {
    return replicaCount;
  }

  /** Returns the passes of {@link #sumSubsets} for offsets up to {@code maxOffset}. */
  int countMaskedPasses(int maxOffset) {
    int fieldCount = maxOffset >>> OffsetKernels.FIELD_BITS == 0 ? 1 : 2;
    return codes == null || hasRuns
        ? 0
        : fieldCount * Math.ceilDiv(codeCount, OffsetKernels.PASS_CODE_COUNT);
  }

  static boolean prefersMaskedPasses(int passCount) {
    return passCount <= MAX_MASKED_PASSES;
  }

  /** Computes {@link #getSubsetRowCount} and {@link #getSubsetSum}. */
  void sumSubsets(int[] offsets, int maxOffset) {
    if (hasRuns) {
      for (int run = 0; run < runs.getRunCount(); run++) {
        sums[run] = runs.sumOffsets(run, offsets);
      }
      return;
    }
    if (codes == null) {
      rowCounts[0] = rowCount;
      sums[0] = OffsetKernels.sumOffsets(offsets, 0, rowCount);
      return;
    }
    Arrays.fill(sums, 0, codeCount, 0);
    if (maxOffset >>> OffsetKernels.FIELD_BITS == 0) {
      OffsetKernels.sumByCode(codes, codeCount, offsets, rowCount, 0, lanes, rowCounts, sums);
      return;
    }
    fields = IntArrays.grow(fields, rowCount, 0);
    for (int shift = 0; shift < Integer.SIZE; shift += OffsetKernels.FIELD_BITS) {
      OffsetKernels.extractFields(offsets, rowCount, shift, fields);
      OffsetKernels.sumByCode(codes, codeCount, fields, rowCount, shift, lanes, rowCounts, sums);
    }
  }

  /**
   * Whether the masked passes for longs of {@code bitCount} bits, with the extraction of their
   * fields, are faster than {@code scalarPassCount} scalar passes.
   */
  boolean prefersMaskedFields(int bitCount, int scalarPassCount) {
    int fieldCount = Math.max(1, Math.ceilDiv(bitCount, OffsetKernels.FIELD_BITS));
    return hasRuns
        || (codeCount <= MAX_MASKED_CODES
            && fieldCount * (countMaskedPasses(0) + 1) <= scalarPassCount * MAX_MASKED_PASSES);
  }

  /**
   * Like the method for offsets, for unsigned values of {@code bitCount} bits and several codes.
   */
  void sumSubsets(long[] values, int bitCount) {
    if (hasRuns) {
      for (int run = 0; run < runs.getRunCount(); run++) {
        sums[run] = runs.sumValues(run, values);
      }
      return;
    }
    Arrays.fill(sums, 0, codeCount, 0);
    fields = IntArrays.grow(fields, rowCount, 0);
    for (int shift = 0; shift < Math.max(1, bitCount); shift += OffsetKernels.FIELD_BITS) {
      ArrayKernels.extractFields(values, rowCount, shift, OffsetKernels.FIELD_MASK, fields);
      OffsetKernels.sumByCode(
          requireNonNull(codes), codeCount, fields, rowCount, shift, lanes, rowCounts, sums);
    }
  }

  int getSubsetCount() {
    return hasRuns ? runs.getRunCount() : codeCount;
  }

  int getSubsetSlot(int subset) {
    return getFirstSlot(hasRuns ? runs.getCode(subset) : subset);
  }

  long getSubsetRowCount(int subset) {
    return hasRuns ? runs.countRows(subset) : rowCounts[subset];
  }

  long getSubsetSum(int subset) {
    return sums[subset];
  }

  /** Whether {@link #findExtreme} serves the block. */
  boolean hasContiguousSubsets() {
    return codes == null || hasRuns;
  }

  /** Returns the greatest offset of {@code subset}, or the least if {@code inversion} is -1. */
  int findExtreme(int subset, int[] offsets, int inversion) {
    return hasRuns
        ? runs.findExtreme(subset, offsets, inversion)
        : OffsetKernels.findExtreme(offsets, 0, rowCount, inversion);
  }

  /** Adds 1 for each row to the state of one of its code's slots. */
  void addRowCounts(long[] states) {
    if (codes == null || countMaskedPasses(0) > MAX_MASKED_PASSES) {
      DenseKernels.addConstant(getSlots(), rowCount, 1, states);
      return;
    }
    if (!hasRuns) {
      sumSubsets(codes, codeCount);
    }
    for (int subset = 0; subset < getSubsetCount(); subset++) {
      states[getSubsetSlot(subset)] += getSubsetRowCount(subset);
    }
  }

  /** Like {@link #addRowCounts}, but adds any positive number for a code that has rows. */
  void markCodes(long[] states) {
    if (codes == null || hasRuns || codeCount > MAX_MARKED_CODES) {
      addRowCounts(states);
      return;
    }
    for (int first = 0; first < codeCount; first += Integer.SIZE) {
      int bits = OffsetKernels.findOccurringCodes(codes, rowCount, first);
      for (; bits != 0; bits &= bits - 1) {
        states[getFirstSlot(first + Integer.numberOfTrailingZeros(bits))]++;
      }
    }
  }

  /** Returns the slot of each row, or null if there is only one code. */
  int @Nullable [] getSlots() {
    if (codes == null || replicaCount == 1) {
      return codes;
    }
    // Only masked passes read the codes again.
    boolean keepsCodes = codeCount <= MAX_MASKED_CODES;
    if (!hasSlots) {
      slots = keepsCodes ? IntArrays.grow(slots, rowCount, 0) : slots;
      DenseKernels.spreadOverReplicas(codes, rowCount, replicaCount, keepsCodes ? slots : codes);
      hasSlots = true;
    }
    return keepsCodes ? slots : codes;
  }
}
