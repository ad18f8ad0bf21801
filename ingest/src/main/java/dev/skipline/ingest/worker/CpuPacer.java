package dev.skipline.ingest.worker;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Keeps the tasks of a {@link WorkExecutor} within a share of the node's cores. Between a least and
 * a greatest share, they get what the process's other work leaves idle. Thread-safe.
 */
final class CpuPacer {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Above this share of the cores, queries begin to queue. */
  private static final double MAX_UTILIZATION = 0.65;

  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The CPU time that tasks may use ahead of their share before one of them pauses. */
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final int nodeCoreCount;
  private final LongSupplier processCpuNanos;

  /** In a running task, the thread's CPU time up to which it has been charged. */
  private final ThreadLocal<long[]> chargedCpuNanos = new ThreadLocal<>();

  private double minCoreCount = 1;
  private double maxCoreCount = 1;

  /** The cores that the process used for other work. */
  private double otherCoreCount;

  /** The CPU time that tasks had used beyond their share at {@code updateNanos}. */
  private double excessNanos;

  private long updateNanos = System.nanoTime();
  private long sampleNanos = updateNanos;

  /** The process's CPU time at {@code sampleNanos}, plus that of tasks since then. */
  private long accountedCpuNanos;

  CpuPacer(int nodeCoreCount) {
    this(
        nodeCoreCount,
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())::getProcessCpuTime);
  }

  CpuPacer(int nodeCoreCount, LongSupplier processCpuNanos) {
    this.nodeCoreCount = nodeCoreCount;
    this.processCpuNanos = processCpuNanos;
    accountedCpuNanos = processCpuNanos.getAsLong();
  }

  synchronized void setShare(WriteProtocol.CpuShare share) {
    minCoreCount = nodeCoreCount * share.minPercent() / 100.0;
    maxCoreCount = nodeCoreCount * share.maxPercent() / 100.0;
  }

  synchronized int getMaxTaskCount() {
    return (int) Math.ceil(maxCoreCount);
  }

  /** Whether the tasks have used more than their share so far. */
  synchronized boolean isAhead() {
    repayExcess();
    return excessNanos > 0;
  }

  /** Runs {@code task} and charges its CPU time. */
  void runCharged(Runnable task) {
    long[] charged = {THREADS.getCurrentThreadCpuTime()};
    chargedCpuNanos.set(charged);
    try {
      task.run();
    } finally {
      chargedCpuNanos.remove();
      chargeThread(charged);
    }
  }

  /**
   * Within {@link #runCharged}, waits while the tasks are well ahead of their share.
   *
   * @param check is called during the wait, and may throw
   */
  void pauseIfAhead(Runnable check) {
    long[] charged = chargedCpuNanos.get();
    while (charged != null && chargeThread(charged) && !Thread.currentThread().isInterrupted()) {
      check.run();
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  /** Returns whether the tasks should pause. */
  private synchronized boolean chargeThread(long[] charged) {
    long cpuNanos = THREADS.getCurrentThreadCpuTime() - charged[0];
    charged[0] += cpuNanos;
    accountedCpuNanos += cpuNanos;
    excessNanos += (double) cpuNanos;
    repayExcess();
    return excessNanos > MAX_BURST_NANOS;
  }

  /** An unused share does not accumulate. */
  private void repayExcess() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      long cpuNanos = processCpuNanos.getAsLong();
      otherCoreCount =
          (otherCoreCount + (double) (cpuNanos - accountedCpuNanos) / (nowNanos - sampleNanos)) / 2;
      accountedCpuNanos = cpuNanos;
      sampleNanos = nowNanos;
    }
    double coreCount =
        Math.clamp(MAX_UTILIZATION * nodeCoreCount - otherCoreCount, minCoreCount, maxCoreCount);
    excessNanos = Math.max(0, excessNanos - coreCount * (nowNanos - updateNanos));
    updateNanos = nowNanos;
  }
}
