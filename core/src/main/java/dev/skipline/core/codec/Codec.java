package dev.skipline.core.codec;

import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Writes and reads a non-null value of one type as a field of the Protocol Buffers encoding. */
record Codec<T>(FieldWriter<T> writer, ValueReader<T> reader) {
  /** An object's header and padding, the reference to it, and a scalar's full width. */
  private static final int OBJECT_OVERHEAD_BYTES = 36;

  interface FieldWriter<T> {
    void writeField(FieldOutput output, int number, T value) throws IOException;
  }

  interface ValueWriter<T> {
    void writeValue(FieldOutput output, T value) throws IOException;
  }

  /** Reads the value of the field whose tag was read last. */
  interface ValueReader<T> {
    T readValue(FieldInput input) throws IOException;
  }

  static <T> Codec<T> of(int wireType, ValueWriter<T> writer, ValueReader<T> reader) {
    return new Codec<>(
        (output, number, value) -> {
          output.fields.writeTag(number, wireType);
          output.addOverhead(OBJECT_OVERHEAD_BYTES);
          writer.writeValue(output, value);
          if (wireType == WireFormat.WIRETYPE_START_GROUP) {
            output.fields.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
          }
        },
        input -> {
          if (input.getWireType() != wireType) {
            throw new IOException(
                "a field has wire type " + input.getWireType() + " instead of " + wireType);
          }
          return reader.readValue(input);
        });
  }

  static <T> Codec<T> ofVarint(ValueWriter<T> writer, ValueReader<T> reader) {
    return of(WireFormat.WIRETYPE_VARINT, writer, reader);
  }

  /** A group needs no length, so it is written in one pass. Its reader consumes the end tag. */
  static <T> Codec<T> ofGroup(ValueWriter<T> writer, ValueReader<T> reader) {
    return of(WireFormat.WIRETYPE_START_GROUP, writer, reader);
  }

  /** Creates the codec of a bytes field with a little-endian layout of its own. */
  static <T> Codec<T> ofLeaf(BiConsumer<FieldOutput, T> writer, Function<ByteBuffer, T> reader) {
    return of(
        WireFormat.WIRETYPE_LENGTH_DELIMITED,
        (output, value) -> output.writeLeaf(writer, value),
        input -> reader.apply(input.readLeaf()));
  }

  /** Returns the codec of a type that is sent in the form of this one. */
  <U> Codec<U> adaptType(Function<U, T> encoder, Function<T, U> decoder) {
    return new Codec<>(
        (output, number, value) -> writer.writeField(output, number, encoder.apply(value)),
        input -> decoder.apply(readValue(input)));
  }

  /** Returns a codec that writes each further occurrence of a group as the index of the first. */
  Codec<Object> shareValues() {
    return new Codec<>(
        (output, number, value) -> {
          int index = output.findShared(value);
          if (index == FieldOutput.NOT_WRITTEN) {
            writeField(output, number, value);
            output.addShared(value);
          } else {
            output.fields.writeUInt32(number, index);
          }
        },
        input ->
            input.getWireType() == WireFormat.WIRETYPE_VARINT
                ? input.getShared(input.fields.readUInt32())
                : input.addShared(readValue(input)));
  }

  @SuppressWarnings("unchecked") // Callers select the codec by the value's declared type.
  void writeField(FieldOutput output, int number, Object value) throws IOException {
    writer.writeField(output, number, (T) value);
  }

  T readValue(FieldInput input) throws IOException {
    return reader.readValue(input);
  }
}
