package dev.skipline.storage.synopsis;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.Corruption;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Bit-packed integers, read in place from a byte array that ends with eight bytes of padding. */
record PackedArray(byte[] bytes, int offset, int width, long base) {
  static void writeArray(LongArrayList values, ByteSink sink) {
    long minimum = values.longStream().min().orElse(0);
    int width = BitPacker.getWidth(values.longStream().max().orElse(0) - minimum);
    sink.writeByte(width);
    sink.writeSignedVarLong(minimum);
    BitPacker.packValues(values.elements(), 0, values.size(), minimum, width, sink);
  }

  static PackedArray readArray(ByteCursor cursor, int length) {
    int width = cursor.readVarInt(Long.SIZE);
    long base = cursor.readSignedVarLong();
    return new PackedArray(
        cursor.getArray(), cursor.skipBytes(BitPacker.countBytes(length, width)), width, base);
  }

  long get(int index) {
    return width == 0 ? base : base + BitPacker.getValue(bytes, offset, width, index);
  }

  int getInt(int index) {
    return (int) get(index);
  }

  /**
   * Checks that the first {@code length} values are between {@code minimum} and {@code maximum}.
   */
  void checkRange(int length, long minimum, long maximum) {
    for (int i = 0; i < (width == 0 ? Math.min(1, length) : length); i++) {
      Corruption.check(get(i) >= minimum && get(i) <= maximum, "synopsis field is out of range");
    }
  }

  /** Checks that the first {@code length} values ascend from 0, and returns the last of them. */
  int checkOffsets(int length) {
    checkRange(length, 0, Integer.MAX_VALUE);
    for (int i = 1; width > 0 && i < length; i++) {
      Corruption.check(get(i - 1) <= get(i), "synopsis offsets descend");
    }
    return getInt(length - 1);
  }
}
