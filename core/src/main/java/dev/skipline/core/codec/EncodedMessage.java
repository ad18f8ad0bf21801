package dev.skipline.core.codec;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * The bytes of a message. Other messages may share its buffers, so their positions must not change.
 *
 * @param decodedBytes an estimate of the heap that the decoded value takes
 */
public record EncodedMessage(List<ByteBuffer> buffers, long byteCount, long decodedBytes) {
  public static EncodedMessage wrap(ByteBuffer bytes) {
    return new EncodedMessage(List.of(bytes), bytes.remaining(), bytes.remaining());
  }
}
