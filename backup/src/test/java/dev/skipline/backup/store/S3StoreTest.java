package dev.skipline.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3StoreTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>Service unavailable</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void refusesAListingThatDoesNotStateItsEnd(String body) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    var access = new StoreLocation.S3Access(endpoint, "us-east-1", "key", "secret", null);
    try (ObjectStore store = new S3Store("s3://bucket/site", () -> access)) {
      assertThatThrownBy(() -> store.listObjects("backups/"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("incomplete listing");
    } finally {
      server.stop(0);
    }
  }
}
