package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryHolder;
import dev.skipline.core.task.CpuScheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs write tasks on a fixed number of threads and within a memory limit. A task also waits while
 * the node's pool is full.
 */
final class WorkExecutor implements AutoCloseable, MemoryHolder {
  private static final long POLL_MILLIS = 20;

  /** As long as a query waits for revoked memory, which new tasks must not take. */
  private static final long REVOCATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record QueuedTask(long rankNanos, long memoryBytes, Runnable body) {}

  private final ExecutorService threads;
  private final int threadCount;
  private final MemoryBudget memory;
  private final long startNanos = System.nanoTime();

  // Guarded by this.
  private final Queue<QueuedTask> queue =
      new PriorityQueue<>(Comparator.comparingLong(QueuedTask::rankNanos));
  private int runningCount;
  private boolean isPollScheduled;

  /** No task starts before this time. */
  private volatile long resumeNanos = startNanos;

  /**
   * @param isBackground whether the threads have a low CPU priority
   */
  WorkExecutor(
      String name,
      int threadCount,
      long memoryBytes,
      @Nullable MemoryBudget nodePool,
      boolean isBackground) {
    this.threadCount = threadCount;
    ThreadFactory factory = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    threads =
        Executors.newFixedThreadPool(
            threadCount,
            worker ->
                factory.newThread(() -> {
                  if (isBackground) {
                    ThreadPriority.lowerCurrentThread();
                  }
                  worker.run();
                }));
    memory = new MemoryBudget(name, memoryBytes, nodePool);
    memory.setHolder(this);
  }

  /**
   * Queues {@code task} as if it arrived {@code rankDelay} later. A task that needs more memory
   * than the limit runs alone. A cancelled one does not start.
   */
  synchronized <T> CompletableFuture<T> submitTask(
      Duration rankDelay, long memoryBytes, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    queue.add(
        new QueuedTask(
            System.nanoTime() - startNanos + rankDelay.toNanos(),
            Math.clamp(memoryBytes, 0, memory.getLimitBytes()),
            () -> completeResult(result, task)));
    startTasks();
    return result;
  }

  private static <T> void completeResult(CompletableFuture<T> result, Callable<T> task) {
    try {
      if (!result.isDone()) {
        result.complete(task.call());
      }
    } catch (Exception | Error failure) {
      result.completeExceptionally(failure);
    }
  }

  private synchronized void startTasks() {
    while (runningCount < threadCount
        && !queue.isEmpty()
        && queue.element().memoryBytes <= memory.getUnreservedBytes()) {
      if (System.nanoTime() - resumeNanos < 0
          || !memory.tryReserveBytes(queue.element().memoryBytes)) {
        schedulePoll();
        return;
      }
      QueuedTask task = queue.remove();
      threads.execute(() -> {
        try {
          CpuScheduler.getShared().runInBackground(task.body);
        } finally {
          finishTask(task);
        }
      });
      runningCount++;
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      CompletableFuture.delayedExecutor(
              POLL_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
          .execute(this::pollTasks);
    }
  }

  private synchronized void pollTasks() {
    isPollScheduled = false;
    startTasks();
  }

  @Override
  public boolean isIdle() {
    return false;
  }

  /** Running tasks continue, and release their memory when they finish. */
  @Override
  public void revokeMemory(long bytes, SqlException reason) {
    resumeNanos = System.nanoTime() + REVOCATION_NANOS;
  }

  private synchronized void finishTask(QueuedTask task) {
    runningCount--;
    memory.releaseBytes(task.memoryBytes);
    startTasks();
  }

  @Override
  public synchronized void close() {
    queue.clear();
    threads.shutdownNow();
  }
}
