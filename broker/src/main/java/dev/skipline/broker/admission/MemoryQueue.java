package dev.skipline.broker.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.FairQueue;
import dev.skipline.core.task.WorkloadGroup;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The statements that hold or wait for one kind of memory on the storage nodes. A node can only
 * spill or fail work that has begun, so the wait for memory precedes the requests. Charges are
 * shares of a window. The caller synchronizes all calls and passes the time.
 */
final class MemoryQueue {
  /** A group's first ticket may exceed the window; nodes take the memory from the other groups. */
  private static final double MAX_OVERDRAFT = 1.5;

  /** Narrow statements wait only while their own charges exceed this share. */
  private static final double NARROW_SHARE = 0.5;

  /** A ticket is queued as if it arrived later by this time for a charge of a whole window. */
  private static final double DELAY_NANOS_PER_CHARGE = 20e9;

  /** Absorbs the rounding of sums of charges. */
  private static final double EPSILON = 1e-9;

  /** One request for a permit. */
  static final class Ticket {
    final WorkloadGroup group;
    final double charge;
    final long arrivalNanos;
    final boolean isNarrow;
    final CompletableFuture<Boolean> admission = new CompletableFuture<>();

    Ticket(WorkloadGroup group, double charge, long arrivalNanos, boolean isNarrow) {
      this.isNarrow = isNarrow;
      this.group = group;
      this.charge = charge;
      this.arrivalNanos = arrivalNanos;
    }

    private long getRankNanos() {
      return arrivalNanos + (long) (charge * DELAY_NANOS_PER_CHARGE);
    }
  }

  private static final Comparator<Ticket> ORDER =
      (left, right) -> Long.signum(left.getRankNanos() - right.getRankNanos());

  private final String description;
  private final long burstNanos;
  private final FairQueue<Ticket> queue = new FairQueue<>(ORDER);
  private final Set<Ticket> waiters = new HashSet<>();

  /** Counts the running and waiting tickets. */
  private final Multiset<WorkloadGroup> groups = HashMultiset.create();

  private double runningCharge;
  private double narrowCharge;
  private int runningCount;

  /** An arrival is refused if a ticket of its group that precedes it has waited {@code burst}. */
  MemoryQueue(String description, Duration burst) {
    this.description = description;
    burstNanos = burst.toNanos();
  }

  /**
   * Admits {@code ticket}, queues it, or throws INSUFFICIENT_RESOURCES.
   *
   * @param mustStart whether the statement holds other memory, so that waiting could deadlock
   */
  void addTicket(Ticket ticket, boolean mustStart) {
    if (mustStart
        || fitsNarrowShare(ticket)
        || (!groups.contains(ticket.group) && runningCharge + ticket.charge <= MAX_OVERDRAFT)) {
      startTicket(ticket);
    } else if (waiters.stream().anyMatch(waiter -> provesOverload(waiter, ticket))) {
      throw createOverloadError();
    } else {
      waiters.add(ticket);
      queue.add(ticket.group, ticket);
    }
    groups.add(ticket.group);
    admitWaiters();
  }

  private boolean fitsNarrowShare(Ticket ticket) {
    return ticket.isNarrow && narrowCharge + ticket.charge <= NARROW_SHARE + EPSILON;
  }

  private boolean provesOverload(Ticket waiter, Ticket arrival) {
    return waiter.group.equals(arrival.group)
        && (waiter.isNarrow || !arrival.isNarrow || arrival.charge > NARROW_SHARE)
        && arrival.arrivalNanos - waiter.arrivalNanos > burstNanos
        && ORDER.compare(waiter, arrival) <= 0;
  }

  /** Ends a running or waiting ticket. */
  void removeTicket(Ticket ticket) {
    groups.remove(ticket.group);
    if (waiters.remove(ticket)) {
      queue.removeIf(ticket::equals);
    } else {
      runningCharge = --runningCount == 0 ? 0 : runningCharge - ticket.charge;
      narrowCharge -= ticket.isNarrow ? ticket.charge : 0;
    }
    admitWaiters();
  }

  int countWaiters() {
    return waiters.size();
  }

  SqlException createOverloadError() {
    return SqlException.of(
        SqlState.INSUFFICIENT_RESOURCES,
        "the cluster is overloaded (%d %s running, %d waiting); retry later",
        runningCount,
        description,
        waiters.size());
  }

  private void admitWaiters() {
    for (Ticket next : waiters.stream().filter(this::fitsNarrowShare).sorted(ORDER).toList()) {
      if (fitsNarrowShare(next)) {
        waiters.remove(next);
        queue.removeIf(next::equals);
        startTicket(next);
      }
    }
    for (Ticket next = queue.peek();
        next != null && runningCharge + next.charge <= 1 + EPSILON;
        next = queue.peek()) {
      var _ = queue.poll();
      waiters.remove(next);
      startTicket(next);
    }
  }

  private void startTicket(Ticket ticket) {
    runningCount++;
    runningCharge += ticket.charge;
    narrowCharge += ticket.isNarrow ? ticket.charge : 0;
    queue.chargeService(ticket.group, ticket.charge);
    ticket.admission.complete(true);
  }
}
