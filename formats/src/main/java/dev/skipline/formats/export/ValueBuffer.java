package dev.skipline.formats.export;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The non-NULL values of one column chunk, in a Parquet physical type. */
sealed interface ValueBuffer permits WordBuffer, BinaryBuffer {
  /** The least and greatest value, in the encoding of Parquet's statistics. */
  record Bounds(byte[] minimum, byte[] maximum) {}

  int getValueCount();

  /** Returns the heap bytes of the values, without unused capacity. */
  long getByteCount();

  /** Returns the size of the values {@code [start, end)} in the PLAIN encoding. */
  long computePlainBytes(int start, int end);

  /** Writes the values {@code [start, end)} to a little-endian buffer in the PLAIN encoding. */
  void writePlain(int start, int end, ByteBuffer target);

  /**
   * Returns the distinct values, and sets {@code indexes} to each value's index among them. Returns
   * null if there are more than {@code maxCount}, or if a dictionary does not suit the values.
   */
  @Nullable ValueBuffer buildDictionary(int[] indexes, int maxCount);

  /** Returns null if the bounds must be omitted. There must be a value. */
  @Nullable Bounds computeBounds();
}
