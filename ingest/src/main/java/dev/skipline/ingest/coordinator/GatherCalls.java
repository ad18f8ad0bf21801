package dev.skipline.ingest.coordinator;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.ingest.worker.WriteProtocol.GatherRequest;
import dev.skipline.ingest.worker.WriteProtocol.GatherResult;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RelayRouter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One member's GATHER calls. All members rank the storage nodes alike by hashing, and each calls
 * one more of the first few for every second without an answer, so a stalled node costs a second.
 */
final class GatherCalls implements AutoCloseable {
  private static final int MAX_NODE_COUNT = 3;
  static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

  /** A node that fails may have answered the other streams, which then call no other node. */
  private static final Duration TIMEOUT_AFTER_FAILURE = Duration.ofSeconds(60);

  private final RelayRouter router;
  private final List<NodeAddress> relays;
  private final GatherRequest request;
  private final Duration callTimeout;
  private final CompletableFuture<GatherResult> result = new CompletableFuture<>();
  private final Set<NodeAddress> calledNodes = new HashSet<>();
  private final long startNanos = System.nanoTime();

  GatherCalls(
      RelayRouter router, List<NodeAddress> relays, GatherRequest request, Duration callTimeout) {
    this.router = router;
    this.relays = relays;
    this.request = request;
    this.callTimeout = callTimeout;
  }

  /** Completes with the first answer. */
  CompletableFuture<GatherResult> getResult() {
    return result;
  }

  /** Returns the nodes on which the members of {@code key} may meet, in order. */
  private static List<NodeAddress> rankNodes(CatalogState state, List<String> key) {
    int seed = key.hashCode();
    return state.nodes().values().stream()
        .filter(StorageNodeInfo::isWritable)
        .sorted(
            Comparator.comparingInt(
                node -> Hashing.murmur3_32_fixed(seed).hashInt(node.id()).asInt()))
        .limit(MAX_NODE_COUNT)
        .map(StorageNodeInfo::address)
        .toList();
  }

  /** Calls the nodes that are due, as {@code state} ranks them. */
  void startCalls(CatalogState state) {
    long dueCount = 1 + (System.nanoTime() - startNanos) / HEDGE_DELAY.toNanos();
    List<NodeAddress> nodes = rankNodes(state, request.key()).stream().limit(dueCount).toList();
    if (nodes.isEmpty() && calledNodes.isEmpty()) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "no storage node accepts files");
    }
    for (NodeAddress node : nodes) {
      if (calledNodes.add(node)) {
        Thread.startVirtualThread(() -> callNode(node));
      }
    }
  }

  /** The others may have been answered when a call fails, so its route is tested first. */
  private void callNode(NodeAddress node) {
    while (!router.findRoute(node, WriteProtocol.GATHER.trafficClass(), relays)) {
      if (result.isDone()) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(HEDGE_DELAY);
    }
    if (result.isDone()) {
      return;
    }
    CompletableFuture<GatherResult> call =
        router.call(node, WriteProtocol.GATHER, request, callTimeout);
    var _ = result.whenComplete((_, _) -> call.cancel(false));
    var _ =
        call.whenComplete((answer, failure) -> {
          if (answer != null) {
            result.complete(answer);
          } else if (!result.isDone()) {
            handleFailure(node, SqlException.from(failure));
          }
        });
  }

  private void handleFailure(NodeAddress node, SqlException failure) {
    if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE) {
      result.completeExceptionally(failure);
    } else if (request.input().needsConfirmation()) {
      // Shards that the node has answered cannot commit without this one's confirmation.
      runDelayed(HEDGE_DELAY, () -> callNode(node));
    } else {
      runDelayed(TIMEOUT_AFTER_FAILURE, () -> result.completeExceptionally(failure));
    }
  }

  private static void runDelayed(Duration delay, Runnable action) {
    CompletableFuture.delayedExecutor(
            delay.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(action);
  }

  @Override
  public void close() {
    result.cancel(false);
  }
}
