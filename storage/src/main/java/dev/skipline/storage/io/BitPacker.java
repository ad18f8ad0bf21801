package dev.skipline.storage.io;

/**
 * Writes integers of a fixed bit width: value {@code i} starts at bit {@code i * width}, least
 * significant bit first.
 */
public final class BitPacker {
  /** The greatest width at which one eight-byte load holds a value at any bit offset. */
  public static final int MAX_UNALIGNED_WIDTH = 57;

  private BitPacker() {}

  /** Returns the least supported width, 0 to 57 or 64, that holds the unsigned {@code range}. */
  public static int getWidth(long range) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(range);
    return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
  }

  /** Returns a mask of the low {@code width} bits, for a width from 0 to 64. */
  public static long getMask(int width) {
    return width == 0 ? 0 : -1L >>> -width;
  }

  public static long countBytes(int count, int width) {
    return ((long) count * width + 7) >>> 3;
  }

  /** Appends the low {@code width} bits of each of {@code values[from..to)} less {@code base}. */
  public static void packValues(
      long[] values, int from, int to, long base, int width, ByteSink sink) {
    int position = sink.allocate(countBytes(to - from, width));
    packValues(values, from, to, base, width, sink.getArray(), position);
  }

  /**
   * Packs into {@code output} from {@code offset}, and may overwrite the eight bytes that follow.
   */
  public static void packValues(
      long[] values, int from, int to, long base, int width, byte[] output, int offset) {
    if (width == 0) {
      return;
    }
    int position = offset;
    long mask = getMask(width);
    int i = from;
    // Eight values fill whole bytes, so narrow ones need no branch.
    for (; width < Short.SIZE && i <= to - Byte.SIZE; i += Byte.SIZE, position += width) {
      long low = packFourValues(values, i, base, width, mask);
      long high = packFourValues(values, i + 4, base, width, mask);
      LittleEndian.putLong(output, position, low | (high << (4 * width)));
      if (width > Byte.SIZE) {
        LittleEndian.putLong(output, position + Long.BYTES, high >>> (-4 * width));
      }
    }
    long pending = 0;
    int pendingBits = 0;
    for (; i < to; i++) {
      long difference = (values[i] - base) & mask;
      pending |= difference << pendingBits;
      pendingBits += width;
      if (pendingBits >= Long.SIZE) {
        LittleEndian.putLong(output, position, pending);
        position += Long.BYTES;
        pendingBits -= Long.SIZE;
        pending = (difference >>> 1) >>> (width - pendingBits - 1);
      }
    }
    LittleEndian.putLong(output, position, pending);
  }

  /**
   * Returns value {@code index} of those packed at {@code offset}; eight bytes must follow them.
   */
  public static long getValue(byte[] bytes, int offset, int width, int index) {
    long bit = (long) index * width;
    return (LittleEndian.getLong(bytes, offset + (int) (bit >>> 3)) >>> (bit & 7)) & getMask(width);
  }

  private static long packFourValues(long[] values, int from, long base, int width, long mask) {
    long low = ((values[from] - base) & mask) | (((values[from + 1] - base) & mask) << width);
    long high = ((values[from + 2] - base) & mask) | (((values[from + 3] - base) & mask) << width);
    return low | (high << (2 * width));
  }
}
