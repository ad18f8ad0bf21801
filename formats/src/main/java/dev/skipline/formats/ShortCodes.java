package dev.skipline.formats;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.LittleEndian;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Loops over unsigned 16-bit codes in a byte array, four at a time in one little-endian word. They
 * may read and overwrite {@link PackedBits#PADDING_BYTES} past the end of their data. Unlike Vector
 * API loops, they are fast before C2 has compiled them.
 */
public final class ShortCodes {
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int LANE_COUNT = 4;
  private static final long LOW_BITS = 0x0001_0001_0001_0001L;
  private static final long EVEN_LANES = 0x0000_FFFF_0000_FFFFL;

  private ShortCodes() {}

  /** Returns the length of an array for {@code count} codes. */
  public static int computeCapacity(int count) {
    return Math.toIntExact(2L * count + 2 * PackedBits.PADDING_BYTES);
  }

  public static int getCode(byte[] codes, int index) {
    return (char) CHARS.get(codes, 2 * index);
  }

  public static void putCode(byte[] codes, int index, int code) {
    CHARS.set(codes, 2 * index, (char) code);
  }

  private static long getLanes(byte[] codes, int index) {
    return LittleEndian.getLong(codes, 2 * index);
  }

  private static void putLanes(byte[] codes, int index, long lanes) {
    LittleEndian.putLong(codes, 2 * index, lanes);
  }

  public static void fillCodes(byte[] codes, int from, int count, int code) {
    for (int i = 0; i < count; i += LANE_COUNT) {
      putLanes(codes, from + i, code * LOW_BITS);
    }
  }

  /** Stores {@code addend + (value << shift)} for {@code count} packed values of up to 16 bits. */
  public static void unpackCodes(
      byte[] packed,
      int offset,
      int width,
      int shift,
      int addend,
      byte[] codes,
      int from,
      int count) {
    long mask = (BitPacker.getMask(width) << shift) * LOW_BITS;
    long addends = addend * LOW_BITS;
    int highShift = LANE_COUNT * (width & 1);
    for (int i = 0, position = offset; i < count; i += 2 * LANE_COUNT, position += width) {
      long low = LittleEndian.getLong(packed, position);
      long high = LittleEndian.getLong(packed, position + width / 2) >>> highShift;
      putLanes(codes, from + i, Long.expand(low, mask) + addends);
      putLanes(codes, from + i + LANE_COUNT, Long.expand(high, mask) + addends);
    }
  }

  /** Packs the low {@code width} bits of each code minus {@code subtrahend}. */
  public static void packCodes(
      byte[] codes, int count, int subtrahend, int width, byte[] packed, int offset) {
    long mask = BitPacker.getMask(width) * LOW_BITS;
    long subtrahends = subtrahend * LOW_BITS;
    int highShift = LANE_COUNT * (width & 1);
    long sharedMask = BitPacker.getMask(highShift);
    for (int i = 0, position = offset;
        width > 0 && i < count;
        i += 2 * LANE_COUNT, position += width) {
      long low = Long.compress(getLanes(codes, i) - subtrahends, mask);
      long high = Long.compress(getLanes(codes, i + LANE_COUNT) - subtrahends, mask);
      LittleEndian.putLong(packed, position, low);
      LittleEndian.putLong(
          packed,
          position + width / 2,
          (high << highShift) | ((low >>> (LANE_COUNT * width - highShift)) & sharedMask));
    }
  }

  /** Adds {@code addend} to each code. Returns whether all were less than {@code limit}. */
  static boolean offsetCodes(byte[] codes, int count, int limit, int addend) {
    putLanes(codes, count, 0);
    long complements = (0x10000L - limit) * (LOW_BITS & EVEN_LANES);
    long sums = 0;
    for (int i = 0; i < count; i += LANE_COUNT) {
      long lanes = getLanes(codes, i);
      sums |=
          ((lanes & EVEN_LANES) + complements)
              | (((lanes >>> Short.SIZE) & EVEN_LANES) + complements);
      putLanes(codes, i, lanes + addend * LOW_BITS);
    }
    return (sums & ~EVEN_LANES) == 0;
  }

  /** Replaces each code with {@code table[code]}. */
  public static void translateCodes(byte[] codes, int count, char[] table) {
    putLanes(codes, count, 0);
    for (int i = 0; i < count; i += LANE_COUNT) {
      long lanes = getLanes(codes, i);
      long low = table[(char) lanes] | ((long) table[(char) (lanes >>> 16)] << 16);
      long high = table[(char) (lanes >>> 32)] | ((long) table[(char) (lanes >>> 48)] << 16);
      putLanes(codes, i, low | (high << 32));
    }
  }

  /** Copies the codes at {@code indexes[0..count)} to {@code selected}. */
  static void selectCodes(byte[] codes, int[] indexes, int count, byte[] selected) {
    int i = 0;
    for (; i <= count - LANE_COUNT; i += LANE_COUNT) {
      putLanes(selected, i, gatherLanes(codes, indexes, i));
    }
    for (; i < count; i++) {
      putLanes(selected, i, getCode(codes, indexes[i]));
    }
  }

  /** Copies the first {@code count} codes of {@code source} to {@code target[from..)}. */
  public static void copyCodes(byte[] source, int count, byte[] target, int from) {
    System.arraycopy(source, 0, target, 2 * from, 2 * count);
  }

  private static long gatherLanes(byte[] codes, int[] rows, int index) {
    long low = getCode(codes, rows[index]) | ((long) getCode(codes, rows[index + 1]) << 16);
    long high = getCode(codes, rows[index + 2]) | ((long) getCode(codes, rows[index + 3]) << 16);
    return low | (high << 32);
  }
}
