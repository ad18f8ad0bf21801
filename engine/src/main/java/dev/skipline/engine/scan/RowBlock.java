package dev.skipline.engine.scan;

import static dev.skipline.storage.encoding.ColumnChunk.PAGE_ROWS;
import static dev.skipline.storage.encoding.ColumnChunk.PAGE_WORDS;
import static java.util.Objects.requireNonNull;

import dev.skipline.storage.encoding.BitmapKernels;
import dev.skipline.storage.encoding.ChunkRows;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Selected rows of a chunk, usually few enough for their decoded columns to stay in the cache. */
final class RowBlock {
  static final int MAX_ROWS = 4 * PAGE_ROWS;

  /** Fewer rows are read by row number, which needs no page of slack in the output. */
  private static final int MIN_BITMAP_ROWS = 64;

  /** With fewer rows than one in so many, all columns share one list of rows and look them up. */
  static final int MAX_SPARSITY = 32;

  private final long @Nullable [] bitmap;
  private final long pages;
  private final int count;
  private int @Nullable [] rows;

  /** Creates a block of the {@code count} rows that {@code bitmap} selects in {@code pages}. */
  RowBlock(long @Nullable [] bitmap, long pages, int count) {
    this.bitmap = bitmap;
    this.pages = pages;
    this.count = count;
  }

  static RowBlock ofRows(int... ascendingRows) {
    long pages = 0;
    for (int row : ascendingRows) {
      pages |= 1L << (row / PAGE_ROWS);
    }
    RowBlock block = new RowBlock(null, pages, ascendingRows.length);
    block.rows = ascendingRows;
    return block;
  }

  int getCount() {
    return count;
  }

  long getPages() {
    return pages;
  }

  /** Returns the row bitmap, or null if the block should be read through {@link #listRows}. */
  long @Nullable [] findBitmap() {
    return isSparse(count, pages) ? null : bitmap;
  }

  /** Whether {@code rowCount} rows in {@code pages} are read faster by row number. */
  private static boolean isSparse(int rowCount, long pages) {
    return rowCount < Math.max(MIN_BITMAP_ROWS, Long.bitCount(pages) * PAGE_ROWS / MAX_SPARSITY);
  }

  /** Whether the block has all rows that its selection has in {@link #getPages}. */
  boolean coversPages() {
    return bitmap != null;
  }

  /** The block must not be empty. */
  int getFirstRow() {
    if (bitmap == null) {
      return listRows()[0];
    }
    int word = Long.numberOfTrailingZeros(pages) * PAGE_WORDS;
    while (bitmap[word] == 0 || !hasWord(word)) {
      word++;
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(bitmap[word]);
  }

  /** The block must not be empty. */
  int getLastRow() {
    if (bitmap == null) {
      return listRows()[count - 1];
    }
    int word = (Long.SIZE - Long.numberOfLeadingZeros(pages)) * PAGE_WORDS - 1;
    while (bitmap[word] == 0 || !hasWord(word)) {
      word--;
    }
    return (word + 1) * Long.SIZE - 1 - Long.numberOfLeadingZeros(bitmap[word]);
  }

  private boolean hasWord(int word) {
    return (pages >>> (word / PAGE_WORDS) & 1) != 0;
  }

  /** Returns the length of an array into which the block can be read. */
  int getCapacity() {
    return findBitmap() == null ? count : count + PAGE_ROWS;
  }

  /** Makes {@code selection} the rows of this block. */
  void selectRows(RowSelection selection) {
    selection.selectPages(pages, ColumnChunk.MAX_ROWS);
    long[] words = selection.getBitmap();
    for (long rest = pages; rest != 0; rest &= rest - 1) {
      int firstWord = Long.numberOfTrailingZeros(rest) * PAGE_WORDS;
      if (bitmap == null) {
        Arrays.fill(words, firstWord, firstWord + PAGE_WORDS, 0);
      } else {
        System.arraycopy(bitmap, firstWord, words, firstWord, PAGE_WORDS);
      }
    }
    for (int index = 0; bitmap == null && index < count; index++) {
      int row = listRows()[index];
      words[row / Long.SIZE] |= 1L << row;
    }
  }

  ChunkRows toChunkRows() {
    long[] words = findBitmap();
    return words == null
        ? ChunkRows.ofList(listRows(), count)
        : ChunkRows.ofBitmap(pages, words, count);
  }

  int[] listRows() {
    if (rows == null) {
      rows = listBits(requireNonNull(bitmap));
    }
    return rows;
  }

  /** Writes one bit for each row of this block, set if {@code selection} has the row. */
  void extractBits(RowSelection selection, long[] output) {
    Arrays.fill(output, 0, count / Long.SIZE + 1, 0);
    if (bitmap == null) {
      int[] listed = listRows();
      for (int i = 0; i < count; i++) {
        output[i / Long.SIZE] |= selection.containsRow(listed[i]) ? 1L << i : 0;
      }
      return;
    }
    int position = 0;
    for (long rest = pages; rest != 0; rest &= rest - 1) {
      int page = Long.numberOfTrailingZeros(rest);
      int word = page * PAGE_WORDS;
      position =
          (selection.getPages() >>> page & 1) == 0
              ? position + BitmapKernels.countPageRows(bitmap, page)
              : BitmapKernels.concatenateBits(
                  selection.getBitmap(), word, bitmap, word, PAGE_WORDS, output, position);
    }
  }

  private int[] listBits(long[] words) {
    int[] listed = new int[count];
    BitmapKernels.listRows(words, pages, count, listed);
    return listed;
  }
}
