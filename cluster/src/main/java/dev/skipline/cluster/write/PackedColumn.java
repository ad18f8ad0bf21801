package dev.skipline.cluster.write;

import dev.skipline.cluster.input.PackedBits;
import dev.skipline.storage.io.LittleEndian;

/**
 * The header of a column in a run or shuffle message. The format costs a few cycles per value, and
 * any row range can be cut from it without decoding. It is never stored durably.
 *
 * <pre>
 * header      three little-endian int64: base, valueCount | width | shift, entryCount | textLength
 * validity    a bit per row, 1 if not NULL; absent if valueCount is 0 or the row count
 * codes       valueCount codes of width bits; a code stands for base + (code &lt;&lt; shift)
 * entry ends  entryCount int32 offsets into the text
 * text        textLength bytes
 * </pre>
 *
 * <p>The coded number is the value, or the bits of a double. For text it is an entry's index if
 * there are entries, and otherwise the length of the value, whose bytes follow those of the last.
 */
record PackedColumn(
    int valueCount, long base, int width, int shift, int entryCount, int textLength) {
  static final int HEADER_BYTES = 3 * Long.BYTES;

  static PackedColumn decode(long base, long codes, long text) {
    return new PackedColumn(
        (int) codes,
        base,
        (byte) (codes >>> 32),
        (byte) (codes >>> 40),
        (int) text,
        (int) (text >>> 32));
  }

  static PackedColumn read(byte[] bytes, int offset) {
    return decode(
        LittleEndian.getLong(bytes, offset),
        LittleEndian.getLong(bytes, offset + Long.BYTES),
        LittleEndian.getLong(bytes, offset + 2 * Long.BYTES));
  }

  void write(byte[] bytes, int offset) {
    LittleEndian.putLong(bytes, offset, base);
    LittleEndian.putLong(
        bytes, offset + Long.BYTES, valueCount | ((long) width << 32) | ((long) shift << 40));
    LittleEndian.putLong(bytes, offset + 2 * Long.BYTES, entryCount | ((long) textLength << 32));
  }

  boolean hasValidity(int rowCount) {
    return valueCount > 0 && valueCount < rowCount;
  }

  int getCodesOffset(int rowCount) {
    return HEADER_BYTES + (hasValidity(rowCount) ? PackedBits.computeLength(rowCount, 1) : 0);
  }

  int getEntriesOffset(int rowCount) {
    return getCodesOffset(rowCount) + PackedBits.computeLength(valueCount, width);
  }

  int getTextOffset(int rowCount) {
    return getEntriesOffset(rowCount) + entryCount * Integer.BYTES;
  }
}
