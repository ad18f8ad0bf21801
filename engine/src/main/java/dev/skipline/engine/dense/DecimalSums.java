package dev.skipline.engine.dense;

import static dev.skipline.storage.encoding.Species.INT_LANES;
import static java.util.Objects.requireNonNull;

import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.storage.encoding.DecimalResiduals;
import dev.skipline.storage.encoding.KeyRange;
import dev.skipline.storage.io.BitPacker;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * Sums doubles of a decimal format exactly, as two integers: their offsets and their {@link
 * DecimalResiduals residuals}. Few codes take masked passes. Otherwise a row is one addition to its
 * slot's <i>word</i>, which holds the count, the sum of offsets and the sum of residuals, from high
 * bits to low. The bounds of the range decide how many rows a word can take.
 */
final class DecimalSums {
  /** The rows that repay converting the sums of one code to doubles. */
  private static final int MIN_ROWS_PER_CODE = 16;

  /** Receives a sum as a double and its rounding error. */
  interface TotalConsumer {
    void addTotal(int slot, long rowCount, double sum, double error);
  }

  private final TotalConsumer consumer;
  private long[] offsetSums = {};
  private @Nullable KeyRange range;
  private @Nullable DecimalResiduals residuals;
  private int offsetShift;
  private int countShift;
  private int maxSlotRowCount;

  /** Bounds the rows in any word; 0 if the words are not in use. */
  private int slotRowCount;

  private int codeCount;
  private int replicaCount;
  private long[] words = {};
  private long[] rowWords = {};
  private int[] rowResiduals = {};

  DecimalSums(TotalConsumer consumer) {
    this.consumer = consumer;
  }

  /** Returns whether {@link #addOffsets} takes {@code rows} of a column with {@code newRange}. */
  boolean prepareBlock(KeyRange newRange, SlotRows rows) {
    if (!newRange.equals(range)) {
      flushWords();
      range = newRange;
      residuals = DecimalResiduals.of(newRange);
      if (residuals != null) {
        int offsetBits = BitPacker.getWidth(newRange.maxOffset());
        int residualBits = BitPacker.getWidth(residuals.getMaxOffset());
        int spareBits = (Long.SIZE - 1 - offsetBits - residualBits) / 3;
        offsetShift = residualBits + spareBits;
        countShift = offsetShift + offsetBits + spareBits;
        maxSlotRowCount = 1 << spareBits;
      }
    }
    if (residuals == null) {
      return false;
    }
    long minRowCount = (long) MIN_ROWS_PER_CODE * rows.getCodeCount();
    return prefersMaskedPasses(rows)
        || (boundSlotRows(rows) <= maxSlotRowCount
            && minRowCount <= (long) maxSlotRowCount * rows.getReplicaCount()
            && (slotRowCount > 0 || minRowCount <= 4L * rows.getRowCount()));
  }

  private boolean prefersMaskedPasses(SlotRows rows) {
    int maxResidual = requireNonNull(residuals).getMaxOffset();
    return SlotRows.prefersMaskedPasses(
        rows.countMaskedPasses(requireNonNull(range).maxOffset())
            + (maxResidual == 0 ? 0 : rows.countMaskedPasses(maxResidual)));
  }

  /** Rows use the replicas in turn, except for those after the last whole vector. */
  private static int boundSlotRows(SlotRows rows) {
    return rows.getRowCount() / rows.getReplicaCount() + INT_LANES;
  }

  void addOffsets(SlotRows rows, int[] offsets) {
    if (prefersMaskedPasses(rows)) {
      addMaskedSums(rows, offsets);
      return;
    }
    if (slotRowCount + boundSlotRows(rows) > maxSlotRowCount) {
      flushWords();
    }
    if (slotRowCount == 0) {
      codeCount = rows.getCodeCount();
      replicaCount = rows.getReplicaCount();
      words = SlotAccumulator.fillSlots(words, codeCount * replicaCount, 0);
    }
    slotRowCount += boundSlotRows(rows);
    rowWords = LongArrays.grow(rowWords, rows.getRowCount(), 0);
    requireNonNull(residuals).packWords(offsets, rows.getRowCount(), offsetShift, rowWords);
    DenseKernels.addLongs(rows.getSlots(), rowWords, rows.getRowCount(), 1L << countShift, words);
  }

  private void addMaskedSums(SlotRows rows, int[] offsets) {
    rows.sumSubsets(offsets, requireNonNull(range).maxOffset());
    offsetSums = LongArrays.grow(offsetSums, rows.getSubsetCount(), 0);
    for (int subset = 0; subset < rows.getSubsetCount(); subset++) {
      offsetSums[subset] = rows.getSubsetSum(subset);
    }
    int maxResidual = requireNonNull(residuals).getMaxOffset();
    if (maxResidual > 0) {
      rowResiduals = IntArrays.grow(rowResiduals, rows.getRowCount(), 0);
      residuals.computeOffsets(offsets, rows.getRowCount(), rowResiduals);
      rows.sumSubsets(rowResiduals, maxResidual);
    }
    for (int subset = 0; subset < rows.getSubsetCount(); subset++) {
      addTotal(
          rows.getSubsetSlot(subset),
          rows.getSubsetRowCount(subset),
          offsetSums[subset],
          maxResidual > 0 ? rows.getSubsetSum(subset) : 0);
    }
  }

  /** Returns the rows of some slots that the consumer has not received. */
  long countRows(int firstSlot, int slotCount) {
    if (slotRowCount == 0) {
      return 0;
    }
    long rowCount = 0;
    for (int slot = firstSlot; slot < firstSlot + slotCount; slot++) {
      rowCount += words[slot] >>> countShift;
    }
    return rowCount;
  }

  /** Passes the sums of the words to the consumer. */
  void flushWords() {
    for (int first = 0;
        slotRowCount > 0 && first < codeCount * replicaCount;
        first += replicaCount) {
      long rowCount = 0;
      long offsetSum = 0;
      long residualSum = 0;
      for (int slot = first; slot < first + replicaCount; slot++) {
        rowCount += words[slot] >>> countShift;
        offsetSum += (words[slot] & ~(-1L << countShift)) >>> offsetShift;
        residualSum += words[slot] & ~(-1L << offsetShift);
      }
      addTotal(first, rowCount, offsetSum, residualSum);
    }
    slotRowCount = 0;
  }

  private void addTotal(int slot, long rowCount, long offsetSum, long residualSum) {
    if (rowCount > 0) {
      DecimalResiduals form = requireNonNull(residuals);
      consumer.addTotal(
          slot,
          rowCount,
          form.approximateSum(rowCount, offsetSum),
          form.computeError(rowCount, offsetSum, residualSum));
    }
  }
}
