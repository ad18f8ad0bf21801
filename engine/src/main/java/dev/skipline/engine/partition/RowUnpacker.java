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

  /** Passes the rows to {@code consumer}, which must not retain the LONG columns. */
  public void unpackRows(List<PackedRows> packed, Consumer<Batch> consumer) {
    int end = 0;
    while (end < packed.size()) {
      int start = end;
      int rowCount = 0;
      while (end < packed.size() && rowCount < MIN_BATCH_ROWS) {
        rowCount += packed.get(end++).getRowCount();
      }
      consumer.accept(unpackCells(packed.subList(start, end), rowCount));
    }
  }

  /** Returns the rows of {@code packed} as one batch, which the caller may retain. */
  public static Batch unpackBatch(List<DataType> types, List<PackedRows> packed) {
    int rowCount = 0;
    for (PackedRows rows : packed) {
      rowCount += rows.getRowCount();
    }
    return new RowUnpacker(types).unpackCells(packed, rowCount);
  }

  /** The unread start of one cell. */
  private static final class Cell {
    final byte[] bytes;
    final int rowCount;
    int end;

    Cell(PackedRows rows) {
      bytes = rows.getCells().bytes();
      rowCount = rows.getRowCount();
      end = rows.getCells().ends()[rows.index()];
    }
  }

  private Batch unpackCells(List<PackedRows> packed, int rowCount) {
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
            case TEXT -> unpackText(cells, numbers);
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
      if (cell.bytes[trailer + Long.BYTES + 1] != 0) {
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

  private static Vector toDoubles(long[] bits, int rowCount, boolean @Nullable [] nulls) {
    double[] values = new double[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = Double.longBitsToDouble(bits[row]);
    }
    return new DoubleVector(rowCount, values, nulls);
  }

  private static TextVector unpackText(Cell[] cells, LongVector lengths) {
    int[] starts = new int[lengths.size()];
    int[] ends = new int[lengths.size()];
    int byteCount = 0;
    for (int row = 0; row < starts.length; row++) {
      starts[row] = byteCount;
      byteCount += (int) lengths.values()[row];
      ends[row] = byteCount;
    }
    byte[] bytes = new byte[byteCount];
    int firstRow = 0;
    for (Cell cell : cells) {
      int length = ends[firstRow + cell.rowCount - 1] - starts[firstRow];
      cell.end -= length;
      System.arraycopy(cell.bytes, cell.end, bytes, starts[firstRow], length);
      firstRow += cell.rowCount;
    }
    return new TextVector(starts.length, bytes, starts, ends, lengths.nulls());
  }
}
