package dev.skipline.core.task;

import com.google.common.base.Throwables;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * An unbounded pool whose threads have the priority of the thread that created it. On Linux a
 * thread inherits the nice value of the one that starts it, so a load must not start them itself.
 */
public final class SharedThreadPool implements Executor {
  private final SynchronousQueue<Runnable> idleThreads = new SynchronousQueue<>();
  private final ThreadPoolExecutor threads;
  private final ThreadPoolExecutor starter;

  public SharedThreadPool(String name) {
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            idleThreads,
            Thread.ofPlatform().daemon().name(name + "-", 0).factory());
    starter =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(name + "-starter").factory());
    starter.prestartCoreThread();
  }

  /** Throws {@link OutOfMemoryError} if no thread is idle and none can start. */
  @Override
  public void execute(Runnable task) {
    if (idleThreads.offer(task)) {
      return;
    }
    try {
      CompletableFuture.runAsync(() -> threads.execute(task), starter).join();
    } catch (CompletionException failure) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(failure.getCause()));
      throw failure;
    }
  }
}
