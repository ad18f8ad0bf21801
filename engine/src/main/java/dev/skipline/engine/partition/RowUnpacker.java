package dev.skipline.engine.partition;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import dev.skipline.engine.collect.NumericText;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns {@link PackedRows} back into batches. */
public final class RowUnpacker {
  private static final int MIN_BATCH_ROWS = 1024;

  private final List<DataType> types;
  private final long[][] buffers;

  public RowUnpacker(List<DataType> types) {
    this.types = types;
    buffers = new long[types.size()][0];
  }

  /** Supplies a TEXT column from its strings as {@link NumericText} packs them. */
  public interface PackedTextConverter {
    Vector convertColumn(int column, LongVector packed);
  }

  /**
   * Passes the rows to {@code consumer}, which must not retain the LONG columns. Those of the first
   * {@code keyCount} columns that are packed text go through {@code converter}.
   */
  public void unpackRows(
      List<PackedRows> packed, int keyCount, PackedTextConverter converter, Consumer<Batch> consumer) {
    int end = 0;
    while (end < packed.size()) {
      int start = end;
      int rowCount = 0;
      while (end < packed.size() && rowCount < MIN_BATCH_ROWS) {
        rowCount += packed.get(end++).getRowCount();
      }
      consumer.accept(unpackCells(packed.subList(start, end), rowCount, keyCount, converter));
    }
  }

  /** Returns the rows of {@code packed} as one batch, which the caller may retain. */
  public static Batch unpackBatch(List<DataType> types, List<PackedRows> packed) {
    int rowCount = 0;
    for (PackedRows rows : packed) {
      rowCount += rows.getRowCount();
    }
    return new RowUnpacker(types).unpackCells(packed, rowCount, 0, (_, values) -> values);
  }

  /** The unread start of one cell. */
  private static final class Cell {
    final byte[] bytes;
    final int rowCount;
    int end;

    /** The format bits of the column that was read last. */
    int format;

    Cell(PackedRows rows) {
      bytes = rows.getCells().bytes();
      rowCount = rows.getRowCount();
      end = rows.getCells().ends()[rows.index()];
    }
  }

  private Batch unpackCells(List<PackedRows> packed, int rowCount, int keyCount, PackedTextConverter converter) {
    Cell[] cells = new Cell[packed.size()];
    Arrays.setAll(cells, index -> new Cell(packed.get(index)));
    Vector[] columns = new Vector[types.size()];
    for (int column = columns.length - 1; column >= 0; column--) {
      buffers[column] = LongArrays.grow(buffers[column], rowCount, 0);
      LongVector numbers = unpackNumbers(cells, buffers[column], rowCount);
      columns[column] =
          switch (types.get(column).getRepresentation()) {
            case LONG -> numbers;
            case DOUBLE -> toDoubles(numbers.values(), rowCount, numbers.nulls());
            case TEXT -> column < keyCount && arePackedText(cells) ? converter.convertColumn(column, numbers) : unpackText(cells, numbers);
            case OBJECT -> ObjectCodec.decodeValues(types.get(column), unpackText(cells, numbers));
          };
    }
    return new Batch(rowCount, Arrays.asList(columns));
  }

  private static LongVector unpackNumbers(Cell[] cells, long[] numbers, int rowCount) {
    boolean[] nulls = null;
    int firstRow = 0;
    for (Cell cell : cells) {
      int trailer = cell.end - PackedRows.TRAILER_BYTES;
      int width = cell.bytes[trailer + Long.BYTES];
      cell.end = trailer - cell.rowCount * width;
      readNumbers(
          cell.bytes,
          cell.end,
          width,
          LittleEndian.getLong(cell.bytes, trailer),
          numbers,
          firstRow,
          cell.rowCount);
      cell.format = cell.bytes[trailer + Long.BYTES + 1];
      if ((cell.format & PackedRows.HAS_NULLS) != 0) {
        nulls = nulls == null ? new boolean[rowCount] : nulls;
        cell.end -= cell.rowCount;
        for (int i = 0; i < cell.rowCount; i++) {
          nulls[firstRow + i] = cell.bytes[cell.end + i] != 0;
        }
      }
      firstRow += cell.rowCount;
    }
    return new LongVector(rowCount, numbers, nulls);
  }

  private static void readNumbers(
      byte[] bytes, int offset, int width, long base, long[] numbers, int firstRow, int count) {
    if (width == 0) {
      Arrays.fill(numbers, firstRow, firstRow + count, base);
      return;
    }
    long mask = -1L >>> (Long.SIZE - 8 * width);
    for (int i = 0; i < count; i++) {
      numbers[firstRow + i] = base + (LittleEndian.getLong(bytes, offset + i * width) & mask);
    }
  }

  static Vector toDoubles(long[] bits, int rowCount, boolean @Nullable [] nulls) {
    double[] values = new double[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = Double.longBitsToDouble(bits[row]);
    }
    return new DoubleVector(rowCount, values, nulls);
  }

  private static boolean arePackedText(Cell[] cells) {
    for (Cell cell : cells) {
      if ((cell.format & PackedRows.PACKED_TEXT) == 0) {
        return false;
      }
    }
    return true;
  }

  private static TextVector unpackText(Cell[] cells, LongVector numbers) {
    long[] values = numbers.values();
    int[] starts = new int[numbers.size()];
    int[] ends = new int[numbers.size()];
    int[] offsets = new int[cells.length + 1];
    int paddingBytes = 0;
    for (int i = 0, row = 0; i < cells.length; row += cells[i++].rowCount) {
      offsets[i + 1] = locateStrings(cells[i], values, row, offsets[i], starts, ends);
      paddingBytes =
          (cells[i].format & PackedRows.PACKED_TEXT) == 0 ? paddingBytes : NumericText.MAX_LENGTH;
    }
    byte[] bytes = new byte[offsets[cells.length] + paddingBytes];
    for (int i = 0, firstRow = 0; i < cells.length; firstRow += cells[i++].rowCount) {
      Cell cell = cells[i];
      if ((cell.format & PackedRows.PACKED_TEXT) == 0) {
        cell.end -= offsets[i + 1] - offsets[i];
        System.arraycopy(cell.bytes, cell.end, bytes, offsets[i], offsets[i + 1] - offsets[i]);
      } else {
        for (int row = firstRow; row < firstRow + cell.rowCount; row++) {
          NumericText.unpackText(values[row], bytes, starts[row]);
        }
      }
    }
    return new TextVector(starts.length, bytes, starts, ends, numbers.nulls());
  }

  /** Sets the ranges of a cell's rows for strings from {@code offset} on, and returns their end. */
  private static int locateStrings(
      Cell cell, long[] values, int firstRow, int offset, int[] starts, int[] ends) {
    int endRow = firstRow + cell.rowCount;
    if ((cell.format & PackedRows.DICTIONARY) != 0) {
      int[] bounds = readDictionaryBounds(cell, offset);
      for (int row = firstRow; row < endRow; row++) {
        starts[row] = bounds[(int) values[row]];
        ends[row] = bounds[(int) values[row] + 1];
      }
      return bounds[bounds.length - 1];
    }
    boolean isPacked = (cell.format & PackedRows.PACKED_TEXT) != 0;
    int end = offset;
    for (int row = firstRow; row < endRow; row++) {
      starts[row] = end;
      end += isPacked ? NumericText.getLength(values[row]) : (int) values[row];
      ends[row] = end;
    }
    return end;
  }

  /** Returns the start of each entry from {@code offset} on, and then the end of the last. */
  private static int[] readDictionaryBounds(Cell cell, int offset) {
    int entryCount = (char) LittleEndian.getLong(cell.bytes, cell.end - Character.BYTES);
    cell.end -= Character.BYTES * (entryCount + 1);
    int[] bounds = new int[entryCount + 1];
    bounds[0] = offset;
    for (int code = 0; code < entryCount; code++) {
      bounds[code + 1] =
          bounds[code] + (char) LittleEndian.getLong(cell.bytes, cell.end + Character.BYTES * code);
    }
    return bounds;
  }
}
