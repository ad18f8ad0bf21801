package dev.skipline.server.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The fields of one frontend message. Reading past its end is a protocol violation. */
final class MessageBody {
  private final ByteBuffer buffer;

  MessageBody(byte[] bytes) {
    buffer = ByteBuffer.wrap(bytes);
  }

  int getLength() {
    return buffer.limit();
  }

  int readByte() {
    return requireBytes(1).get();
  }

  int readUnsignedShort() {
    return requireBytes(2).getChar();
  }

  int readInt() {
    return requireBytes(4).getInt();
  }

  long readLong() {
    return requireBytes(8).getLong();
  }

  /** Reads a value prefixed by its length, which is -1 for NULL. */
  byte @Nullable [] readValue() {
    int length = readInt();
    if (length == -1) {
      return null;
    }
    ByteBuffer source = requireBytes(length);
    byte[] value = new byte[length];
    source.get(value);
    return value;
  }

  /** Reads a zero-terminated string. */
  String readString() {
    int start = buffer.position();
    int end = start;
    while (readByte() != 0) {
      end++;
    }
    return decodeText(buffer.array(), start, end);
  }

  String readRemainingText() {
    int start = buffer.position();
    buffer.position(buffer.limit());
    return decodeText(buffer.array(), start, buffer.limit());
  }

  void checkEnd() {
    if (buffer.hasRemaining()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid message format");
    }
  }

  static String decodeText(byte[] bytes, int start, int end) {
    return new String(
        bytes, start, TextFormat.checkText(DataType.TEXT, bytes, start, end) - start, UTF_8);
  }

  private ByteBuffer requireBytes(int count) {
    if (count < 0 || count > buffer.remaining()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    return buffer;
  }
}
