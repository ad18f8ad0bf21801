package dev.skipline.engine.partition;

import static dev.skipline.storage.encoding.Species.BYTES;
import static dev.skipline.storage.encoding.Species.BYTE_LANES;
import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;

import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShuffle;

/**
 * Writes and reads the numbers of {@link PackedRows}: differences from a base, of {@code width}
 * bytes each. The trailer must follow them in the array.
 */
final class CellKernels {
  /** The byte permutations between longs and numbers, each {@code BYTE_LANES} long, by width. */
  private static final byte[] NARROWING_INDEXES = new byte[(Long.BYTES + 1) * BYTE_LANES];

  private static final byte[] WIDENING_INDEXES = new byte[(Long.BYTES + 1) * BYTE_LANES];

  static {
    for (int width = 1; width <= Long.BYTES; width++) {
      for (int narrowIndex = 0; narrowIndex < width * LONG_LANES; narrowIndex++) {
        int wideIndex = narrowIndex / width * Long.BYTES + narrowIndex % width;
        NARROWING_INDEXES[width * BYTE_LANES + narrowIndex] = (byte) wideIndex;
        WIDENING_INDEXES[width * BYTE_LANES + wideIndex] = (byte) narrowIndex;
      }
    }
  }

  private CellKernels() {}

  /** Writes {@code numbers[0..count)}, and may overwrite the trailer. */
  static void writeNumbers(
      long[] numbers, int count, long base, int width, byte[] target, int offset) {
    VectorShuffle<Byte> narrowing =
        ByteVector.fromArray(BYTES, NARROWING_INDEXES, width * BYTE_LANES).toShuffle();
    int i = 0;
    for (int last = count - Math.ceilDiv(BYTE_LANES, width); i <= last; i += LONG_LANES) {
      LongVector.fromArray(LONGS, numbers, i)
          .sub(base)
          .reinterpretAsBytes()
          .rearrange(narrowing)
          .intoArray(target, offset + i * width);
    }
    for (; i < count; i++) {
      LittleEndian.putLong(target, offset + i * width, numbers[i] - base);
    }
  }

  static void readNumbers(
      byte[] bytes, int offset, int width, long base, long[] numbers, int firstRow, int count) {
    if (width == 0) {
      Arrays.fill(numbers, firstRow, firstRow + count, base);
      return;
    }
    VectorShuffle<Byte> widening =
        ByteVector.fromArray(BYTES, WIDENING_INDEXES, width * BYTE_LANES).toShuffle();
    long mask = -1L >>> (Long.SIZE - Byte.SIZE * width);
    int last =
        Math.min(count - LONG_LANES, Math.floorDiv(bytes.length - BYTE_LANES - offset, width));
    int i = 0;
    for (; i <= last; i += LONG_LANES) {
      ByteVector.fromArray(BYTES, bytes, offset + i * width)
          .rearrange(widening)
          .reinterpretAsLongs()
          .and(mask)
          .add(base)
          .intoArray(numbers, firstRow + i);
    }
    for (; i < count; i++) {
      numbers[firstRow + i] = base + (LittleEndian.getLong(bytes, offset + i * width) & mask);
    }
  }
}
