package dev.skipline.storage.io;

import java.util.Arrays;

/** Reads what {@link ByteSink} writes. Reading past the end fails with DATA_CORRUPTED. */
public final class ByteCursor {
  private final byte[] bytes;
  private final int end;
  private int position;

  private int leastOffset = Integer.MAX_VALUE;

  public ByteCursor(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.position = start;
    this.end = end;
  }

  public byte[] getArray() {
    return bytes;
  }

  public int getRemaining() {
    return end - position;
  }

  /** Advances by {@code length} bytes and returns the index of the first of them. */
  public int skipBytes(long length) {
    Corruption.check(length >= 0 && length <= end - position, "field exceeds its record");
    int start = position;
    position += (int) length;
    return start;
  }

  public int readByte() {
    return bytes[skipBytes(1)] & 0xFF;
  }

  public int readInt() {
    int start = skipBytes(Integer.BYTES);
    return (int) LittleEndian.getPrefix(bytes, start, position);
  }

  public long readLong() {
    return LittleEndian.getLong(bytes, skipBytes(Long.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    int index = position;
    byte next;
    do {
      Corruption.check(index < end, "field exceeds its record");
      next = bytes[index];
      value |= (next & 0x7FL) << (7 * (index++ - position));
    } while (next < 0);
    position = index;
    return value;
  }

  public long readSignedVarLong() {
    long zigzag = readVarLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public int readVarInt() {
    return readVarInt(Integer.MAX_VALUE);
  }

  /** Reads an integer that must be between 0 and {@code maximum}. */
  public int readVarInt(int maximum) {
    long value = readVarLong();
    Corruption.check(value >= 0 && value <= maximum, "integer field is out of range");
    return (int) value;
  }

  public byte[] readBytes(int length) {
    int start = skipBytes(length);
    return Arrays.copyOfRange(bytes, start, position);
  }

  /** Reads a varint that is the offset of data in a file. */
  public int readOffset() {
    int offset = readVarInt();
    leastOffset = Math.min(leastOffset, offset);
    return offset;
  }

  /** Returns the least result of {@link #readOffset} so far, or the greatest int. */
  public int getLeastOffset() {
    return leastOffset;
  }
}
