package dev.skipline.core.codec;

import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes and reads the non-null values of one type. */
record Codec<T>(BiConsumer<MessageWriter, T> writer, Function<ByteBuffer, T> reader) {
  @SuppressWarnings("unchecked") // Callers select the codec by the value's declared type.
  void writeValue(MessageWriter output, Object value) {
    writer.accept(output, (T) value);
  }

  T readValue(ByteBuffer input) {
    return reader.apply(input);
  }

  void writeNullable(MessageWriter output, @Nullable Object value) {
    output.writeByte(value == null ? 0 : 1);
    if (value != null) {
      writeValue(output, value);
    }
  }

  @Nullable T readNullable(ByteBuffer input) {
    return input.get() == 0 ? null : readValue(input);
  }
}
