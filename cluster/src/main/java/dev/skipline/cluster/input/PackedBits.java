package dev.skipline.cluster.input;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Little-endian bit-packed integers in byte arrays. Reads and writes are 8 bytes wide, so an array
 * must extend {@link #PADDING_BYTES} past its data.
 */
public final class PackedBits {
  public static final int PADDING_BYTES = 16;

  /** The greatest width below 64 that one unaligned read covers at any bit offset. */
  public static final int MAX_UNALIGNED_WIDTH = 56;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedBits() {}

  public static long readLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  public static int readInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  public static void writeLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  /** Returns the bytes that {@code count} values of {@code width} bits occupy. */
  public static int computeLength(int count, int width) {
    return Math.toIntExact(((long) count * width + 7) >>> 3);
  }

  /** Stores {@code count} values from {@code offset}, each plus {@code base}, in {@code target}. */
  public static void unpackValues(
      byte[] bytes, int offset, int width, long base, long[] target, int from, int count) {
    if (width == 0) {
      Arrays.fill(target, from, from + count, base);
      return;
    }
    long mask = -1L >>> (Long.SIZE - width);
    int index = 0;
    if (width <= Byte.SIZE) {
      for (int position = offset; index + 8 <= count; index += 8, position += width) {
        long word = readLong(bytes, position);
        for (int i = 0; i < 8; i++) {
          target[from + index + i] = base + (word & mask);
          word >>>= width;
        }
      }
    }
    for (long bit = (long) index * width; index < count; index++, bit += width) {
      target[from + index] =
          base + ((readLong(bytes, offset + (int) (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  /**
   * Moves the {@code valueCount} values at {@code values[from..)} to the rows of {@code [from, from
   * + rowCount)} that are not NULL, and stores 0 in the others.
   */
  public static void scatterValues(
      long[] values, boolean[] nulls, int from, int valueCount, int rowCount) {
    int source = from + valueCount - 1;
    int row = from + rowCount - 1;
    for (; source >= from && row > source; row--) {
      int isPresent = nulls[row] ? 0 : 1;
      values[row] = values[source] & -isPresent;
      source -= isPresent;
    }
    if (source < from) {
      Arrays.fill(values, from, row + 1, 0);
    }
  }
}
