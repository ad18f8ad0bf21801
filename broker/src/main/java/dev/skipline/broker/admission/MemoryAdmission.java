package dev.skipline.broker.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.planner.database.ElapsedTime;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.fragment.ExchangePolicy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory that one broker's statements take on the storage nodes. Join tables have their
 * own queue, so that lookups do not wait for long joins and groupings. Thread-safe.
 */
final class MemoryAdmission {
  /** The share of the nodes' query memory that either queue fills. */
  private static final double WINDOW_SHARE = 1.0 / 3;

  /** The charges from which join tables need a permit, and count as large state. */
  private static final double MIN_REQUEST_CHARGE = 3.0 / 1024;

  private static final double MIN_LARGE_REQUEST_CHARGE = 1.0 / 8;

  /** About 70 statements with smaller outputs fit the nodes' memory for outputs, and more spill. */
  private static final double MIN_STATE_SHARE = 1.0 / 256;

  /** The planner leaves results below this size to a broker, where they need no permit either. */
  private static final long MIN_STATE_BYTES = ExchangePolicy.DEFAULT.minScanBytes();

  /** The operators that produce and consume intermediate results need about as much again. */
  private static final int STATE_FACTOR = 2;

  /** State may grow after it is charged, and larger state spills. */
  private static final double MIN_STATE_CHARGE = 1.0 / 32;

  private static final double MAX_STATE_CHARGE = 1.0 / 6;

  private static final Duration MAX_REQUEST_WAIT = Duration.ofSeconds(7);

  private final MemoryQueue requestQueue =
      new MemoryQueue("scans with join tables or key lists", Duration.ofSeconds(5));
  private final MemoryQueue stateQueue =
      new MemoryQueue("statements with large intermediate state", Duration.ofSeconds(10));
  private final Multiset<QueryContext> permitHolders = HashMultiset.create();

  static boolean isLargeState(long byteCount, ClusterLoad cluster) {
    return byteCount >= Math.max(MIN_STATE_BYTES, (long) (MIN_STATE_SHARE * cluster.memoryBytes()));
  }

  synchronized int countWaiters() {
    return requestQueue.countWaiters() + stateQueue.countWaiters();
  }

  /** Waits until the memory of {@code cost} is free, or throws INSUFFICIENT_RESOURCES. */
  Permit acquirePermit(QueryContext context, WorkCost cost, ClusterLoad cluster) {
    double windowBytes = WINDOW_SHARE * cluster.memoryBytes();
    double charge = cost.requestBytes() / windowBytes;
    if (isLargeState(cost.stateBytes(), cluster)) {
      double stateCharge = STATE_FACTOR * (cost.stateBytes() / windowBytes);
      charge += Math.clamp(stateCharge, MIN_STATE_CHARGE, MAX_STATE_CHARGE);
      return awaitPermit(context, stateQueue, charge, Duration.ZERO);
    }
    if (charge >= MIN_LARGE_REQUEST_CHARGE) {
      return awaitPermit(context, stateQueue, charge, Duration.ZERO);
    }
    return charge < MIN_REQUEST_CHARGE
        ? Permit.NONE
        : awaitPermit(context, requestQueue, charge, MAX_REQUEST_WAIT);
  }

  /** A {@code maxWait} of zero sets no limit. */
  private Permit awaitPermit(
      QueryContext context, MemoryQueue queue, double charge, Duration maxWait) {
    var ticket =
        new MemoryQueue.Ticket(
            context.getAccount().getGroup(),
            Math.min(1, charge),
            System.nanoTime(),
            context.isNarrow());
    boolean isQueued;
    synchronized (this) {
      queue.addTicket(ticket, permitHolders.contains(context));
      isQueued = !ticket.admission.isDone();
      permitHolders.add(context);
    }
    Permit permit =
        Permit.of(() -> {
          synchronized (this) {
            permitHolders.remove(context);
            queue.removeTicket(ticket);
          }
        });
    if (!isQueued) {
      return permit;
    }
    CompletableFuture<Boolean> admission = ticket.admission.copy();
    if (!maxWait.isZero()) {
      var _ = admission.completeOnTimeout(false, maxWait.toNanos(), TimeUnit.NANOSECONDS);
    }
    try {
      if (!context.awaitResult(admission, ElapsedTime.Wait.ADMISSION)) {
        synchronized (this) {
          throw queue.createOverloadError();
        }
      }
      return permit;
    } catch (RuntimeException | Error failure) {
      permit.close();
      throw failure;
    } finally {
      context
          .getStatistics()
          .addCount(Counter.QUEUED_NANOS, System.nanoTime() - ticket.arrivalNanos);
    }
  }
}
