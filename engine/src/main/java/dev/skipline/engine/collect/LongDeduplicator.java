package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import java.util.List;

/**
 * Removes duplicate longs without probing. In each round, every value writes its index to its hash
 * slot and then reads the slot back. The value that finds its own index is kept, its equals are
 * dropped, and the few others go to the next round. No branch depends on the data, and the table is
 * never cleared.
 */
final class LongDeduplicator {
  private static final int MAX_TABLE_BITS = 22;

  private final MemoryReservation memory;
  private int[] table = {};
  private int[] slots = {};
  private long[] distinctValues = {};
  private long[] collidingValues = {};
  private int distinctCount;
  private long[] partitionValues = {};
  private long[] block = {};

  LongDeduplicator(MemoryReservation memory) {
    this.memory = memory;
  }

  /** Returns a temporary array that the sets of one aggregate share. */
  long[] getBlock() {
    block = memory.growArray(block, LongSection.BLOCK_VALUES);
    return block;
  }

  /** Reads one partition of all {@code runs}, and returns the number of its distinct values. */
  int mergePartition(List<LongRun> runs, int partition) {
    for (LongRun run : runs) {
      run.prefetchPartition(partition);
    }
    int count = 0;
    for (LongRun run : runs) {
      int addedCount = run.countValues(partition);
      if (addedCount > 0) {
        partitionValues = memory.growArray(partitionValues, (long) count + addedCount);
        run.readPartition(partitionValues, count);
        count += addedCount;
      }
    }
    return findDistinct(partitionValues, count);
  }

  /** Returns an array that starts with the result of {@link #mergePartition}. */
  long[] getDistinctValues() {
    return distinctValues;
  }

  /**
   * Moves the distinct values of {@code values[0..count)} to its start, and returns their number.
   */
  int removeDuplicates(long[] values, int count) {
    int resultCount = findDistinct(values, count);
    System.arraycopy(distinctValues, 0, values, 0, resultCount);
    return resultCount;
  }

  /** Overwrites {@code values}. */
  private int findDistinct(long[] values, int count) {
    slots = memory.growArray(slots, count);
    distinctValues = memory.growArray(distinctValues, count);
    collidingValues = memory.growArray(collidingValues, count);
    distinctCount = 0;
    int remaining = count;
    for (long multiplier = 0xD6E8FEB86659FD93L; remaining > 0; multiplier *= 0xC4CEB9FE1A85EC53L) {
      int bits = Math.min(MAX_TABLE_BITS, 33 - Integer.numberOfLeadingZeros(remaining));
      table = memory.growArray(table, 1L << bits);
      hashValues(values, remaining, multiplier, bits, slots);
      claimSlots(slots, remaining, table);
      remaining = divideValues(values, remaining);
      System.arraycopy(collidingValues, 0, values, 0, remaining);
    }
    return distinctCount;
  }

  private static void hashValues(long[] values, int count, long multiplier, int bits, int[] slots) {
    for (int i = 0; i < count; i++) {
      slots[i] = (int) ((values[i] * multiplier) >>> -bits);
    }
  }

  /** Replaces each slot by the last index that has it. */
  private static void claimSlots(int[] slots, int count, int[] table) {
    for (int i = 0; i < count; i++) {
      table[slots[i] & (table.length - 1)] = i;
    }
    for (int i = 0; i < count; i++) {
      slots[i] = table[slots[i] & (table.length - 1)];
    }
  }

  /** Appends to the distinct values, and returns the number of colliding ones. */
  private int divideValues(long[] values, int count) {
    int[] owners = slots;
    long[] distinct = distinctValues;
    long[] colliding = collidingValues;
    int distinctEnd = distinctCount;
    int collidingEnd = 0;
    for (int i = 0; i < count; i++) {
      long difference = values[owners[i]] ^ values[i];
      colliding[collidingEnd] = values[i];
      collidingEnd += (int) ((difference | -difference) >>> 63);
    }
    for (int i = 0; i < count; i++) {
      distinct[distinctEnd] = values[i];
      distinctEnd += ((owners[i] ^ i) - 1) >>> 31;
    }
    distinctCount = distinctEnd;
    return collidingEnd;
  }
}
