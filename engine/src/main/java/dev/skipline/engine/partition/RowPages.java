package dev.skipline.engine.partition;

import static dev.skipline.engine.partition.PackedRows.PARTITION_COUNT;
import static dev.skipline.engine.partition.PackedRows.selectPartition;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows of a fixed number of words, in a list of pages for each partition. The strings of a column
 * follow each other in one array per partition.
 */
final class RowPages {
  /** The open pages of all partitions fit the L2 cache. */
  private static final int PAGE_WORDS = 256;

  /** The first page is smaller, since some partitions never get many rows. */
  private static final int FIRST_PAGE_WORDS = 32;

  private static final int PAGE_OVERHEAD_BYTES = 24;

  private final int width;
  private final MemoryReservation memory;
  private final List<List<long[]>> pages = new ArrayList<>(PARTITION_COUNT);
  private final long[][] openPages = new long[PARTITION_COUNT][];

  /** The number of used words of each open page. */
  private final int[] cursors = new int[PARTITION_COUNT];

  private final long[] pageWordCounts = new long[PARTITION_COUNT];
  private final byte[][][] textBytes;
  private final int[][] textLengths;

  RowPages(int width, int textColumnCount, MemoryReservation memory) {
    this.width = width;
    this.memory = memory;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      pages.add(new ArrayList<>());
    }
    Arrays.fill(openPages, LongArrays.EMPTY_ARRAY);
    memory.addBytes(PARTITION_COUNT * (48 + 32L * textColumnCount));
    textBytes = new byte[textColumnCount][PARTITION_COUNT][];
    textLengths = new int[textColumnCount][PARTITION_COUNT];
    for (byte[][] column : textBytes) {
      Arrays.fill(column, ByteArrays.EMPTY_ARRAY);
    }
  }

  /** Adds the first {@code count} rows of {@code words}, whose hashes start at {@code from}. */
  void addRows(long[][] words, long[] hashes, int from, int count) {
    switch (width) {
      case 1 -> addNarrowRows(words[0], hashes, from, count);
      case 2 -> addTwoWordRows(words[0], words[1], hashes, from, count);
      default -> addWideRows(words, hashes, from, count);
    }
  }

  private void addNarrowRows(long[] words, long[] hashes, int from, int count) {
    for (int i = 0; i < count; i++) {
      int partition = selectPartition(hashes[from + i]);
      int cursor = allocateRow(partition, 1);
      openPages[partition][cursor] = words[i];
    }
  }

  private void addTwoWordRows(long[] first, long[] second, long[] hashes, int from, int count) {
    for (int i = 0; i < count; i++) {
      int partition = selectPartition(hashes[from + i]);
      int cursor = allocateRow(partition, 2);
      long[] page = openPages[partition];
      page[cursor] = first[i];
      page[cursor + 1] = second[i];
    }
  }

  private void addWideRows(long[][] words, long[] hashes, int from, int count) {
    for (int i = 0; i < count; i++) {
      int partition = selectPartition(hashes[from + i]);
      int cursor = allocateRow(partition, width);
      long[] page = openPages[partition];
      for (int word = 0; word < width; word++) {
        page[cursor + word] = words[word][i];
      }
    }
  }

  /** Returns the index of a new row in the open page. */
  private int allocateRow(int partition, int wordCount) {
    int cursor = cursors[partition];
    if (cursor == openPages[partition].length) {
      addPage(partition);
      cursor = 0;
    }
    cursors[partition] = cursor + wordCount;
    return cursor;
  }

  private void addPage(int partition) {
    int maxWordCount = pageWordCounts[partition] == 0 ? FIRST_PAGE_WORDS : PAGE_WORDS;
    int wordCount = Math.max(1, maxWordCount / width) * width;
    memory.addBytes(PAGE_OVERHEAD_BYTES + (long) Long.BYTES * wordCount);
    openPages[partition] = new long[wordCount];
    pages.get(partition).add(openPages[partition]);
    pageWordCounts[partition] += wordCount;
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
    return (pageWordCounts[partition] - openPages[partition].length + cursors[partition]) / width;
  }

  /** Returns the strings of one column. Added rows never change the bytes of earlier ones. */
  byte[] getTextBytes(int column, int partition) {
    return textBytes[column][partition];
  }

  /** Reads the rows of one partition in order. */
  final class Cursor {
    private final List<long[]> partitionPages;
    private long remainingRows;
    private int pageIndex;
    private int offset;

    Cursor(int partition) {
      partitionPages = pages.get(partition);
      remainingRows = countRows(partition);
    }

    /** Copies up to {@code maxCount} rows to {@code words}, and returns their number. */
    int readRows(long[][] words, int maxCount) {
      int rowCount = (int) Math.min(maxCount, remainingRows);
      for (int row = 0, count; row < rowCount; row += count) {
        long[] page = partitionPages.get(pageIndex);
        count = Math.min(rowCount - row, (page.length - offset) / width);
        if (width == 1) {
          System.arraycopy(page, offset, words[0], row, count);
        } else {
          for (int word = 0; word < width; word++) {
            copyWords(page, offset + word, width, words[word], row, count);
          }
        }
        offset += count * width;
        if (offset == page.length) {
          pageIndex++;
          offset = 0;
        }
      }
      remainingRows -= rowCount;
      return rowCount;
    }
  }

  private static void copyWords(
      long[] page, int offset, int stride, long[] target, int targetIndex, int count) {
    for (int i = 0; i < count; i++) {
      target[targetIndex + i] = page[offset + i * stride];
    }
  }

  void releasePartition(int partition) {
    long byteCount =
        Long.BYTES * pageWordCounts[partition]
            + (long) PAGE_OVERHEAD_BYTES * pages.get(partition).size();
    for (int column = 0; column < textBytes.length; column++) {
      byteCount += textBytes[column][partition].length;
      textBytes[column][partition] = ByteArrays.EMPTY_ARRAY;
      textLengths[column][partition] = 0;
    }
    pages.get(partition).clear();
    openPages[partition] = LongArrays.EMPTY_ARRAY;
    cursors[partition] = 0;
    pageWordCounts[partition] = 0;
    memory.addBytes(-byteCount);
  }
}
