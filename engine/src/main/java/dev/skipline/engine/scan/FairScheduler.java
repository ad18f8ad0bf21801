package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.storage.io.DiskWaitListener;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in short slices, least attained service first, so a new request overtakes every long
 * one within a slice. Service is wall time, which includes waits for the disk.
 *
 * <p>Long requests occupy at most one thread per core. Short requests may use additional threads,
 * so they start without waiting for the end of a slice. A thread that waits for the disk does not
 * count, so other tasks use its core meanwhile.
 */
final class FairScheduler implements AutoCloseable {
  private static final long SLICE_NANOS = 1_000_000;
  private static final long SHORT_REQUEST_NANOS = 5_000_000;

  /** One sequential share of a request's work. */
  interface Task {
    /** Works until about {@code deadlineNanos} and returns whether work remains. Never throws. */
    boolean runSlice(long deadlineNanos);

    /** Returns the service that all tasks of the request have had. */
    long getAttainedNanos();

    /** Called within {@link #runSlice} before each wait for the disk. */
    default void recordDiskWait() {}
  }

  private record Entry(long attainedNanos, long sequence, Task task) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return attainedNanos == other.attainedNanos
          ? Long.compare(sequence, other.sequence)
          : Long.compare(attainedNanos, other.attainedNanos);
    }
  }

  private final int coreCount;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("scan-", 0).factory());
  private final PriorityQueue<Entry> queue = new PriorityQueue<>();
  private int runningCount;
  private long nextSequence;

  FairScheduler(int coreCount) {
    this.coreCount = coreCount;
  }

  void submitTask(Task task) {
    startWorker(enqueueAndPoll(task, 0));
  }

  /** Returns whether a request with {@code taskCount} tasks could use an idle core for another. */
  synchronized boolean canAddTask(int taskCount) {
    return Math.max(taskCount, runningCount + queue.size()) < coreCount;
  }

  private void startWorker(@Nullable Task task) {
    if (task != null) {
      Worker worker = new Worker(task);
      threads.execute(() -> ScopedValue.where(DiskWaitListener.CURRENT, worker).run(worker));
    }
  }

  /** Runs tasks on one thread until none may start. */
  private final class Worker implements Runnable, DiskWaitListener {
    private @Nullable Task task;

    Worker(Task task) {
      this.task = task;
    }

    @Override
    public void run() {
      while (task != null) {
        task = enqueueAndPoll(task.runSlice(System.nanoTime() + SLICE_NANOS) ? task : null, 1);
      }
    }

    @Override
    public void beginWait() {
      requireNonNull(task).recordDiskWait();
      startWorker(enqueueAndPoll(null, 1));
    }

    /** The slice resumes at once, so the limits may be exceeded until it ends. */
    @Override
    public void endWait() {
      synchronized (FairScheduler.this) {
        runningCount++;
      }
    }
  }

  /** Returns the task that one more thread may start, after {@code stoppedCount} have stopped. */
  private synchronized @Nullable Task enqueueAndPoll(@Nullable Task ready, int stoppedCount) {
    runningCount -= stoppedCount;
    if (ready != null) {
      queue.add(new Entry(ready.getAttainedNanos(), nextSequence++, ready));
    }
    Entry next = queue.peek();
    if (next == null
        || runningCount
            >= (next.attainedNanos < SHORT_REQUEST_NANOS ? 2 * coreCount + 2 : coreCount)) {
      return null;
    }
    runningCount++;
    return queue.remove().task;
  }

  /** Accepts no more tasks. Those already submitted run to their end. */
  @Override
  public void close() {
    threads.shutdown();
  }
}
