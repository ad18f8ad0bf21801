package dev.skipline.engine.scan;

import dev.skipline.storage.encoding.ColumnChunk;
import org.jspecify.annotations.Nullable;

/**
 * Selected rows of a chunk, few enough for their decoded columns to stay in the L1 cache.
 *
 * @param rows ascending row numbers, or null for the consecutive rows that start at {@code from}
 * @param pages the mask of the pages that hold the rows
 */
record RowBlock(int @Nullable [] rows, int from, int count, long pages) {
  static final int MAX_ROWS = 2 * ColumnChunk.PAGE_ROWS;

  static RowBlock ofRows(int[] rows) {
    long pages = 0;
    for (int row : rows) {
      pages |= 1L << (row / ColumnChunk.PAGE_ROWS);
    }
    return new RowBlock(rows, 0, rows.length, pages);
  }

  int getRow(int index) {
    return rows == null ? from + index : rows[index];
  }

  int getEnd() {
    return from + count;
  }
}
