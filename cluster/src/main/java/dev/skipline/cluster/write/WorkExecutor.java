package dev.skipline.cluster.write;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Runs write tasks at low CPU priority, on a fixed number of threads and within a memory limit. */
final class WorkExecutor implements AutoCloseable {
  private record QueuedTask(long rankNanos, long memoryBytes, Runnable body) {}

  private final ExecutorService threads;
  private final long maxMemoryBytes;
  private final long startNanos = System.nanoTime();

  // Guarded by this.
  private final Queue<QueuedTask> queue =
      new PriorityQueue<>(Comparator.comparingLong(QueuedTask::rankNanos));
  private int freeThreadCount;
  private long freeMemoryBytes;

  WorkExecutor(String name, int threadCount, long memoryBytes) {
    ThreadFactory factory = Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    threads =
        Executors.newFixedThreadPool(
            threadCount,
            worker ->
                factory.newThread(() -> {
                  ThreadPriority.lowerCurrentThread();
                  worker.run();
                }));
    maxMemoryBytes = memoryBytes;
    freeThreadCount = threadCount;
    freeMemoryBytes = memoryBytes;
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
            Math.clamp(memoryBytes, 0, maxMemoryBytes),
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
    while (freeThreadCount > 0
        && !queue.isEmpty()
        && queue.element().memoryBytes <= freeMemoryBytes) {
      QueuedTask task = queue.remove();
      threads.execute(() -> {
        try {
          task.body.run();
        } finally {
          finishTask(task);
        }
      });
      freeThreadCount--;
      freeMemoryBytes -= task.memoryBytes;
    }
  }

  private synchronized void finishTask(QueuedTask task) {
    freeThreadCount++;
    freeMemoryBytes += task.memoryBytes;
    startTasks();
  }

  @Override
  public synchronized void close() {
    queue.clear();
    threads.shutdownNow();
  }
}
