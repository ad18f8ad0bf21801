package dev.skipline.core.codec;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import it.unimi.dsi.fastutil.objects.Reference2IntMap;
import it.unimi.dsi.fastutil.objects.Reference2IntMaps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Filters and expressions, such as key lists and join tables, that are encoded once for many
 * messages. Each message begins with the same buffers, and refers to these objects by index.
 */
public final class MessagePrefix {
  /** The state of a writer before any prefix. */
  static final MessagePrefix NONE =
      new MessagePrefix(new EncodedMessage(List.of(), 0, 0), Reference2IntMaps.emptyMap());

  public static final MessagePrefix EMPTY = encode(List.of(), List.of());

  private record Values(List<Filter> filters, List<Expression> expressions) {}

  private final EncodedMessage encoded;
  final Reference2IntMap<Object> sharedIndexes;

  private MessagePrefix(EncodedMessage encoded, Reference2IntMap<Object> sharedIndexes) {
    this.encoded = encoded;
    this.sharedIndexes = sharedIndexes;
  }

  public static MessagePrefix encode(List<Filter> filters, List<Expression> expressions) {
    FieldOutput output = new FieldOutput(NONE);
    output.writeRoot(FieldOutput.PREFIX_FIELD, Values.class, new Values(filters, expressions));
    return new MessagePrefix(output.finishMessage(), output.getSharedIndexes());
  }

  public long getByteCount() {
    return encoded.byteCount();
  }

  public long getDecodedBytes() {
    return encoded.decodedBytes();
  }

  /** Returns this prefix followed by {@code value}. */
  public <T> EncodedMessage encodeMessage(Class<T> type, T value) {
    FieldOutput output = new FieldOutput(this);
    output.writeRoot(FieldOutput.BODY_FIELD, type, value);
    EncodedMessage body = output.finishMessage();
    List<ByteBuffer> buffers = new ArrayList<>(encoded.buffers());
    buffers.addAll(body.buffers());
    return new EncodedMessage(
        buffers,
        encoded.byteCount() + body.byteCount(),
        encoded.decodedBytes() + body.decodedBytes());
  }

  /** The inverse of {@link #encodeMessage}. */
  public static <T> T decodeMessage(Class<T> type, ByteBuffer message) {
    FieldInput input = new FieldInput(message);
    var _ = input.readRoot(Values.class);
    return input.readRoot(type);
  }
}
