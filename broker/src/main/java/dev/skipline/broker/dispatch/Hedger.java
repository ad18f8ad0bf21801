package dev.skipline.broker.dispatch;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.routing.RoutingPolicy;
import java.util.Collection;
import java.util.List;
import java.util.function.ToIntFunction;

/** Decides which of one query's running requests are repeated on other replicas. */
final class Hedger<T> {
  private static final int STRAGGLER_DIVISOR = 10;

  private final Router router;
  private final double nanosPerRow;
  private int acceptedCount;
  private long slowestAcceptedNanos;

  /** The greatest latency and size among the replies, without those of the last tenth. */
  private long normalNanos;

  private long largestAcceptedRows;
  private long checkNanos = System.nanoTime();

  /** {@code nanosPerRow} is the expected CPU time of a row, or 0. */
  Hedger(Router router, double nanosPerRow) {
    this.router = router;
    this.nanosPerRow = nanosPerRow;
  }

  /** Takes an answered request as the measure of its peers. */
  void recordAcceptance(Attempt<T> attempt, int runningCount) {
    acceptedCount++;
    slowestAcceptedNanos = Math.max(slowestAcceptedNanos, System.nanoTime() - attempt.startNanos);
    // Each of the last replies would otherwise postpone the hedges of the others.
    if (runningCount >= acceptedCount / STRAGGLER_DIVISOR) {
      normalNanos = slowestAcceptedNanos;
      largestAcceptedRows = Math.max(largestAcceptedRows, attempt.rowCount);
    }
  }

  /**
   * Passes the tasks of each slow request to {@code sender}, which adds requests to {@code running}
   * and returns their number.
   */
  void hedgeAttempts(
      Collection<Attempt<T>> running, ToIntFunction<List<DispatchedTask<T>>> sender) {
    long nowNanos = System.nanoTime();
    if (nowNanos - checkNanos < RoutingPolicy.HEDGE_CHECK_NANOS) {
      return;
    }
    checkNanos = nowNanos;
    long delayNanos =
        Math.max(
            RoutingPolicy.MIN_HEDGE_DELAY_NANOS,
            Math.max(2 * normalNanos, 10 * router.getTypicalLatencyNanos()));
    // While most requests run, the query is slow and no node is known to be.
    boolean hasFewRunning =
        running.stream().filter(attempt -> !attempt.isHedge).count() <= acceptedCount + 1;
    for (Attempt<T> attempt : List.copyOf(running)) {
      if (requireNonNull(attempt.reply).isDone()) {
        continue;
      }
      if (attempt.fetchBytes > 0) {
        // A fetch runs on the bulk connection, and silence is measured on the other one.
        attempt.node.sendProbe();
      }
      if (mayBeHung(attempt, nowNanos) && attempt.node.tryAcquireStallHedge(nowNanos)) {
        attempt.tasks.forEach(this::forgetRefusals);
        markHedged(attempt, nowNanos);
        var _ = sender.applyAsInt(attempt.tasks);
      } else if (attempt.isHedged) {
        if (attempt.node.isUnresponsive()
            && nowNanos - attempt.hedgeNanos > RoutingPolicy.REHEDGE_INTERVAL_NANOS) {
          // A replica that refused a task earlier may now be the only one that answers.
          List<DispatchedTask<T>> stalled = attempt.tasks.stream().filter(this::isStalled).toList();
          stalled.forEach(this::forgetRefusals);
          attempt.hedgeNanos = nowNanos;
          var _ = sender.applyAsInt(stalled);
        }
      } else if (hasSilentNode(attempt, nowNanos)) {
        markHedged(attempt, nowNanos);
        var _ = sender.applyAsInt(attempt.tasks);
      } else if (isSlow(attempt, nowNanos - delayNanos, hasFewRunning)
          && router.getHedgeBudget().allowsHedge(estimateCpuNanos(attempt))) {
        markHedged(attempt, nowNanos);
        router
            .getHedgeBudget()
            .chargeHedge(sender.applyAsInt(attempt.tasks), estimateCpuNanos(attempt));
      }
    }
  }

  /**
   * Returns whether the request's node has been silent for too long. A request that has already run
   * for seconds outwaits a garbage collection, which costs less than repeating it.
   */
  private boolean hasSilentNode(Attempt<T> attempt, long nowNanos) {
    return attempt.node.isUnresponsive()
        && attempt.node.getSilenceNanos()
            >= Math.min(
                RoutingPolicy.LASTING_SILENCE_NANOS,
                (nowNanos - attempt.startNanos) / RoutingPolicy.TOLERATED_SILENCE_DIVISOR);
  }

  private void markHedged(Attempt<T> attempt, long nowNanos) {
    attempt.hedgeNanos = nowNanos;
    attempt.isHedged = true;
  }

  /** Returns the least CPU time that a repetition of {@code attempt} takes. */
  private long estimateCpuNanos(Attempt<T> attempt) {
    return Math.max(
        requireNonNull(attempt.meter).getCpuNanos(), (long) (nanosPerRow * attempt.rowCount));
  }

  /**
   * Keeps the failures of unreachable nodes, or silent replicas would be tried in turn for ever.
   */
  private void forgetRefusals(DispatchedTask<T> task) {
    task.failedNodeIds.removeIf((int nodeId) -> {
      RoutedNode node = router.findNode(nodeId);
      return node != null && node.isReachable();
    });
  }

  /** A node whose read does not return still answers pings, and reports a busy disk. */
  private boolean mayBeHung(Attempt<T> attempt, long nowNanos) {
    return requireNonNull(attempt.meter).isStalled(nowNanos)
        && nowNanos - (attempt.isHedged ? attempt.hedgeNanos : attempt.startNanos)
            > RoutingPolicy.MIN_STALL_NANOS
                + 2 * slowestAcceptedNanos
                + RoutingPolicy.STALL_NANOS_PER_ROW * attempt.rowCount;
  }

  /** Returns whether a request should have ended by {@code dueNanos}, given its extra rows. */
  private boolean isSlow(Attempt<T> attempt, long dueNanos, boolean hasFewRunning) {
    RoutedNode node = attempt.node;
    long overdueNanos = dueNanos - attempt.startNanos;
    if (attempt.fetchBytes > 0 || overdueNanos <= 0) {
      return false;
    }
    // A node that does not answer pings, as in a long garbage collection, is not scanning either.
    long extraRowCount = Math.max(0, attempt.rowCount - largestAcceptedRows);
    double allowedNanosPerRow = Math.max(RoutingPolicy.EXPECTED_NANOS_PER_ROW, 2 * nanosPerRow);
    return node.isSilent()
        || (hasFewRunning
            // Stealing shortens a request that makes progress, without repeating work.
            && overdueNanos - attempt.progressNanos
                > allowedNanosPerRow * extraRowCount / node.getCoreCount()
            && node.getLoad().diskUtilization() <= RoutingPolicy.MAX_HEDGED_DISK_UTILIZATION);
  }

  /** Whether every request for {@code task} waits on an unresponsive node. */
  private boolean isStalled(DispatchedTask<T> task) {
    return task.attempts.stream().allMatch(attempt -> attempt.node.isUnresponsive());
  }
}
