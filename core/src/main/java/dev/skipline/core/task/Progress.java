package dev.skipline.core.task;

/**
 * Predicts the rest of a request from the steps, such as chunks, that it has begun. Thread-safe.
 */
public final class Progress {
  /** The first CPU time is mostly fixed costs. The same time after it gives the first rate. */
  private static final long STARTUP_NANOS = 4_000_000;

  /**
   * Bounds the rest relative to the part that is done. A request that a wrong prediction demotes
   * may get no service that would correct it.
   */
  private static final int MAX_REMAINING_RATIO = 15;

  // Guarded by this.
  private long stepCount;
  private long begunCount;
  private long startupNanos;
  private long startupBegunCount;

  private volatile long remainingCpuNanos;

  /** Starts a prediction. Without this call, the rest counts as 0. */
  public synchronized void expectSteps(long count) {
    stepCount = count;
    begunCount = 0;
    startupNanos = 0;
  }

  public synchronized void addSteps(int count) {
    begunCount += count;
  }

  /** Takes the request's total CPU time. */
  synchronized void recordCpuNanos(long usedNanos) {
    if (startupNanos == 0) {
      startupNanos = usedNanos >= STARTUP_NANOS ? usedNanos : 0;
      startupBegunCount = begunCount;
    } else if (usedNanos - startupNanos >= STARTUP_NANOS) {
      long stepNanos = (usedNanos - startupNanos) / Math.max(1, begunCount - startupBegunCount);
      remainingCpuNanos = estimateRemainingNanos(usedNanos, stepNanos);
    }
  }

  long getRemainingCpuNanos() {
    return remainingCpuNanos;
  }

  synchronized long estimateRemainingDiskNanos(long usedNanos) {
    return estimateRemainingNanos(usedNanos, usedNanos / Math.max(1, begunCount));
  }

  private long estimateRemainingNanos(long usedNanos, long stepNanos) {
    return Math.clamp(stepNanos * (stepCount - begunCount), 0, MAX_REMAINING_RATIO * usedNanos);
  }
}
