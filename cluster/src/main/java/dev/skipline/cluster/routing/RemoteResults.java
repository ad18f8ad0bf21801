package dev.skipline.cluster.routing;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.planner.access.ScanTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The results that storage nodes hold for one scan. They are renewed until closed, so that they do
 * not expire while slower nodes scan or the merge awaits a permit.
 */
final class RemoteResults implements AutoCloseable {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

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
    results.forEach((resultId, result) -> {
      var _ =
          router
              .getClient()
              .call(
                  result.node().address,
                  ReadProtocol.RENEW_RESULT,
                  resultId,
                  ReadProtocol.HELD_RESULT_TIMEOUT);
    });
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

  /** Discards the results that match {@code selection}, and returns their tasks. */
  List<ScanTask> discardResults(Predicate<RemoteResult> selection) {
    List<ScanTask> tasks = new ArrayList<>();
    for (RemoteResult result : listResults()) {
      if (selection.test(result)) {
        results.remove(result.held().resultId());
        router.discardResult(result.node().address, result.held().resultId());
        tasks.addAll(result.tasks());
      }
    }
    tasks.sort(Comparator.comparingInt(ScanTask::resultGroup));
    return tasks;
  }

  @Override
  public void close() {
    if (renewal != null) {
      renewal.cancel(false);
    }
    discardResults(_ -> true);
  }
}
