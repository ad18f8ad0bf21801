package dev.skipline.broker.session;

import java.util.concurrent.TimeUnit;

/** Tells whether a session or statement waits for its client. One thread records; any may read. */
final class ActivityClock {
  private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private volatile boolean isWorking;
  private volatile long workEndNanos = System.nanoTime();

  void beginWork() {
    isWorking = true;
  }

  void endWork() {
    workEndNanos = System.nanoTime();
    isWorking = false;
  }

  boolean isIdle() {
    return !isWorking && System.nanoTime() - workEndNanos > MIN_IDLE_NANOS;
  }
}
