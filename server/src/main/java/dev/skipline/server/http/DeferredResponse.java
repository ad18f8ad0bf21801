package dev.skipline.server.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A 200 response whose header is held back until the body outgrows a buffer, so that a failure of
 * all but a large result still gets an error status.
 */
final class DeferredResponse extends OutputStream {
  private static final int MAX_BUFFERED_BYTES = 256 << 10;

  private final HttpExchange exchange;
  private @Nullable ByteArrayOutputStream buffer = new ByteArrayOutputStream();

  DeferredResponse(HttpExchange exchange) {
    this.exchange = exchange;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (buffer != null && length > MAX_BUFFERED_BYTES - buffer.size()) {
      exchange.getResponseHeaders().set("Content-Type", HttpService.JSON_TYPE);
      exchange.sendResponseHeaders(200, 0);
      buffer.writeTo(exchange.getResponseBody());
      buffer = null;
    }
    (buffer != null ? buffer : exchange.getResponseBody()).write(bytes, offset, length);
  }

  void finishResponse() throws IOException {
    if (buffer != null) {
      HttpService.sendResponse(exchange, 200, HttpService.JSON_TYPE, buffer.toByteArray());
    }
  }
}
