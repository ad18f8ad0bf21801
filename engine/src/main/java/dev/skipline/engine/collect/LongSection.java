package dev.skipline.engine.collect;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The kinds of sections, any sequence of which is a serialized set of longs. A value may occur in
 * several. A section starts with a little-endian long: its whole length times 256, plus its kind.
 */
enum LongSection {
  /** Plain longs. */
  VALUES,
  /** The least value that the bitmap can hold divided by 64, then its words. */
  BITMAP,
  /** A {@link LongRun}. */
  RUN;

  static final int HEADER_BYTES = Long.BYTES;
  private static final LongSection[] KINDS = values();

  /** Returns a section whose {@code payloadBytes} are still to be written. */
  ByteRange allocate(long payloadBytes) {
    byte[] bytes = new byte[ByteRange.checkSize(HEADER_BYTES + payloadBytes)];
    LittleEndian.putLong(bytes, 0, ((long) bytes.length << 8) + Arrays.binarySearch(KINDS, this));
    return new ByteRange(bytes, 0, bytes.length);
  }

  static LongSection readKind(ByteRange section) {
    return KINDS[section.bytes()[section.start()]];
  }

  static void forEachSection(TextVector sets, int row, Consumer<ByteRange> consumer) {
    int start = sets.starts()[row];
    while (start < sets.ends()[row]) {
      int end = start + (int) (LittleEndian.getLong(sets.bytes(), start) >>> 8);
      consumer.accept(new ByteRange(sets.bytes(), start, end));
      start = end;
    }
  }

  static int countLongs(ByteRange section) {
    return (section.getLength() - HEADER_BYTES) / Long.BYTES;
  }

  static long getLong(ByteRange section, int index) {
    return LittleEndian.getLong(
        section.bytes(), section.start() + HEADER_BYTES + index * Long.BYTES);
  }

  static void putLong(ByteRange section, int index, long value) {
    LittleEndian.putLong(
        section.bytes(), section.start() + HEADER_BYTES + index * Long.BYTES, value);
  }

  static ByteRange writeValues(long[] values, int count) {
    ByteRange section = VALUES.allocate((long) count * Long.BYTES);
    for (int i = 0; i < count; i++) {
      putLong(section, i, values[i]);
    }
    return section;
  }

  /** Visits the values of a VALUES or BITMAP section. */
  static void forEachValue(ByteRange section, LongConsumer consumer) {
    boolean isBitmap = readKind(section) == BITMAP;
    for (int i = isBitmap ? 1 : 0, count = countLongs(section); i < count; i++) {
      if (isBitmap) {
        forEachBit(getLong(section, 0) + i - 1, getLong(section, i), consumer);
      } else {
        consumer.accept(getLong(section, i));
      }
    }
  }

  static void forEachBit(long wordIndex, long word, LongConsumer consumer) {
    for (long bits = word; bits != 0; bits &= bits - 1) {
      consumer.accept((wordIndex << 6) + Long.numberOfTrailingZeros(bits));
    }
  }
}
