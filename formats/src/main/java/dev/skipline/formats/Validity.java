package dev.skipline.formats;

import dev.skipline.storage.io.LittleEndian;

/** A bit per row of a column, 1 if the row is not NULL, concatenated from pages or slices. */
public final class Validity {
  private final long[] words;
  private int rowCount;
  private int valueCount;

  public Validity(int rowCapacity) {
    words = new long[rowCapacity / Long.SIZE + 2];
  }

  /** Appends rows. The padded {@code bitmap} is not read if none or all of them have a value. */
  public void appendRows(int addedRowCount, int addedValueCount, byte[] bitmap, int bitmapOffset) {
    for (int first = 0; addedValueCount > 0 && first < addedRowCount; first += Long.SIZE) {
      long bits = -1L >>> Math.max(0, first + Long.SIZE - addedRowCount);
      if (addedValueCount < addedRowCount) {
        bits &= LittleEndian.getLong(bitmap, bitmapOffset + (first >>> 3));
      }
      int row = rowCount + first;
      words[row >>> 6] |= bits << row;
      words[(row >>> 6) + 1] = (bits >>> 1) >>> ~row;
    }
    rowCount += addedRowCount;
    valueCount += addedValueCount;
  }

  int getRowCount() {
    return rowCount;
  }

  public int getValueCount() {
    return valueCount;
  }

  /** Returns the bits, which are 0 after the last row. */
  long[] getWords() {
    return words;
  }
}
