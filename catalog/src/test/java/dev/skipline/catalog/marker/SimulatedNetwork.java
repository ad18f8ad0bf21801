package dev.skipline.catalog.marker;

import dev.skipline.catalog.marker.MarkerProtocol.Coverage;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Delivers marker requests and replies in a seeded order, and loses some. */
final class SimulatedNetwork {
  private final CatalogSimulation simulation;
  private final List<Runnable> events = new ArrayList<>();

  SimulatedNetwork(CatalogSimulation simulation) {
    this.simulation = simulation;
  }

  void schedule(Runnable event) {
    events.add(event);
  }

  void deliverEvents(int maxCount) {
    for (int count = 0; count < maxCount && !events.isEmpty(); count++) {
      events.remove(simulation.random.nextInt(events.size())).run();
    }
  }

  <Q, R> CompletableFuture<R> callLater(
      NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    schedule(() -> {
      CompletableFuture<R> result = handleRequest(address, method, request);
      schedule(() -> {
        if (result.isCompletedExceptionally() || simulation.injectsFault(30)) {
          reply.completeExceptionally(new IOException("no reply within " + timeout));
        } else {
          reply.complete(result.join());
        }
      });
    });
    return reply;
  }

  /** For callers that block. Earlier messages may arrive first. */
  <Q, R> CompletableFuture<R> callNow(
      NodeAddress address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    deliverEvents(simulation.random.nextInt(2));
    if (simulation.injectsFault(30)) {
      return CompletableFuture.failedFuture(
          new SqlException(SqlState.CLUSTER_UNAVAILABLE, "no reply within " + timeout));
    }
    return handleRequest(address, method, request)
        .thenApply(reply ->
            reply instanceof Coverage coverage
                ? method.responseType().cast(applyOldRule(coverage))
                : reply);
  }

  private Coverage applyOldRule(Coverage coverage) {
    if (simulation.oldRule == OldRule.EMPTY_HOLDERS_VOTE && !coverage.hasMarkers()) {
      return new Coverage(coverage.promisedEpoch(), 1, new MarkerHead(0, 1, 0), false);
    }
    return coverage;
  }

  private <Q, R> CompletableFuture<R> handleRequest(
      NodeAddress address, RpcMethod<Q, R> method, Q request) {
    SimulatedStorageNode node = simulation.findRunningNode(address);
    try {
      if (node == null) {
        throw new IOException(address + " is down");
      }
      Object reply = node.handleRequest(request, simulation.oldRule == OldRule.SHARED_INCARNATION);
      return CompletableFuture.completedFuture(method.responseType().cast(reply));
    } catch (IOException | SqlException failure) {
      return CompletableFuture.failedFuture(SqlException.from(failure));
    }
  }
}
