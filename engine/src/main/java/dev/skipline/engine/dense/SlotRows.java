package dev.skipline.engine.dense;

import static dev.skipline.storage.encoding.Species.INT_LANES;

import dev.skipline.engine.vector.DenseKernels;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/** The codes of one block of rows, and what the accumulators derive from them, computed once. */
final class SlotRows {
  /** Up to this many codes, one masked SIMD pass for each is faster than one scalar pass. */
  private static final int MAX_MASKED_CODES = INT_LANES / 2;

  /** The same for counting, which reads no argument. */
  private static final int MAX_COUNTED_CODES = 3 * INT_LANES / 4;

  private final int[] rowCounts = new int[MAX_COUNTED_CODES];
  private int @Nullable [] codes;
  private int[] slots = {};
  private int rowCount;
  private int codeCount;
  private int replicaCount;
  private boolean hasSlots;
  private boolean hasRowCounts;

  /** {@code newCodes} is null if there is only one code. */
  void beginBlock(
      int @Nullable [] newCodes, int newRowCount, int newCodeCount, int newReplicaCount) {
    codes = newCodes;
    rowCount = newRowCount;
    codeCount = newCodeCount;
    replicaCount = newReplicaCount;
    hasSlots = false;
    hasRowCounts = false;
  }

  int getRowCount() {
    return rowCount;
  }

  int getCodeCount() {
    return codeCount;
  }

  int @Nullable [] getCodes() {
    return codes;
  }

  boolean prefersMaskedPasses() {
    return codeCount <= MAX_MASKED_CODES;
  }

  boolean prefersMaskedCounts() {
    return codeCount <= MAX_COUNTED_CODES;
  }

  int getFirstSlot(int code) {
    return code * replicaCount;
  }

  /** Requires {@link #prefersMaskedCounts}. */
  int countRows(int code) {
    if (!hasRowCounts) {
      int remaining = rowCount;
      for (int next = 0; next < codeCount; next++) {
        rowCounts[next] =
            codes == null || next == codeCount - 1 || remaining == 0
                ? remaining
                : DenseKernels.countEqual(codes, rowCount, next);
        remaining -= rowCounts[next];
      }
      hasRowCounts = true;
    }
    return rowCounts[code];
  }

  /** Returns the slot of each row, or null if there is only one code. */
  int @Nullable [] getSlots() {
    if (codes == null || replicaCount == 1) {
      return codes;
    }
    if (!hasSlots) {
      // Only masked passes read the codes again.
      slots = prefersMaskedCounts() ? IntArrays.grow(slots, rowCount, 0) : slots;
      DenseKernels.spreadOverReplicas(
          codes, rowCount, replicaCount, prefersMaskedCounts() ? slots : codes);
      hasSlots = true;
    }
    return prefersMaskedCounts() ? slots : codes;
  }
}
