package dev.skipline.cluster.routing;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Limits concurrent scans of one size class. A burst waits in order. Once the queue has not been
 * empty for a whole {@code burstTolerance}, the load is more than the cluster can serve, and
 * waiting would only add latency: new arrivals are then refused unless the queue is short.
 */
final class AdmissionQueue {
  private final int permitCount;
  private final long burstToleranceNanos;
  private final Map<QueryContext, CompletableFuture<Boolean>> waiters = new LinkedHashMap<>();
  private int runningCount;
  private long nonEmptySinceNanos;

  AdmissionQueue(int permitCount, Duration burstTolerance) {
    this.permitCount = permitCount;
    this.burstToleranceNanos = burstTolerance.toNanos();
  }

  /** Takes a permit, or throws INSUFFICIENT_RESOURCES. */
  void acquirePermit(QueryContext context) {
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    synchronized (this) {
      if (runningCount < permitCount) {
        runningCount++;
        return;
      }
      long nowNanos = System.nanoTime();
      if (waiters.isEmpty()) {
        nonEmptySinceNanos = nowNanos;
      }
      // Refusing a statement that has already scanned would waste that work.
      if (nowNanos - nonEmptySinceNanos > burstToleranceNanos
          && waiters.size() >= permitCount
          && context.getStatistics().getCount(QueryStatistics.Counter.CHUNKS_READ) == 0) {
        throw SqlException.of(
            SqlState.INSUFFICIENT_RESOURCES,
            "the cluster is overloaded (%d scans of this size running, %d waiting); retry later",
            runningCount,
            waiters.size());
      }
      waiters.put(context, admission);
    }
    try {
      context.awaitResult(admission);
    } catch (SqlException cancellation) {
      synchronized (this) {
        if (waiters.remove(context) == null) {
          releasePermit();
        }
      }
      throw cancellation;
    }
  }

  synchronized void releasePermit() {
    Iterator<CompletableFuture<Boolean>> oldest = waiters.values().iterator();
    if (oldest.hasNext()) {
      oldest.next().complete(true);
      oldest.remove();
    } else {
      runningCount--;
    }
  }
}
