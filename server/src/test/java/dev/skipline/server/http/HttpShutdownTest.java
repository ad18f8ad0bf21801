package dev.skipline.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HttpShutdownTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void closeWaitsForResponseThatExceedsSocketBuffers() throws Exception {
    byte[] body = new byte[32 << 20];
    InetSocketAddress address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) socket.getLocalSocketAddress();
    }
    HttpService service = HttpService.start(address, null, TIMEOUT, TIMEOUT);
    service.addRoute("GET", "/", exchange -> exchange.sendResponse(200, "text/plain", body));
    try (Socket client = new Socket(address.getAddress(), address.getPort())) {
      client.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      assertThat(client.getInputStream().read()).isEqualTo('H');
      service.beginDrain(TIMEOUT);
      Thread closer = Thread.ofPlatform().start(service::close);
      assertThat(closer.join(Duration.ofSeconds(1))).isFalse();
      assertThat(client.getInputStream().readAllBytes().length).isGreaterThan(body.length);
      closer.join();
    }
  }
}
