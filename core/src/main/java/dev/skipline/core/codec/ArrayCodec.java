package dev.skipline.core.codec;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Copies a primitive array in native byte order, after its length. */
record ArrayCodec<T>(
    IntFunction<T> allocator, Function<T, MemorySegment> viewer, int elementBytes) {
  static final ArrayCodec<byte[]> BYTES = new ArrayCodec<>(byte[]::new, MemorySegment::ofArray, 1);
  static final ArrayCodec<int[]> INTS = new ArrayCodec<>(int[]::new, MemorySegment::ofArray, 4);
  static final ArrayCodec<long[]> LONGS = new ArrayCodec<>(long[]::new, MemorySegment::ofArray, 8);
  static final ArrayCodec<double[]> DOUBLES =
      new ArrayCodec<>(double[]::new, MemorySegment::ofArray, 8);

  void writePrefix(MessageWriter output, T array, int length) {
    output.writeInt(length);
    output.writeMemory(viewer.apply(array), (long) length * elementBytes);
  }

  T readArray(ByteBuffer input) {
    int length = input.getInt();
    Objects.checkFromIndexSize(0, (long) length * elementBytes, input.remaining());
    T array = allocator.apply(length);
    int byteCount = length * elementBytes;
    MemorySegment.copy(MemorySegment.ofBuffer(input), 0, viewer.apply(array), 0, byteCount);
    input.position(input.position() + byteCount);
    return array;
  }

  Codec<T> toCodec() {
    return new Codec<>(
        (output, array) ->
            writePrefix(output, array, (int) (viewer.apply(array).byteSize() / elementBytes)),
        this::readArray);
  }
}
