package dev.skipline.core.codec;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads a non-null value of one type as a field of the Protocol Buffers encoding. Most
 * fields take one dynamic call, of their {@link ValueWriter} or {@link ValueReader}.
 */
final class Codec<T> {
  /** The wire type of a codec that leaves the tag to other codecs. */
  private static final int DELEGATED = -1;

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

  /** Exactly one writer is set; {@code fieldWriter} if the wire type is {@link #DELEGATED}. */
  private record Form<T>(
      int wireType,
      @Nullable ValueWriter<T> valueWriter,
      @Nullable FieldWriter<T> fieldWriter,
      ValueReader<T> reader) {}

  private final Supplier<Form<T>> formSource;

  /** Threads may race to set it, since they get equivalent immutable forms. */
  private @Nullable Form<T> form;

  private Codec(Supplier<Form<T>> formSource) {
    this.formSource = formSource;
  }

  static <T> Codec<T> of(int wireType, ValueWriter<T> writer, ValueReader<T> reader) {
    return new Codec<>(() -> new Form<>(wireType, writer, null, reader));
  }

  /** Creates a codec that passes each field to other codecs. */
  static <T> Codec<T> ofDelegate(FieldWriter<T> writer, ValueReader<T> reader) {
    return new Codec<>(() -> new Form<>(DELEGATED, null, writer, reader));
  }

  /** Creates a codec that becomes that of {@code source} when it is first used. */
  static <T> Codec<T> ofDeferred(Supplier<Codec<T>> source) {
    return new Codec<>(() -> source.get().getForm());
  }

  private Form<T> getForm() {
    Form<T> known = form;
    if (known == null) {
      known = formSource.get();
      form = known;
    }
    return known;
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
    return ofDelegate(
        (output, number, value) -> writeField(output, number, encoder.apply(value)),
        input -> decoder.apply(readValue(input)));
  }

  /** Returns a codec that writes each further occurrence of a group as the index of the first. */
  Codec<Object> shareValues() {
    return ofDelegate(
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
    Form<T> known = getForm();
    if (known.valueWriter == null) {
      requireNonNull(known.fieldWriter).writeField(output, number, (T) value);
      return;
    }
    output.fields.writeTag(number, known.wireType);
    output.addOverhead(OBJECT_OVERHEAD_BYTES);
    known.valueWriter.writeValue(output, (T) value);
    if (known.wireType == WireFormat.WIRETYPE_START_GROUP) {
      output.fields.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
    }
  }

  T readValue(FieldInput input) throws IOException {
    Form<T> known = getForm();
    if (known.wireType != DELEGATED && input.getWireType() != known.wireType) {
      throw new IOException(
          "a field has wire type " + input.getWireType() + " instead of " + known.wireType);
    }
    return known.reader.readValue(input);
  }
}
