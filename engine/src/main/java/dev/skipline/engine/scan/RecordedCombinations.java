package dev.skipline.engine.scan;

import static dev.skipline.storage.encoding.ColumnChunk.PAGE_WORDS;

import dev.skipline.storage.encoding.BitmapKernels;
import dev.skipline.storage.encoding.ColumnChunk;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * The combinations of key codes of a chunk's rows. If the previous chunk had several passes over
 * many rows, the first pass records them, and the others select their rows from the record instead
 * of decoding the keys again.
 */
final class RecordedCombinations {
  private final GroupAssigner groups;
  private final ScanWorkerMemory.Charge charge;

  /** The index in {@link #recorded} of the first row of each of {@link #recordedPages}. */
  private final int[] pageStarts = new int[Long.SIZE];

  private long[] recordedRows = {};
  private long recordedPages;
  private int[] recorded = {};
  private int recordedCount;

  /** The rows that may be recorded. */
  private int capacity;

  private long readPages;
  private boolean hasRepeatedRead;
  private int[] selected = {};

  RecordedCombinations(GroupAssigner groups, ScanWorkerMemory memory) {
    this.groups = groups;
    charge = memory.createCharge();
  }

  /** Discards the record of the previous chunk, and prepares for {@code rowCount} rows. */
  void beginChunk(int rowCount) {
    capacity = hasRepeatedRead ? rowCount : 0;
    recordedPages = 0;
    recordedCount = 0;
    readPages = 0;
    hasRepeatedRead = false;
  }

  /** Like {@link GroupAssigner#readCombinations}. The caller may overwrite the array. */
  int[] readCombinations(RowBlock block) {
    long[] bitmap = block.findBitmap();
    if (bitmap == null) {
      return groups.readCombinations(block);
    }
    hasRepeatedRead |= (readPages & block.getPages()) != 0;
    readPages |= block.getPages();
    if (isRecorded(block.getPages(), bitmap)) {
      return selectCombinations(block, bitmap);
    }
    int[] combinations = groups.readCombinations(block);
    if (recordedCount + block.getCount() <= capacity && (block.getPages() & recordedPages) == 0) {
      recordBlock(block, bitmap, combinations);
    }
    return combinations;
  }

  private void recordBlock(RowBlock block, long[] bitmap, int[] combinations) {
    recorded = IntArrays.grow(recorded, capacity + ColumnChunk.PAGE_ROWS, recordedCount);
    if (recordedRows.length == 0) {
      recordedRows = new long[ColumnChunk.MAX_ROWS / Long.SIZE];
    }
    charge.declareBytes((long) Integer.BYTES * (recorded.length + selected.length));
    System.arraycopy(combinations, 0, recorded, recordedCount, block.getCount());
    for (long rest = block.getPages(); rest != 0; rest &= rest - 1) {
      int page = Long.numberOfTrailingZeros(rest);
      System.arraycopy(bitmap, page * PAGE_WORDS, recordedRows, page * PAGE_WORDS, PAGE_WORDS);
      pageStarts[page] = recordedCount;
      recordedCount += BitmapKernels.countPageRows(bitmap, page);
    }
    recordedPages |= block.getPages();
  }

  private boolean isRecorded(long pages, long[] bitmap) {
    long missing = pages & ~recordedPages;
    for (long rest = pages; rest != 0 && missing == 0; rest &= rest - 1) {
      int firstWord = Long.numberOfTrailingZeros(rest) * PAGE_WORDS;
      for (int word = firstWord; word < firstWord + PAGE_WORDS; word++) {
        missing |= bitmap[word] & ~recordedRows[word];
      }
    }
    return missing == 0;
  }

  private int[] selectCombinations(RowBlock block, long[] bitmap) {
    selected = IntArrays.grow(selected, block.getCapacity(), 0);
    int count = 0;
    for (long rest = block.getPages(); rest != 0; rest &= rest - 1) {
      int page = Long.numberOfTrailingZeros(rest);
      count =
          BitmapKernels.selectSubset(
              recorded, pageStarts[page], recordedRows, bitmap, page, selected, count);
    }
    return selected;
  }
}
