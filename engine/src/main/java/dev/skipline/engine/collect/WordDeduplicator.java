package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes duplicate {@link WordCodec} rows in rounds, as {@link LongDeduplicator} does: every row
 * writes its offset to its slot, and then compares itself with the row that the slot has kept.
 */
final class WordDeduplicator {
  /** Receives distinct rows, in an array that the next call reuses. */
  interface RowConsumer {
    void acceptRow(long[] words, int offset);
  }

  /** So many words and their table stay in the L2 cache. */
  private static final int BATCH_WORDS = 1 << 14;

  private static final int MAX_BATCH_WORDS = 4 * BATCH_WORDS;

  /** A round of more rows checks for a cancellation. */
  private static final int MAX_UNCHECKED_ROWS = 1024;

  private final MemoryReservation memory;
  private final RepeatSampler sampler = new RepeatSampler();
  private int[] table = {};
  private int[] pendingOffsets = {};
  private int[] owners = {};
  private int[] distinctOffsets = {};
  private long[] batch = {};
  private long[] copy = {};

  WordDeduplicator(MemoryReservation memory) {
    this.memory = memory;
  }

  /** Moves the distinct rows of {@code words[0..wordCount)} to its start, and returns their end. */
  int removeDuplicates(long[] words, int wordCount, int width) {
    copy = memory.growArray(copy, wordCount);
    int end = copyDistinct(words, 0, wordCount, width, copy, 0);
    if (end < wordCount) {
      System.arraycopy(copy, 0, words, 0, end);
    }
    return end;
  }

  /**
   * Copies the distinct rows of {@code words[from..to)} to another array, and returns their end.
   */
  int copyDistinct(long[] words, int from, int to, int width, long[] target, int targetOffset) {
    int count = findDistinct(words, from, to, width);
    for (int i = 0; i < count; i++) {
      copyRow(words, distinctOffsets[i], target, targetOffset + i * width, width);
    }
    return targetOffset + count * width;
  }

  /** Like {@link #removeDuplicates}, but may keep them if similar buffers had few. */
  int shrinkBuffer(long[] words, int wordCount, int width) {
    return sampler.shouldSearch(wordCount)
        ? sampler.recordSearch(wordCount, removeDuplicates(words, wordCount, width))
        : wordCount;
  }

  static void copyRow(long[] source, int sourceOffset, long[] target, int targetOffset, int width) {
    target[targetOffset] = source[sourceOffset];
    target[targetOffset + width - 1] = source[sourceOffset + width - 1];
    for (int word = 1; word < width - 1; word++) {
      target[targetOffset + word] = source[sourceOffset + word];
    }
  }

  /**
   * Returns the number of distinct rows in the partitions {@code [first, end)} of {@code runs},
   * which have about {@code wordCount} words there and none in earlier partitions.
   */
  long mergeRuns(
      List<WordSection> runs, int first, int end, long wordCount, @Nullable RowConsumer consumer) {
    int width = WordCodec.getWidth(runs.getFirst().format());
    int step = Math.clamp((long) BATCH_WORDS * (end - first) / (wordCount + 1), 1, end - first);
    int[] cursors = new int[runs.size()];
    long rowCount = 0;
    for (int partition = first; partition < end; partition += step) {
      Cancellation.checkCurrent();
      int size = 0;
      for (int run = 0; run < cursors.length; run++) {
        int from = cursors[run];
        int to = runs.get(run).findPartition(Math.min(end, partition + step), from, width);
        batch = memory.growArray(batch, (long) size + to - from);
        runs.get(run).copyWords(from, to, batch, size);
        size += to - from;
        cursors[run] = to;
      }
      rowCount +=
          size <= MAX_BATCH_WORDS
              ? passDistinct(batch, 0, size, width, consumer)
              : splitBatch(size, width, consumer);
    }
    return rowCount;
  }

  /** Partitions a batch that exceeds the CPU cache by the next bits of the hash. */
  private long splitBatch(int wordCount, int width, @Nullable RowConsumer consumer) {
    int bits = Math.min(10, Integer.SIZE - Integer.numberOfLeadingZeros(wordCount / BATCH_WORDS));
    int[] ends = new int[1 << bits];
    copy = memory.growArray(copy, wordCount);
    long[] source = batch;
    long[] target = copy;
    for (int offset = 0; offset < wordCount; offset += width) {
      ends[(int) ((source[offset] << WordSection.PARTITION_BITS) >>> -bits)] += width;
    }
    Vectors.convertCountsToOffsets(ends);
    for (int offset = 0; offset < wordCount; offset += width) {
      int part = (int) ((source[offset] << WordSection.PARTITION_BITS) >>> -bits);
      copyRow(source, offset, target, ends[part], width);
      ends[part] += width;
    }
    long rowCount = 0;
    for (int part = 0; part < ends.length; part++) {
      rowCount += passDistinct(target, part == 0 ? 0 : ends[part - 1], ends[part], width, consumer);
    }
    return rowCount;
  }

  /** Returns the number of distinct rows in {@code words[from..to)}. */
  int passDistinct(long[] words, int from, int to, int width, @Nullable RowConsumer consumer) {
    int count = findDistinct(words, from, to, width);
    for (int i = 0; consumer != null && i < count; i++) {
      consumer.acceptRow(words, distinctOffsets[i]);
    }
    return count;
  }

  /** Fills {@link #distinctOffsets}, and returns their number. */
  private int findDistinct(long[] words, int from, int to, int width) {
    int remaining = (to - from) / width;
    pendingOffsets = memory.growArray(pendingOffsets, remaining);
    owners = memory.growArray(owners, remaining);
    distinctOffsets = memory.growArray(distinctOffsets, remaining + 1L);
    int[] pending = pendingOffsets;
    for (int i = 0; i < remaining; i++) {
      pending[i] = from + i * width;
    }
    int distinctCount = 0;
    for (long multiplier = 0xD6E8FEB86659FD93L; remaining > 0; multiplier *= 0xC4CEB9FE1A85EC53L) {
      if (remaining > MAX_UNCHECKED_ROWS) {
        Cancellation.checkCurrent();
      }
      int bits = Math.min(22, Integer.SIZE + 1 - Integer.numberOfLeadingZeros(remaining));
      // Every slot that is read has been written in this round, so the table is never cleared.
      table = memory.growArray(table, 1L << bits);
      claimSlots(words, remaining, multiplier, bits);
      int otherCount = separateOwners(remaining, distinctCount);
      distinctCount += remaining - otherCount;
      remaining = retainDifferent(words, otherCount, width);
    }
    return distinctCount;
  }

  /** Writes each pending row to the table, and its slot to {@link #owners}. */
  private void claimSlots(long[] words, int count, long multiplier, int bits) {
    int[] pending = pendingOffsets;
    int[] slots = owners;
    int[] offsetsBySlot = table;
    for (int i = 0; i < count; i++) {
      int slot = (int) ((words[pending[i]] * multiplier) >>> -bits);
      slots[i] = slot;
      offsetsBySlot[slot & (offsetsBySlot.length - 1)] = pending[i];
    }
  }

  /**
   * Appends the rows that own their slot to the distinct ones. Leaves the others pending, with
   * their slots' {@link #owners}, and returns their number.
   */
  private int separateOwners(int count, int distinctCount) {
    int[] pending = pendingOffsets;
    int[] slots = owners;
    int[] offsetsBySlot = table;
    int[] distinct = distinctOffsets;
    int otherCount = 0;
    for (int i = 0; i < count; i++) {
      int offset = pending[i];
      int owner = offsetsBySlot[slots[i] & (offsetsBySlot.length - 1)];
      distinct[distinctCount + i - otherCount] = offset;
      pending[otherCount] = offset;
      slots[otherCount] = owner;
      otherCount += -(offset ^ owner) >>> 31;
    }
    return otherCount;
  }

  /** Keeps the pending rows that differ from their owners, and returns their number. */
  private int retainDifferent(long[] words, int count, int width) {
    int[] pending = pendingOffsets;
    int end = 0;
    for (int i = 0; i < count; i++) {
      int offset = pending[i];
      int owner = owners[i];
      long difference =
          (words[offset] ^ words[owner]) | (words[offset + width - 1] ^ words[owner + width - 1]);
      if (width > 2 && difference == 0) {
        difference =
            Arrays.equals(words, offset, offset + width, words, owner, owner + width) ? 0 : 1;
      }
      pending[end] = offset;
      end += (int) ((difference | -difference) >>> 63);
    }
    return end;
  }
}
