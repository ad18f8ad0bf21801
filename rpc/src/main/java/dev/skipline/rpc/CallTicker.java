package dev.skipline.rpc;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One timer for all connections of an event loop that have pending calls. A timer for each would
 * wake the loop once per connection and tick. Confined to the event loop.
 */
final class CallTicker {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final FastThreadLocal<CallTicker> CURRENT =
      new FastThreadLocal<>() {
        @Override
        protected CallTicker initialValue() {
          return new CallTicker();
        }
      };

  interface Listener {
    /** {@code stallNanos} is how long the event loop could not read before this tick, or 0. */
    void handleTick(long nowNanos, long stallNanos);
  }

  private List<Listener> listeners = new ArrayList<>();
  private long dueNanos;

  private CallTicker() {}

  /**
   * Calls {@code listener} once, at the next tick of {@code eventLoop}, which must be the caller.
   */
  static void requestTick(EventLoop eventLoop, Listener listener) {
    CallTicker ticker = CURRENT.get();
    if (ticker.listeners.isEmpty()) {
      ticker.dueNanos = System.nanoTime() + TICK_NANOS;
      var _ = eventLoop.schedule(ticker::runTick, TICK_NANOS, TimeUnit.NANOSECONDS);
    }
    ticker.listeners.add(listener);
  }

  private void runTick() {
    long nowNanos = System.nanoTime();
    long stallNanos = Math.max(0, nowNanos - dueNanos - MAX_LATENESS_NANOS);
    List<Listener> dueListeners = listeners;
    listeners = new ArrayList<>();
    dueListeners.forEach(listener -> listener.handleTick(nowNanos, stallNanos));
  }
}
