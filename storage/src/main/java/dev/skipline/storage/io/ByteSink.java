package dev.skipline.storage.io;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Arrays;

/** A growable little-endian output buffer whose leading bytes can be discarded once flushed. */
public final class ByteSink {
  /** Offsets are ints; the margin leaves room for a segment's checksums and trailer. */
  private static final int MAX_POSITION = Integer.MAX_VALUE - (4 << 20);

  private byte[] bytes = new byte[256];
  private int size;
  private int discardedCount;

  /** Returns the number of bytes written, including discarded ones. */
  public int getPosition() {
    return discardedCount + size;
  }

  /** Returns the number of buffered bytes. */
  public int size() {
    return size;
  }

  /** Returns the buffer, which a later write may replace. */
  public byte[] getArray() {
    return bytes;
  }

  /**
   * Appends {@code length} unspecified bytes and returns their index in {@link #getArray}. The
   * array has at least eight more bytes after them, which the caller may overwrite.
   */
  public int allocate(long length) {
    if (getPosition() + length > MAX_POSITION) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "encoded data exceeds 2 GiB");
    }
    int start = size;
    size += (int) length;
    if (size + Long.BYTES > bytes.length) {
      int capacity = Math.clamp(2L * bytes.length, size, MAX_POSITION);
      bytes = Arrays.copyOf(bytes, capacity + Long.BYTES);
    }
    return start;
  }

  public void writeByte(int value) {
    writeLowBytes(value, 1);
  }

  public void writeShort(int value) {
    writeLowBytes(value, Short.BYTES);
  }

  public void writeInt(int value) {
    writeLowBytes(value, Integer.BYTES);
  }

  public void writeLong(long value) {
    writeLowBytes(value, Long.BYTES);
  }

  /** Writes {@code value} as unsigned LEB128. */
  public void writeVarLong(long value) {
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      writeByte((int) rest | 0x80);
      rest >>>= 7;
    }
    writeByte((int) rest);
  }

  /** Writes {@code value} as zigzag LEB128. */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  public void writeBytes(byte[] source, int offset, int length) {
    int start = allocate(length);
    System.arraycopy(source, offset, bytes, start, length);
  }

  public void writeBytes(ByteSink source) {
    writeBytes(source.bytes, 0, source.size);
  }

  /** Removes the first {@code count} buffered bytes without changing the position. */
  public void discardPrefix(int count) {
    System.arraycopy(bytes, count, bytes, 0, size - count);
    size -= count;
    discardedCount += count;
  }

  /** Removes the buffered bytes from index {@code newSize} on. */
  public void truncate(int newSize) {
    size = newSize;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  private void writeLowBytes(long value, int length) {
    int start = allocate(length);
    LittleEndian.putLong(bytes, start, value);
  }
}
