package dev.skipline.engine.collect;

import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;

/**
 * Writes and reads ascending longs as their differences, in codes of one or two bytes. A code is
 * added to the previous value. The greatest code yields no value, which continues a larger gap.
 *
 * <pre>
 * section header, first value, last value, code width   8 bytes each
 * the codes, then 8 unused bytes
 * </pre>
 */
final class LongGaps {
  /** Values with a greater mean gap are better sent in another form. */
  static final int MAX_MEAN_GAP = 1 << 14;

  private static final int MAX_NARROW_MEAN_GAP = 160;
  private static final int PREFIX_BYTES = LongSection.HEADER_BYTES + 3 * Long.BYTES;

  private final int width;
  private byte[] bytes;
  private int offset = PREFIX_BYTES;
  private long first;
  private long last;

  /** Creates a writer for about {@code count} values that differ by at most {@code span}. */
  LongGaps(long count, long span) {
    width = span <= MAX_NARROW_MEAN_GAP * count ? 1 : 2;
    bytes =
        new byte
            [ByteRange.checkSize(2L * PREFIX_BYTES + width * (count + span / getMaxCode(width)))];
  }

  private static int getMaxCode(int width) {
    return (1 << (Byte.SIZE * width)) - 1;
  }

  /** Appends {@code values[0..count)}, at least one. */
  void appendValues(long[] values, int count) {
    if (offset == PREFIX_BYTES) {
      first = values[0];
      last = first;
    }
    int maxCode = getMaxCode(width);
    bytes =
        ByteArrays.grow(
            bytes,
            ByteRange.checkSize(
                width * (count + (values[count - 1] - last) / maxCode) + offset + Long.BYTES));
    byte[] target = bytes;
    int end = offset;
    long previous = last;
    for (int i = 0; i < count; i++) {
      long gap = values[i] - previous;
      previous = values[i];
      for (; gap >= maxCode; gap -= maxCode) {
        LittleEndian.putLong(target, end, maxCode);
        end += width;
      }
      LittleEndian.putLong(target, end, gap);
      end += width;
    }
    offset = end;
    last = previous;
  }

  boolean isEmpty() {
    return offset == PREFIX_BYTES;
  }

  ByteRange buildSection() {
    return finishSection(bytes, offset, first, last, width);
  }

  private static ByteRange finishSection(
      byte[] bytes, int codesEnd, long first, long last, int width) {
    ByteRange section = LongSection.GAPS.wrapBytes(bytes, codesEnd + Long.BYTES);
    LongSection.putLong(section, 0, first);
    LongSection.putLong(section, 1, last);
    LongSection.putLong(section, 2, width);
    return section;
  }

  /** Returns the number of codes, which is at least that of the values. */
  static int countCodes(ByteRange section) {
    return (section.getLength() - PREFIX_BYTES - Long.BYTES)
        / (int) LongSection.getLong(section, 2);
  }

  /** Passes the values and their count, in parts that fit {@code block}. */
  static void readValues(ByteRange section, long[] block, ObjIntConsumer<long[]> consumer) {
    int width = (int) LongSection.getLong(section, 2);
    int maxCode = getMaxCode(width);
    byte[] source = section.bytes();
    long value = LongSection.getLong(section, 0);
    int position = section.start() + PREFIX_BYTES;
    for (int remaining = countCodes(section); remaining > 0; remaining -= block.length) {
      int count = 0;
      for (int i = Math.min(remaining, block.length); i > 0; i--) {
        int code = (int) LittleEndian.getLong(source, position) & maxCode;
        position += width;
        value += code;
        block[count] = value;
        count += (code - maxCode) >>> 31;
      }
      consumer.accept(block, count);
    }
  }

  /**
   * Passes one section for each run of values that differ only in {@code lowBits}, with an integer
   * of that run's range. The last value in a slice's header is only an upper bound.
   */
  static void sliceSection(ByteRange section, long lowBits, ObjLongConsumer<ByteRange> consumer) {
    int width = (int) LongSection.getLong(section, 2);
    int maxCode = getMaxCode(width);
    byte[] source = section.bytes();
    long value = LongSection.getLong(section, 0);
    int end = section.end() - Long.BYTES;
    for (int position = section.start() + PREFIX_BYTES; position < end; ) {
      int code = (int) LittleEndian.getLong(source, position) & maxCode;
      value += code;
      position += width;
      if (code == maxCode) {
        continue;
      }
      long first = value;
      int start = position;
      for (long limit = first | lowBits; position < end; position += width) {
        long next = value + (LittleEndian.getLong(source, position) & maxCode);
        if (next > limit) {
          break;
        }
        value = next;
      }
      // The first code of a slice is 0.
      byte[] bytes = new byte[PREFIX_BYTES + width + position - start + Long.BYTES];
      System.arraycopy(source, start, bytes, PREFIX_BYTES + width, position - start);
      consumer.accept(finishSection(bytes, bytes.length - Long.BYTES, first, value, width), first);
    }
  }
}
