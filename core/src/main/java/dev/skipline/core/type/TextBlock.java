package dev.skipline.core.type;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/**
 * The text of a few rows of a result. It is formatted column by column, in one loop per type, and
 * is small enough to stay in the CPU cache while the caller assembles rows from it.
 */
public final class TextBlock {
  /** How far {@link #copyField} may write past the end of a field. */
  public static final int PADDING_BYTES = 3 * Long.BYTES;

  public static final int NULL_LENGTH = -1;
  private static final int MAX_FIELD_COUNT = 8192;
  private static final int MAX_TEXT_BYTES = 128 << 10;

  private final List<DataType> types;
  private final TextFormat format;
  private byte[] bytes = {};
  private int byteCount;

  /** The start and the length of each field, row by row. */
  private int[] fields = {};

  private final int[] columnEnds;

  public TextBlock(List<DataType> types, TextFormat format) {
    this.types = List.copyOf(types);
    this.format = format;
    columnEnds = new int[types.size()];
  }

  /**
   * Replaces the content with the first of the rows {@code [startRow, endRow)} of {@code batch}.
   *
   * @return the number of rows, at least 1
   */
  public int formatRows(Batch batch, int startRow, int endRow) {
    int rowCount = Math.clamp(MAX_FIELD_COUNT / (types.size() + 1), 1, endRow - startRow);
    while (rowCount > 1 && countTextBytes(batch, startRow, rowCount) > MAX_TEXT_BYTES) {
      rowCount /= 2;
    }
    fields = IntArrays.grow(fields, 2 * rowCount * types.size(), 0);
    byteCount = 0;
    for (int column = 0; column < types.size(); column++) {
      boolean isStoredAsOutput = TextFormat.isStoredAsOutput(types.get(column));
      switch (batch.getColumn(column)) {
        case TextVector text when !isStoredAsOutput ->
            formatValues(column, text, startRow, rowCount);
        case TextVector text -> copyText(column, text, startRow, rowCount);
        case LongVector longs -> formatLongs(column, longs, startRow, rowCount);
        case DoubleVector doubles -> formatDoubles(column, doubles, startRow, rowCount);
        case ObjectVector objects -> formatValues(column, objects, startRow, rowCount);
      }
      columnEnds[column] = byteCount;
    }
    reserveBytes(0);
    return rowCount;
  }

  public int getColumnCount() {
    return columnEnds.length;
  }

  /** Returns the total length of the fields. */
  public int getByteCount() {
    return byteCount;
  }

  public byte[] getBytes() {
    return bytes;
  }

  /** Returns a field's offset in {@link #getBytes}. Fields are numbered from 0, row by row. */
  public int getStart(int field) {
    return fields[2 * field];
  }

  /** Returns a field's length, or {@link #NULL_LENGTH}. */
  public int getLength(int field) {
    return fields[2 * field + 1];
  }

  /** Copies a field, or nothing if it is NULL, to {@code output[offset..]} and returns the end. */
  public int copyField(int field, byte[] output, int offset) {
    return copyBytes(bytes, getStart(field), Math.max(0, getLength(field)), output, offset);
  }

  /**
   * Returns whether a field of {@code column} has a byte whose element of {@code byteSet} is true.
   */
  public boolean containsAny(int column, boolean[] byteSet) {
    boolean found = false;
    for (int i = column == 0 ? 0 : columnEnds[column - 1]; i < columnEnds[column]; i++) {
      found |= byteSet[bytes[i] & 0xff];
    }
    return found;
  }

  private static long countTextBytes(Batch batch, int startRow, int rowCount) {
    long count = 0;
    for (Vector vector : batch.columns()) {
      if (vector instanceof TextVector text) {
        for (int row = startRow; row < startRow + rowCount; row++) {
          count += text.getLength(row);
        }
      } else if (vector instanceof ObjectVector) {
        // The length is unknown and may be large.
        count += MAX_TEXT_BYTES + 1;
      }
    }
    return count;
  }

  private void copyText(int column, TextVector text, int startRow, int rowCount) {
    boolean[] nulls = text.nulls();
    for (int i = 0, row = startRow; i < rowCount; i++, row++) {
      int end = byteCount + NULL_LENGTH;
      if (nulls == null || !nulls[row]) {
        reserveBytes(text.getLength(row));
        end = copyBytes(text.bytes(), text.starts()[row], text.getLength(row), bytes, byteCount);
      }
      endField(i, column, end);
    }
  }

  private void formatLongs(int column, LongVector longs, int startRow, int rowCount) {
    DataType type = types.get(column);
    boolean[] nulls = longs.nulls();
    reserveBytes(rowCount * TextFormat.MAX_NUMBER_BYTES);
    for (int i = 0, row = startRow; i < rowCount; i++, row++) {
      endField(
          i,
          column,
          nulls != null && nulls[row]
              ? byteCount + NULL_LENGTH
              : format.writeLong(type, longs.values()[row], bytes, byteCount));
    }
  }

  private void formatDoubles(int column, DoubleVector doubles, int startRow, int rowCount) {
    boolean isReal = types.get(column).kind() == TypeKind.REAL;
    boolean[] nulls = doubles.nulls();
    reserveBytes(rowCount * TextFormat.MAX_NUMBER_BYTES);
    for (int i = 0, row = startRow; i < rowCount; i++, row++) {
      endField(
          i,
          column,
          nulls != null && nulls[row]
              ? byteCount + NULL_LENGTH
              : NumberPrinter.writeFloatingPoint(bytes, byteCount, doubles.values()[row], isReal));
    }
  }

  private void formatValues(int column, Vector values, int startRow, int rowCount) {
    for (int i = 0, row = startRow; i < rowCount; i++, row++) {
      int end = byteCount + NULL_LENGTH;
      if (!values.isNull(row)) {
        ByteArrayList output = ByteArrayList.wrap(bytes, byteCount);
        format.formatRow(types.get(column), values, row, output);
        bytes = output.elements();
        end = output.size();
      }
      endField(i, column, end);
    }
  }

  private void endField(int row, int column, int end) {
    int index = 2 * (row * columnEnds.length + column);
    fields[index] = byteCount;
    fields[index + 1] = end - byteCount;
    byteCount = Math.max(byteCount, end);
  }

  private void reserveBytes(int length) {
    if (length > bytes.length - byteCount - PADDING_BYTES) {
      bytes = ByteArrays.grow(bytes, Math.addExact(byteCount + PADDING_BYTES, length), byteCount);
    }
  }

  /** Copies a short field as three words, which avoids a branch on its length. */
  private static int copyBytes(byte[] source, int start, int length, byte[] output, int offset) {
    if (length > PADDING_BYTES || start > source.length - PADDING_BYTES) {
      System.arraycopy(source, start, output, offset, length);
    } else {
      for (int i = 0; i < PADDING_BYTES; i += Long.BYTES) {
        ByteWords.writeWord(output, offset + i, ByteWords.readWord(source, start + i));
      }
    }
    return offset + length;
  }
}
