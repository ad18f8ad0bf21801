package dev.skipline.storage.io;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned little-endian access to byte arrays. */
public final class LittleEndian {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private LittleEndian() {}

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  public static void putLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  /** Returns the first eight bytes of {@code bytes[start..end)}, padded with zeros. */
  public static long getPrefix(byte[] bytes, int start, int end) {
    int length = end - start;
    if (start <= bytes.length - Long.BYTES) {
      long word = getLong(bytes, start);
      return length >= Long.BYTES ? word : word & ~(-1L << (length * Byte.SIZE));
    }
    long word = 0;
    for (int i = length - 1; i >= 0; i--) {
      word = (word << Byte.SIZE) | (bytes[start + i] & 0xFF);
    }
    return word;
  }
}
