package dev.skipline.broker.admission;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.broker.admission.OverloadDetector.Statement;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import java.util.function.ToDoubleFunction;

/**
 * One broker's admission of work. No statement waits here for cores or disks, which the storage
 * nodes schedule. While one of these is saturated, the statements that would wait for it in vain
 * are refused. Thread-safe.
 */
public final class Admission {
  /** Below this share of busy cores or disks, a wait is due to single nodes and refuses nothing. */
  private static final double SATURATED_SHARE = 0.92;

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
  private final Resource cpu = new Resource("CPU", ClusterLoad::busyCpuShare);
  private final Resource disk = new Resource("disk", ClusterLoad::busyDiskShare);

  /** Counts the open permits. */
  private final Multiset<WorkloadGroup> runningGroups = ConcurrentHashMultiset.create();

  /** The overload of the cores or of the disks. */
  private final class Resource {
    private final String name;
    private final ToDoubleFunction<ClusterLoad> busyShare;
    private final OverloadDetector detector = new OverloadDetector();

    Resource(String name, ToDoubleFunction<ClusterLoad> busyShare) {
      this.name = name;
      this.busyShare = busyShare;
    }

    private boolean isSaturated() {
      source.refreshLoad();
      return busyShare.applyAsDouble(source.getLoad()) >= SATURATED_SHARE;
    }

    /** A statement that has done most of its known work may finish. */
    void checkArrival(QueryContext context, Statement statement) {
      double cutoffNanos;
      synchronized (this) {
        cutoffNanos = detector.getCutoffNanos(statement.group(), statement.arrivalNanos());
      }
      boolean isTooLarge =
          statement.getRankNanos() >= cutoffNanos
              && statement.sizeNanos() > 2 * statement.usedNanos();
      if ((isTooLarge || missesDeadline(context, statement))
          && !context.hasReturnedRows()
          && isSaturated()) {
        throw createOverloadError(statement);
      }
    }

    void recordWait(QueryContext context, Statement statement, long waitNanos) {
      if (!isSaturated()) {
        return;
      }
      boolean isSole = runningGroups.count(statement.group()) <= 1;
      boolean isRefused;
      synchronized (this) {
        isRefused = detector.recordWait(statement, isSole, waitNanos, System.nanoTime());
      }
      if ((isRefused || missesDeadline(context, statement)) && !context.hasReturnedRows()) {
        context.cancel(createOverloadError(statement));
      }
    }

    private SqlException createOverloadError(Statement statement) {
      return SqlException.of(
          SqlState.INSUFFICIENT_RESOURCES,
          "the cluster is overloaded, and has no %s time for a statement that needs its storage nodes for %.1f ms or more; retry later",
          name,
          statement.sizeNanos() / 1e6);
    }
  }

  public Admission(LoadSource source, CpuScheduler scheduler) {
    this.source = source;
    brokerOverload = new BrokerOverload(scheduler);
  }

  /** Returns whether it would time out even if it had the nodes to itself, with a margin. */
  private static boolean missesDeadline(QueryContext context, Statement statement) {
    return (statement.sizeNanos() - statement.usedNanos()) / 1e6
        > 2.0 * context.getRemainingMillis() + OverloadDetector.MIN_WAIT_LIMIT_NANOS / 1e6;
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
    WorkloadGroup group = context.getAccount().getGroup();
    long expectedNanos = context.getUsedNanos() + cost.cpuNanos();
    long nowNanos = System.nanoTime();
    cpu.checkArrival(context, describeCpu(context, expectedNanos, nowNanos));
    disk.checkArrival(context, new Statement(group, cost.diskNanos(), 0, nowNanos));
    Permit memoryPermit = memory.acquirePermit(context, cost, source.getLoad());
    long arrivalNanos = System.nanoTime();
    context.setExpectedNanos(expectedNanos);
    context.setUsageListener(
        usage -> recordUsage(context, expectedNanos, cost.diskNanos(), arrivalNanos, usage));
    runningGroups.add(group);
    return Permit.of(() -> {
      runningGroups.remove(group);
      context.setExpectedNanos(0);
      memoryPermit.close();
    });
  }

  private Statement describeCpu(QueryContext context, long expectedNanos, long arrivalNanos) {
    ClusterLoad cluster = source.getLoad();
    int coresPerNode = Math.ceilDiv(cluster.coreCount(), cluster.nodeCount());
    long usedNanos = context.getUsedNanos();
    return new Statement(
        context.getAccount().getGroup(),
        Math.max(expectedNanos, usedNanos) / coresPerNode,
        usedNanos / coresPerNode,
        arrivalNanos,
        context.isNarrow());
  }

  private void recordUsage(
      QueryContext context,
      long expectedNanos,
      long diskNanos,
      long arrivalNanos,
      TaskUsage usage) {
    if (usage.cpuWaitNanos() > OverloadDetector.MIN_WAIT_LIMIT_NANOS) {
      long sizeNanos = Math.max(expectedNanos, usage.cpuNanos());
      cpu.recordWait(context, describeCpu(context, sizeNanos, arrivalNanos), usage.cpuWaitNanos());
    }
    if (usage.diskWaitNanos() > OverloadDetector.MIN_WAIT_LIMIT_NANOS) {
      long sizeNanos = Math.max(diskNanos, usage.diskNanos());
      WorkloadGroup group = context.getAccount().getGroup();
      disk.recordWait(
          context,
          new Statement(group, sizeNanos, usage.diskNanos(), arrivalNanos),
          usage.diskWaitNanos());
    }
  }
}
