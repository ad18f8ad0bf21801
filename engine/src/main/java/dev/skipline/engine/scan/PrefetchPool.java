package dev.skipline.engine.scan;

import com.google.common.base.Throwables;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.storage.io.DiskWaitListener;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A node's threads for reading ahead. A task has no effect on any result, so it may fail or be
 * dropped: the worker then reads the same bytes itself.
 */
final class PrefetchPool implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 256;

  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("prefetch-", 0).factory());

  /** Returns a future that completes normally when {@code task} has ended or was dropped. */
  CompletableFuture<?> startTask(Runnable task, DiskWaitListener listener) {
    try {
      return CompletableFuture.runAsync(
              () -> ScopedValue.where(DiskWaitListener.CURRENT, listener).run(task), threads)
          .handle((_, failure) -> {
            if (failure != null) {
              // The worker meets any lasting failure itself.
              FatalErrors.exitIfFatal(Throwables.getRootCause(failure));
            }
            return true;
          });
    } catch (RejectedExecutionException saturated) {
      return CompletableFuture.completedFuture(false);
    }
  }

  /** Waits for {@code task} as for the disk. */
  static void awaitTask(CompletableFuture<?> task) {
    if (!task.isDone()) {
      DiskWaitListener listener = DiskWaitListener.getCurrent();
      listener.beginWait();
      try {
        task.join();
      } finally {
        listener.endWait();
      }
    }
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
