package dev.skipline.cluster.write;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;

/**
 * Runs write tasks in order, at low priority, on a fixed number of threads and within a memory
 * limit.
 */
final class WorkExecutor implements AutoCloseable {
  private final ExecutorService threads;
  private final int memoryMebibytes;
  private final Semaphore memory;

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
    memoryMebibytes = (int) (memoryBytes >> 20);
    memory = new Semaphore(memoryMebibytes, true);
  }

  /** A task that needs more than the limit runs alone. A cancelled one does not start. */
  <T> CompletableFuture<T> submitTask(long memoryBytes, Callable<T> task) {
    int permits = Math.clamp(memoryBytes >> 20, 0, memoryMebibytes);
    CompletableFuture<T> result = new CompletableFuture<>();
    threads.execute(() -> {
      memory.acquireUninterruptibly(permits);
      try {
        if (!result.isDone()) {
          result.complete(task.call());
        }
      } catch (Exception | Error failure) {
        result.completeExceptionally(failure);
      } finally {
        memory.release(permits);
      }
    });
    return result;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
