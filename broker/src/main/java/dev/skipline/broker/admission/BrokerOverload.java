package dev.skipline.broker.admission;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.WorkloadGroup;
import java.util.concurrent.TimeUnit;

/** Refuses new statements while this broker's own CPU cannot keep up with them. Thread-safe. */
final class BrokerOverload {
  /** The new statements per core, waiting for this broker's CPU, that are a backlog. */
  private static final int MAX_WAITING_STATEMENTS_PER_CORE = 8;

  /** A backlog that lasts longer is an overload. */
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final CpuScheduler scheduler;
  private volatile long noBacklogNanos = System.nanoTime();
  private volatile long refusalNanos = noBacklogNanos - TimeUnit.HOURS.toNanos(1);
  private volatile long checkNanos = noBacklogNanos;

  BrokerOverload(CpuScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Throws INSUFFICIENT_RESOURCES if {@code group} has a large part in an overload. */
  void checkLoad(WorkloadGroup group, long nowNanos) {
    int coreCount = scheduler.getCoreCount();
    int waitingCount = scheduler.countNewRequests();
    boolean hasBacklog = waitingCount >= MAX_WAITING_STATEMENTS_PER_CORE * coreCount;
    if (!hasBacklog || nowNanos - checkNanos > BURST_NANOS) {
      noBacklogNanos = nowNanos;
    }
    checkNanos = nowNanos;
    if (hasBacklog
        && (nowNanos - noBacklogNanos > BURST_NANOS || nowNanos - refusalNanos < BURST_NANOS)
        && scheduler.countNewRequests(group) >= 2 * coreCount) {
      refusalNanos = nowNanos;
      throw SqlException.of(
          SqlState.INSUFFICIENT_RESOURCES,
          "the broker is overloaded (%d new statements wait for its CPU); retry later",
          waitingCount);
    }
  }
}
