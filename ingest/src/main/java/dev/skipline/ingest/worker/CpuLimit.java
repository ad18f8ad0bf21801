package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Cancels work once its platform threads have together used a CPU time. Thread-safe. */
final class CpuLimit {
  private static final ThreadMXBean THREAD_CLOCKS = ManagementFactory.getThreadMXBean();
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private final long maxNanos;
  private final Cancellation cancellation;
  private final AtomicLong usedNanos = new AtomicLong();

  /** A {@code maxNanos} of 0 is no limit. */
  CpuLimit(long maxNanos, Cancellation cancellation) {
    this.maxNanos = maxNanos;
    this.cancellation = cancellation;
  }

  boolean isExceeded() {
    return usedNanos.get() > maxNanos;
  }

  /** Charges the CPU time of the calling thread until the result is closed. */
  Charge startCharge() {
    if (maxNanos == 0) {
      return () -> {};
    }
    long threadId = Thread.currentThread().threadId();
    AtomicLong chargedNanos = new AtomicLong(THREAD_CLOCKS.getThreadCpuTime(threadId));
    Thread watcher =
        Thread.startVirtualThread(() -> {
          try {
            while (true) {
              Thread.sleep(CHECK_INTERVAL);
              chargeThread(threadId, chargedNanos);
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
    return () -> {
      watcher.interrupt();
      chargeThread(threadId, chargedNanos);
    };
  }

  private void chargeThread(long threadId, AtomicLong chargedNanos) {
    long nanos = THREAD_CLOCKS.getThreadCpuTime(threadId);
    usedNanos.addAndGet(Math.max(0, nanos - chargedNanos.getAndAccumulate(nanos, Math::max)));
    if (isExceeded()) {
      cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the CPU limit is exceeded"));
    }
  }

  /** The period in which one thread is charged. */
  interface Charge extends AutoCloseable {
    @Override
    void close();
  }
}
