package dev.skipline.broker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.broker.session.BrokerPeers;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.task.Cancellation;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The other brokers, as the catalog leader lists them. Thread-safe. */
final class RemoteBrokers implements BrokerPeers {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteBrokers.class);

  /** Outlasts an election, after which the new leader knows no broker for a moment. */
  private static final Duration ADDRESS_LIFETIME = Duration.ofSeconds(5);

  /** After this time the known addresses are used, so that a cancellation needs no leader. */
  private static final long LISTING_TIMEOUT_MILLIS = 500;

  private final NodeAddress localAddress;
  private final RpcServer server;
  private final RpcClient client;
  private final CatalogClient catalog;
  private final Cache<NodeAddress, Boolean> addresses =
      Caffeine.newBuilder().expireAfterWrite(ADDRESS_LIFETIME).build();

  RemoteBrokers(
      NodeAddress localAddress, RpcServer server, RpcClient client, CatalogClient catalog) {
    this.localAddress = localAddress;
    this.server = server;
    this.client = client;
    this.catalog = catalog;
  }

  @Override
  public String getLocalAddress() {
    return localAddress.toString();
  }

  @Override
  public <Q, R> void registerHandler(
      RpcMethod<Q, R> method, RpcServer.BlockingHandler<Q, R> handler) {
    server.registerBlocking(method, handler);
  }

  @Override
  public <Q, R> List<R> callPeers(RpcMethod<Q, R> method, Q request, Duration timeout) {
    RpcServer.runBlocking(() -> catalog.callLeader(CatalogProtocol.LIST_BROKERS, Empty.INSTANCE))
        .thenAccept(listed -> listed.addresses().forEach(address -> addresses.put(address, true)))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, LISTING_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    List<CompletableFuture<R>> calls =
        addresses.asMap().keySet().stream()
            .filter(address -> !address.equals(localAddress))
            .map(address -> client.call(address, method, request, timeout))
            .toList();
    List<R> responses = new ArrayList<>();
    for (CompletableFuture<R> call : calls) {
      Cancellation.awaitCurrent(call.handle((_, _) -> Empty.INSTANCE));
      try {
        responses.add(call.join());
      } catch (CompletionException failure) {
        LOGGER.info(
            "A broker is left out of {}: {}",
            method.name(),
            SqlException.from(failure).getMessage());
      }
    }
    return responses;
  }
}
