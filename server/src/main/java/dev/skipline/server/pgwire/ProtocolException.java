package dev.skipline.server.pgwire;

import java.io.IOException;

/** A violation of the message framing, after which the connection cannot continue. */
final class ProtocolException extends IOException {
  ProtocolException(String message) {
    super(message);
  }
}
