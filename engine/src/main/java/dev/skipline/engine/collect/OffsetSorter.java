package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.engine.vector.LongBounds;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Sorts longs of a narrow range by their offsets from the least, with an LSD radix sort. */
final class OffsetSorter {
  private static final int MAX_DIGIT_BITS = 11;

  private final MemoryReservation memory;
  private int[] offsets = {};
  private int[] sortedOffsets = {};

  OffsetSorter(MemoryReservation memory) {
    this.memory = memory;
  }

  /**
   * Returns the distinct values of {@code values[0..count)}, from 1 to 65,536, as {@link LongGaps}.
   * Returns null if they are too sparse.
   */
  @Nullable ByteRange writeGaps(long[] values, int count, long[] block) {
    LongBounds bounds = LongBounds.of(values, count);
    long min = bounds.min();
    long span = bounds.max() - min;
    if (span < 0 || span > (long) count * LongGaps.MAX_MEAN_GAP) {
      return null;
    }
    offsets = memory.growArray(offsets, count);
    sortedOffsets = memory.growArray(sortedOffsets, count);
    for (int i = 0; i < count; i++) {
      offsets[i] = (int) (values[i] - min);
    }
    sortOffsets(count, Long.SIZE - Long.numberOfLeadingZeros(span | 1));
    int distinctCount = removeRepeats(offsets, count);
    LongGaps gaps = new LongGaps(distinctCount, span);
    for (int from = 0; from < distinctCount; from += block.length) {
      int blockCount = Math.min(block.length, distinctCount - from);
      for (int i = 0; i < blockCount; i++) {
        block[i] = min + offsets[from + i];
      }
      gaps.appendValues(block, blockCount);
    }
    return gaps.buildSection();
  }

  private void sortOffsets(int count, int bitCount) {
    int maxDigitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    int digitBits = Math.ceilDiv(bitCount, Math.ceilDiv(bitCount, maxDigitBits));
    int[] cursors = new int[1 << digitBits];
    for (int shift = 0; shift < bitCount; shift += digitBits) {
      int[] source = offsets;
      int[] target = sortedOffsets;
      Arrays.fill(cursors, 0);
      for (int i = 0; i < count; i++) {
        cursors[source[i] >>> shift & (cursors.length - 1)]++;
      }
      Vectors.convertCountsToOffsets(cursors);
      for (int i = 0; i < count; i++) {
        target[cursors[source[i] >>> shift & (cursors.length - 1)]++] = source[i];
      }
      offsets = target;
      sortedOffsets = source;
    }
  }

  private static int removeRepeats(int[] ascending, int count) {
    int end = 0;
    int previous = -1;
    for (int i = 0; i < count; i++) {
      int offset = ascending[i];
      ascending[end] = offset;
      end += (previous - offset) >>> 31;
      previous = offset;
    }
    return end;
  }
}
