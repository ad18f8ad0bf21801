package dev.skipline.engine.histogram;

import dev.skipline.core.memory.MemoryReservation;
import org.jspecify.annotations.Nullable;

/**
 * A hash table that adds up the counts of equal values. The histograms of all groups use one table
 * in turn, so that it stays in the CPU cache.
 */
final class ValueCounter {
  /** Fills half of a table of 16 MiB. */
  private static final int MAX_DISTINCT_VALUES = (1 << 19) - HistogramSection.MAX_ENTRIES;

  /** A table that fits the CPU cache stays sparser, since each collision is a branch miss. */
  private static final int MAX_SPARSE_ENTRIES = 1 << 13;

  private final MemoryReservation memory;

  /** Pairs of a value and its count, which is 0 in an empty slot. */
  private long[] slots = {};

  private int[] usedSlots = {};
  private int usedCount;
  private int slotBits;

  /** Whether a value's low bits are its slot, which keeps close values in one cache line. */
  private boolean isDirect;

  private long[] blockValues = {};
  private long[] blockCounts = {};

  ValueCounter(MemoryReservation memory) {
    this.memory = memory;
  }

  /**
   * Empties the table and sizes it for {@code entryCount} entries, at least 1, whose values differ
   * by at most the unsigned {@code span}.
   */
  void resetTable(long entryCount, long span) {
    for (int i = 0; i < usedCount; i++) {
      slots[usedSlots[i] + 1] = 0;
    }
    usedCount = 0;
    long capacity = Math.min(entryCount, MAX_DISTINCT_VALUES + HistogramSection.MAX_ENTRIES);
    slotBits =
        Long.SIZE
            - Long.numberOfLeadingZeros((capacity < MAX_SPARSE_ENTRIES ? 4 : 2) * capacity - 1);
    isDirect = span >>> slotBits == 0;
    slots = memory.growArray(slots, 2L << slotBits);
    usedSlots = memory.growArray(usedSlots, capacity + 1);
  }

  /** Whether the table has stopped counting because it has too many distinct values. */
  boolean hasOverflowed() {
    return usedCount > MAX_DISTINCT_VALUES;
  }

  void addEntries(long[] values, long @Nullable [] counts, int entryCount) {
    if (hasOverflowed()) {
      return;
    }
    long[] table = slots;
    int shift = Long.SIZE - slotBits;
    int mask = (2 << slotBits) - 1;
    int[] used = usedSlots;
    int size = usedCount;
    for (int i = 0; i < entryCount; i++) {
      long value = values[i];
      int slot =
          isDirect
              ? (int) (2 * value) & mask
              : 2 * (int) (((value ^ (value >>> 32)) * 0x9e3779b97f4a7c15L) >>> shift);
      // Whether a value is new is unpredictable, so only a collision branches.
      long difference = table[slot] ^ value;
      while (((difference | -difference) & -table[slot + 1]) < 0) {
        slot = (slot + 2) & mask;
        difference = table[slot] ^ value;
      }
      long oldCount = table[slot + 1];
      table[slot] = value;
      table[slot + 1] = oldCount + (counts == null ? 1 : counts[i]);
      used[size] = slot;
      size += (int) ((oldCount - 1) >>> 63);
    }
    usedCount = size;
  }

  void readEntries(EntryConsumer consumer) {
    for (int from = 0; from < usedCount; from += HistogramSection.MAX_ENTRIES) {
      int count = Math.min(HistogramSection.MAX_ENTRIES, usedCount - from);
      blockValues = memory.growArray(blockValues, count);
      blockCounts = memory.growArray(blockCounts, count);
      for (int i = 0; i < count; i++) {
        blockValues[i] = slots[usedSlots[from + i]];
        blockCounts[i] = slots[usedSlots[from + i] + 1];
      }
      consumer.acceptEntries(blockValues, blockCounts, count);
    }
  }
}
