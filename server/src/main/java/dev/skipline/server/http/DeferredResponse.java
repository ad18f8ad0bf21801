package dev.skipline.server.http;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.engine.spill.SpillFile;
import dev.skipline.engine.spill.SpillSpace;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A 200 response whose header is held back until the body outgrows a buffer, so that a failure of
 * all but a large result still gets an error status.
 *
 * <p>Without chunks, only a Content-Length lets a client detect a truncated body. For such a client
 * a large body is spilled, and sent once it is complete.
 */
final class DeferredResponse extends OutputStream {
  private static final int MAX_BUFFERED_BYTES = 256 << 10;

  private final HttpExchange exchange;
  private final SpillFile spillFile;
  private final List<SpillFile.Block> spilledBlocks = new ArrayList<>();
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

  /** The caller must call {@link #releaseSpillFile}; a JSON generator calls {@link #close}. */
  DeferredResponse(HttpExchange exchange, SpillSpace spillSpace) {
    this.exchange = exchange;
    spillFile = spillSpace.createFile();
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int end = offset + length, position = offset; position < end; ) {
      if (buffer.size() == MAX_BUFFERED_BYTES) {
        drainBuffer();
      }
      int count = Math.min(end - position, MAX_BUFFERED_BYTES - buffer.size());
      buffer.write(bytes, position, count);
      position += count;
    }
  }

  private void drainBuffer() throws IOException {
    if (exchange.supportsChunks()) {
      if (exchange.getFraming() == HttpExchange.Framing.UNDECIDED) {
        exchange.beginChunkedBody();
      }
      exchange.writeContent(buffer.toByteArray());
    } else {
      spillBuffer();
    }
    buffer.reset();
  }

  private void spillBuffer() {
    try {
      spilledBlocks.add(spillFile.appendBytes(ByteBuffer.wrap(buffer.toByteArray())));
    } catch (SqlException failure) {
      throw failure.getState() != SqlState.DISK_FULL
          ? failure
          : new SqlException(
              SqlState.DISK_FULL,
              "the response to an HTTP/1.0 request exceeds the free spill quota (--spill-quota-mib); use HTTP/1.1, which streams it");
    }
  }

  void finishResponse() throws IOException {
    if (exchange.getFraming() == HttpExchange.Framing.UNDECIDED && spilledBlocks.isEmpty()) {
      exchange.sendResponse(200, exchange.streamContentType, buffer.toByteArray());
      return;
    }
    if (!spilledBlocks.isEmpty()) {
      exchange.beginSizedBody((long) MAX_BUFFERED_BYTES * spilledBlocks.size() + buffer.size());
      for (SpillFile.Block block : spilledBlocks) {
        exchange.writeContent(spillFile.readBytes(block).array());
      }
    }
    exchange.writeLastContent(buffer.toByteArray());
  }

  void releaseSpillFile() {
    spillFile.close();
  }
}
