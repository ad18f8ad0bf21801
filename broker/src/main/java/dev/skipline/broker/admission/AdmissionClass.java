package dev.skipline.broker.admission;

import dev.skipline.planner.fragment.ExchangePolicy;
import java.time.Duration;

/**
 * The admission policy. Work is classified by its dominant resource and size, and each class has a
 * queue and a window of its own, so that no class can crowd out another.
 */
enum AdmissionClass {
  SHORT_CPU("short scans", 50, 3, 3_000, 50, 10_000),
  MEDIUM_CPU("medium scans", 300, 2, 3_000, 400, 8_000),
  LONG_CPU("long scans", 2_000, 0.9, 5_000, 3_000, 0),
  SHORT_DISK("short scans that read disks", 100, 2, 3_000, 200, 10_000),
  LONG_DISK("long scans that read disks", 2_000, 0.9, 5_000, 5_000, 0),
  SMALL_STATE("scans with join tables or key lists", 0, 0, 5_000, 2_000, 7_000),
  LARGE_STATE("statements with large intermediate state", 0, 0, 10_000, 5_000, 0);

  /** The times, with the whole cluster working on it, from which work is medium and long. */
  private static final double MIN_MEDIUM_NANOS = 5e6;

  private static final double MIN_LONG_NANOS = 100e6;
  private static final double MIN_LONG_DISK_NANOS = 25e6;

  /** The shares of the cluster's query memory from which state is small and large. */
  private static final double MIN_SMALL_STATE_SHARE = 1.0 / 1024;

  private static final double MIN_LARGE_STATE_SHARE = 1.0 / 24;

  /** About 70 statements with smaller outputs fit the nodes' memory for outputs, and more spill. */
  private static final double MIN_EXCHANGE_STATE_SHARE = 1.0 / 256;

  /** The planner leaves results below this size to a broker, where they need no permit either. */
  private static final long MIN_EXCHANGE_STATE_BYTES = ExchangePolicy.DEFAULT.minScanBytes();

  /** The share of the query memory that one broker fills with either class of state. */
  private static final double STATE_WINDOW_SHARE = 1.0 / 3;

  /** Bounds the statements with state, whose tables the broker holds too. */
  private static final double MIN_STATE_CHARGE = 1.0 / 16;

  /** Bounds the statements in a window, whatever the estimates. */
  private static final double MIN_CHARGE = 1.0 / 512;

  /** Lets a few statements run at once, whatever their size. */
  private static final double MAX_CHARGE = 1.0 / 4;

  /** While disks have this load, work that takes many times its CPU estimate waits for them. */
  private static final double BUSY_DISK_LOAD = 0.5;

  private static final double BUSY_UTILIZATION = 0.6;
  private static final double OVERDUE_FACTOR = 4;
  private static final double MIN_OVERDUE_NANOS = 100e6;

  final String description;

  /** The window holds the work that keeps the whole cluster busy for this time. */
  private final double windowNanos;

  /** While the reported load is below this, the estimates are too high or the work is waiting. */
  private final double saturatedLoad;

  /** A queue that has not drained for this time is overloaded. */
  final long burstToleranceNanos;

  /** An overloaded queue refuses arrivals that would wait longer. */
  final long targetWaitNanos;

  private final long maxWaitNanos;

  AdmissionClass(
      String description,
      long windowMillis,
      double saturatedLoad,
      long burstToleranceMillis,
      long targetWaitMillis,
      long maxWaitMillis) {
    this.description = description;
    windowNanos = (double) Duration.ofMillis(windowMillis).toNanos();
    this.saturatedLoad = saturatedLoad;
    burstToleranceNanos = Duration.ofMillis(burstToleranceMillis).toNanos();
    targetWaitNanos = Duration.ofMillis(targetWaitMillis).toNanos();
    maxWaitNanos = maxWaitMillis == 0 ? Long.MAX_VALUE : Duration.ofMillis(maxWaitMillis).toNanos();
  }

  static AdmissionClass classifyWork(WorkCost cost, ClusterLoad cluster) {
    double memoryShare = (double) cost.memoryBytes() / cluster.memoryBytes();
    double cpuNanos = (double) cost.cpuNanos() / cluster.coreCount();
    double diskNanos = (double) cost.diskNanos() / cluster.nodeCount();
    if (memoryShare >= MIN_LARGE_STATE_SHARE) {
      return LARGE_STATE;
    }
    if (diskNanos > cpuNanos && diskNanos >= MIN_LONG_DISK_NANOS) {
      return LONG_DISK;
    }
    if (cpuNanos >= MIN_LONG_NANOS) {
      return LONG_CPU;
    }
    if (memoryShare >= MIN_SMALL_STATE_SHARE) {
      return SMALL_STATE;
    }
    if (diskNanos > cpuNanos) {
      return SHORT_DISK;
    }
    return cpuNanos >= MIN_MEDIUM_NANOS ? MEDIUM_CPU : SHORT_CPU;
  }

  /**
   * Returns whether intermediate results of {@code byteCount} put a statement in {@link
   * #LARGE_STATE}. They never count as {@link #SMALL_STATE}, where lookups would wait behind them.
   */
  static boolean isLargeState(long byteCount, ClusterLoad cluster) {
    return byteCount
        >= Math.max(
            MIN_EXCHANGE_STATE_BYTES, (long) (MIN_EXCHANGE_STATE_SHARE * cluster.memoryBytes()));
  }

  /** Returns the share of the window that {@code cost} takes, by its dominant resource. */
  double computeCharge(WorkCost cost, ClusterLoad cluster) {
    double memoryCharge = cost.memoryBytes() / STATE_WINDOW_SHARE / cluster.memoryBytes();
    if (limitsMemory()) {
      return Math.clamp(memoryCharge, MIN_STATE_CHARGE, 1);
    }
    double nanos =
        Math.max(
            (double) cost.cpuNanos() / cluster.coreCount(),
            (double) cost.diskNanos() / cluster.nodeCount());
    return Math.clamp(Math.max(nanos / windowNanos, memoryCharge), MIN_CHARGE, MAX_CHARGE);
  }

  /** A statement that has already scanned is refused only if it waits for memory. */
  long getMaxWaitNanos(boolean isContinuation) {
    return isContinuation && !limitsMemory() ? Long.MAX_VALUE : maxWaitNanos;
  }

  /** Work that waits still holds its memory, so such a window does not grow. */
  boolean limitsMemory() {
    return this == SMALL_STATE || this == LARGE_STATE;
  }

  /**
   * Returns whether work of a class for cached data has missed the cache. The nodes bound such work
   * themselves, and it must hold nothing that work on cached data needs.
   */
  boolean isWaitingForDisk(double charge, long runningNanos, ClusterLoad cluster) {
    return (this == SHORT_CPU || this == MEDIUM_CPU)
        && cluster.diskLoad() >= BUSY_DISK_LOAD
        && runningNanos > MIN_OVERDUE_NANOS + OVERDUE_FACTOR * charge * windowNanos;
  }

  /** Returns whether the nodes could serve more work of this class at once. */
  boolean hasIdleCapacity(ClusterLoad cluster) {
    // Threads in page faults count as load, but the nodes still run cheaper work first.
    if ((this == SHORT_CPU || this == MEDIUM_CPU) && cluster.cpuUtilization() < BUSY_UTILIZATION) {
      return true;
    }
    return (this == SHORT_DISK || this == LONG_DISK ? cluster.diskLoad() : cluster.cpuLoad())
        < saturatedLoad;
  }
}
