package dev.skipline.engine.histogram;

import com.google.common.math.LongMath;
import dev.skipline.storage.io.LittleEndian;
import org.jspecify.annotations.Nullable;

/**
 * Encodes up to {@link #MAX_ENTRIES} pairs of a value and its count. Any sequence of sections is a
 * serialized histogram, in which values have no order and may repeat. Rollups store this format.
 *
 * <p>Little-endian layout: the entry count (2 bytes), the value width and the count width in bytes
 * (1 byte each), the least value (8 bytes), each value minus the least one, and each count minus 1.
 */
final class HistogramSection {
  static final int MAX_ENTRIES = 4096;

  private static final int HEADER_BYTES = 12;

  /** Lets whole words be read and written. It is not part of the section. */
  private static final int PADDING_BYTES = Long.BYTES;

  private HistogramSection() {}

  /** Returns a section at offset 0 of a padded array. Null {@code counts} are all 1. */
  static byte[] encodeEntries(long[] values, long @Nullable [] counts, int entryCount) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0; i < entryCount; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    long countBits = 0;
    for (int i = 0; counts != null && i < entryCount; i++) {
      countBits |= counts[i] - 1;
    }
    int valueWidth = computeWidth(max - min);
    int countWidth = computeWidth(countBits);
    byte[] bytes = new byte[HEADER_BYTES + entryCount * (valueWidth + countWidth) + PADDING_BYTES];
    LittleEndian.putLong(bytes, 0, entryCount | valueWidth << 16 | countWidth << 24);
    LittleEndian.putLong(bytes, 4, min);
    writeIntegers(values, entryCount, min, valueWidth, bytes, HEADER_BYTES);
    if (counts != null) {
      writeIntegers(
          counts, entryCount, 1, countWidth, bytes, HEADER_BYTES + entryCount * valueWidth);
    }
    return bytes;
  }

  private static int computeWidth(long unsigned) {
    return Long.BYTES - Long.numberOfLeadingZeros(unsigned) / Byte.SIZE;
  }

  private static void writeIntegers(
      long[] integers, int count, long base, int width, byte[] bytes, int offset) {
    for (int i = 0; i < count; i++) {
      LittleEndian.putLong(bytes, offset + i * width, integers[i] - base);
    }
  }

  /** Returns the length of the section at {@code offset}. */
  static int readLength(byte[] bytes, int offset) {
    return HEADER_BYTES + readEntryCount(bytes, offset) * (bytes[offset + 2] + bytes[offset + 3]);
  }

  static int readEntryCount(byte[] bytes, int offset) {
    return (int) LittleEndian.getLong(bytes, offset) & 0xffff;
  }

  /** Returns the section at {@code offset} in a padded array. */
  static byte[] copySection(byte[] bytes, int offset) {
    int length = readLength(bytes, offset);
    byte[] copy = new byte[length + PADDING_BYTES];
    System.arraycopy(bytes, offset, copy, 0, length);
    return copy;
  }

  static long readMin(byte[] bytes, int offset) {
    return LittleEndian.getLong(bytes, offset + 4);
  }

  /** Returns the greatest value that the section at {@code offset} can encode. */
  static long readUpperBound(byte[] bytes, int offset) {
    int width = bytes[offset + 2];
    return width == Long.BYTES
        ? Long.MAX_VALUE
        : LongMath.saturatedAdd(readMin(bytes, offset), (1L << (Byte.SIZE * width)) - 1);
  }

  /** Whether a count of the section at {@code offset} exceeds 1. */
  static boolean hasCounts(byte[] bytes, int offset) {
    return bytes[offset + 3] != 0;
  }

  static void readValues(byte[] bytes, int offset, long[] values) {
    readIntegers(
        bytes,
        offset + HEADER_BYTES,
        readEntryCount(bytes, offset),
        readMin(bytes, offset),
        bytes[offset + 2],
        values);
  }

  static void readCounts(byte[] bytes, int offset, long[] counts) {
    int entryCount = readEntryCount(bytes, offset);
    readIntegers(
        bytes,
        offset + HEADER_BYTES + entryCount * bytes[offset + 2],
        entryCount,
        1,
        bytes[offset + 3],
        counts);
  }

  private static void readIntegers(
      byte[] bytes, int offset, int count, long base, int width, long[] integers) {
    for (int i = 0; i < count; i++) {
      int start = offset + i * width;
      integers[i] = base + LittleEndian.getPrefix(bytes, start, start + width);
    }
  }
}
