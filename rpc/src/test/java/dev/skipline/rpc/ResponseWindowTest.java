package dev.skipline.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ResponseWindowTest {
  private static final ClusterSecret SECRET = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final RpcMethod<Empty, byte[]> FETCH =
      new RpcMethod<>("fetch", Empty.class, byte[].class).asBulk();
  private static final int RESPONSE_BYTES = 4 << 20;
  private static final int CALL_COUNT = 30;

  private final RpcServer server = new RpcServer(SECRET);
  private final RpcClient client = new RpcClient(SECRET);
  private final int port = server.listen("127.0.0.1", 0);
  private final Semaphore arrivals = new Semaphore(0);
  private final Semaphore responses = new Semaphore(0);
  private final CompletableFuture<Empty> pause = new CompletableFuture<>();

  ResponseWindowTest() {
    ResponseWindow window = new ResponseWindow(2L * RESPONSE_BYTES);
    server.registerWithEnd(
        FETCH,
        (_, callEnd) ->
            RpcServer.runBlocking(() -> {
              arrivals.release();
              pause.join();
              window.reserveBytes(RESPONSE_BYTES, callEnd);
              responses.release();
              return new byte[RESPONSE_BYTES];
            }));
  }

  @AfterEach
  void closeEndpoints() {
    client.close();
    server.close();
  }

  @Test
  void holdsResponsesBackUntilTheCallerReads() throws Exception {
    try (PausableProxy proxy = new PausableProxy(port)) {
      List<CompletableFuture<byte[]>> calls = startCallsAndPause(proxy);
      // The sockets' buffers take a few responses beyond the window.
      assertThat(responses.tryAcquire(CALL_COUNT, 1, TimeUnit.SECONDS)).isFalse();

      proxy.resumeTraffic();
      calls.forEach(call -> assertThat(call.join()).hasSize(RESPONSE_BYTES));
    }
  }

  @Test
  void closedConnectionReleasesItsBytes() throws Exception {
    try (PausableProxy proxy = new PausableProxy(port)) {
      var _ = startCallsAndPause(proxy);
      proxy.resetConnections();
      proxy.resumeTraffic();
      NodeAddress address = new NodeAddress("127.0.0.1", port);
      assertThat(client.call(address, FETCH, Empty.INSTANCE, TIMEOUT).join())
          .hasSize(RESPONSE_BYTES);
    }
  }

  private List<CompletableFuture<byte[]>> startCallsAndPause(PausableProxy proxy)
      throws InterruptedException {
    List<CompletableFuture<byte[]>> calls =
        Stream.generate(() -> client.call(proxy.getAddress(), FETCH, Empty.INSTANCE, TIMEOUT))
            .limit(CALL_COUNT)
            .toList();
    arrivals.acquire(CALL_COUNT);
    proxy.pauseTraffic();
    pause.complete(Empty.INSTANCE);
    responses.acquire();
    responses.release();
    return calls;
  }
}
