package dev.skipline.broker.admission;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Backlog;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.Overload;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.ElapsedTime;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One broker's admission of work. No statement waits here for cores or disks, which the storage
 * nodes schedule. It refuses the statements that exceed the cutoffs in most nodes' reports of
 * {@link Overload}. Thread-safe.
 */
public final class Admission {
  /** A statement that has had one part in so many of its size is never refused. */
  private static final int COMMITTED_DIVISOR = 4;

  /** A statement that was admitted without an overload is refused only after this wait. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Without a refusal for this time, the backlog is the rest of a burst, which may wait. */
  private static final long REFUSAL_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Keeps a narrow statement out of the long levels until its own progress shows its size. Earlier
   * scans of its shape may have run in code that was not compiled yet.
   */
  private static final long MAX_NARROW_NANOS_PER_CORE = TimeUnit.MILLISECONDS.toNanos(30);

  /**
   * A waiting statement holds a connection, which its client's pool lacks for short ones. From this
   * many permits of one group, starved statements are refused whatever their size.
   */
  static final int MAX_PERMITS_PER_GROUP = 64;

  /** A statement is starved once it has waited this long plus a multiple of its CPU time. */
  private static final long STARVATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int STARVATION_CPU_FACTOR = 20;

  /** From this CPU time per node, a statement without a predicted rest counts as nearly done. */
  private static final long MIN_UNPREDICTED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Refusing starved statements pauses the refusals of arrivals, so these count for longer. */
  private static final long STARVATION_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** What the storage nodes report. */
  public interface LoadSource {
    /** Returns the latest figures; it must not block. */
    ClusterLoad getLoad();

    /** Asks the nodes whose reports are old for new ones; it must not block. */
    void refreshLoad();
  }

  private final LoadSource source;
  private final BrokerOverload brokerOverload;
  private final MemoryAdmission memory = new MemoryAdmission();
  private final Multiset<WorkloadGroup> permitGroups = ConcurrentHashMultiset.create();

  /** When a statement was last refused that had arrived during an overload. */
  private volatile long refusalNanos = System.nanoTime() - STARVATION_EXPIRY_NANOS;

  public Admission(LoadSource source, CpuScheduler scheduler) {
    this.source = source;
    brokerOverload = new BrokerOverload(scheduler);
  }

  /** Refuses a statement before its first scan is planned, if this broker's CPU is overloaded. */
  public void checkAdmission(QueryContext context) {
    if (context.getStatistics().getCount(Counter.SCANS) == 0) {
      brokerOverload.checkLoad(context.getAccount().getGroup(), System.nanoTime());
    }
  }

  /** Returns the number of scans and stages that wait for memory. */
  public int countWaiters() {
    return memory.countWaiters();
  }

  /** Returns whether a statement needs a permit for {@code byteCount} of intermediate results. */
  public boolean isLargeState(long byteCount) {
    return MemoryAdmission.isLargeState(byteCount, source.getLoad());
  }

  /**
   * Waits until the work has its memory, or throws INSUFFICIENT_RESOURCES. Under overload, the
   * statement may also be canceled with that error later, until it has returned rows.
   */
  public Permit acquirePermit(QueryContext context, WorkCost cost) {
    ClusterLoad cluster = source.getLoad();
    long cpuNanos =
        context.isNarrow()
            ? Math.min(cost.cpuNanos(), MAX_NARROW_NANOS_PER_CORE * cluster.getCoresPerNode())
            : cost.cpuNanos();
    var work =
        new Work(
            context, context.getUsedNanos() + cpuNanos, cost.diskNanos(), cluster.isOverloaded());
    if (work.arrivedDuringOverload) {
      source.refreshLoad();
      SqlException refusal = work.findRefusal(TaskUsage.NONE, cluster);
      if (refusal != null) {
        refusalNanos = System.nanoTime();
        // Statements that wait for its result then choose one successor, instead of all running.
        context.cancel(refusal);
        throw refusal;
      }
    }
    cancelIfStarved(work, 0);
    context.checkCancellation();
    Permit memoryPermit = memory.acquirePermit(context, cost, cluster);
    context.addExpectedNanos(work.expectedCpuNanos);
    context.setUsageListener(usage -> recordUsage(work, usage));
    WorkloadGroup group = context.getAccount().getGroup();
    permitGroups.add(group);
    return Permit.of(() -> {
      permitGroups.remove(group);
      context.removeExpectedNanos(work.expectedCpuNanos);
      memoryPermit.close();
    });
  }

  /** Refuses work whose size was unknown at its arrival, or that an overload has overtaken. */
  private void recordUsage(Work work, TaskUsage usage) {
    long waitNanos = usage.cpuWaitNanos() + usage.admissionWaitNanos() + usage.diskWaitNanos();
    if (waitNanos >= Backlog.MIN_WAIT_NANOS) {
      source.refreshLoad();
    }
    long nowNanos = System.nanoTime();
    boolean isOvertaken =
        waitNanos > MAX_WAIT_NANOS && nowNanos - refusalNanos < REFUSAL_EXPIRY_NANOS;
    ClusterLoad cluster = source.getLoad();
    SqlException refusal =
        work.arrivedDuringOverload || isOvertaken ? work.findRefusal(usage, cluster) : null;
    if (refusal != null && work.arrivedDuringOverload) {
      refusalNanos = nowNanos;
    }
    refusal = refusal != null ? refusal : work.findCertainTimeout(cluster);
    if (refusal != null) {
      work.context.cancel(refusal);
    } else {
      cancelIfStarved(work, waitNanos);
    }
  }

  /**
   * Sizes can be wrong or unknown, so the cutoffs alone bound no wait. The wait for an identical
   * statement counts too, or each successor of a refused one would wait anew.
   */
  private void cancelIfStarved(Work work, long nodeWaitNanos) {
    QueryContext context = work.context;
    if (System.nanoTime() - refusalNanos >= STARVATION_EXPIRY_NANOS
        || permitGroups.count(context.getAccount().getGroup()) <= MAX_PERMITS_PER_GROUP
        || context.isNarrow()
        || context.hasReturnedRows()
        || work.isCommitted()) {
      return;
    }
    long waitNanos =
        nodeWaitNanos
            + context.getStatistics().getElapsedTime().getWaitNanos(ElapsedTime.Wait.SHARED_RESULT);
    if (waitNanos > STARVATION_NANOS + STARVATION_CPU_FACTOR * context.getUsedNanos()) {
      context.cancel(
          SqlException.of(
              SqlState.INSUFFICIENT_RESOURCES,
              "the cluster is overloaded, and the statement has waited %.0f ms for its storage nodes; retry later",
              waitNanos / 1e6));
    }
  }

  /** A statement's latest scan or stages. The times are per node. */
  private record Work(
      QueryContext context,
      long expectedCpuNanos,
      long expectedDiskNanos,
      boolean arrivedDuringOverload) {
    long estimateCpuNanos() {
      return Math.max(expectedCpuNanos, context.getProjectedNanos());
    }

    /** Returns whether the statement has had the part of its size after which it is finished. */
    boolean isCommitted() {
      long usedNanos = context.getUsedNanos();
      long cpuNanos = estimateCpuNanos();
      return cpuNanos > usedNanos
          ? cpuNanos <= COMMITTED_DIVISOR * usedNanos
          : usedNanos >= MIN_UNPREDICTED_NANOS;
    }

    /** {@code usage} is that of one request. */
    @Nullable SqlException findRefusal(TaskUsage usage, ClusterLoad cluster) {
      if (!cluster.isOverloaded() || context.hasReturnedRows()) {
        return null;
      }
      long usedNanos = context.getUsedNanos();
      long cpuNanos = estimateCpuNanos();
      long sizeNanos = context.isNarrow() ? cpuNanos / TaskContext.NARROW_SIZE_DIVISOR : cpuNanos;
      long wallNanos = cpuNanos / cluster.getCoresPerNode();
      if (cpuNanos > COMMITTED_DIVISOR * usedNanos
          && (missesDeadline(wallNanos)
              || exceedsCutoffs(sizeNanos, cluster.cpuOverloads(), cluster))) {
        return createOverloadError("CPU", wallNanos);
      }
      long diskNanos = Math.max(expectedDiskNanos, usage.diskNanos() + usage.remainingDiskNanos());
      if (diskNanos > COMMITTED_DIVISOR * usage.diskNanos()
          && (missesDeadline(diskNanos)
              || exceedsCutoffs(diskNanos, cluster.diskOverloads(), cluster))) {
        return createOverloadError("disk", diskNanos);
      }
      return null;
    }

    /**
     * Returns an error if the rest that its requests' progress predicts would exceed its timeout
     * even on all cores. The prediction can be wrong, so it applies only while others wait.
     */
    @Nullable SqlException findCertainTimeout(ClusterLoad cluster) {
      long wallNanos =
          (context.getProjectedNanos() - context.getUsedNanos()) / cluster.getCoresPerNode();
      long remainingMillis = context.getRemainingMillis();
      return cluster.isOverloaded()
              && !context.hasReturnedRows()
              && wallNanos > Backlog.MIN_WAIT_NANOS
              && wallNanos / 1e6 > remainingMillis
          ? SqlException.of(
              SqlState.INSUFFICIENT_RESOURCES,
              "the cluster is overloaded, and the statement needs its storage nodes for another %.0f ms, but times out in %d ms",
              wallNanos / 1e6,
              remainingMillis)
          : null;
    }

    /** Returns whether it would time out even if it had the nodes to itself, with a margin. */
    private boolean missesDeadline(long wallNanos) {
      return (wallNanos - Backlog.MIN_WAIT_NANOS) / 2e6 > context.getRemainingMillis();
    }

    private boolean exceedsCutoffs(long sizeNanos, List<Overload> overloads, ClusterLoad cluster) {
      WorkloadGroup group = context.getAccount().getGroup();
      return cluster.isMajority(
          overloads.stream().filter(overload -> overload.exceedsCutoff(group, sizeNanos)).count());
    }

    private static SqlException createOverloadError(String resourceName, long wallNanos) {
      return SqlException.of(
          SqlState.INSUFFICIENT_RESOURCES,
          "the cluster is overloaded, and has no %s time for a statement that needs its storage nodes for %.1f ms or more; retry later",
          resourceName,
          wallNanos / 1e6);
    }
  }
}
