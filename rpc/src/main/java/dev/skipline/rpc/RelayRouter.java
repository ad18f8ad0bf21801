package dev.skipline.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls a storage node through another one while the direct connection fails. Writes use it, since
 * their runs have no second copy; see journal/partial-partitions.md. Thread-safe.
 */
public final class RelayRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayRouter.class);
  private static final RpcMethod<RelayRequest, ByteBuffer> RELAY =
      new RpcMethod<>("relay", RelayRequest.class, ByteBuffer.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RELAY_PROBE_DELAY = Duration.ofSeconds(1);
  private static final Duration RELAY_LIFETIME = Duration.ofMinutes(2);
  private static final int MAX_PROBED_RELAYS = 32;

  /** A node that is merely slow is probed by all others at once, so few relays are tried first. */
  private static final int FIRST_PROBED_RELAYS = 4;

  /** A repeatable call that takes this long makes sure that its route still works. */
  private static final Duration ROUTE_CHECK_DELAY = Duration.ofSeconds(1);

  private static final Duration ROUTE_CHECK_INTERVAL = Duration.ofSeconds(2);

  /** The relays of the enclosing {@link #retryOnRoutes}. */
  private static final ScopedValue<Collection<NodeAddress>> RELAYS = ScopedValue.newInstance();

  /** Asks a node to call {@code target} directly, and to return the encoded response. */
  public record RelayRequest(
      NodeAddress target,
      int frameType,
      TrafficClass trafficClass,
      long timeoutMillis,
      ByteBuffer payload) {}

  /** A call was abandoned for a relay that answers sooner. */
  private static final class RouteChangedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final RpcClient client;
  private volatile List<NodeAddress> offeredRelays = List.of();
  private final Cache<NodeAddress, NodeAddress> relaysByTarget =
      CacheBuilder.newBuilder().expireAfterWrite(RELAY_LIFETIME).build();

  /** The targets and traffic classes whose route a waiting call has just checked for all others. */
  private final Cache<List<Object>, Boolean> recentChecks =
      CacheBuilder.newBuilder().expireAfterWrite(ROUTE_CHECK_INTERVAL).build();

  RelayRouter(RpcClient client) {
    this.client = client;
  }

  /** Makes this node a relay for the methods that {@code server} serves itself. */
  public void serveRelays(RpcServer server) {
    server.register(RELAY, request -> forwardCall(server.getMethod(request.frameType), request));
  }

  /** Makes this node, at {@code address}, a relay for {@code methods}, which it does not serve. */
  public void serveRelays(RpcServer server, NodeAddress address, List<RpcMethod<?, ?>> methods) {
    Map<Integer, RpcMethod<?, ?>> methodsByType =
        Maps.uniqueIndex(methods, RpcMethod::getFrameType);
    server.register(
        RELAY,
        request -> forwardCall(requireNonNull(methodsByType.get(request.frameType)), request));
    setOfferedRelays(List.of(address));
  }

  public void setOfferedRelays(List<NodeAddress> relays) {
    offeredRelays = relays;
  }

  /** Returns the relays that this node offers to the storage nodes whose writes it coordinates. */
  public List<NodeAddress> getOfferedRelays() {
    return offeredRelays;
  }

  private <Q, R> CompletableFuture<ByteBuffer> forwardCall(
      RpcMethod<Q, R> method, RelayRequest request) {
    return mapCall(
        client.call(
            request.target,
            method.withTrafficClass(request.trafficClass),
            RecordCodec.decode(method.requestType(), request.payload),
            Duration.ofMillis(request.timeoutMillis)),
        response -> RecordCodec.encode(method.responseType(), response));
  }

  /** Like {@link RpcClient#call}, but over the route that {@link #findRoute} last found. */
  public <Q, R> CompletableFuture<R> call(
      NodeAddress target, RpcMethod<Q, R> method, Q request, Duration timeout) {
    NodeAddress relay = relaysByTarget.getIfPresent(target);
    if (relay == null) {
      return client.call(target, method, request, timeout);
    }
    CompletableFuture<R> result = callThrough(relay, target, method, request, timeout);
    var _ =
        result.whenComplete((_, failure) -> {
          if (failure != null && !result.isCancelled()) {
            relaysByTarget.asMap().remove(target, relay);
          }
        });
    return result;
  }

  /** Like {@link #call}, but waits for the response and throws the {@code SqlException}. */
  public <Q, R> R callBlocking(
      NodeAddress target, RpcMethod<Q, R> method, Q request, Duration timeout) {
    boolean isDirect = relaysByTarget.getIfPresent(target) == null;
    CompletableFuture<R> result = call(target, method, request, timeout);
    // A silent link would otherwise be noticed only when the connection times out.
    while (isDirect && RELAYS.isBound() && !awaitCompletion(result, ROUTE_CHECK_DELAY)) {
      if (recentChecks.asMap().putIfAbsent(List.of(target, method.trafficClass()), true) == null) {
        findRoute(target, method.trafficClass(), RELAYS.get());
      }
      if (relaysByTarget.getIfPresent(target) != null && result.cancel(false)) {
        throw new RouteChangedException();
      }
    }
    return SqlException.joinFuture(result);
  }

  private static boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
    return future.isDone()
        || future
            .handle((_, _) -> true)
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
  }

  private <Q, R> CompletableFuture<R> callThrough(
      NodeAddress relay, NodeAddress target, RpcMethod<Q, R> method, Q request, Duration timeout) {
    RelayRequest relayed =
        new RelayRequest(
            target,
            method.getFrameType(),
            method.trafficClass(),
            timeout.toMillis(),
            RecordCodec.encode(method.requestType(), request));
    return mapCall(
        client.call(relay, RELAY.withTrafficClass(method.trafficClass()), relayed, timeout),
        response -> RecordCodec.decode(method.responseType(), response));
  }

  /** Like {@code thenApply}, but cancelling the result cancels {@code call}. */
  private static <T, R> CompletableFuture<R> mapCall(
      CompletableFuture<T> call, Function<T, R> mapper) {
    CompletableFuture<R> result = call.thenApply(mapper);
    var _ = result.whenComplete((_, _) -> call.cancel(false));
    return result;
  }

  /**
   * Runs the repeatable {@code calls} to {@code target}. While they fail with CLUSTER_UNAVAILABLE,
   * it searches a route up to {@code searchCount} times, and repeats them when it finds one.
   */
  public <R> R retryOnRoutes(
      NodeAddress target, Collection<NodeAddress> relays, int searchCount, Supplier<R> calls) {
    for (int remainingCount = searchCount; ; ) {
      try {
        return ScopedValue.where(RELAYS, relays).call(calls::get);
      } catch (RouteChangedException _) {
        LOGGER.debug("Repeating a call to {} through a relay", target);
      } catch (SqlException failure) {
        do {
          if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE || remainingCount-- == 0) {
            throw failure;
          }
        } while (!findRoute(target, TrafficClass.TRANSFER, relays));
      }
    }
  }

  /**
   * Pings {@code target} directly and, unless it answers promptly, through some of {@code relays}.
   * Later calls take the route that answered first, or the direct one as soon as it answers.
   * Returns false if none did.
   */
  public boolean findRoute(
      NodeAddress target, TrafficClass trafficClass, Collection<NodeAddress> relays) {
    RpcMethod<Empty, Empty> ping = RpcMethod.PING.withTrafficClass(trafficClass);
    CompletableFuture<@Nullable NodeAddress> firstHop = new CompletableFuture<>();
    List<CompletableFuture<?>> probes = new ArrayList<>();
    CompletableFuture<Empty> directPing = client.call(target, ping, Empty.INSTANCE, PROBE_TIMEOUT);
    probes.add(directPing.thenRun(() -> firstHop.complete(target)));
    List<NodeAddress> sample = sampleRelays(relays, target);
    int firstCount = Math.min(sample.size(), FIRST_PROBED_RELAYS);
    for (List<NodeAddress> round :
        List.of(sample.subList(0, firstCount), sample.subList(firstCount, sample.size()))) {
      awaitCompletion(
          CompletableFuture.anyOf(
              firstHop, CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))),
          RELAY_PROBE_DELAY.multipliedBy(probes.size() == 1 ? 1 : 2));
      for (NodeAddress relay : firstHop.isDone() ? List.<NodeAddress>of() : round) {
        probes.add(
            callThrough(relay, target, ping, Empty.INSTANCE, PROBE_TIMEOUT)
                .thenRun(() -> firstHop.complete(relay)));
      }
    }
    var _ =
        CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> firstHop.complete(null));
    NodeAddress hop = firstHop.join();
    if (hop == null || hop.equals(target)) {
      relaysByTarget.invalidate(target);
    } else if (relaysByTarget.asMap().put(target, hop) == null) {
      LOGGER.warn("Node {} does not answer directly; writes reach it through {}", target, hop);
    }
    // A peer that was only paused or busy would otherwise be relayed for the relay's lifetime.
    var _ = directPing.thenRun(() -> relaysByTarget.invalidate(target));
    return hop != null;
  }

  private static List<NodeAddress> sampleRelays(
      Collection<NodeAddress> relays, NodeAddress target) {
    List<NodeAddress> sample = new ArrayList<>(relays);
    sample.removeIf(target::equals);
    Collections.shuffle(sample);
    return sample.subList(0, Math.min(sample.size(), MAX_PROBED_RELAYS));
  }
}
