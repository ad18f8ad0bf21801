package dev.skipline.formats;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.LittleEndian;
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

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedBits() {}

  public static int readInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  /** Returns the bytes that {@code count} values of {@code width} bits occupy. */
  public static int computeLength(int count, int width) {
    return Math.toIntExact(BitPacker.countBytes(count, width));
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
        long word = LittleEndian.getLong(bytes, position);
        for (int i = 0; i < 8; i++) {
          target[from + index + i] = base + (word & mask);
          word >>>= width;
        }
      }
    }
    for (long bit = (long) index * width; index < count; index++, bit += width) {
      target[from + index] =
          base + ((LittleEndian.getLong(bytes, offset + (int) (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  /**
   * Moves the {@code valueCount} values at {@code values[from..)} to the rows, counted from {@code
   * from}, whose bit is set. The other rows get 0 and a flag in {@code nulls}. The bitmap is not
   * read if no row or every row has a value.
   */
  public static void insertNulls(
      long[] values,
      int valueCount,
      byte[] bitmap,
      int bitmapOffset,
      boolean[] nulls,
      int from,
      int rowCount) {
    Arrays.fill(nulls, from, from + rowCount, valueCount < rowCount);
    if (valueCount == rowCount) {
      return;
    }
    int source = from + valueCount;
    Arrays.fill(values, source, from + rowCount, 0);
    long mask = -1L >>> -rowCount;
    for (int word = (rowCount - 1) >>> 6; source > from; word--, mask = -1) {
      int lastRow = from + word * Long.SIZE + Long.SIZE - 1;
      // Reversed, so that the last row is the cheapest bit to find and clear.
      for (long bits =
              Long.reverse(LittleEndian.getLong(bitmap, bitmapOffset + word * Long.BYTES) & mask);
          bits != 0;
          bits &= bits - 1) {
        int row = lastRow - Long.numberOfTrailingZeros(bits);
        long value = values[--source];
        values[source] = 0;
        values[row] = value;
        nulls[row] = false;
      }
    }
  }
}
