package dev.skipline.engine.collect;

import dev.skipline.storage.io.LittleEndian;

/**
 * Writes and reads a few longs in any order: as {@link LongSection#VALUES}, or as {@link
 * LongSection#OFFSETS} if that is allowed and shorter.
 *
 * <pre>
 * section header                                     8 bytes
 * width                                              1 byte
 * each value less the minimum                        width bytes
 * the minimum, which lets a reader load whole longs  8 bytes
 * </pre>
 */
final class LongOffsets {
  private static final int PREFIX_BYTES = LongSection.HEADER_BYTES + 1;

  /** With fewer values, the minimum would take most of what the offsets save. */
  private static final int MIN_VALUE_COUNT = 4;

  private LongOffsets() {}

  /** Returns the bytes for each of {@code values[from..to)}; 8 if they are best written plain. */
  static int chooseWidth(long[] values, int from, int to) {
    if (to - from < MIN_VALUE_COUNT) {
      return Long.BYTES;
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    int width = Long.BYTES - Long.numberOfLeadingZeros((max - min) | 1) / Byte.SIZE;
    return countBytes(to - from, width) < countBytes(to - from, Long.BYTES) ? width : Long.BYTES;
  }

  /** Returns the length of a section; 0 if it has no values. */
  static int countBytes(int valueCount, int width) {
    if (width == Long.BYTES) {
      return valueCount == 0 ? 0 : LongSection.HEADER_BYTES + valueCount * width;
    }
    return PREFIX_BYTES + valueCount * width + Long.BYTES;
  }

  /** Writes a section of {@code values[from..to)}, at least one, to {@code target[start]}. */
  static void writeSection(long[] values, int from, int to, int width, byte[] target, int start) {
    int length = countBytes(to - from, width);
    long min = 0;
    int offset = start + LongSection.HEADER_BYTES;
    if (width == Long.BYTES) {
      LongSection.VALUES.writeHeader(target, start, length);
    } else {
      LongSection.OFFSETS.writeHeader(target, start, length);
      target[offset++] = (byte) width;
      min = Long.MAX_VALUE;
      for (int i = from; i < to; i++) {
        min = Math.min(min, values[i]);
      }
    }
    for (int i = from; i < to; i++, offset += width) {
      LittleEndian.putLong(target, offset, values[i] - min);
    }
    if (width < Long.BYTES) {
      LittleEndian.putLong(target, offset, min);
    }
  }

  static ByteRange writeSection(long[] values, int count, boolean allowsOffsets) {
    int width = allowsOffsets ? chooseWidth(values, 0, count) : Long.BYTES;
    byte[] bytes = new byte[countBytes(count, width)];
    writeSection(values, 0, count, width, bytes, 0);
    return new ByteRange(bytes, 0, bytes.length);
  }

  /** Returns the number of values in the section {@code bytes[start..end)}. */
  static int countValues(byte[] bytes, int start, int end) {
    return LongSection.readKind(bytes, start) == LongSection.VALUES
        ? (end - start - LongSection.HEADER_BYTES) / Long.BYTES
        : (end - start - PREFIX_BYTES - Long.BYTES) / bytes[start + LongSection.HEADER_BYTES];
  }

  /** Copies {@code count} values of that section from number {@code first} on to {@code target}. */
  static void readValues(byte[] bytes, int start, int end, int first, int count, long[] target) {
    boolean isPlain = LongSection.readKind(bytes, start) == LongSection.VALUES;
    int width = isPlain ? Long.BYTES : bytes[start + LongSection.HEADER_BYTES];
    long min = isPlain ? 0 : LittleEndian.getLong(bytes, end - Long.BYTES);
    long mask = -1L >>> (Long.SIZE - Byte.SIZE * width);
    int offset = start + (isPlain ? LongSection.HEADER_BYTES : PREFIX_BYTES) + first * width;
    for (int i = 0; i < count; i++) {
      target[i] = min + (LittleEndian.getLong(bytes, offset + i * width) & mask);
    }
  }
}
