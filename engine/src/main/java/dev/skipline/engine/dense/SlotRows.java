package dev.skipline.engine.dense;

import java.util.Arrays;
import static dev.skipline.storage.encoding.Species.INT_LANES;

import dev.skipline.engine.vector.DenseKernels;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/** The codes of one block of rows, and what the accumulators derive from them, computed once. */
final class SlotRows {
  /** Up to this many masked SIMD passes are faster than one scalar pass. */
  private static final int MAX_MASKED_PASSES = INT_LANES / 4 + 1;

  static final int MAX_MASKED_CODES = MAX_MASKED_PASSES * OffsetKernels.PASS_CODE_COUNT;

  private final int[] lanes = new int[OffsetKernels.PASS_CODE_COUNT * INT_LANES];
  private final int[] rowCounts = new int[MAX_MASKED_CODES];
  private final long[] sums = new long[MAX_MASKED_CODES];
  private int @Nullable [] codes;
  private int[] slots = {};
  private int rowCount;
  private int codeCount;
  private int replicaCount;
  private boolean hasSlots;

  /** {@code newCodes} is null if there is only one code. */
  void beginBlock(
      int @Nullable [] newCodes, int newRowCount, int newCodeCount, int newReplicaCount) {
    codes = newCodes;
    rowCount = newRowCount;
    codeCount = newCodeCount;
    replicaCount = newReplicaCount;
    hasSlots = false;
  }

  int getRowCount() {
    return rowCount;
  }

  int getCodeCount() {
    return codeCount;
  }

  int getFirstSlot(int code) {
    return code * replicaCount;
  }

  /** Whether {@link #sumByCode} is faster than a scalar pass, for offsets up to {@code maxOffset}. */
  boolean prefersMaskedPasses(int maxOffset) {
    int passCount = Math.ceilDiv(codeCount, OffsetKernels.PASS_CODE_COUNT);
    return (maxOffset >>> OffsetKernels.FIELD_BITS == 0 ? 1 : 2) * passCount <= MAX_MASKED_PASSES;
  }

  /** Computes {@link #getCodeRowCount} alone. Requires {@link #prefersMaskedPasses}. */
  private void countByCode() {
    if (codes == null) {
      rowCounts[0] = rowCount;
    } else {
      OffsetKernels.sumByCode(codes, codeCount, codes, rowCount, 0, lanes, rowCounts, sums);
    }
  }

  /** Computes {@link #getCodeRowCount} and {@link #getCodeSum}. */
  void sumByCode(int[] offsets, int maxOffset) {
    if (codes == null) {
      rowCounts[0] = rowCount;
      sums[0] = OffsetKernels.sumOffsets(offsets, rowCount);
      return;
    }
    Arrays.fill(sums, 0);
    OffsetKernels.sumByCode(codes, codeCount, offsets, rowCount, 0, lanes, rowCounts, sums);
    if (maxOffset >>> OffsetKernels.FIELD_BITS != 0) {
      OffsetKernels.sumByCode(
          codes, codeCount, offsets, rowCount, OffsetKernels.FIELD_BITS, lanes, rowCounts, sums);
    }
  }

  long getCodeRowCount(int code) {
    return rowCounts[code];
  }

  long getCodeSum(int code) {
    return sums[code];
  }

  /** Adds 1 for each row to the state of one of its code's slots. */
  void addRowCounts(long[] states) {
    if (!prefersMaskedPasses(0)) {
      DenseKernels.addConstant(getSlots(), rowCount, 1, states);
      return;
    }
    countByCode();
    for (int code = 0; code < codeCount; code++) {
      states[getFirstSlot(code)] += rowCounts[code];
    }
  }

  /** Returns the slot of each row, or null if there is only one code. */
  int @Nullable [] getSlots() {
    if (codes == null || replicaCount == 1) {
      return codes;
    }
    if (!hasSlots) {
      // Only masked passes read the codes again.
      slots = prefersMaskedPasses(0) ? IntArrays.grow(slots, rowCount, 0) : slots;
      DenseKernels.spreadOverReplicas(
          codes, rowCount, replicaCount, prefersMaskedPasses(0) ? slots : codes);
      hasSlots = true;
    }
    return prefersMaskedPasses(0) ? slots : codes;
  }
}
