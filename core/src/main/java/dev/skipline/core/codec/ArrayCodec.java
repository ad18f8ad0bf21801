package dev.skipline.core.codec;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * Copies a primitive array after its length. It uses buffer views because {@code
 * MemorySegment.copy} between heap segments lost bytes once compiled by JDK 25.0.3.
 */
record ArrayCodec<T>(
    IntFunction<T> allocator, int elementBytes, Transfer<T> writer, Transfer<T> reader) {
  static final ArrayCodec<byte[]> BYTES =
      new ArrayCodec<>(
          byte[]::new,
          Byte.BYTES,
          (buffer, array, length) -> buffer.put(buffer.position(), array, 0, length),
          (buffer, array, _) -> buffer.get(buffer.position(), array));
  static final ArrayCodec<int[]> INTS =
      new ArrayCodec<>(
          int[]::new,
          Integer.BYTES,
          (buffer, array, length) -> buffer.asIntBuffer().put(array, 0, length),
          (buffer, array, _) -> buffer.asIntBuffer().get(array));
  static final ArrayCodec<long[]> LONGS =
      new ArrayCodec<>(
          long[]::new,
          Long.BYTES,
          (buffer, array, length) -> buffer.asLongBuffer().put(array, 0, length),
          (buffer, array, _) -> buffer.asLongBuffer().get(array));
  static final ArrayCodec<double[]> DOUBLES =
      new ArrayCodec<>(
          double[]::new,
          Double.BYTES,
          (buffer, array, length) -> buffer.asDoubleBuffer().put(array, 0, length),
          (buffer, array, _) -> buffer.asDoubleBuffer().get(array));

  /** Copies {@code length} elements at the buffer's position, which it leaves unchanged. */
  interface Transfer<T> {
    void copyElements(ByteBuffer buffer, T array, int length);
  }

  void writePrefix(FieldOutput output, T array, int length) {
    ByteBuffer buffer =
        output.reserveBytes(Integer.BYTES + (long) length * elementBytes).putInt(length);
    writer.copyElements(buffer, array, length);
    buffer.position(buffer.position() + length * elementBytes);
  }

  T readArray(ByteBuffer input) {
    int length = input.getInt();
    Objects.checkFromIndexSize(0, (long) length * elementBytes, input.remaining());
    T array = allocator.apply(length);
    reader.copyElements(input, array, length);
    input.position(input.position() + length * elementBytes);
    return array;
  }

  Codec<T> toCodec() {
    return Codec.ofLeaf(
        (output, array) -> writePrefix(output, array, java.lang.reflect.Array.getLength(array)),
        this::readArray);
  }
}
