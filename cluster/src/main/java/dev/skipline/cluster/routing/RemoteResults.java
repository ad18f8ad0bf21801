package dev.skipline.cluster.routing;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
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
import org.jspecify.annotations.Nullable;

/**
 * The results that storage nodes hold for one scan. They are renewed until closed, so that they do
 * not expire while slower nodes scan or the merge awaits a permit.
 */
final class RemoteResults implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final long POLL_MILLIS = 50;

  private final Router router;
  private final Map<UUID, RemoteResult> results = new ConcurrentHashMap<>();
  private @Nullable Future<?> renewal;

  RemoteResults(Router router) {
    this.router = router;
  }

  void addResult(RemoteResult result) {
    if (renewal == null) {
      renewal =
          ForkJoinPool.commonPool()
              .scheduleWithFixedDelay(
                  this::renewResults,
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
          var _ = renewResult(result);
        });
  }

  /** Completes with whether the node answered and still holds {@code result}. */
  private CompletableFuture<Boolean> renewResult(RemoteResult result) {
    return router
        .getClient()
        .call(
            result.node().address,
            ReadProtocol.RENEW_RESULT,
            result.held().resultId(),
            ReadProtocol.HELD_RESULT_TIMEOUT)
        .handle((renewed, failure) -> failure == null && renewed.isHeld());
  }

  /** Asks every node at once, since a zone outage loses many results. */
  Set<UUID> findLostResultIds(QueryContext context) {
    List<RemoteResult> asked = listResults();
    List<CompletableFuture<Boolean>> replies = asked.stream().map(this::renewResult).toList();
    Set<UUID> lostIds = new HashSet<>();
    for (int index = 0; index < asked.size(); index++) {
      CompletableFuture<Boolean> reply = replies.get(index);
      while (!reply.isDone() && !asked.get(index).isLost(router)) {
        context.awaitResult(
            reply.copy().completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS));
      }
      if (!reply.getNow(false)) {
        lostIds.add(asked.get(index).held().resultId());
      }
    }
    return lostIds;
  }

  /** Whether a result was ever added, even if all have been discarded. */
  boolean wasUsed() {
    return renewal != null;
  }

  boolean isEmpty() {
    return results.isEmpty();
  }

  List<RemoteResult> listResults() {
    return List.copyOf(results.values());
  }

  long sumBytes() {
    return results.values().stream().mapToLong(result -> result.held().sumBytes()).sum();
  }

  boolean hasLargeGroup() {
    return results.values().stream().anyMatch(result -> result.held().hasLargeGroup());
  }

  /** Returns the tasks of the {@code discarded} results. */
  List<ScanTask> discardResults(List<RemoteResult> discarded) {
    List<ScanTask> tasks = new ArrayList<>();
    for (RemoteResult result : discarded) {
      results.remove(result.held().resultId());
      router.discardResult(result.node().address, result.held().resultId());
      tasks.addAll(result.tasks());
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
