package dev.skipline.engine.histogram;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.engine.vector.DenseKernels;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of longs, as unordered entries of a value and a count. Additions are appended, and the
 * entries of equal values are combined in bulk: often while that shrinks the histogram, and rarely
 * once it does not.
 */
final class Histogram {
  static final int OBJECT_BYTES = 144;

  private static final int SECTION_OVERHEAD_BYTES = 24;
  private static final int FIRST_COMPACTION_ENTRIES = HistogramSection.MAX_ENTRIES;

  /** What the histograms of one accumulator share. */
  record Workspace(
      MemoryReservation memory,
      ValueCounter counter,
      SectionDecoder decoder,
      CompactionHistory history) {
    Workspace(MemoryReservation memory) {
      this(memory, new ValueCounter(memory), new SectionDecoder(memory), new CompactionHistory());
    }
  }

  private final Workspace workspace;
  private final List<byte[]> sections = new ArrayList<>();
  private long sectionEntryCount;

  /** Bounds of the values in {@link #sections}. */
  private long min = Long.MAX_VALUE;

  private long max = Long.MIN_VALUE;

  private long[] bufferedValues = LongArrays.EMPTY_ARRAY;

  /** Null while every buffered count is 1. */
  private long @Nullable [] bufferedCounts;

  private int bufferedEntryCount;

  /** The entry count after the last compaction. */
  private long compactedEntryCount;

  private long nextCompactionEntryCount = FIRST_COMPACTION_ENTRIES;
  private boolean isRepetitive = true;
  private boolean exceedsCounter;

  Histogram(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Returns an empty histogram that can be added to during {@link #readEntries}. */
  Histogram createBucket() {
    Histogram bucket = new Histogram(workspace);
    bucket.nextCompactionEntryCount = Long.MAX_VALUE;
    return bucket;
  }

  long countEntries() {
    return sectionEntryCount + bufferedEntryCount;
  }

  /** Adds {@code count} occurrences of {@code value}, at least 1. */
  void addValue(long value, long count) {
    if (bufferedEntryCount == bufferedValues.length) {
      reserveBuffer(1);
    }
    if (bufferedCounts != null || count != 1) {
      getBufferedCounts()[bufferedEntryCount] = count;
    }
    bufferedValues[bufferedEntryCount++] = value;
  }

  /** Null {@code counts} are all 1. */
  void addEntries(long[] values, long @Nullable [] counts, int entryCount) {
    int from = 0;
    while (from < entryCount) {
      if (bufferedEntryCount == bufferedValues.length) {
        reserveBuffer(entryCount - from);
      }
      int length = Math.min(entryCount - from, bufferedValues.length - bufferedEntryCount);
      System.arraycopy(values, from, bufferedValues, bufferedEntryCount, length);
      if (counts != null) {
        System.arraycopy(counts, from, getBufferedCounts(), bufferedEntryCount, length);
      } else if (bufferedCounts != null) {
        Arrays.fill(bufferedCounts, bufferedEntryCount, bufferedEntryCount + length, 1);
      }
      bufferedEntryCount += length;
      from += length;
    }
  }

  private long[] getBufferedCounts() {
    if (bufferedCounts == null) {
      bufferedCounts = workspace.memory.growArray(LongArrays.EMPTY_ARRAY, bufferedValues.length);
      Arrays.fill(bufferedCounts, 0, bufferedEntryCount, 1);
    }
    return bufferedCounts;
  }

  /** Grows or empties the full buffer, which is about to receive {@code entryCount} entries. */
  private void reserveBuffer(int entryCount) {
    if (bufferedValues.length < HistogramSection.MAX_ENTRIES) {
      // A power of two, so that growth reaches the limit exactly.
      int length =
          Integer.highestOneBit(
              2
                      * Math.clamp(
                          Math.max((long) bufferedEntryCount + entryCount, 4L * bufferedEntryCount),
                          4,
                          HistogramSection.MAX_ENTRIES)
                  - 1);
      bufferedValues = workspace.memory.growArray(bufferedValues, length);
      if (bufferedCounts != null) {
        bufferedCounts = workspace.memory.growArray(bufferedCounts, length);
      }
    } else if (countEntries() < nextCompactionEntryCount || !tryCompact()) {
      flushBuffer();
    }
  }

  private void flushBuffer() {
    if (bufferedEntryCount > 0) {
      extendBoundsToBuffer();
      appendSection(bufferedValues, bufferedCounts, bufferedEntryCount);
      bufferedEntryCount = 0;
    }
  }

  private void extendBoundsToBuffer() {
    if (bufferedEntryCount > 0) {
      min = Math.min(min, DenseKernels.findGreatest(bufferedValues, bufferedEntryCount, -1));
      max = Math.max(max, DenseKernels.findGreatest(bufferedValues, bufferedEntryCount, 0));
    }
  }

  private void appendSection(long[] values, long @Nullable [] counts, int entryCount) {
    retainSection(HistogramSection.encodeEntries(values, counts, entryCount));
  }

  private void retainSection(byte[] section) {
    workspace.memory.addBytes(section.length + SECTION_OVERHEAD_BYTES);
    sections.add(section);
    sectionEntryCount += HistogramSection.readEntryCount(section, 0);
  }

  /** Adds a copy of the {@link HistogramSection} at {@code offset} without decoding it. */
  void addSection(byte[] bytes, int offset) {
    byte[] section = HistogramSection.copySection(bytes, offset);
    min = Math.min(min, HistogramSection.readMin(section, 0));
    max = Math.max(max, HistogramSection.readUpperBound(section, 0));
    retainSection(section);
    if (countEntries() >= nextCompactionEntryCount) {
      tryCompact();
    }
  }

  /** Makes the values of the entries distinct, or returns false if there are too many for that. */
  boolean tryCompact() {
    long entryCount = countEntries();
    if (entryCount == compactedEntryCount || exceedsCounter) {
      return !exceedsCounter;
    }
    ValueCounter counter = workspace.counter;
    extendBoundsToBuffer();
    counter.resetTable(entryCount, max - min);
    readEntries(counter::addEntries);
    exceedsCounter = counter.hasOverflowed();
    if (exceedsCounter) {
      return false;
    }
    clearEntries();
    counter.readEntries(this::appendSection);
    workspace.history.addCompaction(entryCount, sectionEntryCount);
    long removedCount = entryCount - sectionEntryCount;
    isRepetitive = 2 * removedCount > entryCount - compactedEntryCount;
    compactedEntryCount = sectionEntryCount;
    // Few repeats estimate the number of possible values, as in the birthday problem.
    nextCompactionEntryCount =
        isRepetitive
            ? 6 * sectionEntryCount
            : Math.max(16 * sectionEntryCount, entryCount * entryCount / (removedCount + 1));
    return true;
  }

  private void clearEntries() {
    for (byte[] section : sections) {
      workspace.memory.addBytes(-section.length - SECTION_OVERHEAD_BYTES);
    }
    sections.clear();
    sectionEntryCount = 0;
    bufferedEntryCount = 0;
  }

  /** The consumer must not read or compact a histogram of the same workspace. */
  void readEntries(EntryConsumer consumer) {
    for (byte[] section : sections) {
      Cancellation.checkCurrent();
      workspace.decoder.decodeSection(section, 0, consumer);
    }
    consumer.acceptEntries(bufferedValues, bufferedCounts, bufferedEntryCount);
  }

  /**
   * Returns all entries as padded {@link HistogramSection}s, compacted unless that gains little.
   */
  List<byte[]> serializeEntries() {
    if (isRepetitive && workspace.history.expectsGain(countEntries())) {
      tryCompact();
    }
    flushBuffer();
    return sections;
  }

  /** Returns the memory of the entries to the reservation. The histogram must not be used again. */
  void releaseMemory() {
    clearEntries();
    workspace.memory.addBytes(
        -(long) Long.BYTES
            * (bufferedValues.length + (bufferedCounts == null ? 0 : bufferedCounts.length)));
  }
}
