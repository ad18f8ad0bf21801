package dev.skipline.broker.dispatch;

import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.worker.read.ReadProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The results that storage nodes hold for one scan or stage. They are renewed until closed, so that
 * they do not expire while slower nodes work or a later stage runs.
 */
public final class RemoteResults implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final long POLL_MILLIS = 50;

  private final Router router;
  private final Map<UUID, RemoteResult> results = new ConcurrentHashMap<>();
  private @Nullable Future<?> renewal;

  public RemoteResults(Router router) {
    this.router = router;
  }

  public void addResult(RemoteResult result) {
    if (renewal == null) {
      renewal =
          ForkJoinPool.commonPool()
              .scheduleWithFixedDelay(
                  FatalErrors.guardPeriodicTask(this::renewResults),
                  RENEWAL_INTERVAL.toMillis(),
                  RENEWAL_INTERVAL.toMillis(),
                  TimeUnit.MILLISECONDS);
    }
    results.put(result.held().resultId(), result);
  }

  private void renewResults() {
    results
        .values()
        .forEach(result -> {
          var _ = renewResult(router, result);
        });
  }

  /** Completes with whether the node answered and still holds {@code result}. */
  private static CompletableFuture<Boolean> renewResult(Router router, RemoteResult result) {
    return router
        .getClient()
        .call(
            result.node().getAddress(),
            ReadProtocol.RENEW_RESULT,
            result.held().resultId(),
            ReadProtocol.HELD_RESULT_TIMEOUT)
        .handle((renewed, failure) -> failure == null && renewed.isRetained());
  }

  /**
   * Returns those of {@code asked} that are gone, or on the node of one of {@code unreachableIds}.
   * It asks every node at once, since a zone outage loses many results.
   */
  public static Set<UUID> findLostResultIds(
      Router router, List<RemoteResult> asked, Set<UUID> unreachableIds, QueryContext context) {
    List<CompletableFuture<Boolean>> replies =
        asked.stream().map(result -> renewResult(router, result)).toList();
    Set<RoutedNode> unreachableNodes =
        asked.stream()
            .filter(result -> unreachableIds.contains(result.held().resultId()))
            .map(RemoteResult::node)
            .collect(Collectors.toSet());
    Set<UUID> lostIds = new HashSet<>();
    for (int index = 0; index < asked.size(); index++) {
      CompletableFuture<Boolean> reply = replies.get(index);
      while (!reply.isDone() && !asked.get(index).isLost()) {
        context.awaitResult(
            reply.copy().completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS));
      }
      if (!reply.getNow(false) || unreachableNodes.contains(asked.get(index).node())) {
        lostIds.add(asked.get(index).held().resultId());
      }
    }
    return lostIds;
  }

  /** Whether a result was ever added, even if all have been discarded. */
  public boolean wasUsed() {
    return renewal != null;
  }

  public boolean isEmpty() {
    return results.isEmpty();
  }

  public List<RemoteResult> listResults() {
    return List.copyOf(results.values());
  }

  public long sumBytes() {
    return results.values().stream().mapToLong(result -> result.held().sumBytes()).sum();
  }

  /** Whether a node has partitioned its result by key already. */
  public boolean hasPartitionedResult() {
    return results.values().stream().anyMatch(result -> result.held().bucketBytes() != null);
  }

  /** Whether most bytes are in results whose distinct values are best split by range. */
  public boolean hasDenseSets() {
    return 2
            * results.values().stream()
                .filter(result -> result.held().hasDenseSets())
                .mapToLong(RemoteResult::sumBytes)
                .sum()
        > sumBytes();
  }

  public boolean hasLargeGroup() {
    return results.values().stream().anyMatch(result -> result.held().hasLargeGroup());
  }

  /** Returns the tasks of the {@code discarded} results. */
  public List<ScanTask> discardResults(List<RemoteResult> discarded) {
    List<ScanTask> tasks = new ArrayList<>();
    for (RemoteResult result : discarded) {
      results.remove(result.held().resultId());
      router.discardResult(result.node().getAddress(), result.held().resultId());
      result.tasks().stream().filter(task -> task.chunks().length > 0).forEach(tasks::add);
    }
    tasks.sort(Comparator.comparingInt(ScanTask::resultGroup));
    return tasks;
  }

  @Override
  public void close() {
    if (renewal != null) {
      renewal.cancel(false);
    }
    discardResults(listResults());
  }
}
