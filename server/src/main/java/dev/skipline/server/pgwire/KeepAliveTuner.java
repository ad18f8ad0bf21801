package dev.skipline.server.pgwire;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketOption;
import java.util.HashMap;
import java.util.Map;
import jdk.net.ExtendedSocketOptions;

/**
 * Shortens a socket's TCP keepalive timeout, so that the open load of a failed host does not
 * outlive it for hours.
 */
final class KeepAliveTuner {
  /** These detect a host that does not answer within 20 s. */
  private static final Map<SocketOption<Integer>, Integer> SHORT_VALUES =
      Map.of(
          ExtendedSocketOptions.TCP_KEEPIDLE,
          5,
          ExtendedSocketOptions.TCP_KEEPINTERVAL,
          3,
          ExtendedSocketOptions.TCP_KEEPCOUNT,
          5);

  private final Socket socket;
  private final Map<SocketOption<Integer>, Integer> systemValues = new HashMap<>();
  private boolean hasShortTimeout;

  KeepAliveTuner(Socket socket) throws IOException {
    this.socket = socket;
    for (SocketOption<Integer> option : SHORT_VALUES.keySet()) {
      systemValues.put(option, socket.getOption(option));
    }
  }

  void setShortTimeout(boolean isShort) throws IOException {
    if (isShort != hasShortTimeout) {
      hasShortTimeout = isShort;
      for (var option : (isShort ? SHORT_VALUES : systemValues).entrySet()) {
        socket.setOption(option.getKey(), option.getValue());
      }
    }
  }
}
