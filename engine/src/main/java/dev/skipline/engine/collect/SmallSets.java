package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;

/**
 * The sets of the groups that have few values, without an object for each. A value is a row of a
 * fixed number of words. Rows are appended with their group, and later sorted by group. That step
 * removes duplicates, and hands the rows of large groups to their owner.
 */
final class SmallSets {
  /** Owns the sets of large groups. */
  interface LargeSets {
    boolean hasSet(int group);

    /** Adds the rows in {@code words[from..to)}. */
    void addRows(int group, long[] words, int from, int to);
  }

  /** A group that is read with so many rows is large. */
  static final int MAX_ROWS = 256;

  /** So is one with this many while more rows arrive. */
  private static final int MAX_GROWING_ROWS = 64;

  /** An early first sort finds out whether the groups are few and large. */
  private static final int FIRST_SORTED_WORDS = 4000;

  /** Sets that are cleared hold one partition at a time, which mostly fits these words. */
  private static final int REUSED_SORTED_WORDS = 100_000;

  /** Up to so many rows are compared with each other. */
  private static final int MAX_COMPARED_ROWS = 8;

  private final int width;
  private final MemoryReservation memory;
  private final WordDeduplicator deduplicator;
  private final LargeSets largeSets;
  private long[] words = {};
  private int[] groups = {};
  private int rowCount;
  private long[] sortedWords = {};
  private int sortRowCount;
  private boolean isSorted = true;

  /** While the rows are sorted, the end in {@link #words} of the first {@link #groupCount}. */
  private int[] ends = {};

  private int groupCount;

  SmallSets(
      int width, MemoryReservation memory, WordDeduplicator deduplicator, LargeSets largeSets) {
    this.width = width;
    this.memory = memory;
    this.deduplicator = deduplicator;
    this.largeSets = largeSets;
    sortRowCount = FIRST_SORTED_WORDS / width;
  }

  /** Adds a row of one word. */
  void addValue(int group, long value) {
    int row = appendRow(group);
    words[row] = value;
  }

  void addRow(int group, long[] source, int offset) {
    int row = appendRow(group);
    WordDeduplicator.copyRow(source, offset, words, row * width, width);
  }

  private int appendRow(int group) {
    if (rowCount == groups.length) {
      freeRow();
    }
    isSorted = false;
    groups[rowCount] = group;
    return rowCount++;
  }

  private void freeRow() {
    if (rowCount >= sortRowCount) {
      sortRows(MAX_GROWING_ROWS);
      sortRowCount = Math.max(sortRowCount, 3 * rowCount);
    }
    if (rowCount > groups.length / 2 || rowCount == groups.length) {
      groups = memory.growArray(groups, rowCount + 1L + groups.length);
      words = memory.growArray(words, (long) groups.length * width);
    }
  }

  /** Makes the next read look for the rows of a group that has just become large. */
  void invalidateOrder() {
    isSorted &= rowCount == 0;
  }

  /** Removes all rows, and keeps the memory. */
  void clearRows() {
    rowCount = 0;
    groupCount = 0;
    sortRowCount = Math.max(sortRowCount, REUSED_SORTED_WORDS / width);
    isSorted = true;
  }

  /** Must precede any read, also of a large set. */
  void prepareRead() {
    if (!isSorted) {
      sortRows(MAX_ROWS);
    }
  }

  long[] getWords() {
    return words;
  }

  /** Returns the index in {@link #getWords} of the distinct rows of {@code group}. */
  int getStart(int group) {
    return group == 0 || groupCount == 0 ? 0 : ends[Math.min(group, groupCount) - 1];
  }

  int countWords(int group) {
    return group < groupCount ? ends[group] - getStart(group) : 0;
  }

  /** Writes the distinct rows of {@code group} as little-endian words. */
  void writeWords(int group, byte[] target, int offset) {
    int start = getStart(group);
    for (int i = 0, wordCount = countWords(group); i < wordCount; i++) {
      LittleEndian.putLong(target, offset + i * Long.BYTES, words[start + i]);
    }
  }

  private void sortRows(int minLargeRows) {
    scatterRows();
    int size = 0;
    for (int group = 0, from = 0; group < groupCount; group++) {
      int to = ends[group];
      if (to - from >= (long) minLargeRows * width || (to > from && largeSets.hasSet(group))) {
        largeSets.addRows(group, sortedWords, from, to);
      } else if (to - from > MAX_COMPARED_ROWS * width) {
        size = deduplicator.copyDistinct(sortedWords, from, to, width, words, size);
      } else {
        size = copyFewRows(from, to, size);
      }
      ends[group] = size;
      from = to;
    }
    rowCount = 0;
    for (int group = 0, offset = 0; group < groupCount; group++) {
      for (; offset < ends[group]; offset += width) {
        groups[rowCount++] = group;
      }
    }
    isSorted = true;
  }

  /** Fills {@link #sortedWords} and their {@link #ends}. */
  private void scatterRows() {
    int[] groupsByRow = groups;
    int maxGroup = -1;
    for (int row = 0; row < rowCount; row++) {
      maxGroup = Math.max(maxGroup, groupsByRow[row]);
    }
    groupCount = maxGroup + 1;
    ends = memory.growArray(ends, groupCount);
    sortedWords = memory.growArray(sortedWords, (long) rowCount * width);
    int[] offsets = ends;
    Arrays.fill(offsets, 0, groupCount, 0);
    for (int row = 0; row < rowCount; row++) {
      offsets[groupsByRow[row]] += width;
    }
    for (int group = 0, offset = 0; group < groupCount; group++) {
      int wordCount = offsets[group];
      offsets[group] = offset;
      offset += wordCount;
    }
    for (int row = 0; row < rowCount; row++) {
      int offset = offsets[groupsByRow[row]];
      offsets[groupsByRow[row]] = offset + width;
      WordDeduplicator.copyRow(words, row * width, sortedWords, offset, width);
    }
  }

  /** Copies the distinct sorted rows {@code [from, to)} to {@code start}, and returns their end. */
  private int copyFewRows(int from, int to, int start) {
    long[] source = sortedWords;
    long[] target = words;
    int end = start;
    for (int offset = from; offset < to; offset += width) {
      int other = start;
      while (other < end
          && (target[other] != source[offset]
              || !Arrays.equals(target, other, other + width, source, offset, offset + width))) {
        other += width;
      }
      if (other == end) {
        WordDeduplicator.copyRow(source, offset, target, end, width);
        end += width;
      }
    }
    return end;
  }
}
