package dev.skipline.broker.statement;

import java.util.concurrent.TimeUnit;

/** Tells whether a session or statement waits for its client. One thread records; any may read. */
public final class ActivityClock {
  private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private volatile boolean isWorking;
  private volatile long workEndNanos = System.nanoTime();

  public void beginWork() {
    isWorking = true;
  }

  public void endWork() {
    workEndNanos = System.nanoTime();
    isWorking = false;
  }

  public boolean isIdle() {
    return !isWorking && System.nanoTime() - workEndNanos > MIN_IDLE_NANOS;
  }
}
