package dev.skipline.core.codec;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A growing little-endian buffer. */
final class MessageWriter {
  private ByteBuffer buffer = ByteBuffer.allocate(256).order(ByteOrder.LITTLE_ENDIAN);

  /** Returns the buffer with room for {@code byteCount} more bytes. */
  ByteBuffer reserveBytes(long byteCount) {
    if (byteCount > buffer.remaining()) {
      long required = buffer.position() + byteCount;
      if (required > RecordCodec.MAX_MESSAGE_BYTES) {
        throw SqlException.of(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "message between nodes exceeds %d MiB",
            RecordCodec.MAX_MESSAGE_BYTES >> 20);
      }
      int capacity =
          (int)
              Math.min(
                  Math.max(2L * buffer.capacity(), required + 256), RecordCodec.MAX_MESSAGE_BYTES);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
    return buffer;
  }

  void writeByte(int value) {
    reserveBytes(1).put((byte) value);
  }

  void writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
  }

  void writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
  }

  ByteBuffer finish() {
    return buffer.flip();
  }
}
