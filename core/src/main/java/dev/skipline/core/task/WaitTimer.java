package dev.skipline.core.task;

/** Measures the time during which at least one of several waits is in progress. Thread-safe. */
public final class WaitTimer {
  private int waitingCount;
  private long startNanos;
  private long totalNanos;

  public synchronized void beginWait() {
    if (waitingCount++ == 0) {
      startNanos = System.nanoTime();
    }
  }

  public synchronized void endWait() {
    if (--waitingCount == 0) {
      totalNanos += System.nanoTime() - startNanos;
    }
  }

  /** Returns the time so far, which includes a wait in progress. */
  public synchronized long getNanos() {
    return totalNanos + (waitingCount > 0 ? System.nanoTime() - startNanos : 0);
  }
}
