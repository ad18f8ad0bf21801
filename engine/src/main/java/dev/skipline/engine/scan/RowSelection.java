package dev.skipline.engine.scan;

import static dev.skipline.storage.encoding.ColumnChunk.PAGE_ROWS;
import static dev.skipline.storage.encoding.ColumnChunk.PAGE_WORDS;

import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.storage.encoding.BitmapKernels;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.DeletedRows;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A reusable set of one chunk's rows: a page mask and a row bitmap, as in {@link ColumnChunk}. */
final class RowSelection {
  private final long[] bitmap = new long[ColumnChunk.MAX_ROWS / Long.SIZE];

  private long pages;
  private @Nullable RowSelection scratch;

  /** Returns a selection that the code now working on this one may overwrite. */
  RowSelection getScratch() {
    if (scratch == null) {
      scratch = new RowSelection();
    }
    return scratch;
  }

  long[] getBitmap() {
    return bitmap;
  }

  long getPages() {
    return pages;
  }

  boolean isEmpty() {
    return pages == 0;
  }

  boolean containsRow(int row) {
    return (pages >>> (row / PAGE_ROWS) & bitmap[row / Long.SIZE] >>> row & 1) != 0;
  }

  /** Selects every row of {@code selectedPages} in a chunk of {@code rowCount} rows. */
  void selectPages(long selectedPages, int rowCount) {
    pages = selectedPages;
    int end = getEndWord();
    Arrays.fill(bitmap, getFirstWord(), end, -1L);
    if (end * Long.SIZE > rowCount) {
      Arrays.fill(bitmap, rowCount / Long.SIZE, end, 0);
      bitmap[rowCount / Long.SIZE] = (1L << rowCount) - 1;
    }
  }

  void copyFrom(RowSelection source) {
    copyPages(source, -1L);
  }

  /** Selects the rows that {@code source} has in {@code copiedPages}. */
  void copyPages(RowSelection source, long copiedPages) {
    pages = source.pages & copiedPages;
    System.arraycopy(
        source.bitmap, getFirstWord(), bitmap, getFirstWord(), getEndWord() - getFirstWord());
  }

  void retainPages(long retainedPages) {
    pages &= retainedPages;
  }

  /** Keeps the rows whose bit, by row number modulo 64, is set in {@code pattern}. */
  void retainPattern(long pattern) {
    for (int word = getFirstWord(), end = getEndWord(); word < end; word++) {
      bitmap[word] &= pattern;
    }
    dropEmptyPages();
  }

  void removeAll(RowSelection removed) {
    for (long rest = pages & removed.pages; rest != 0; rest &= rest - 1) {
      int firstWord = Long.numberOfTrailingZeros(rest) * PAGE_WORDS;
      for (int word = firstWord; word < firstWord + PAGE_WORDS; word++) {
        bitmap[word] &= ~removed.bitmap[word];
      }
    }
    dropEmptyPages();
  }

  /** Keeps the rows for which {@code predicate} returns TRUE. */
  void retainRows(BlockSplitter splitter, Function<RowBlock, Vector> predicate) {
    forEachBlock(splitter, block -> removeMismatches(block, (LongVector) predicate.apply(block)));
    dropEmptyPages();
  }

  /** Keeps the rows that {@code test} flags, in an array with 64 elements of slack. */
  void retainFlaggedRows(BlockSplitter splitter, Function<RowBlock, boolean[]> test) {
    forEachBlock(splitter, block -> removeUnflagged(block, test.apply(block)));
    dropEmptyPages();
  }

  private void removeUnflagged(RowBlock block, boolean[] flags) {
    if (!block.coversPages()) {
      int[] rows = block.listRows();
      for (int i = 0; i < rows.length; i++) {
        bitmap[rows[i] / Long.SIZE] &= ~(flags[i] ? 0 : 1L << rows[i]);
      }
      return;
    }
    int index = 0;
    for (long rest = block.getPages(); rest != 0; rest &= rest - 1) {
      int firstWord = Long.numberOfTrailingZeros(rest) * PAGE_WORDS;
      for (int word = firstWord; word < firstWord + PAGE_WORDS; word++) {
        long selected = bitmap[word];
        bitmap[word] = Long.expand(DenseKernels.packFlags(flags, index), selected);
        index += Long.bitCount(selected);
      }
    }
  }

  private void removeMismatches(RowBlock block, LongVector matches) {
    long[] values = matches.values();
    if (!block.coversPages()) {
      int[] rows = block.listRows();
      for (int i = 0; i < rows.length; i++) {
        bitmap[rows[i] / Long.SIZE] &= ~(values[i] == 0 || matches.isNull(i) ? 1L << rows[i] : 0);
      }
      return;
    }
    int index = 0;
    for (long rest = block.getPages(); rest != 0; rest &= rest - 1) {
      int firstWord = Long.numberOfTrailingZeros(rest) * PAGE_WORDS;
      for (int word = firstWord; word < firstWord + PAGE_WORDS; word++) {
        int count = Long.bitCount(bitmap[word]);
        bitmap[word] =
            Long.expand(
                DenseKernels.packBooleans(values, matches.nulls(), index, count), bitmap[word]);
        index += count;
      }
    }
  }

  int countRows() {
    return BitmapKernels.countRows(bitmap, pages);
  }

  /** Visits the rows in ascending order. A block is valid only until {@code visitor} returns. */
  void forEachBlock(BlockSplitter splitter, Consumer<RowBlock> visitor) {
    long rest = pages;
    int rowCount = countRows();
    if (rest != 0 && rowCount <= RowBlock.MAX_ROWS) {
      splitter.forEachPiece(new RowBlock(bitmap, rest, rowCount), visitor);
      return;
    }
    while (rest != 0) {
      long blockPages = rest;
      int count = 0;
      for (; rest != 0 && count <= RowBlock.MAX_ROWS - PAGE_ROWS; rest &= rest - 1) {
        count += countPageRows(Long.numberOfTrailingZeros(rest));
      }
      splitter.forEachPiece(new RowBlock(bitmap, blockPages & ~rest, count), visitor);
    }
  }

  /** Returns the first row. The selection must not be empty. */
  int findFirstRow() {
    int word = getFirstWord();
    while (bitmap[word] == 0) {
      word++;
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(bitmap[word]);
  }

  void removeDeletedRows(@Nullable DeletedRows deletedRows, int chunk) {
    if (deletedRows != null) {
      deletedRows.forEachRow(chunk, row -> bitmap[row / Long.SIZE] &= ~(1L << row));
      dropEmptyPages();
    }
  }

  void removeRowsBefore(int row) {
    if (row == 0) {
      return;
    }
    int page = row / PAGE_ROWS;
    pages &= -1L << page;
    Arrays.fill(bitmap, page * PAGE_WORDS, row / Long.SIZE, 0);
    bitmap[row / Long.SIZE] &= -1L << row;
    dropEmptyPages();
  }

  /**
   * Removes and returns leading rows, at most {@code maxRows}. The block may be empty, and is valid
   * until the selection next changes.
   */
  RowBlock takeBlock(BlockSplitter splitter, int maxRows) {
    long blockPages = 0;
    int count = 0;
    for (long rest = pages; rest != 0; rest &= rest - 1) {
      int pageRows = countPageRows(Long.numberOfTrailingZeros(rest));
      if (blockPages != 0 && count + pageRows > Math.min(maxRows, RowBlock.MAX_ROWS)) {
        break;
      }
      count += pageRows;
      blockPages |= Long.lowestOneBit(rest);
    }
    RowBlock block = new RowBlock(bitmap, blockPages, count);
    int takenCount = Math.min(maxRows, splitter.countLeadingRows(block));
    if (takenCount == count) {
      pages &= ~blockPages;
      return block;
    }
    int[] rows = block.listRows();
    removeRowsBefore(rows[takenCount]);
    return RowBlock.ofRows(Arrays.copyOf(rows, takenCount));
  }

  private int countPageRows(int page) {
    return BitmapKernels.countBits(bitmap, page * PAGE_WORDS, (page + 1) * PAGE_WORDS);
  }

  private void dropEmptyPages() {
    pages = BitmapKernels.findOccupiedPages(bitmap, pages);
  }

  private int getFirstWord() {
    return Long.numberOfTrailingZeros(pages) % Long.SIZE * PAGE_WORDS;
  }

  private int getEndWord() {
    return (Long.SIZE - Long.numberOfLeadingZeros(pages)) * PAGE_WORDS;
  }
}
