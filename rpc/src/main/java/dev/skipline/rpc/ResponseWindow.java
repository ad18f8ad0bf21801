package dev.skipline.rpc;

import java.util.concurrent.CompletionStage;
import java.util.concurrent.Semaphore;

/**
 * Bounds the memory of responses that no task is charged for and that have not left the node. Many
 * callers together can request data faster than the node's network sends it. Thread-safe.
 */
public final class ResponseWindow {
  private static final int BYTES_PER_PERMIT = 1024;

  private final int permitCount;
  private final Semaphore permits;

  public ResponseWindow(long limitBytes) {
    permitCount = Math.clamp(limitBytes / BYTES_PER_PERMIT, 1, Integer.MAX_VALUE);
    permits = new Semaphore(permitCount, true);
  }

  /**
   * Waits until {@code byteCount} fits, and reserves it until {@code callEnd} completes. A response
   * that exceeds the limit takes the whole window.
   */
  public void reserveBytes(long byteCount, CompletionStage<?> callEnd) throws InterruptedException {
    int count = Math.clamp(Math.ceilDiv(byteCount, BYTES_PER_PERMIT), 0, permitCount);
    permits.acquire(count);
    callEnd.whenComplete((_, _) -> permits.release(count));
  }
}
