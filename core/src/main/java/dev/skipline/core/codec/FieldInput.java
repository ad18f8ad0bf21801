package dev.skipline.core.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** The unread fields of a message, and the objects read so far that later fields can refer to. */
final class FieldInput {
  static final int END_OF_GROUP = 0;

  final CodedInputStream fields;

  /** The number of hints that enclose the current field. Objects in a hint are not shared. */
  int hintDepth;

  private final ByteBuffer message;
  private final List<Object> sharedValues = new ArrayList<>();

  FieldInput(ByteBuffer message) {
    this.message = message.slice();
    fields = CodedInputStream.newInstance(this.message);
  }

  /** Reads the next top-level field. */
  <T> T readRoot(Class<T> type) {
    try {
      var _ = readFieldNumber();
      return type.cast(RecordCodec.getCodec(type).readValue(this));
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot decode a " + type.getSimpleName(), failure);
    }
  }

  /** Reads a tag, and returns its field number or {@link #END_OF_GROUP}. */
  int readFieldNumber() throws IOException {
    int tag = fields.readTag();
    if (tag == 0) {
      throw new IOException("the message is truncated");
    }
    return WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_END_GROUP
        ? END_OF_GROUP
        : WireFormat.getTagFieldNumber(tag);
  }

  int getWireType() {
    return WireFormat.getTagWireType(fields.getLastTag());
  }

  /** Returns the value of a bytes field as a view of the message. */
  ByteBuffer readLeaf() throws IOException {
    int length = fields.readRawVarint32();
    int start = fields.getTotalBytesRead();
    fields.skipRawBytes(length);
    return message.slice(start, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  Object addShared(Object value) {
    if (hintDepth == 0) {
      sharedValues.add(value);
    }
    return value;
  }

  Object getShared(int index) {
    return sharedValues.get(index);
  }

  /** Returns a retryable error, since a node of the sender's release can take the message. */
  static SqlException createUnknownTagFailure(Class<?> type, int number) {
    return SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE,
        "a message has tag %d in %s, which this release does not know; upgrade this node",
        number,
        type.getSimpleName());
  }
}
