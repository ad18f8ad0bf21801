package dev.skipline.engine.partition;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.LongBounds;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A column in the form in which {@link RowPacker} writes it to the cells of {@link PackedRows}. */
public final class CellColumn {
  /** With more entries per row, finding the used ones costs more than it saves. */
  private static final int MAX_ENTRIES_PER_ROW = 32;

  /** A dictionary with codes of one byte is written whole if it is small beside the rows. */
  private static final int MAX_WHOLE_ENTRIES = 1 << Byte.SIZE;

  /** The strings of the rows, or else the encoded dictionary, precede the numbers. */
  final @Nullable TextVector text;

  final byte[] dictionary;
  final boolean @Nullable [] nulls;
  final long[] numbers;
  final long base;
  final long range;
  final int width;
  final int format;

  private CellColumn(Vector column, byte[] dictionary, int textFormat) {
    this.dictionary = dictionary;
    text = column instanceof TextVector strings ? strings : null;
    nulls = column.nulls();
    numbers = toNumbers(column);
    LongBounds bounds = LongBounds.of(numbers, column.size());
    base = bounds.min();
    range = bounds.max() - base;
    width = Long.BYTES - Long.numberOfLeadingZeros(range) / Byte.SIZE;
    format = textFormat | (nulls == null ? 0 : PackedRows.HAS_NULLS);
  }

  /**
   * Whether both columns are the same plain numbers, as {@code count(*)} and a sum's count often
   * are.
   */
  boolean equalsNumbers(CellColumn other, int rowCount) {
    return (format | other.format) == 0
        && text == null
        && other.text == null
        && base == other.base
        && range == other.range
        && Arrays.equals(numbers, 0, rowCount, other.numbers, 0, rowCount);
  }

  public static CellColumn of(Vector column) {
    return new CellColumn(
        column instanceof ObjectVector objects ? ObjectCodec.encodeValues(objects) : column,
        ByteArrays.EMPTY_ARRAY,
        0);
  }

  /**
   * Returns a TEXT column, in a form of protocol 5, of strings as {@code NumericText} packs them.
   */
  public static CellColumn ofPackedText(LongVector packed) {
    return new CellColumn(packed, ByteArrays.EMPTY_ARRAY, PackedRows.PACKED_TEXT);
  }

  /** Returns a TEXT column, possibly in a form of protocol 5, of rows of {@code entries}. */
  public static CellColumn ofCodes(TextVector entries, LongVector codes) {
    int rowCount = codes.size();
    if (entries.size() > (long) MAX_ENTRIES_PER_ROW * rowCount) {
      return of(Vectors.selectByCodes(entries, codes));
    }
    if (entries.size() <= MAX_WHOLE_ENTRIES && entries.nulls() == null) {
      long byteCount = (long) Character.BYTES * entries.size() + Vectors.countTextBytes(entries);
      if (byteCount <= Math.min(rowCount / 2, Character.MAX_VALUE)) {
        IntArrayList allCodes = IntArrayList.wrap(Vectors.createSequence(0, entries.size()));
        return new CellColumn(
            new LongVector(rowCount, codes.values(), null),
            encodeDictionary(entries, allCodes, (int) byteCount),
            PackedRows.DICTIONARY);
      }
    }
    long[] values = codes.values();
    int[] newCodes = ScratchArrays.takeInts(entries.size());
    for (int row = 0; row < rowCount; row++) {
      newCodes[(int) values[row]] = 1;
    }
    IntArrayList usedCodes = new IntArrayList();
    long byteCount = 0;
    boolean hasNull = false;
    for (int code = 0; code < entries.size(); code++) {
      if (newCodes[code] != 0) {
        newCodes[code] = usedCodes.size();
        usedCodes.add(code);
        byteCount += Character.BYTES + entries.getLength(code);
        hasNull |= entries.isNull(code);
      }
    }
    if (2 * usedCodes.size() > rowCount || byteCount > Character.MAX_VALUE) {
      return of(Vectors.selectByCodes(entries, codes));
    }
    long[] cellCodes = ScratchArrays.takeUninitializedLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      cellCodes[row] = newCodes[(int) values[row]];
    }
    boolean[] nullFlags = hasNull ? new boolean[rowCount] : null;
    for (int row = 0; nullFlags != null && row < rowCount; row++) {
      nullFlags[row] = entries.isNull((int) values[row]);
    }
    return new CellColumn(
        new LongVector(rowCount, cellCodes, nullFlags),
        encodeDictionary(entries, usedCodes, (int) byteCount),
        PackedRows.DICTIONARY);
  }

  private static byte[] encodeDictionary(TextVector entries, IntArrayList codes, int byteCount) {
    ByteBuffer buffer =
        ByteBuffer.allocate(byteCount + Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    codes.forEach(
        code -> buffer.put(entries.bytes(), entries.starts()[code], entries.getLength(code)));
    codes.forEach(code -> buffer.putChar((char) entries.getLength(code)));
    return buffer.putChar((char) codes.size()).array();
  }

  /** Returns the values, raw double bits or string lengths, possibly in scratch arrays. */
  static long[] toNumbers(Vector column) {
    if (column instanceof LongVector longs) {
      return longs.values();
    }
    int rowCount = column.size();
    long[] numbers = ScratchArrays.takeUninitializedLongs(rowCount);
    if (column instanceof TextVector text) {
      for (int row = 0; row < rowCount; row++) {
        numbers[row] = text.getLength(row);
      }
    } else {
      double[] values = ((DoubleVector) column).values();
      for (int row = 0; row < rowCount; row++) {
        numbers[row] = Double.doubleToRawLongBits(values[row]);
      }
    }
    return numbers;
  }
}
