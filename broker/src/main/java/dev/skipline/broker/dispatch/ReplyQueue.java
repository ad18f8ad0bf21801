package dev.skipline.broker.dispatch;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Passes a query's replies from the event loops to its thread. A wake-up costs more than merging a
 * small reply, so replies that are not urgent wake the thread only once as many are queued as are
 * still expected. N replies then cause about log N wake-ups, and the last one waits for no other.
 * Thread-safe.
 */
final class ReplyQueue<E> {
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition isDue = lock.newCondition();

  // Guarded by lock.
  private final Deque<E> events = new ArrayDeque<>();
  private int expectedCount;

  /** Announces one call of {@link #addReply}. */
  void expectReply() {
    lock.lock();
    try {
      expectedCount++;
    } finally {
      lock.unlock();
    }
  }

  void addReply(E reply, boolean isUrgent) {
    lock.lock();
    try {
      expectedCount--;
      events.add(reply);
      if (isUrgent || events.size() >= expectedCount) {
        isDue.signal();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Adds an urgent event that was not announced. */
  void addEvent(E event) {
    expectReply();
    addReply(event, true);
  }

  /** Returns the oldest event. If there is none, it waits up to {@code timeoutNanos} first. */
  @SuppressWarnings("WaitNotInLoop") // A spurious wake-up only returns early.
  @Nullable E pollEvent(long timeoutNanos) {
    try {
      lock.lockInterruptibly();
      try {
        if (events.isEmpty()) {
          var _ = isDue.awaitNanos(timeoutNanos);
        }
        return events.poll();
      } finally {
        lock.unlock();
      }
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "query was interrupted", failure);
    }
  }
}
