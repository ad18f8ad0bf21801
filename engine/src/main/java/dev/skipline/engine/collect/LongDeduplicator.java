package dev.skipline.engine.collect;

import static dev.skipline.storage.encoding.Species.HAS_COMPRESS;
import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Removes duplicate longs without probing. In each round, every value is written to its hash slot,
 * and then reads the slot back. The values that the table kept are distinct, and the few that find
 * another value go to the next round. No branch depends on the data.
 */
final class LongDeduplicator {
  private static final int MIN_TABLE_BITS = 4;
  private static final int MAX_TABLE_BITS = 22;

  /** Up to so many values are compared with each other. */
  private static final int MAX_COMPARED_VALUES = 8;

  /** Marks slot 0, to which the value 0 hashes, as empty. It hashes to another slot itself. */
  private static final long EMPTY_FIRST_SLOT = Long.MIN_VALUE;

  /** So many values and their table stay in the L2 cache. */
  private static final int PIECE_VALUES = 1 << 13;

  private static final int MAX_UNSPLIT_VALUES = 5 * PIECE_VALUES;

  private final MemoryReservation memory;
  private final RepeatSampler sampler = new RepeatSampler();

  /** All zeros between rounds. */
  private long[] table = {};

  private int[] slots = {};
  private long[] distinctValues = {};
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
    Cancellation.checkCurrent();
    int count = 0;
    for (LongRun run : runs) {
      int addedCount = run.countValues(partition);
      if (addedCount > 0) {
        partitionValues = memory.growArray(partitionValues, (long) count + addedCount);
        run.readPartition(partitionValues, count);
        count += addedCount;
      }
    }
    distinctCount = 0;
    return count <= MAX_UNSPLIT_VALUES
        ? findDistinct(partitionValues, count)
        : splitPartition(count);
  }

  /** Divides a partition that exceeds the CPU cache by the next bits of its hash. */
  private int splitPartition(int count) {
    int bits = Math.min(10, Integer.SIZE - Integer.numberOfLeadingZeros(count / PIECE_VALUES));
    int[] ends = new int[1 << bits];
    distinctValues = memory.growArray(distinctValues, (long) count + LONG_LANES);
    long[] source = partitionValues;
    long[] pieces = distinctValues;
    for (int i = 0; i < count; i++) {
      ends[LongRun.selectPiece(source[i], bits)]++;
    }
    Vectors.convertCountsToOffsets(ends);
    // The distinct values overwrite the pieces that are done, with up to one vector of slack.
    for (int i = 0; i < count; i++) {
      pieces[LONG_LANES + ends[LongRun.selectPiece(source[i], bits)]++] = source[i];
    }
    for (int piece = 0, start = 0; piece < ends.length; start = ends[piece++]) {
      System.arraycopy(pieces, LONG_LANES + start, source, 0, ends[piece] - start);
      findDistinct(source, ends[piece] - start);
    }
    return distinctCount;
  }

  /** Returns an array that starts with the result of {@link #mergePartition}. */
  long[] getDistinctValues() {
    return distinctValues;
  }

  /**
   * Moves the distinct values of {@code values[0..count)} to its start, and returns their number.
   */
  int removeDuplicates(long[] values, int count) {
    distinctCount = 0;
    int resultCount = findDistinct(values, count);
    System.arraycopy(distinctValues, 0, values, 0, resultCount);
    return resultCount;
  }

  /** Like {@link #removeDuplicates}, but may keep them if similar buffers had few. */
  int shrinkBuffer(long[] values, int count) {
    return sampler.shouldSearch(count)
        ? sampler.recordSearch(count, removeDuplicates(values, count))
        : count;
  }

  /** Appends to {@link #distinctValues}, and returns their number. Overwrites {@code values}. */
  private int findDistinct(long[] values, int count) {
    slots = memory.growArray(slots, count);
    distinctValues = memory.growArray(distinctValues, (long) distinctCount + count + LONG_LANES);
    int remaining = count;
    for (long multiplier = 0xD6E8FEB86659FD93L;
        remaining > MAX_COMPARED_VALUES;
        multiplier *= 0xC4CEB9FE1A85EC53L) {
      int bits =
          Math.clamp(32 - Integer.numberOfLeadingZeros(remaining), MIN_TABLE_BITS, MAX_TABLE_BITS);
      table = memory.growArray(table, 1L << bits);
      hashValues(values, remaining, multiplier, bits, slots);
      table[0] = EMPTY_FIRST_SLOT;
      claimSlots(values, slots, remaining, table);
      remaining = retainColliding(values, slots, remaining, table);
      if (table[0] != EMPTY_FIRST_SLOT) {
        distinctValues[distinctCount++] = table[0];
      }
      table[0] = 0;
      distinctCount = drainTable(table, 1 << bits, distinctValues, distinctCount);
    }
    for (int i = 0; i < remaining; i++) {
      int first = 0;
      while (values[first] != values[i]) {
        first++;
      }
      distinctValues[distinctCount] = values[i];
      distinctCount += first == i ? 1 : 0;
    }
    return distinctCount;
  }

  private static void hashValues(long[] values, int count, long multiplier, int bits, int[] slots) {
    for (int i = 0; i < count; i++) {
      slots[i] = (int) ((values[i] * multiplier) >>> -bits);
    }
  }

  private static void claimSlots(long[] values, int[] slots, int count, long[] table) {
    for (int i = 0; i < count; i++) {
      table[slots[i] & (table.length - 1)] = values[i];
    }
  }

  /** Moves the values whose slot holds another to the start, and returns their number. */
  private static int retainColliding(long[] values, int[] slots, int count, long[] table) {
    int end = 0;
    int i = 0;
    for (; HAS_COMPRESS && i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector lanes = LongVector.fromArray(LONGS, values, i);
      VectorMask<Long> collides =
          lanes.compare(VectorOperators.NE, LongVector.fromArray(LONGS, table, 0, slots, i));
      lanes.compress(collides).intoArray(values, end);
      end += collides.trueCount();
    }
    for (; i < count; i++) {
      long difference = table[slots[i] & (table.length - 1)] ^ values[i];
      values[end] = values[i];
      end += (int) ((difference | -difference) >>> 63);
    }
    return end;
  }

  /**
   * Moves the slots that are not 0 to {@code target} from {@code offset}, and returns their end.
   */
  private static int drainTable(long[] table, int length, long[] target, int offset) {
    int end = offset;
    int i = 0;
    for (; HAS_COMPRESS && i < length; i += LONG_LANES) {
      LongVector lanes = LongVector.fromArray(LONGS, table, i);
      VectorMask<Long> isUsed = lanes.compare(VectorOperators.NE, 0);
      lanes.compress(isUsed).intoArray(target, end);
      end += isUsed.trueCount();
    }
    for (; i < length; i++) {
      target[end] = table[i];
      end += (int) ((table[i] | -table[i]) >>> 63);
    }
    Arrays.fill(table, 0, length, 0);
    return end;
  }
}
