package dev.skipline.rpc;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Runs the long writes of one event loop's connections in round-robin order, in time slices between
 * which the loop polls its sockets. Confined to the event loop.
 *
 * <p>Netty runs the tasks of {@code execute} for up to a second before it polls, including those
 * that they add. It takes due tasks of {@code schedule} only once after each poll.
 */
final class WriteScheduler {
  static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final FastThreadLocal<WriteScheduler> CURRENT =
      new FastThreadLocal<>() {
        @Override
        protected WriteScheduler initialValue() {
          return new WriteScheduler();
        }
      };

  private final Deque<Runnable> writes = new ArrayDeque<>();
  private boolean isSliceScheduled;

  private WriteScheduler() {}

  /** Runs {@code write} after the next poll of {@code eventLoop}, which must be the caller. */
  static void submitWrite(EventLoop eventLoop, Runnable write) {
    WriteScheduler scheduler = CURRENT.get();
    scheduler.writes.add(write);
    scheduler.scheduleSlice(eventLoop);
  }

  private void scheduleSlice(EventLoop eventLoop) {
    if (!isSliceScheduled && !writes.isEmpty()) {
      isSliceScheduled = true;
      var _ = eventLoop.schedule(() -> runSlice(eventLoop), 0, TimeUnit.NANOSECONDS);
    }
  }

  /** Runs at least one write, and ends within one write of {@link #MAX_SLICE_NANOS}. */
  private void runSlice(EventLoop eventLoop) {
    long startNanos = System.nanoTime();
    try {
      do {
        writes.remove().run();
      } while (!writes.isEmpty() && System.nanoTime() - startNanos < MAX_SLICE_NANOS);
    } finally {
      isSliceScheduled = false;
      scheduleSlice(eventLoop);
    }
  }
}
