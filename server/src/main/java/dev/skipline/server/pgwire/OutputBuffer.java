package dev.skipline.server.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable byte array with appends in network byte order. */
final class OutputBuffer extends ByteArrayList {
  private static final VarHandle SHORT =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  OutputBuffer() {
    super(1024);
  }

  void appendByte(int value) {
    add((byte) value);
  }

  void appendShort(int value) {
    setShort(extend(2), value);
  }

  void setShort(int offset, int value) {
    SHORT.set(a, offset, (short) value);
  }

  void appendInt(int value) {
    setInt(extend(4), value);
  }

  void appendLong(long value) {
    int offset = extend(8);
    LONG.set(a, offset, value);
  }

  void appendBytes(byte[] bytes, int start, int length) {
    int offset = extend(length);
    System.arraycopy(bytes, start, a, offset, length);
  }

  void appendText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    appendBytes(bytes, 0, bytes.length);
  }

  /** Appends a zero-terminated string. */
  void appendString(String text) {
    appendText(text.replace('\0', ' '));
    appendByte(0);
  }

  void setInt(int offset, int value) {
    INT.set(a, offset, value);
  }

  /** Appends {@code count} bytes of unspecified value and returns their offset. */
  int extend(int count) {
    int offset = size;
    if (count > a.length - offset) {
      a = Arrays.copyOf(a, Math.max(2 * a.length, Math.addExact(offset, count)));
    }
    size = offset + count;
    return offset;
  }
}
