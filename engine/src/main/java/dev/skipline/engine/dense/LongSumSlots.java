package dev.skipline.engine.dense;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.storage.encoding.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums and row counts in one addition per row. A code has at most 2^20 rows, so a long holds their
 * count above a sum of 22-bit values; the higher bits of wider values are summed separately.
 */
final class LongSumSlots extends SlotAccumulator implements RowCounter {
  private static final int COUNT_SHIFT = 43;
  private static final int NARROW_BITS = 22;

  /** No sum of {@link DenseAggregator#MAX_ROW_COUNT} values of this many bits overflows. */
  private static final int MAX_TOTALED_BITS = COUNT_SHIFT - 1;

  private long[] packedSums = {};
  private long[] highSums = {};
  private boolean hasHighSums;

  @Override
  void resetSlots(int count) {
    super.resetSlots(count);
    packedSums = fillSlots(packedSums, count, 0);
    hasHighSums = false;
  }

  @Override
  public long countRows(int firstSlot, int slotCount) {
    long packed = OccupiedCodes.sumRange(packedSums, firstSlot, slotCount);
    return (packed + (1L << (COUNT_SHIFT - 1))) >>> COUNT_SHIFT;
  }

  @Override
  void addValues(SlotRows rows, Vector vector) {
    if (vector.nulls() == null && rows.getCodeCount() > 1 && rows.prefersMaskedFields(1, 1)) {
      long[] values = ((LongVector) vector).values();
      int bitCount = OffsetKernels.findWidth(values, vector.size());
      if (bitCount <= MAX_TOTALED_BITS
          && rows.prefersMaskedFields(bitCount, bitCount <= NARROW_BITS ? 1 : 2)) {
        rows.sumSubsets(values, bitCount);
        addSubsetSums(rows, 0, 1);
        return;
      }
    }
    super.addValues(rows, vector);
  }

  @Override
  void addValues(int @Nullable [] slots, Vector vector) {
    super.addValues(slots, vector);
    int count = vector.size();
    long[] values = replaceNulls(((LongVector) vector).values(), vector, 0);
    if (DenseKernels.fitInBits(values, count, NARROW_BITS)) {
      DenseKernels.addLongs(slots, values, count, 1L << COUNT_SHIFT, packedSums);
      return;
    }
    prepareHighSums();
    DenseKernels.addFields(
        slots, values, count, 0, (1L << NARROW_BITS) - 1, 1L << COUNT_SHIFT, packedSums);
    DenseKernels.addFields(slots, values, count, NARROW_BITS, -1, 0, highSums);
  }

  private void prepareHighSums() {
    if (!hasHighSums) {
      highSums = fillSlots(highSums, packedSums.length, 0);
      hasHighSums = true;
    }
  }

  @Override
  boolean acceptsOffsets(KeyRange range, SlotRows rows) {
    long limit = 1L << (prefersMaskedPasses(range, rows) ? MAX_TOTALED_BITS : NARROW_BITS);
    return range.first() >= -limit && range.getLastKey() < limit;
  }

  @Override
  void addOffsets(SlotRows rows, int[] offsets, KeyRange range) {
    if (!prefersMaskedPasses(range, rows)) {
      OffsetKernels.addOffsets(
          requireNonNull(rows.getSlots()),
          offsets,
          rows.getRowCount(),
          range.step(),
          range.first() + (1L << COUNT_SHIFT),
          packedSums);
      return;
    }
    rows.sumSubsets(offsets, range.maxOffset());
    addSubsetSums(rows, range.first(), range.step());
  }

  /**
   * Adds the result of {@link SlotRows#sumSubsets}, whose values are offsets from {@code first}.
   */
  private void addSubsetSums(SlotRows rows, long first, long step) {
    prepareHighSums();
    for (int subset = 0; subset < rows.getSubsetCount(); subset++) {
      long rowCount = rows.getSubsetRowCount(subset);
      long sum = first * rowCount + step * rows.getSubsetSum(subset);
      int slot = rows.getSubsetSlot(subset);
      packedSums[slot] += (rowCount << COUNT_SHIFT) + (sum & ((1L << NARROW_BITS) - 1));
      highSums[slot] += sum >> NARROW_BITS;
    }
  }

  private static boolean prefersMaskedPasses(KeyRange range, SlotRows rows) {
    return SlotRows.prefersMaskedPasses(rows.countMaskedPasses(range.maxOffset()));
  }

  @Override
  List<Vector> buildStates(OccupiedCodes occupied) {
    long[] lows = new long[occupied.getCount()];
    long[] highs = new long[lows.length];
    for (int i = 0; i < lows.length; i++) {
      long narrowSum =
          (occupied.sumSlots(packedSums, i) << (64 - COUNT_SHIFT)) >> (64 - COUNT_SHIFT);
      if (!hasHighSums) {
        lows[i] = narrowSum;
        continue;
      }
      long upperBits = occupied.sumSlots(highSums, i) + (narrowSum >> NARROW_BITS);
      lows[i] = (upperBits << NARROW_BITS) | (narrowSum & ((1L << NARROW_BITS) - 1));
      highs[i] = (upperBits >> (64 - NARROW_BITS)) + (lows[i] >>> 63);
    }
    return List.of(LongVector.of(countValues(occupied)), LongVector.of(lows), LongVector.of(highs));
  }
}
