package dev.skipline.cluster.routing;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Limits concurrent scans of one size class. A burst waits in order. Once the queue has not been
 * empty for a whole {@code burstTolerance}, the load is more than the cluster can serve, and
 * waiting would only add latency: new arrivals are then refused unless the queue is short.
 */
final class AdmissionQueue {
  private final int permitCount;
  private final long burstToleranceNanos;
  private final SequencedMap<QueryContext, CompletableFuture<Boolean>> waiters =
      new LinkedHashMap<>();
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
      if (context.getStatistics().getCount(QueryStatistics.Counter.CHUNKS_READ) > 0) {
        // A statement that has already scanned holds memory, and refusing it would waste its work.
        waiters.putFirst(context, admission);
      } else if (nowNanos - nonEmptySinceNanos > burstToleranceNanos
          && waiters.size() >= permitCount) {
        throw SqlException.of(
            SqlState.INSUFFICIENT_RESOURCES,
            "the cluster is overloaded (%d scans of this size running, %d waiting); retry later",
            runningCount,
            waiters.size());
      } else {
        waiters.putLast(context, admission);
      }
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
