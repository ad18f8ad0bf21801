package dev.skipline.ingest.worker;

import dev.skipline.formats.PackedBits;
import dev.skipline.storage.encoding.DoubleFormat;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.LittleEndian;

/**
 * Random access to a {@link PackedColumn} in a run file. There, two arrays of int32 checkpoints
 * follow the column: the count of values before every 256th row, if it has a validity bitmap, and
 * the text offset of every 32nd value, if it has text without entries.
 */
final class RunColumn {
  private static final int ROWS_PER_CHECKPOINT = 256;
  private static final int VALUES_PER_CHECKPOINT = 32;

  /** A copy with fewer values per dictionary entry gets only the entries that it uses. */
  private static final int MIN_VALUES_PER_ENTRY = 2;

  private final CheckedRange file;
  private final int rowCount;
  private final PackedColumn header;
  private final long validityOffset;
  private final long codesOffset;
  private final long entriesOffset;
  private final long textOffset;
  private final long rowCheckpointsOffset;
  private final long textCheckpointsOffset;

  RunColumn(CheckedRange file, long offset, int rowCount) {
    this.file = file;
    this.rowCount = rowCount;
    header =
        PackedColumn.decode(
            file.readLong(offset),
            file.readLong(offset + Long.BYTES),
            file.readLong(offset + 2 * Long.BYTES),
            file.readLong(offset + 3 * Long.BYTES));
    validityOffset = offset + PackedColumn.HEADER_BYTES;
    codesOffset = offset + header.getCodesOffset(rowCount);
    entriesOffset = offset + header.getEntriesOffset(rowCount);
    textOffset = offset + header.getTextOffset(rowCount);
    rowCheckpointsOffset = textOffset + header.textLength();
    long checkpointCount =
        header.hasValidity(rowCount) ? Math.ceilDiv(rowCount, ROWS_PER_CHECKPOINT) : 0;
    textCheckpointsOffset = rowCheckpointsOffset + checkpointCount * Integer.BYTES;
  }

  /** Appends the checkpoints of the one column that {@code output} holds. */
  static void appendCheckpoints(BitOutput output, int rowCount) {
    byte[] bytes = output.getBytes();
    PackedColumn header = PackedColumn.read(bytes, 0);
    if (header.hasValidity(rowCount)) {
      int valueCount = 0;
      for (int row = 0; row < rowCount; row += Long.SIZE) {
        if (row % ROWS_PER_CHECKPOINT == 0) {
          output.writeBits(valueCount, Integer.SIZE);
        }
        valueCount +=
            Long.bitCount(LittleEndian.getLong(bytes, PackedColumn.HEADER_BYTES + row / Byte.SIZE));
      }
    }
    if (header.entryCount() == 0 && header.textLength() > 0) {
      long[] codes = new long[VALUES_PER_CHECKPOINT];
      long textLength = 0;
      for (int value = 0; value < header.valueCount(); value += VALUES_PER_CHECKPOINT) {
        output.writeBits(textLength, Integer.SIZE);
        int count = Math.min(VALUES_PER_CHECKPOINT, header.valueCount() - value);
        int offset =
            header.getCodesOffset(rowCount) + PackedBits.computeLength(value, header.width());
        PackedBits.unpackValues(bytes, offset, header.width(), 0, codes, 0, count);
        for (int i = 0; i < count; i++) {
          textLength += header.base() + (codes[i] << header.shift());
        }
      }
    }
  }

  /** Reads up to 56 bits, or 64 from a byte boundary. */
  static long readBits(CheckedRange source, long start, int width) {
    long bits = source.readLong(start >>> 3) >>> (start & 7);
    return width == Long.SIZE ? bits : bits & ((1L << width) - 1);
  }

  /** Returns the text bytes of the rows before {@code row}; 0 if the text is a dictionary. */
  int countTextBytesBefore(int row) {
    return header.entryCount() > 0 ? 0 : findTextStart(countValuesBefore(row));
  }

  /**
   * Returns whether the rows' text may differ much in size, or is a large share of {@code
   * runBytes}.
   */
  boolean hasLargeText(long runBytes) {
    return header.hasLongText() || countTextBytesBefore(rowCount) > runBytes / 8;
  }

  boolean isNull(int row) {
    return countValuesBefore(row + 1) == countValuesBefore(row);
  }

  /** Returns the number of a row that is not NULL. */
  long readNumber(int row) {
    return decodeValue(countValuesBefore(row));
  }

  double readDouble(int row) {
    return DoubleFormat.fromByte(header.doubleFormat()).decodeKey(readNumber(row));
  }

  /** Returns the text of a row that is not NULL. */
  byte[] readText(int row) {
    int value = countValuesBefore(row);
    int index = header.entryCount() > 0 ? (int) decodeValue(value) : value;
    int start = findTextStart(index);
    return file.readBytes(textOffset + start, findTextStart(index + 1) - start);
  }

  /**
   * Appends a column of the rows in {@code rowBounds}, pairs of an inclusive and an exclusive
   * bound.
   */
  void copyRows(int[] rowBounds, int selectedRowCount, BitOutput output) {
    int[] valueBounds = new int[rowBounds.length];
    int valueCount = 0;
    for (int i = 0; i < rowBounds.length; i++) {
      valueBounds[i] = countValuesBefore(rowBounds[i]);
      valueCount += i % 2 == 0 ? -valueBounds[i] : valueBounds[i];
    }
    int headerOffset = output.allocateBytes(PackedColumn.HEADER_BYTES);
    if (valueCount > 0 && valueCount < selectedRowCount) {
      copyRanges(validityOffset, 1, rowBounds, output);
    }
    PackedColumn copy =
        MIN_VALUES_PER_ENTRY * header.entryCount() > valueCount
            ? copyUsedEntries(valueBounds, valueCount, output)
            : copyValues(valueBounds, valueCount, output);
    copy.write(output.getBytes(), headerOffset);
  }

  private PackedColumn copyValues(int[] valueBounds, int valueCount, BitOutput output) {
    copyRanges(codesOffset, header.width(), valueBounds, output);
    int textLength = 0;
    if (header.entryCount() > 0) {
      textLength = header.textLength();
      output.copyBytes(file, entriesOffset, header.entryCount() * Integer.BYTES + textLength);
    } else if (header.textLength() > 0) {
      for (int i = 0; i < valueBounds.length; i += 2) {
        int start = findTextStart(valueBounds[i]);
        int length = findTextStart(valueBounds[i + 1]) - start;
        output.copyBytes(file, textOffset + start, length);
        textLength += length;
      }
    }
    return header.withCounts(valueCount, header.entryCount(), textLength);
  }

  private PackedColumn copyUsedEntries(int[] valueBounds, int valueCount, BitOutput output) {
    int[] numbersByEntry = new int[valueCount == 0 ? 0 : header.entryCount()];
    int[] usedEntries = new int[valueCount];
    long[] numbers = new long[valueCount];
    int usedCount = 0;
    int index = 0;
    for (int i = 0; i < valueBounds.length; i += 2) {
      for (int value = valueBounds[i]; value < valueBounds[i + 1]; value++) {
        int entry = (int) decodeValue(value);
        if (numbersByEntry[entry] == 0) {
          usedEntries[usedCount++] = entry;
          numbersByEntry[entry] = usedCount;
        }
        numbers[index++] = numbersByEntry[entry];
      }
    }
    int maxCode = Math.max(0, usedCount - 1);
    output.packValues(numbers, valueCount, 1, BitPacker.getWidth(maxCode));
    int textLength = 0;
    for (int i = 0; i < usedCount; i++) {
      textLength += findTextStart(usedEntries[i] + 1) - findTextStart(usedEntries[i]);
      output.writeBits(textLength, Integer.SIZE);
    }
    for (int i = 0; i < usedCount; i++) {
      int start = findTextStart(usedEntries[i]);
      output.copyBytes(file, textOffset + start, findTextStart(usedEntries[i] + 1) - start);
    }
    return new PackedColumn(valueCount, 0, maxCode, 0, 0, usedCount, textLength);
  }

  private void copyRanges(long offset, long width, int[] bounds, BitOutput output) {
    for (int i = 0; width > 0 && i < bounds.length; i += 2) {
      output.copyBits(
          file, offset * Byte.SIZE + bounds[i] * width, (bounds[i + 1] - bounds[i]) * width);
    }
    output.alignToByte();
  }

  private int countValuesBefore(int row) {
    if (!header.hasValidity(rowCount) || row == rowCount) {
      return Math.min(row, header.valueCount());
    }
    int count = readInt(rowCheckpointsOffset, row / ROWS_PER_CHECKPOINT);
    for (int start = row - row % ROWS_PER_CHECKPOINT; start < row; start += Long.SIZE) {
      count +=
          Long.bitCount(
              readBits(file, validityOffset * Byte.SIZE + start, Math.min(Long.SIZE, row - start)));
    }
    return count;
  }

  private long decodeValue(int value) {
    long code =
        readBits(file, codesOffset * Byte.SIZE + (long) value * header.width(), header.width());
    return header.base() + (code << header.shift());
  }

  /** Returns the text offset of an entry, or of a value if there are no entries. */
  private int findTextStart(int index) {
    if (header.entryCount() > 0) {
      return index == 0 ? 0 : readInt(entriesOffset, index - 1);
    }
    if (index == header.valueCount() || header.textLength() == 0) {
      return header.textLength();
    }
    long start = readInt(textCheckpointsOffset, index / VALUES_PER_CHECKPOINT);
    for (int value = index - index % VALUES_PER_CHECKPOINT; value < index; value++) {
      start += decodeValue(value);
    }
    return (int) start;
  }

  private int readInt(long arrayOffset, int index) {
    return (int) file.readLong(arrayOffset + (long) index * Integer.BYTES);
  }
}
