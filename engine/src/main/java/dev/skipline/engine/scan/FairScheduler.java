package dev.skipline.engine.scan;

import java.util.PriorityQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in short slices, least attained service first, so a new request overtakes every long
 * one within a slice. Service is wall time, which includes waits for the disk.
 *
 * <p>Long requests occupy at most one thread per core. Short requests may use additional threads,
 * so they still start at once when those threads are blocked in page faults.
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
    Task started = enqueueAndPoll(task, 0);
    if (started != null) {
      threads.execute(() -> runTasks(started));
    }
  }

  synchronized boolean hasIdleCore() {
    return runningCount + queue.size() < coreCount;
  }

  private void runTasks(Task first) {
    Task task = first;
    while (task != null) {
      task = enqueueAndPoll(task.runSlice(System.nanoTime() + SLICE_NANOS) ? task : null, 1);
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
