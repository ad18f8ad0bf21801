package dev.skipline.cluster.routing;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Limits concurrent scans of one size class. A burst waits in order. Once the queue has not been
 * empty for a whole {@code burstTolerance}, the load is more than the cluster can serve, and
 * waiting would only add latency: arrivals that would wait longer than {@code targetWait} are then
 * refused.
 */
final class AdmissionQueue {
  private final int permitCount;
  private final long burstToleranceNanos;
  private final long targetWaitNanos;
  private final SequencedMap<QueryContext, CompletableFuture<Boolean>> waiters =
      new LinkedHashMap<>();
  private int runningCount;
  private long nonEmptySinceNanos;
  private long lastRefusalNanos;

  /** The moving mean of the time for which a scan holds its permit. */
  private double meanHoldNanos;

  AdmissionQueue(int permitCount, Duration burstTolerance, Duration targetWait) {
    this.permitCount = permitCount;
    burstToleranceNanos = burstTolerance.toNanos();
    targetWaitNanos = targetWait.toNanos();
    lastRefusalNanos = System.nanoTime() - burstToleranceNanos;
    meanHoldNanos = targetWaitNanos;
  }

  /** Throws INSUFFICIENT_RESOURCES if the statement would be refused a permit now. */
  synchronized void checkAdmission(QueryContext context) {
    if (waiters.isEmpty()
        || waiters.size() * meanHoldNanos / permitCount < targetWaitNanos
        || hasScanned(context)) {
      return;
    }
    long nowNanos = System.nanoTime();
    // Refusals can empty the queue for a moment, which does not make the next arrivals a new burst.
    if (nowNanos - nonEmptySinceNanos > burstToleranceNanos
        || nowNanos - lastRefusalNanos < burstToleranceNanos) {
      lastRefusalNanos = nowNanos;
      throw SqlException.of(
          SqlState.INSUFFICIENT_RESOURCES,
          "the cluster is overloaded (%d scans of one size class running, %d waiting); retry later",
          runningCount,
          waiters.size());
    }
  }

  /** A statement that has already scanned holds memory, and refusing it would waste its work. */
  private static boolean hasScanned(QueryContext context) {
    return context.getStatistics().getCount(QueryStatistics.Counter.SCANS) > 0;
  }

  /** Takes a permit, or throws INSUFFICIENT_RESOURCES. Running the result releases the permit. */
  Runnable acquirePermit(QueryContext context) {
    awaitTurn(context);
    long startNanos = System.nanoTime();
    return () -> {
      synchronized (this) {
        meanHoldNanos += (System.nanoTime() - startNanos - meanHoldNanos) / (2 * permitCount);
        passPermit();
      }
    };
  }

  private void awaitTurn(QueryContext context) {
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    synchronized (this) {
      if (runningCount < permitCount) {
        runningCount++;
        return;
      }
      checkAdmission(context);
      if (waiters.isEmpty()) {
        nonEmptySinceNanos = System.nanoTime();
      }
      if (hasScanned(context)) {
        waiters.putFirst(context, admission);
      } else {
        waiters.putLast(context, admission);
      }
    }
    try {
      context.awaitResult(admission);
    } catch (SqlException cancellation) {
      synchronized (this) {
        if (waiters.remove(context) == null) {
          passPermit();
        }
      }
      throw cancellation;
    }
  }

  private void passPermit() {
    if (waiters.isEmpty()) {
      runningCount--;
    } else {
      waiters.pollFirstEntry().getValue().complete(true);
    }
  }
}
