package dev.skipline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ConnectionUrlTest {
  private static final Duration HANDSHAKE_LATENCY = Duration.ofMillis(300);

  @Test
  void silentHostDoesNotConsumeConnectTimeoutOfNextHost() throws Exception {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    // Two connections fill the accept queue. Linux drops further SYNs until they are accepted.
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocket silentHost = new ServerSocket(0, 1, loopback);
        ServerSocket nextHost = new ServerSocket(0, 1, loopback);
        Socket _ = new Socket(loopback, nextHost.getLocalPort());
        Socket _ = new Socket(loopback, nextHost.getLocalPort())) {
      silentHost.setSoTimeout(60_000);
      nextHost.setSoTimeout(30_000);
      ConnectionUrl url =
          ConnectionUrl.parse(
              "postgresql://alice:secret@127.0.0.1:%d,127.0.0.1:%d/skipline?sslmode=disable"
                  .formatted(silentHost.getLocalPort(), nextHost.getLocalPort()));
      Future<Connection> login = threads.submit(() -> url.connect());
      try (Socket unanswered = silentHost.accept()) {
        assertThat(unanswered.getInputStream().readAllBytes()).isNotEmpty();
      }
      Thread.sleep(HANDSHAKE_LATENCY);
      nextHost.accept().close();
      nextHost.accept().close();
      try (Socket client = nextHost.accept()) {
        DataInputStream input = new DataInputStream(client.getInputStream());
        String startupMessage = new String(input.readNBytes(input.readInt() - 4), UTF_8);
        assertThat(startupMessage).contains("alice");
      }
      assertThatThrownBy(login::get).hasCauseInstanceOf(SQLException.class);
    }
  }
}
