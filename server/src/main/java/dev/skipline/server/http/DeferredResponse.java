package dev.skipline.server.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * A 200 response whose header is held back until the body outgrows a buffer, so that a failure of
 * all but a large result still gets an error status.
 */
final class DeferredResponse extends OutputStream {
  private static final int MAX_BUFFERED_BYTES = 256 << 10;

  private final HttpExchange exchange;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

  DeferredResponse(HttpExchange exchange) {
    this.exchange = exchange;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int end = offset + length, position = offset; position < end; ) {
      if (buffer.size() == MAX_BUFFERED_BYTES) {
        exchange.writeChunk(buffer.toByteArray());
        buffer.reset();
      }
      int count = Math.min(end - position, MAX_BUFFERED_BYTES - buffer.size());
      buffer.write(bytes, position, count);
      position += count;
    }
  }

  void finishResponse() {
    if (exchange.isStreaming()) {
      exchange.writeLastChunk(buffer.toByteArray());
    } else {
      exchange.sendResponse(200, exchange.streamContentType, buffer.toByteArray());
    }
  }
}
