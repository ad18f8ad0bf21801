package dev.skipline.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.utils.Md5Utils;

class S3StoreTest {
  private static final int LARGE_BYTE_COUNT = 32 << 20;

  private final CountDownLatch testEnd = new CountDownLatch(1);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.start();
  }

  @AfterEach
  void stopServer() {
    testEnd.countDown();
    server.stop(0);
    threads.shutdown();
  }

  private ObjectStore openStore(Duration timeout, HttpHandler handler) {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            handler.handle(exchange);
          }
        });
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    var access = new StoreLocation.S3Access(endpoint, "us-east-1", "key", "secret", null);
    return new RetryingStore(new S3Store("s3://bucket/site", () -> access), timeout);
  }

  private static void putZeros(ObjectStore store, int byteCount) throws IOException {
    store.putObject("object", byteCount, () -> new ByteArrayInputStream(new byte[byteCount]));
  }

  private static void sendStatus(HttpExchange exchange, int status) throws IOException {
    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
    exchange.sendResponseHeaders(status, -1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>Service unavailable</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void refusesAListingThatDoesNotStateItsEnd(String body) {
    HttpHandler handler =
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
        };
    try (ObjectStore store = openStore(Duration.ZERO, handler)) {
      assertThatThrownBy(() -> store.listObjects("backups/"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("incomplete listing");
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", LARGE_BYTE_COUNT + ", 1"})
  void uploadHasTheDigestThatObjectLockRequires(int byteCount, int expectedRefusalCount)
      throws IOException {
    String digest = Md5Utils.md5AsBase64(new byte[byteCount]);
    AtomicInteger refusalCount = new AtomicInteger();
    HttpHandler handler =
        exchange -> {
          boolean hasDigest = digest.equals(exchange.getRequestHeaders().getFirst("Content-MD5"));
          refusalCount.addAndGet(hasDigest ? 0 : 1);
          sendStatus(exchange, hasDigest ? 200 : 400);
        };
    try (ObjectStore store = openStore(Duration.ofMinutes(5), handler)) {
      putZeros(store, byteCount);
      putZeros(store, byteCount);
    }
    assertThat(refusalCount).hasValue(expectedRefusalCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 503})
  void outlastsMoreTransientErrorsThanTheSdkRetries(int status) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpHandler handler =
        exchange -> sendStatus(exchange, requestCount.incrementAndGet() > 4 ? 200 : status);
    try (ObjectStore store = openStore(Duration.ofMinutes(5), handler)) {
      putZeros(store, 1);
    }
    assertThat(requestCount).hasValue(5);
  }

  @Test
  void readsAnObjectAgainAfterALostConnection() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpHandler handler =
        exchange -> {
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write(new byte[requestCount.incrementAndGet()]);
          exchange.getResponseBody().flush();
        };
    try (ObjectStore store = openStore(Duration.ofMinutes(5), handler)) {
      assertThat(store.readObject("object")).hasSize(2);
    }
  }

  @Test
  void doesNotRetryARefusal() {
    AtomicInteger requestCount = new AtomicInteger();
    HttpHandler handler =
        exchange -> {
          requestCount.incrementAndGet();
          sendStatus(exchange, 403);
        };
    try (ObjectStore store = openStore(Duration.ofMinutes(5), handler)) {
      assertThatThrownBy(() -> putZeros(store, 1)).hasMessageContaining("403");
    }
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void uploadFailsIfTheServerStopsReading() {
    try (ObjectStore store =
        openStore(Duration.ZERO, _ -> Uninterruptibles.awaitUninterruptibly(testEnd))) {
      assertThatThrownBy(() -> putZeros(store, LARGE_BYTE_COUNT)).hasMessageContaining("hangs");
    }
  }
}
