package dev.skipline.server.pgwire;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The payload of CopyData messages. Only CopyDone ends the stream; every other end is a failure,
 * which each later read repeats so that a truncated input can never be loaded.
 */
final class CopyInputStream extends InputStream {
  private final MessageReader reader;
  private boolean isInData;
  private boolean isDone;
  private boolean hasCopyMessage;
  private @Nullable SqlException failure;
  private @Nullable IOException connectionFailure;

  CopyInputStream(MessageReader reader) {
    this.reader = reader;
  }

  @Override
  public int read() {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (failure != null) {
      throw failure;
    }
    if (length == 0) {
      return 0;
    }
    try {
      while (!isDone && !(isInData && reader.hasUnreadBody())) {
        readNextMessage();
      }
      return isDone ? -1 : reader.readBodyPart(target, offset, length);
    } catch (IOException cause) {
      connectionFailure = cause;
      failure = new SqlException(SqlState.CONNECTION_FAILURE, "connection lost during COPY", cause);
    } catch (SqlException error) {
      failure = error;
    }
    throw failure;
  }

  /** Reads up to CopyDone, since the format's own end marker may precede it. */
  void skipToEnd() throws IOException {
    transferTo(OutputStream.nullOutputStream());
  }

  /**
   * After a failure, skips the Sync messages that the client sent before its first copy message.
   */
  void skipEarlySyncs() throws IOException {
    while (!hasCopyMessage) {
      try {
        readNextMessage();
      } catch (SqlException _) {
        // The client has aborted a COPY that had already failed.
      }
    }
  }

  /** Throws if the connection cannot carry further messages. */
  void checkConnection() throws IOException {
    if (connectionFailure != null) {
      throw connectionFailure;
    }
  }

  private void readNextMessage() throws IOException {
    int type = reader.readHeader();
    isInData = type == 'd';
    hasCopyMessage |= type != 'H' && type != 'S';
    switch (type) {
      // A client may send Flush or Sync before it learns that its statement is a COPY.
      case 'd', 'H', 'S' -> {}
      case 'c' -> isDone = true;
      case 'f' ->
          throw new SqlException(
              SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reader.readBody().readString());
      default -> throw new ProtocolException("unexpected message type " + type + " during COPY");
    }
  }
}
