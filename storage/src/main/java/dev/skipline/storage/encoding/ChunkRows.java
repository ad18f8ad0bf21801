package dev.skipline.storage.encoding;

import org.jspecify.annotations.Nullable;

/**
 * {@code count} rows of a chunk, in one of the forms that {@link ColumnChunk} describes: those of
 * {@code pages} and {@code bitmap} or, without a bitmap, {@code rows[0..count)}.
 */
public record ChunkRows(long pages, long @Nullable [] bitmap, int[] rows, int count) {
  private static final int[] NO_ROWS = {};

  public static ChunkRows ofBitmap(long pages, long[] bitmap, int count) {
    return new ChunkRows(pages, bitmap, NO_ROWS, count);
  }

  public static ChunkRows ofList(int[] rows, int count) {
    return new ChunkRows(0, null, rows, count);
  }

  /** Reads these rows of {@code sequence} into {@code output}, which needs a page of slack. */
  void readLongs(LongSequence sequence, int length, long[] output) {
    if (bitmap == null) {
      sequence.gatherLongs(rows, count, output);
    } else {
      sequence.selectLongs(pages, bitmap, length, 0, output);
    }
  }
}
