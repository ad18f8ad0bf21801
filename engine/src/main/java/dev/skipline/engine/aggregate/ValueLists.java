package dev.skipline.engine.aggregate;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;

/**
 * Serializes a list of values that are not NULL, little-endian. LONG and DOUBLE: the sort keys.
 * TEXT: each value's length as an int, followed by its bytes.
 */
final class ValueLists {
  private static final int BLOCK_VALUES = 4096;

  private ValueLists() {}

  static long countBytes(Vector values) {
    return values instanceof TextVector text
        ? 4L * text.size() + Vectors.countTextBytes(text)
        : 8L * values.size();
  }

  static void writeValues(Vector values, byte[] target, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(target).order(ByteOrder.LITTLE_ENDIAN).position(offset);
    if (values instanceof TextVector text) {
      for (int row = 0; row < text.size(); row++) {
        buffer
            .putInt(text.getLength(row))
            .put(text.bytes(), text.starts()[row], text.getLength(row));
      }
    } else {
      buffer.asLongBuffer().put(Vectors.toSortKeys(values), 0, values.size());
    }
  }

  /** Passes the list in {@code lists[row]} to {@code consumer} in blocks. */
  static void readValues(DataType type, TextVector lists, int row, Consumer<Vector> consumer) {
    ByteBuffer buffer =
        ByteBuffer.wrap(lists.bytes(), lists.starts()[row], lists.getLength(row))
            .order(ByteOrder.LITTLE_ENDIAN);
    while (buffer.hasRemaining()) {
      consumer.accept(
          Vectors.hasSortKeys(type) ? readSortKeys(type, buffer) : readText(lists.bytes(), buffer));
    }
  }

  private static Vector readSortKeys(DataType type, ByteBuffer buffer) {
    long[] keys = new long[Math.min(BLOCK_VALUES, buffer.remaining() / 8)];
    buffer.asLongBuffer().get(keys);
    buffer.position(buffer.position() + 8 * keys.length);
    return Vectors.fromSortKeys(type, keys.length, keys, null);
  }

  private static Vector readText(byte[] bytes, ByteBuffer buffer) {
    int[] starts = new int[Math.min(BLOCK_VALUES, buffer.remaining() / 4)];
    int[] ends = new int[starts.length];
    int count = 0;
    for (; count < starts.length && buffer.hasRemaining(); count++) {
      int length = buffer.getInt();
      starts[count] = buffer.position();
      ends[count] = starts[count] + length;
      buffer.position(ends[count]);
    }
    return new TextVector(count, bytes, starts, ends, null);
  }
}
