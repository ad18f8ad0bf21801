package dev.skipline.rpc;

import dev.skipline.core.codec.EncodedMessage;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.TaskUsage;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls other nodes over persistent connections, which it opens on demand. Thread-safe. */
public final class RpcClient implements AutoCloseable {
  /** The pending calls at which a transfer prefers another connection. */
  private static final int BUSY_CALL_COUNT = 2;

  private record Route(NodeAddress address, TrafficClass trafficClass, int connectionIndex) {}

  private record PingTarget(NodeAddress address, RpcMethod<Empty, Empty> method) {}

  private record Ping(CompletableFuture<Empty> result, long startNanos) {}

  private final Map<Route, ClientConnection> connections = new ConcurrentHashMap<>();
  private final Map<PingTarget, Ping> sharedPings = new ConcurrentHashMap<>();
  private final EventLoops eventLoops = new EventLoops("rpc-client");
  private final RelayRouter relayRouter = new RelayRouter(this);
  private final SslContext tls;
  private volatile Supplier<String> getIncarnationId = () -> "";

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
    EncodedMessage payload = RecordCodec.encodeMessage(method.requestType(), request);
    return chooseConnection(address, method.trafficClass())
        .startCall(method, getIncarnationId.get(), null, payload, timeout, null);
  }

  /**
   * Like {@link #call}, for a method that is registered as a task. It fails with
   * INSUFFICIENT_RESOURCES if the node has no memory for it.
   */
  public <R> CompletableFuture<R> callTask(
      NodeAddress address, TaskRequest<R> request, TaskContext context, Duration timeout) {
    return callTask(address, request, context, timeout, null);
  }

  /**
   * Also passes the task's usage to {@code usageListener}: periodically, before the future
   * completes, and shortly after a cancellation. The listener runs on an event loop.
   */
  public <R> CompletableFuture<R> callTask(
      NodeAddress address,
      TaskRequest<R> request,
      TaskContext context,
      Duration timeout,
      @Nullable Consumer<TaskUsage> usageListener) {
    EncodedMessage message = request.message();
    var task = new Frame.TaskHeader(context, message.byteCount() + message.decodedBytes());
    return chooseConnection(address, request.method().trafficClass())
        .startCall(request.method(), getIncarnationId.get(), task, message, timeout, usageListener);
  }

  /** Makes calls name the catalog incarnation that {@code source} gives; it must not block. */
  public void setIncarnationSource(Supplier<String> source) {
    getIncarnationId = source;
  }

  public RelayRouter getRelayRouter() {
    return relayRouter;
  }

  /** Opens a further connection only while all earlier ones are busy. */
  private ClientConnection chooseConnection(NodeAddress address, TrafficClass trafficClass) {
    ClientConnection chosen = getConnection(new Route(address, trafficClass, 0));
    for (int index = 1;
        index < trafficClass.maxConnectionCount && chosen.getTransferCount() >= BUSY_CALL_COUNT;
        index++) {
      ClientConnection candidate = getConnection(new Route(address, trafficClass, index));
      if (candidate.getTransferCount() < chosen.getTransferCount()) {
        chosen = candidate;
      }
    }
    return chosen;
  }

  /** Begins to connect unless connected, so that a later call needs no handshake. */
  public void openConnection(NodeAddress address) {
    getConnection(new Route(address, TrafficClass.QUERY, 0));
  }

  private ClientConnection getConnection(Route route) {
    return connections.compute(
        route,
        (_, existing) ->
            existing != null && !existing.isClosed()
                ? existing
                : new ClientConnection(
                    route.address,
                    route.trafficClass,
                    eventLoops.getGroup(route.trafficClass).next(),
                    tls));
  }

  /** Like {@link #call}, but waits for the response and throws the {@code SqlException}. */
  public <Q, R> R callBlocking(
      NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return SqlException.joinFuture(call(address, method, request, timeout));
  }

  /** Calls all {@code addresses} at once, and returns the responses of the calls that succeed. */
  public <Q, R> Map<NodeAddress, R> callAll(
      Collection<NodeAddress> addresses, RpcMethod<Q, R> method, Q request, Duration timeout) {
    Map<NodeAddress, CompletableFuture<R>> calls = new HashMap<>();
    addresses.forEach(address -> calls.put(address, call(address, method, request, timeout)));
    Map<NodeAddress, R> responses = new HashMap<>();
    calls.forEach((address, call) -> {
      R response = call.exceptionally(_ -> null).join();
      if (response != null) {
        responses.put(address, response);
      }
    });
    return responses;
  }

  /**
   * Returns the pending ping of {@code method} to {@code address}, or one that began within {@code
   * maxAge}, or else a new one. Callers share the result, so they must not cancel it.
   */
  public CompletableFuture<Empty> sharePing(
      NodeAddress address, RpcMethod<Empty, Empty> method, Duration maxAge, Duration timeout) {
    long nowNanos = System.nanoTime();
    return sharedPings.compute(
            new PingTarget(address, method),
            (_, last) ->
                last != null
                        && (!last.result.isDone() || nowNanos - last.startNanos < maxAge.toNanos())
                    ? last
                    : new Ping(call(address, method, Empty.INSTANCE, timeout), nowNanos))
        .result;
  }

  /**
   * Returns how long a ping to {@code address} has gone unanswered; 0 for a responsive or idle
   * peer. A connection whose silence has been read pings after 50 ms instead of 500.
   */
  public long getSilenceNanos(NodeAddress address) {
    ClientConnection connection = connections.get(new Route(address, TrafficClass.QUERY, 0));
    return connection == null ? 0 : connection.watchSilence();
  }

  /** Returns a faster form of {@link #getSilenceNanos} for one address. It is thread-safe. */
  public LongSupplier createSilenceSupplier(NodeAddress address) {
    Route route = new Route(address, TrafficClass.QUERY, 0);
    AtomicReference<@Nullable ClientConnection> cached = new AtomicReference<>();
    return () -> {
      ClientConnection connection = cached.get();
      if (connection == null || connection.isClosed()) {
        connection = connections.get(route);
        cached.set(connection);
      }
      return connection == null ? 0 : connection.watchSilence();
    };
  }

  /** Returns the silence of the connection that carries bulk methods, which pings after 500 ms. */
  public long getBulkSilenceNanos(NodeAddress address) {
    ClientConnection connection = connections.get(new Route(address, TrafficClass.BULK, 0));
    return connection == null ? 0 : connection.getSilenceNanos();
  }

  @Override
  public void close() {
    eventLoops.close();
  }
}
