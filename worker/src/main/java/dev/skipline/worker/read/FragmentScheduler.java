package dev.skipline.worker.read;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.task.WaitTimer;
import dev.skipline.rpc.NodeTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * Runs fragment tasks in the slots of a {@link FragmentQueue}. Thread-safe.
 *
 * <p>It cannot deadlock: a task reads only sealed outputs, whose pages are served without a slot,
 * and a task that waits for a slot holds nothing but its request.
 */
final class FragmentScheduler {
  private static final long POLL_MILLIS = 50;

  // Guarded by this.
  private final FragmentQueue queue;
  private long pollNanos = System.nanoTime();

  FragmentScheduler(int regularSlotCount, int preemptibleSlotCount, int reservedSlotCount) {
    queue = new FragmentQueue(regularSlotCount, preemptibleSlotCount, reservedSlotCount);
  }

  /**
   * Runs {@code work} on the calling thread, and again after each preemption. Each attempt gets a
   * cancellation and a memory budget of its own, and must leave nothing behind if it throws.
   */
  <T> T runTask(NodeTask task, BiFunction<Cancellation, MemoryBudget, T> work) {
    FragmentQueue.Ticket ticket;
    // Read under the monitor, since a preempted task can free its slot before this thread waits.
    boolean isAdmitted;
    synchronized (this) {
      ticket =
          queue.addTicket(
              task.getQueryId(),
              task.getAccount().getGroup(),
              task.getAccount().getSizeNanos(),
              task.getAccount().getAgeStartNanos(),
              () -> CpuScheduler.getShared().isInteractive(task.getAccount()),
              System.nanoTime());
      isAdmitted = ticket.getAttempt().admission().isDone();
    }
    try {
      while (true) {
        FragmentQueue.Attempt attempt = ticket.getAttempt();
        task.getCancellation().throwIfCanceled();
        if (!isAdmitted) {
          awaitAdmission(attempt, task);
        }
        try {
          return runAttempt(attempt, task, work);
        } catch (SqlException failure) {
          // An error that is not due to the preemption recurs in the next attempt.
          if (!attempt.preemption().isDone() || task.getCancellation().isCanceled()) {
            throw failure;
          }
        }
        synchronized (this) {
          queue.restartTicket(ticket, System.nanoTime());
          isAdmitted = ticket.getAttempt().admission().isDone();
        }
      }
    } finally {
      synchronized (this) {
        queue.removeTicket(ticket, System.nanoTime());
      }
    }
  }

  private void awaitAdmission(FragmentQueue.Attempt attempt, NodeTask task) {
    WaitTimer timer = task.getAccount().getAdmissionWait();
    timer.beginWait();
    try {
      while (!task.getCancellation()
          .awaitResult(
              attempt
                  .admission()
                  .copy()
                  .completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS))) {
        pollQueue();
      }
    } finally {
      timer.endWait();
    }
  }

  /** Every waiter polls, but one pass over all of them per interval is enough. */
  private synchronized void pollQueue() {
    long nowNanos = System.nanoTime();
    if (nowNanos - pollNanos >= TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS) / 2) {
      pollNanos = nowNanos;
      queue.assignSlots(nowNanos);
    }
  }

  private static <T> T runAttempt(
      FragmentQueue.Attempt attempt,
      NodeTask task,
      BiFunction<Cancellation, MemoryBudget, T> work) {
    Cancellation cancellation = new Cancellation();
    task.getCancellation().addListener(cancellation::cancel);
    var _ =
        attempt
            .preemption()
            .thenRun(() ->
                cancellation.cancel(
                    new SqlException(SqlState.QUERY_CANCELED, "the task was preempted")));
    try (MemoryBudget memory = new MemoryBudget("fragment", Long.MAX_VALUE, task.getMemory())) {
      return cancellation.callBound(
          () -> TaskMemory.callBound(memory, () -> work.apply(cancellation, memory)));
    }
  }
}
