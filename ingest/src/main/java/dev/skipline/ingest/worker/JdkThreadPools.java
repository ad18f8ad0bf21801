package dev.skipline.ingest.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.core.error.FatalErrors;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/**
 * Keeps all threads of the common pool and all carriers of virtual threads alive. Either pool
 * starts a missing thread from whichever thread submits work, whose priority it then inherits.
 */
final class JdkThreadPools {
  /** A pool ends threads only after it has had no task at all for 30 s or more. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(5);

  /** Bounds the wait for threads that are busy, and so exist already. */
  private static final Duration START_TIMEOUT = Duration.ofMillis(200);

  private static boolean areStarted;

  private JdkThreadPools() {}

  /** The first caller must have normal priority. */
  static synchronized void startThreads() {
    if (areStarted) {
      return;
    }
    areStarted = true;
    ForkJoinPool commonPool = ForkJoinPool.commonPool();
    occupyThreads(commonPool, commonPool.getParallelism());
    occupyThreads(Thread::startVirtualThread, Runtime.getRuntime().availableProcessors());
    // Both also start the timer thread of their pool.
    long intervalMillis = KEEP_ALIVE_INTERVAL.toMillis();
    var _ =
        commonPool.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(() -> {}),
            intervalMillis,
            intervalMillis,
            TimeUnit.MILLISECONDS);
    Thread.startVirtualThread(() -> {
      while (true) {
        Uninterruptibles.sleepUninterruptibly(KEEP_ALIVE_INTERVAL);
      }
    });
  }

  /** Runs {@code threadCount} tasks at once. They spin, since a parked virtual thread unmounts. */
  private static void occupyThreads(Executor pool, int threadCount) {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    CountDownLatch started = new CountDownLatch(threadCount);
    for (int index = 0; index < threadCount; index++) {
      pool.execute(() -> {
        started.countDown();
        while (started.getCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
          Thread.onSpinWait();
        }
      });
    }
    var _ = Uninterruptibles.awaitUninterruptibly(started, START_TIMEOUT);
  }
}
