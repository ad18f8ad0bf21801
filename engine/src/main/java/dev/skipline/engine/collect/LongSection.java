package dev.skipline.engine.collect;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.LittleEndian;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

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
  RUN,
  /** {@link LongGaps}. */
  GAPS,
  /** {@link LongOffsets}, from protocol 6. Rollups never store them. */
  OFFSETS;

  static final int BLOCK_VALUES = 512;
  static final int HEADER_BYTES = Long.BYTES;
  private static final LongSection[] KINDS = values();

  /** Returns a section whose {@code payloadBytes} are still to be written. */
  ByteRange allocate(long payloadBytes) {
    int length = ByteRange.checkSize(HEADER_BYTES + payloadBytes);
    return wrapBytes(new byte[length], length);
  }

  /** Writes the header of a section in {@code bytes[0..length)}. */
  ByteRange wrapBytes(byte[] bytes, int length) {
    writeHeader(bytes, 0, length);
    return new ByteRange(bytes, 0, length);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the stored format.
  void writeHeader(byte[] bytes, int start, int length) {
    LittleEndian.putLong(bytes, start, ((long) length << 8) + ordinal());
  }

  static int readLength(byte[] bytes, int start) {
    return (int) (LittleEndian.getLong(bytes, start) >>> 8);
  }

  static LongSection readKind(byte[] bytes, int start) {
    return KINDS[bytes[start]];
  }

  static LongSection readKind(ByteRange section) {
    return readKind(section.bytes(), section.start());
  }

  static void forEachSection(TextVector sets, int row, Consumer<ByteRange> consumer) {
    int start = sets.starts()[row];
    while (start < sets.ends()[row]) {
      int end = start + readLength(sets.bytes(), start);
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

  /**
   * Passes the values of any section but a RUN and their count, in parts that fit {@code block}.
   */
  static void readValues(ByteRange section, long[] block, ObjIntConsumer<long[]> consumer) {
    int count = countLongs(section);
    if (readKind(section) == GAPS) {
      LongGaps.readValues(section, block, consumer);
    } else if (readKind(section) == BITMAP) {
      BitLister lister = new BitLister(block, consumer);
      for (int i = 1; i < count; i++) {
        lister.addWord((getLong(section, 0) + i - 1) << 6, getLong(section, i));
      }
      lister.flushValues();
    } else {
      int valueCount = LongOffsets.countValues(section.bytes(), section.start(), section.end());
      for (int from = 0; from < valueCount; from += block.length) {
        int blockCount = Math.min(block.length, valueCount - from);
        LongOffsets.readValues(
            section.bytes(), section.start(), section.end(), from, blockCount, block);
        consumer.accept(block, blockCount);
      }
    }
  }
}
