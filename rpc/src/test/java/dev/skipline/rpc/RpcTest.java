package dev.skipline.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.Closer;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RpcTest {
  private static final String SECRET = "0123456789abcdef0123456789abcdef";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final RpcMethod<byte[], byte[]> ECHO =
      new RpcMethod<>("echo", byte[].class, byte[].class);

  private final RpcServer server = new RpcServer(new ClusterSecret(SECRET));
  private final RpcClient client = new RpcClient(new ClusterSecret(SECRET));
  private final NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));

  @AfterEach
  void closeEndpoints() {
    client.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void multiplexesMessagesOfAnySize(boolean isTransfer) {
    RpcMethod<byte[], byte[]> method = isTransfer ? ECHO.asTransfer() : ECHO;
    server.registerBlocking(ECHO, request -> request);
    Random random = new Random(1);
    List<byte[]> requests = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      requests.add(new byte[random.nextInt(1 << (i % 23))]);
      random.nextBytes(requests.getLast());
    }
    var responses =
        requests.stream().map(request -> client.call(address, method, request, TIMEOUT)).toList();
    for (int i = 0; i < requests.size(); i++) {
      assertThat(responses.get(i).join()).isEqualTo(requests.get(i));
    }
  }

  @Test
  void opensFurtherConnectionsOnlyForConcurrentTransfers() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Closer closer = Closer.create()) {
      NodeAddress peer = new NodeAddress("127.0.0.1", listener.getLocalPort());
      Map<Integer, Integer> newConnectionsByCallCount = ImmutableMap.of(2, 2, 1, 1, 100, 6);
      for (var step : newConnectionsByCallCount.entrySet()) {
        for (int call = 0; call < step.getKey(); call++) {
          var _ = client.call(peer, ECHO.asTransfer(), new byte[0], TIMEOUT);
          var _ = client.call(peer, ECHO.asBulk(), new byte[0], TIMEOUT);
        }
        listener.setSoTimeout((int) TIMEOUT.toMillis());
        for (int connection = 0; connection < step.getValue(); connection++) {
          closer.register(listener.accept());
        }
        listener.setSoTimeout(200);
        assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
      }
    }
  }

  @Test
  void relaysCallsAndCancellationWhileTheDirectConnectionIsSilent() throws Exception {
    CompletableFuture<byte[]> pendingHandler = new CompletableFuture<>();
    CountDownLatch arrival = new CountDownLatch(1);
    server.register(
        ECHO,
        request -> {
          if (request.length > 0) {
            return CompletableFuture.completedFuture(request);
          }
          arrival.countDown();
          return pendingHandler;
        });
    try (RpcServer relay = new RpcServer(new ClusterSecret(SECRET));
        RpcClient relayClient = new RpcClient(new ClusterSecret(SECRET));
        PausableProxy proxy = new PausableProxy(address.port())) {
      relay.registerBlocking(ECHO, _ -> new byte[0]);
      relayClient.getRelayRouter().serveRelays(relay);
      List<NodeAddress> relays =
          List.of(new NodeAddress("127.0.0.1", relay.listen("127.0.0.1", 0)));
      NodeAddress target = proxy.getAddress();
      relayClient.callBlocking(target, RpcMethod.PING, Empty.INSTANCE, TIMEOUT);
      proxy.ignoreNewConnections();

      RelayRouter router = client.getRelayRouter();
      assertThat(router.findRoute(target, TrafficClass.QUERY, relays)).isTrue();
      assertThat(router.callBlocking(target, ECHO, new byte[] {7}, TIMEOUT)).containsExactly(7);
      CompletableFuture<byte[]> call = router.call(target, ECHO, new byte[0], TIMEOUT);
      assertThat(arrival.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      call.cancel(false);
      assertThat(pendingHandler).failsWithin(TIMEOUT.dividedBy(2));
      assertThat(pendingHandler).isCancelled();

      proxy.resetConnections();
      assertThat(router.findRoute(target, TrafficClass.QUERY, relays)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pingsRarelyDuringALongCall(boolean isWatched) throws Exception {
    server.register(ECHO, _ -> new CompletableFuture<>());
    try (PausableProxy proxy = new PausableProxy(address.port())) {
      client.callBlocking(proxy.getAddress(), RpcMethod.PING, Empty.INSTANCE, TIMEOUT);
      if (isWatched) {
        assertThat(client.getSilenceNanos(proxy.getAddress())).isZero();
      }
      var _ = client.call(proxy.getAddress(), ECHO, new byte[0], TIMEOUT);
      Thread.sleep(1000);
      Stopwatch stopwatch = Stopwatch.createStarted();
      long firstWriteCount = proxy.getWriteCount();
      Thread.sleep(1000);
      long pingCount = (proxy.getWriteCount() - firstWriteCount) / 2L;
      assertThat(pingCount).isLessThanOrEqualTo(1 + stopwatch.elapsed().toMillis() / 250);
    }
  }

  @Test
  void returnsToTheDirectRouteWhenItsPingIsAnsweredLate() throws Exception {
    server.register(ECHO, CompletableFuture::completedFuture);
    AtomicInteger relayedCount = new AtomicInteger();
    try (RpcServer relay = new RpcServer(new ClusterSecret(SECRET));
        PausableProxy proxy = new PausableProxy(address.port())) {
      relay.registerBlocking(
          new RpcMethod<>("relay", RelayRouter.RelayRequest.class, ByteBuffer.class),
          request -> {
            relayedCount.incrementAndGet();
            return request.payload();
          });
      NodeAddress relayAddress = new NodeAddress("127.0.0.1", relay.listen("127.0.0.1", 0));
      NodeAddress target = proxy.getAddress();
      client.callBlocking(target, RpcMethod.PING, Empty.INSTANCE, TIMEOUT);
      client.callBlocking(relayAddress, RpcMethod.PING, Empty.INSTANCE, TIMEOUT);
      proxy.pauseTraffic();
      RelayRouter router = client.getRelayRouter();
      assertThat(router.findRoute(target, TrafficClass.QUERY, List.of(relayAddress))).isTrue();
      proxy.resumeTraffic();
      client.callBlocking(target, RpcMethod.PING, Empty.INSTANCE, TIMEOUT);

      assertThat(router.callBlocking(target, ECHO, new byte[] {7}, TIMEOUT)).containsExactly(7);
      assertThat(relayedCount).hasValue(1);
    }
  }

  @Test
  void sharesPendingAndRecentPings() {
    RpcMethod<Empty, Empty> method = new RpcMethod<>("probe", Empty.class, Empty.class);
    CompletableFuture<Empty> answer = new CompletableFuture<>();
    server.register(method, _ -> answer);
    CompletableFuture<Empty> ping = client.sharePing(address, method, Duration.ZERO, TIMEOUT);
    assertThat(client.sharePing(address, method, Duration.ZERO, TIMEOUT)).isSameAs(ping);
    answer.complete(Empty.INSTANCE);
    assertThat(ping).succeedsWithin(TIMEOUT);
    assertThat(client.sharePing(address, method, Duration.ofHours(1), TIMEOUT)).isSameAs(ping);
    assertThat(client.sharePing(address, method, Duration.ZERO, TIMEOUT)).isNotSameAs(ping);
  }

  @Test
  void propagatesSqlState() {
    server.registerBlocking(
        ECHO,
        _ -> {
          throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
        });
    assertThatThrownBy(() -> client.callBlocking(address, ECHO, new byte[0], TIMEOUT))
        .hasMessage("division by zero")
        .extracting("state")
        .isEqualTo(SqlState.DIVISION_BY_ZERO);
  }

  @Test
  void timeoutCancelsHandler() {
    CompletableFuture<byte[]> handler = new CompletableFuture<>();
    server.register(ECHO, _ -> handler);
    // A request that times out during the handshake is never sent.
    client.callBlocking(address, RpcMethod.PING, Empty.INSTANCE, TIMEOUT);
    assertThatThrownBy(
            () -> client.callBlocking(address, ECHO, new byte[0], Duration.ofMillis(100)))
        .hasMessageContaining("echo timed out");
    assertThatThrownBy(() -> handler.get(30, TimeUnit.SECONDS))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void rejectsOtherSecret() {
    try (RpcClient otherClient = new RpcClient(new ClusterSecret(SECRET + "x"))) {
      assertThatThrownBy(
              () -> otherClient.callBlocking(address, RpcMethod.PING, Empty.INSTANCE, TIMEOUT))
          .extracting("state")
          .isEqualTo(SqlState.CLUSTER_UNAVAILABLE);
    }
  }

  @Test
  void rejectsClientWithoutCertificate() throws Exception {
    var tls = SSLContext.getInstance("TLSv1.3");
    tls.init(null, new TrustManager[] {new ClusterSecret(SECRET).getTrustManager()}, null);
    try (Socket socket = tls.getSocketFactory().createSocket(address.host(), address.port())) {
      assertThatThrownBy(
              () -> {
                writeEmptyFrame(socket, RpcMethod.PING.getFrameType(), 1);
                readFrame(socket);
              })
          .isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, ProtocolVersion.LATEST + 1})
  void refusesClientOfAnotherVersion(long version) throws Exception {
    try (Socket socket =
        createTlsContext().getSocketFactory().createSocket(address.host(), address.port())) {
      if (version > 1) {
        writeEmptyFrame(socket, Frame.HELLO, version);
        assertThat(readFrame(socket))
            .isEqualTo(Frame.createHello(ProtocolVersion.SUPPORTED, TrafficClass.QUERY));
      }
      writeEmptyFrame(socket, RpcMethod.PING.getFrameType(), 1);
      Frame reply = readFrame(socket);
      assertThat(reply.type()).isEqualTo(Frame.FAILURE);
      assertThat(RecordCodec.decode(Frame.Failure.class, reply.payload()).message())
          .contains("versions " + version + " and " + ProtocolVersion.SUPPORTED);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, ProtocolVersion.LATEST + 1})
  void sendsNoRequestToServerOfAnotherVersion(long version) throws Exception {
    try (ServerSocket listener =
        createTlsContext()
            .getServerSocketFactory()
            .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var call =
          client.call(
              new NodeAddress("127.0.0.1", listener.getLocalPort()), ECHO, new byte[0], TIMEOUT);
      try (Socket socket = listener.accept()) {
        assertThat(readFrame(socket))
            .isEqualTo(Frame.createHello(ProtocolVersion.SUPPORTED, TrafficClass.QUERY));
        // Version 1 takes a HELLO for a call of an unknown method.
        writeEmptyFrame(
            socket,
            version > 1 ? Frame.HELLO : Frame.FAILURE,
            version > 1 ? version : ProtocolVersion.LATEST);
        assertThatThrownBy(call::join)
            .cause()
            .hasMessageContaining("versions " + version + " and " + ProtocolVersion.SUPPORTED)
            .extracting("state")
            .isEqualTo(SqlState.CLUSTER_UNAVAILABLE);
        client.close();
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void refusesOpenConnectionOnceTheFeatureLevelExceedsItsVersion() {
    server.registerBlocking(ECHO, request -> request);
    client.call(address, ECHO, new byte[0], TIMEOUT).join();
    server.setFeatureLevelSource(() -> ProtocolVersion.LATEST + 1);
    assertThatThrownBy(() -> client.call(address, ECHO, new byte[0], TIMEOUT).join())
        .hasMessageContaining("above the caller's protocol version " + ProtocolVersion.LATEST);
  }

  private static SSLContext createTlsContext() throws Exception {
    ClusterSecret secret = new ClusterSecret(SECRET);
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(
        new KeyManager[] {secret.getKeyManager()},
        new TrustManager[] {secret.getTrustManager()},
        null);
    return tls;
  }

  private static void writeEmptyFrame(Socket socket, int type, long callId) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Frame.HEADER_BYTES).putInt(0).putInt(type).putLong(callId).array());
  }

  private static Frame readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int length = input.readInt();
    return new Frame(input.readInt(), input.readLong(), ByteBuffer.wrap(input.readNBytes(length)));
  }

  @Test
  void reportsSilentPeer() throws Exception {
    try (ServerSocket silentPeer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NodeAddress silentAddress = new NodeAddress("127.0.0.1", silentPeer.getLocalPort());
      assertThatThrownBy(
              () -> client.callBlocking(silentAddress, ECHO, new byte[0], Duration.ofSeconds(2)))
          .hasMessageContaining("timed out");
      assertThatThrownBy(
              () -> client.callBlocking(silentAddress, ECHO, new byte[0], Duration.ofMillis(500)))
          .hasMessageContaining("timed out");
      assertThat(client.getSilenceNanos(silentAddress)).isPositive();
    }
  }
}
