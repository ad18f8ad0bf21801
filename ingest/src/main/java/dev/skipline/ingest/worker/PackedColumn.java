package dev.skipline.ingest.worker;

import dev.skipline.formats.ColumnLimit;
import dev.skipline.formats.PackedBits;
import dev.skipline.storage.encoding.DoubleFormat;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.LittleEndian;

/**
 * The header of a column in a run or shuffle message. The format costs a few cycles per value, and
 * any row range can be cut from it without decoding. It is never stored durably.
 *
 * <pre>
 * header      four little-endian int64: base, maxCode, valueCount | shift | doubleFormat,
 *             entryCount | textLength
 * validity    a bit per row, 1 if not NULL; absent if valueCount is 0 or the row count
 * codes       valueCount codes as wide as maxCode; a code stands for base + (code &lt;&lt; shift)
 * entry ends  entryCount int32 offsets into the text
 * text        textLength bytes
 * </pre>
 *
 * <p>The coded number is the value, or a double's key in {@code doubleFormat}. For text it is an
 * entry's index if there are entries, and otherwise the length of the value, whose bytes follow
 * those of the last.
 */
record PackedColumn(
    int valueCount,
    long base,
    long maxCode,
    int shift,
    int doubleFormat,
    int entryCount,
    int textLength) {
  static final int HEADER_BYTES = 4 * Long.BYTES;

  /** Returns the narrowest header for {@code valueCount} values among {@code numbers[0..count)}. */
  static PackedColumn fitNumbers(long[] numbers, int count, int valueCount) {
    long first = count == 0 ? 0 : numbers[0];
    long min = first;
    long max = first;
    long changingBits = 0;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, numbers[i]);
      max = Math.max(max, numbers[i]);
      changingBits |= numbers[i] ^ first;
    }
    int shift = Long.numberOfTrailingZeros(changingBits) % Long.SIZE;
    return new PackedColumn(valueCount, min, (max - min) >>> shift, shift, 0, 0, 0);
  }

  static PackedColumn decode(long base, long maxCode, long codes, long text) {
    return new PackedColumn(
        (int) codes,
        base,
        maxCode,
        (byte) (codes >>> 32),
        (byte) (codes >>> 40),
        (int) text,
        (int) (text >>> 32));
  }

  static PackedColumn read(byte[] bytes, int offset) {
    return decode(
        LittleEndian.getLong(bytes, offset),
        LittleEndian.getLong(bytes, offset + Long.BYTES),
        LittleEndian.getLong(bytes, offset + 2 * Long.BYTES),
        LittleEndian.getLong(bytes, offset + 3 * Long.BYTES));
  }

  void write(byte[] bytes, int offset) {
    LittleEndian.putLong(bytes, offset, base);
    LittleEndian.putLong(bytes, offset + Long.BYTES, maxCode);
    LittleEndian.putLong(
        bytes,
        offset + 2 * Long.BYTES,
        valueCount | ((long) shift << 32) | ((long) doubleFormat << 40));
    LittleEndian.putLong(bytes, offset + 3 * Long.BYTES, entryCount | ((long) textLength << 32));
  }

  PackedColumn withFormat(DoubleFormat format) {
    return new PackedColumn(
        valueCount, base, maxCode, shift, format.toByte(), entryCount, textLength);
  }

  PackedColumn withCounts(int newValueCount, int newEntryCount, int newTextLength) {
    return new PackedColumn(
        newValueCount, base, maxCode, shift, doubleFormat, newEntryCount, newTextLength);
  }

  int width() {
    return BitPacker.getWidth(maxCode);
  }

  long getMaxNumber() {
    return base + (maxCode << shift);
  }

  /** Returns whether the column is text without entries, and some value is long. */
  boolean hasLongText() {
    return entryCount == 0 && textLength > 0 && getMaxNumber() > ColumnLimit.MAX_SHORT_TEXT_BYTES;
  }

  boolean hasValidity(int rowCount) {
    return valueCount > 0 && valueCount < rowCount;
  }

  int getCodesOffset(int rowCount) {
    return HEADER_BYTES + (hasValidity(rowCount) ? PackedBits.computeLength(rowCount, 1) : 0);
  }

  int getEntriesOffset(int rowCount) {
    return getCodesOffset(rowCount) + PackedBits.computeLength(valueCount, width());
  }

  int getTextOffset(int rowCount) {
    return getEntriesOffset(rowCount) + entryCount * Integer.BYTES;
  }
}
