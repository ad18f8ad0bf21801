package dev.skipline.cluster.rpc;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/** Calls other nodes over persistent connections, which it opens on demand. Thread-safe. */
public final class RpcClient implements AutoCloseable {
  private static final int QUERY_INDEX = 0;
  private static final int FIRST_BULK_INDEX = 1;

  /** The pending calls at which a transfer prefers another connection. */
  private static final int BUSY_CALL_COUNT = 2;

  private record Route(NodeAddress address, int connectionIndex) {}

  private final Map<Route, ClientConnection> connections = new ConcurrentHashMap<>();
  private final EventLoopGroup eventLoops = EventLoops.createGroup("rpc-client");
  private final EventLoopGroup bulkEventLoops = EventLoops.createGroup("rpc-bulk");
  private final SslContext tls;

  public RpcClient(ClusterSecret secret) {
    tls =
        FrameHandler.buildTlsContext(
            SslContextBuilder.forClient().keyManager(secret.getKeyManager()), secret);
  }

  /**
   * Sends one request. The future may complete on an event loop, so its dependents must not block.
   * It fails with the handler's {@code SqlException}, or with CLUSTER_UNAVAILABLE after a timeout
   * or connection failure, in which case the handler may have run. Cancelling it cancels the
   * handler.
   */
  public <Q, R> CompletableFuture<R> call(
      NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    ByteBuffer payload = RecordCodec.encode(method.requestType(), request);
    return chooseConnection(address, method).startCall(method, payload, timeout);
  }

  /** Opens a further connection only while all earlier ones are busy. */
  private ClientConnection chooseConnection(NodeAddress address, RpcMethod<?, ?> method) {
    int lastIndex = method.bulkConnectionCount();
    ClientConnection chosen = getConnection(address, Math.min(lastIndex, FIRST_BULK_INDEX));
    for (int index = FIRST_BULK_INDEX + 1;
        index <= lastIndex && chosen.getTransferCount() >= BUSY_CALL_COUNT;
        index++) {
      ClientConnection candidate = getConnection(address, index);
      if (candidate.getTransferCount() < chosen.getTransferCount()) {
        chosen = candidate;
      }
    }
    return chosen;
  }

  /** Begins to connect unless connected, so that a later call needs no handshake. */
  public void openConnection(NodeAddress address) {
    getConnection(address, QUERY_INDEX);
  }

  private ClientConnection getConnection(NodeAddress address, int index) {
    boolean bulk = index != QUERY_INDEX;
    return connections.compute(
        new Route(address, index),
        (_, existing) ->
            existing != null && !existing.isClosed()
                ? existing
                : new ClientConnection(
                    address, bulk, (bulk ? bulkEventLoops : eventLoops).next(), tls));
  }

  /** Like {@link #call}, but waits for the response and throws the {@code SqlException}. */
  public <Q, R> R callBlocking(
      NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    try {
      return call(address, method, request, timeout).join();
    } catch (CompletionException failure) {
      throw SqlException.from(failure);
    }
  }

  /**
   * Returns how long a ping to {@code address} has gone unanswered; 0 for a responsive or idle
   * peer.
   */
  public long getSilenceNanos(NodeAddress address) {
    return measureSilence(new Route(address, QUERY_INDEX));
  }

  /** Like {@link #getSilenceNanos(NodeAddress)}, for the connection that carries bulk methods. */
  public long getBulkSilenceNanos(NodeAddress address) {
    return measureSilence(new Route(address, FIRST_BULK_INDEX));
  }

  private long measureSilence(Route route) {
    ClientConnection connection = connections.get(route);
    return connection == null ? 0 : connection.getSilenceNanos();
  }

  @Override
  public void close() {
    EventLoops.closeGroup(eventLoops);
    EventLoops.closeGroup(bulkEventLoops);
  }
}
