package dev.skipline.engine.partition;

import static dev.skipline.engine.partition.PackedRows.PARTITION_COUNT;
import static dev.skipline.engine.partition.PackedRows.selectPartition;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows of a fixed number of words, in a list of pages for each partition. The strings of a column
 * follow each other in one array per partition.
 */
final class RowPages {
  /** The open pages of all partitions stay in the L2 cache. */
  static final int MAX_PAGE_WORDS = 128;

  private static final int PAGE_OVERHEAD_BYTES = 24;

  private final int width;
  private final int pageWords;
  private final MemoryReservation memory;
  private final List<List<long[]>> fullPages = new ArrayList<>(PARTITION_COUNT);

  /** One page for each partition, which is copied when it is full. */
  private final long[] openPages;

  /** The number of used words of each open page. */
  private final int[] cursors = new int[PARTITION_COUNT];

  private final byte[][][] textBytes;
  private final int[][] textLengths;

  RowPages(int width, int textColumnCount, MemoryReservation memory) {
    this.width = width;
    this.memory = memory;
    pageWords = Math.max(1, MAX_PAGE_WORDS / width) * width;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      fullPages.add(new ArrayList<>());
    }
    memory.addBytes(PARTITION_COUNT * (32 + 32L * textColumnCount + (long) Long.BYTES * pageWords));
    openPages = new long[PARTITION_COUNT * pageWords];
    textBytes = new byte[textColumnCount][PARTITION_COUNT][];
    textLengths = new int[textColumnCount][PARTITION_COUNT];
    for (byte[][] column : textBytes) {
      Arrays.fill(column, ByteArrays.EMPTY_ARRAY);
    }
  }

  /** Adds the first {@code count} rows of {@code words}, whose hashes start at {@code from}. */
  void addRows(long[][] words, long[] hashes, int from, int count) {
    // The loops stop at a full page, so that they contain no call.
    for (int row = 0; row < count; ) {
      row =
          switch (width) {
            case 1 -> addNarrowRows(words[0], hashes, from, row, count);
            case 2 -> addTwoWordRows(words[0], words[1], hashes, from, row, count);
            default -> addWideRows(words, hashes, from, row, count);
          };
      int partition = selectPartition(hashes[from + row - 1]);
      if (cursors[partition] == pageWords) {
        memory.addBytes(getPageBytes());
        int start = partition * pageWords;
        fullPages.get(partition).add(Arrays.copyOfRange(openPages, start, start + pageWords));
        cursors[partition] = 0;
      }
    }
  }

  private long getPageBytes() {
    return PAGE_OVERHEAD_BYTES + (long) Long.BYTES * pageWords;
  }

  /** Adds rows from {@code firstRow} on until one fills its page, and returns the next row. */
  private int addNarrowRows(long[] words, long[] hashes, int from, int firstRow, int endRow) {
    long[] pages = openPages;
    int[] usedWords = cursors;
    for (int row = firstRow; row < endRow; row++) {
      int partition = selectPartition(hashes[from + row]);
      int cursor = usedWords[partition];
      pages[partition * MAX_PAGE_WORDS + cursor] = words[row];
      usedWords[partition] = cursor + 1;
      if (cursor + 1 == MAX_PAGE_WORDS) {
        return row + 1;
      }
    }
    return endRow;
  }

  private int addTwoWordRows(
      long[] first, long[] second, long[] hashes, int from, int firstRow, int endRow) {
    long[] pages = openPages;
    int[] usedWords = cursors;
    for (int row = firstRow; row < endRow; row++) {
      int partition = selectPartition(hashes[from + row]);
      int cursor = usedWords[partition];
      pages[partition * MAX_PAGE_WORDS + cursor] = first[row];
      pages[partition * MAX_PAGE_WORDS + cursor + 1] = second[row];
      usedWords[partition] = cursor + 2;
      if (cursor + 2 == MAX_PAGE_WORDS) {
        return row + 1;
      }
    }
    return endRow;
  }

  private int addWideRows(long[][] words, long[] hashes, int from, int firstRow, int endRow) {
    for (int row = firstRow; row < endRow; row++) {
      int partition = selectPartition(hashes[from + row]);
      int index = partition * pageWords + cursors[partition];
      for (int word = 0; word < width; word++) {
        openPages[index + word] = words[word][row];
      }
      cursors[partition] += width;
      if (cursors[partition] == pageWords) {
        return row + 1;
      }
    }
    return endRow;
  }

  /** Adds the strings of {@code count} rows from {@code from} on, of which a NULL has none. */
  void addTexts(int column, TextVector text, long[] hashes, int from, int count) {
    byte[][] targets = textBytes[column];
    int[] lengths = textLengths[column];
    for (int row = from; row < from + count; row++) {
      int partition = selectPartition(hashes[row]);
      int length = text.isNull(row) ? 0 : text.getLength(row);
      int offset = lengths[partition];
      if (length > targets[partition].length - offset) {
        targets[partition] = memory.growArray(targets[partition], (long) offset + length);
      }
      Vectors.copyText(text.bytes(), text.starts()[row], targets[partition], offset, length);
      lengths[partition] = offset + length;
    }
  }

  long countRows(int partition) {
    return ((long) fullPages.get(partition).size() * pageWords + cursors[partition]) / width;
  }

  /** Returns the strings of one column. Added rows never change the bytes of earlier ones. */
  byte[] getTextBytes(int column, int partition) {
    return textBytes[column][partition];
  }

  /** Reads the rows of one partition in order. */
  final class Cursor {
    private final int partition;
    private final List<long[]> pages;
    private int pageIndex;

    /** Keeps the compiler from removing the loads of {@link #prefetchPages}. */
    long prefetchedBits;

    Cursor(int partition) {
      this.partition = partition;
      pages = fullPages.get(partition);
    }

    /**
     * Copies whole pages, at most {@code maxCount} rows, to {@code words}; returns the row count.
     */
    int readRows(long[][] words, int maxCount) {
      int pageRows = pageWords / width;
      int endPage = Math.min(pages.size(), pageIndex + maxCount / pageRows);
      prefetchPages(endPage);
      int rowCount = 0;
      for (; pageIndex < endPage; pageIndex++, rowCount += pageRows) {
        copyRows(pages.get(pageIndex), 0, words, rowCount, pageRows);
      }
      int openRows = cursors[partition] / width;
      if (pageIndex == pages.size() && rowCount + openRows <= maxCount) {
        copyRows(openPages, partition * pageWords, words, rowCount, openRows);
        pageIndex++;
        rowCount += openRows;
      }
      return rowCount;
    }

    /** Touches the start of each page, so that their cache and TLB misses overlap. */
    private void prefetchPages(int endPage) {
      for (int index = pageIndex; index < endPage; index++) {
        prefetchedBits |= pages.get(index)[0];
      }
    }
  }

  private void copyRows(long[] page, int offset, long[][] words, int firstRow, int count) {
    if (width == 1) {
      System.arraycopy(page, offset, words[0], firstRow, count);
      return;
    }
    for (int word = 0; word < width; word++) {
      copyWords(page, offset + word, width, words[word], firstRow, count);
    }
  }

  private static void copyWords(
      long[] page, int offset, int stride, long[] target, int targetIndex, int count) {
    for (int i = 0; i < count; i++) {
      target[targetIndex + i] = page[offset + i * stride];
    }
  }

  void releasePartition(int partition) {
    long byteCount = getPageBytes() * fullPages.get(partition).size();
    for (int column = 0; column < textBytes.length; column++) {
      byteCount += textBytes[column][partition].length;
      textBytes[column][partition] = ByteArrays.EMPTY_ARRAY;
      textLengths[column][partition] = 0;
    }
    fullPages.get(partition).clear();
    cursors[partition] = 0;
    memory.addBytes(-byteCount);
  }
}
