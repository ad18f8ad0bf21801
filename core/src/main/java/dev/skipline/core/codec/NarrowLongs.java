package dev.skipline.core.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Writes longs as offsets from their minimum, in 0, 1, 2, 4 or 8 bytes each. */
final class NarrowLongs {
  private NarrowLongs() {}

  static void writeLongs(FieldOutput output, long[] values, int count) {
    long min = count == 0 ? 0 : values[0];
    long max = min;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    int width = bitCount > 32 ? 8 : bitCount > 16 ? 4 : Math.ceilDiv(bitCount, 8);
    ByteBuffer buffer =
        output.reserveBytes(13 + (long) width * count).putInt(count).putLong(min).put((byte) width);
    output.addOverhead((long) (Long.BYTES - width) * count);
    int start = buffer.position();
    switch (width) {
      case 1 -> {
        for (int i = 0; i < count; i++) {
          buffer.put(start + i, (byte) (values[i] - min));
        }
      }
      case 2 -> {
        for (int i = 0; i < count; i++) {
          buffer.putChar(start + 2 * i, (char) (values[i] - min));
        }
      }
      case 4 -> {
        for (int i = 0; i < count; i++) {
          buffer.putInt(start + 4 * i, (int) (values[i] - min));
        }
      }
      case 8 -> buffer.asLongBuffer().put(values, 0, count);
      default -> {}
    }
    buffer.position(start + width * count);
  }

  static long[] readLongs(ByteBuffer input) {
    long[] values = new long[input.getInt()];
    long min = input.getLong();
    int width = input.get();
    int start = input.position();
    switch (width) {
      case 1 -> {
        for (int i = 0; i < values.length; i++) {
          values[i] = min + Byte.toUnsignedLong(input.get(start + i));
        }
      }
      case 2 -> {
        for (int i = 0; i < values.length; i++) {
          values[i] = min + input.getChar(start + 2 * i);
        }
      }
      case 4 -> {
        for (int i = 0; i < values.length; i++) {
          values[i] = min + Integer.toUnsignedLong(input.getInt(start + 4 * i));
        }
      }
      case 8 -> input.asLongBuffer().get(values);
      default -> Arrays.fill(values, min);
    }
    input.position(start + width * values.length);
    return values;
  }
}
