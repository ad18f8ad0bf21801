package dev.skipline.engine.partition;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.collect.NumericText;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.io.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns {@link PackedRows} back into batches. */
public final class RowUnpacker {
  private static final int MIN_BATCH_ROWS = 1024;

  private final List<DataType> types;
  private final @Nullable GroupTable keyTable;

  /**
   * The leading columns are keys of {@code keyTable}, and may be returned as its interned values.
   */
  public RowUnpacker(List<DataType> types, @Nullable GroupTable keyTable) {
    this.types = types;
    this.keyTable = keyTable;
  }

  /** Divides {@code cells} into those of batches that stay in the CPU cache. */
  public static List<List<PackedRows>> divideCells(List<PackedRows> cells) {
    List<List<PackedRows>> batches = new ArrayList<>();
    for (int start = 0, end = 0; start < cells.size(); start = end) {
      for (int rowCount = 0; end < cells.size() && rowCount < MIN_BATCH_ROWS; end++) {
        rowCount += cells.get(end).getRowCount();
      }
      batches.add(cells.subList(start, end));
    }
    return batches;
  }

  /** Returns the rows of {@code packed} as one batch, which the caller may retain. */
  public static Batch unpackBatch(List<DataType> types, List<PackedRows> packed) {
    return ScratchArrays.callAllocating(() -> new RowUnpacker(types, null).unpackCells(packed));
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

  /**
   * Returns the rows of {@code packed} in {@link ScratchArrays}, except for the strings of states.
   */
  public Batch unpackCells(List<PackedRows> packed) {
    Cell[] cells = new Cell[packed.size()];
    int rowCount = 0;
    for (int index = 0; index < cells.length; index++) {
      cells[index] = new Cell(packed.get(index));
      rowCount += cells[index].rowCount;
    }
    Vector[] columns = new Vector[types.size()];
    long[][] numbersByColumn = new long[columns.length][];
    for (int column = columns.length - 1; column >= 0; column--) {
      numbersByColumn[column] = ScratchArrays.takeUninitializedLongs(rowCount);
      LongVector numbers = unpackNumbers(cells, numbersByColumn, column, rowCount);
      columns[column] =
          switch (types.get(column).getRepresentation()) {
            case LONG -> numbers;
            case DOUBLE -> toDoubles(numbers.values(), rowCount, numbers.nulls());
            case TEXT ->
                keyTable != null && column < keyTable.getColumnCount()
                    ? unpackKeys(cells, numbers, keyTable, column)
                    : unpackText(cells, numbers, byte[]::new);
            case OBJECT ->
                ObjectCodec.decodeValues(
                    types.get(column), unpackText(cells, numbers, byte[]::new));
          };
    }
    return new Batch(rowCount, Arrays.asList(columns));
  }

  private static LongVector unpackNumbers(
      Cell[] cells, long[][] numbersByColumn, int column, int rowCount) {
    long[] numbers = numbersByColumn[column];
    boolean[] nulls = null;
    int firstRow = 0;
    for (Cell cell : cells) {
      int trailer = cell.end - PackedRows.TRAILER_BYTES;
      int width = cell.bytes[trailer + Long.BYTES];
      long base = LittleEndian.getLong(cell.bytes, trailer);
      cell.format = cell.bytes[trailer + Long.BYTES + 1];
      if ((cell.format & PackedRows.COPY) != 0) {
        cell.end = trailer;
        System.arraycopy(
            numbersByColumn[column + width], firstRow, numbers, firstRow, cell.rowCount);
      } else if ((cell.format & PackedRows.BIT_PACKED) != 0) {
        cell.end =
            BitPacking.readNumbers(
                cell.bytes, trailer, width, base, numbers, firstRow, cell.rowCount);
      } else {
        cell.end = trailer - cell.rowCount * width;
        CellKernels.readNumbers(
            cell.bytes, cell.end, width, base, numbers, firstRow, cell.rowCount);
      }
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

  static Vector toDoubles(long[] bits, int rowCount, boolean @Nullable [] nulls) {
    double[] values = ScratchArrays.takeUninitializedDoubles(rowCount);
    for (int row = 0; row < rowCount; row++) {
      values[row] = Double.longBitsToDouble(bits[row]);
    }
    return new DoubleVector(rowCount, values, nulls);
  }

  private static boolean haveFormat(Cell[] cells, int formatBit) {
    for (Cell cell : cells) {
      if ((cell.format & formatBit) == 0) {
        return false;
      }
    }
    return true;
  }

  private static Vector unpackKeys(Cell[] cells, LongVector numbers, GroupTable table, int key) {
    if (haveFormat(cells, PackedRows.PACKED_TEXT)) {
      return table.internPackedText(key, numbers);
    }
    if (haveFormat(cells, PackedRows.DICTIONARY)) {
      Vector dictionary = table.internValues(key, joinDictionaries(cells, numbers));
      return Vectors.selectByCodes(dictionary, numbers);
    }
    return unpackText(cells, numbers, ScratchArrays::takeUninitializedBytes);
  }

  /** Returns the entries of all cells, then NULL if needed, and makes {@code codes} index them. */
  private static Vector joinDictionaries(Cell[] cells, LongVector codes) {
    VectorBuilder entries = new VectorBuilder(DataType.TEXT, 0);
    long[] values = codes.values();
    int firstRow = 0;
    for (Cell cell : cells) {
      for (int i = 0, firstCode = entries.size(); firstCode > 0 && i < cell.rowCount; i++) {
        values[firstRow + i] += firstCode;
      }
      firstRow += cell.rowCount;
      int[] bounds = readDictionaryBounds(cell, 0);
      cell.end -= bounds[bounds.length - 1];
      for (int code = 0; code < bounds.length - 1; code++) {
        entries.appendText(cell.bytes, cell.end + bounds[code], cell.end + bounds[code + 1]);
      }
    }
    if (codes.nulls() != null) {
      DenseKernels.replaceNulls(values, codes.nulls(), codes.size(), entries.size(), values);
      entries.appendNull();
    }
    return entries.build();
  }

  private static TextVector unpackText(
      Cell[] cells, LongVector numbers, IntFunction<byte[]> allocator) {
    long[] values = numbers.values();
    int[] starts = ScratchArrays.takeUninitializedInts(numbers.size());
    int[] ends = ScratchArrays.takeUninitializedInts(numbers.size());
    int[] offsets = new int[cells.length + 1];
    int paddingBytes = 0;
    for (int i = 0, row = 0; i < cells.length; row += cells[i++].rowCount) {
      offsets[i + 1] = locateStrings(cells[i], values, row, offsets[i], starts, ends);
      paddingBytes =
          (cells[i].format & PackedRows.PACKED_TEXT) == 0 ? paddingBytes : NumericText.MAX_LENGTH;
    }
    byte[] bytes = allocator.apply(offsets[cells.length] + paddingBytes);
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
    return new TextVector(numbers.size(), bytes, starts, ends, numbers.nulls());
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
