package dev.skipline.cluster.input;

import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.BitmapKernels;
import dev.skipline.storage.encoding.ChunkValues;
import dev.skipline.storage.encoding.ValueRows;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Some rows of a {@link CodedColumn} without their NULLs, in arrays that the next use overwrites.
 */
public final class CodeSelection {
  private final VectorBuffer values = new VectorBuffer();
  private byte[] codes = {};
  private long[] validity = {};
  private int[] entryIndexes = {};
  private int[] valueRows = {};
  private int rowCount;
  private int valueCount;

  /** Selects {@code rows[from..from + count)}, and returns how many are not NULL. */
  public int selectRows(CodedColumn column, int[] rows, int from, int count) {
    codes = ByteArrays.grow(codes, ShortCodes.computeCapacity(count), 0);
    validity = LongArrays.grow(validity, count / Long.SIZE + 1, 0);
    rowCount = count;
    valueCount = ShortCodes.selectValues(column.codes(), rows, from, count, codes, validity);
    return valueCount;
  }

  /** Returns the {@link ShortCodes} of the selected rows that are not NULL. */
  public byte[] getCodes() {
    return codes;
  }

  /** Returns a bit per selected row, 1 if it is not NULL. */
  public long[] getValidity() {
    return validity;
  }

  /** Returns the selected values, given the column's {@code entries}. */
  public ChunkValues decodeValues(Vector entries) {
    entryIndexes = IntArrays.grow(entryIndexes, valueCount, 0);
    convertToIndexes(codes, valueCount, entryIndexes);
    return new ChunkValues(
        new ValueRows(rowCount, valueCount, valueCount == rowCount ? null : listValueRows()),
        values.selectRows(entries, entryIndexes, 0, valueCount),
        entryIndexes,
        entries.size());
  }

  private static void convertToIndexes(byte[] codes, int count, int[] indexes) {
    for (int i = 0; i < count; i++) {
      indexes[i] = ShortCodes.getCode(codes, i) - 1;
    }
  }

  private int[] listValueRows() {
    valueRows = IntArrays.grow(valueRows, rowCount, 0);
    for (int row = 0, count = 0; row < rowCount; row += Long.SIZE) {
      count = BitmapKernels.appendSetBits(validity[row >>> 6], row, valueRows, count);
    }
    return valueRows;
  }
}
