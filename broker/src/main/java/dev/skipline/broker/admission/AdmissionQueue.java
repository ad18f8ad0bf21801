package dev.skipline.broker.admission;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.FairQueue;
import dev.skipline.core.task.WorkloadGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The running and waiting work of one {@link AdmissionClass}. Charges are shares of the nominal
 * window, which grows while work waits and the nodes report idle capacity.
 *
 * <p>A burst waits, and within a workload group cheap work overtakes expensive work. Once a group's
 * queue has not been empty for the burst tolerance, its load is more than its share can serve, and
 * waiting would only add latency: its arrivals that would wait longer than the target, which are
 * the most expensive ones, are then refused. The caller synchronizes all calls and passes the time.
 */
final class AdmissionQueue {
  private static final long ADJUSTMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double WINDOW_GROWTH = 1.25;
  private static final double WINDOW_DECAY = 0.8;
  private static final double MAX_WINDOW = 8;

  /** Work within its group's share may exceed the window up to this factor. */
  private static final double MAX_OVERDRAFT = 2;

  /** The same for memory, and only for a group's first ticket. */
  private static final double MAX_MEMORY_OVERDRAFT = 1.5;

  /** While arrivals are refused, so are waiters after this multiple of the target wait. */
  private static final int OVERLOADED_WAIT_FACTOR = 3;

  /** A ticket is queued as if it arrived later by this time for a charge of a whole window. */
  private static final double DELAY_NANOS_PER_CHARGE = 20e9;

  /** Absorbs the rounding of sums of charges. */
  private static final double EPSILON = 1e-9;

  /** One request for a permit. */
  static final class Ticket {
    final WorkloadGroup group;
    final double charge;

    /** Whether its statement has had a permit, so that a refusal would waste work. */
    final boolean isContinuation;

    final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    long rankNanos;
    long sequence;
    long admissionNanos;

    /** Whether it runs but no longer counts against the window. */
    boolean hasLapsed;

    Ticket(WorkloadGroup group, double charge, boolean isContinuation) {
      this.group = group;
      this.charge = charge;
      this.isContinuation = isContinuation;
    }
  }

  /** A workload group with running or waiting work. */
  private static final class GroupUsage {
    double runningCharge;
    final Set<Ticket> waiting = new HashSet<>();
    int runningCount;
    long nonEmptySinceNanos;
    boolean hasRefused;
    long lastRefusalNanos;
  }

  private final AdmissionClass policy;
  private final FairQueue<Ticket> waiters =
      new FairQueue<>(
          Comparator.comparing((Ticket ticket) -> !ticket.isContinuation)
              .thenComparingLong(ticket -> ticket.rankNanos)
              .thenComparingLong(ticket -> ticket.sequence));
  private final Map<WorkloadGroup, GroupUsage> groups = new HashMap<>();
  private long totalWeight;
  private double window = 1;
  private double runningCharge;
  private final Set<Ticket> running = new HashSet<>();
  private long nextSequence;
  private final long originNanos;
  private long adjustmentNanos;

  /** The moving mean of the time for which a permit is held, weighted by charge. */
  private double meanHoldNanos;

  AdmissionQueue(AdmissionClass policy, long nowNanos) {
    this.policy = policy;
    meanHoldNanos = (double) policy.targetWaitNanos;
    originNanos = nowNanos;
    adjustmentNanos = nowNanos;
  }

  /**
   * Admits {@code ticket}, queues it, or throws INSUFFICIENT_RESOURCES.
   *
   * @param remainingNanos the time to the statement's deadline
   * @param mustStart whether the statement holds another permit, so that waiting could deadlock
   */
  void addTicket(Ticket ticket, long remainingNanos, boolean mustStart, long nowNanos) {
    boolean starts = mustStart || (waiters.isEmpty() && fitsWindow(ticket)) || fitsShare(ticket);
    if (!starts && !ticket.isContinuation) {
      checkAdmission(ticket.group, ticket.charge, remainingNanos, nowNanos);
    }
    GroupUsage usage = groups.get(ticket.group);
    if (usage == null) {
      usage = new GroupUsage();
      groups.put(ticket.group, usage);
      totalWeight += ticket.group.weight();
    }
    if (starts) {
      startTicket(ticket, nowNanos);
      return;
    }
    if (usage.waiting.isEmpty()) {
      usage.nonEmptySinceNanos = nowNanos;
    }
    usage.waiting.add(ticket);
    ticket.rankNanos = computeRank(ticket.charge, nowNanos);
    ticket.sequence = nextSequence++;
    waiters.add(ticket.group, ticket);
    admitWaiters(nowNanos);
  }

  int countWaiters() {
    return waiters.size();
  }

  private long computeRank(double charge, long nowNanos) {
    // Tickets for memory wait in order, since a large one fits only once the others have ended.
    return nowNanos
        - originNanos
        + (policy.limitsMemory() ? 0 : (long) (charge * DELAY_NANOS_PER_CHARGE));
  }

  private boolean fitsWindow(Ticket ticket) {
    return running.isEmpty() || runningCharge + ticket.charge <= window + EPSILON;
  }

  /** A group need not wait for others that have filled the window beyond their shares. */
  private boolean fitsShare(Ticket ticket) {
    GroupUsage usage = groups.get(ticket.group);
    if (policy.limitsMemory()) {
      // The nodes take the memory from the groups that exceed their shares.
      return usage == null && runningCharge + ticket.charge <= MAX_MEMORY_OVERDRAFT;
    }
    return runningCharge + ticket.charge <= MAX_OVERDRAFT * window
        && (usage == null
            || (usage.waiting.isEmpty()
                && usage.runningCharge + ticket.charge <= getShare(ticket.group)));
  }

  private double getShare(WorkloadGroup group) {
    return window * group.weight() / totalWeight;
  }

  /** Throws INSUFFICIENT_RESOURCES if a new statement of {@code group} would wait in vain. */
  void checkAdmission(WorkloadGroup group, double charge, long remainingNanos, long nowNanos) {
    GroupUsage usage = groups.get(group);
    if (usage == null || usage.waiting.isEmpty()) {
      return;
    }
    long rankNanos = computeRank(charge, nowNanos);
    double chargeAhead = 0;
    for (Ticket waiter : usage.waiting) {
      chargeAhead += waiter.isContinuation || waiter.rankNanos <= rankNanos ? waiter.charge : 0;
    }
    double waitNanos = chargeAhead * meanHoldNanos / Math.max(getShare(group), usage.runningCharge);
    // Refusals can empty the queue for a moment, which does not make the next arrivals a new burst.
    boolean isOverloaded =
        nowNanos - usage.nonEmptySinceNanos > policy.burstToleranceNanos
            || (usage.hasRefused && nowNanos - usage.lastRefusalNanos < policy.burstToleranceNanos);
    if (isOverloaded && waitNanos >= policy.targetWaitNanos) {
      usage.hasRefused = true;
      usage.lastRefusalNanos = nowNanos;
      throw createOverloadError();
    }
    // The margin covers the error of the estimate, so a statement that could finish is not refused.
    if (waitNanos / 2 > remainingNanos) {
      throw createOverloadError();
    }
  }

  /**
   * Throws INSUFFICIENT_RESOURCES if a ticket that still waits after {@code waitNanos} must end.
   */
  void checkWait(Ticket ticket, long waitNanos, long nowNanos) {
    GroupUsage usage = getUsage(ticket);
    // Cheaper arrivals overtake a waiter, so it can wait far longer than was estimated.
    boolean isOvertaken =
        !ticket.isContinuation
            && usage.hasRefused
            && nowNanos - usage.lastRefusalNanos < policy.burstToleranceNanos
            && waitNanos > OVERLOADED_WAIT_FACTOR * policy.targetWaitNanos;
    if (!ticket.admission.isDone()
        && (isOvertaken || waitNanos > policy.getMaxWaitNanos(ticket.isContinuation))) {
      throw createOverloadError();
    }
  }

  private SqlException createOverloadError() {
    return SqlException.of(
        SqlState.INSUFFICIENT_RESOURCES,
        "the cluster is overloaded (%d %s running, %d waiting); retry later",
        running.size(),
        policy.description,
        waiters.size());
  }

  private void startTicket(Ticket ticket, long nowNanos) {
    GroupUsage usage = getUsage(ticket);
    usage.runningCount++;
    usage.runningCharge += ticket.charge;
    running.add(ticket);
    runningCharge += ticket.charge;
    waiters.chargeService(ticket.group, ticket.charge);
    ticket.admissionNanos = nowNanos;
    ticket.admission.complete(true);
  }

  /** Ends a running or waiting ticket. */
  void removeTicket(Ticket ticket, long nowNanos) {
    GroupUsage usage = getUsage(ticket);
    if (ticket.admission.isDone()) {
      usage.runningCount--;
      if (!ticket.hasLapsed) {
        releaseCharge(ticket, nowNanos);
      }
    } else {
      waiters.removeIf(ticket::equals);
      endWait(ticket);
    }
    if (usage.runningCount == 0 && usage.waiting.isEmpty()) {
      groups.remove(ticket.group);
      totalWeight -= ticket.group.weight();
    }
    admitWaiters(nowNanos);
  }

  private void releaseCharge(Ticket ticket, long nowNanos) {
    running.remove(ticket);
    getUsage(ticket).runningCharge -= ticket.charge;
    runningCharge = running.isEmpty() ? 0 : runningCharge - ticket.charge;
    meanHoldNanos += (nowNanos - ticket.admissionNanos - meanHoldNanos) * ticket.charge / 2;
  }

  private void endWait(Ticket ticket) {
    getUsage(ticket).waiting.remove(ticket);
  }

  private GroupUsage getUsage(Ticket ticket) {
    return requireNonNull(groups.get(ticket.group));
  }

  private void admitWaiters(long nowNanos) {
    for (Ticket next = waiters.peek(); next != null && fitsWindow(next); next = waiters.peek()) {
      var _ = waiters.poll();
      endWait(next);
      startTicket(next, nowNanos);
    }
  }

  /** Adapts the window to the reported load, at most once per interval. */
  void adjustWindow(ClusterLoad cluster, long nowNanos) {
    long intervalCount = (nowNanos - adjustmentNanos) / ADJUSTMENT_INTERVAL_NANOS;
    if (intervalCount == 0) {
      return;
    }
    adjustmentNanos = nowNanos;
    for (Ticket ticket : List.copyOf(running)) {
      if (policy.isWaitingForDisk(ticket.charge, nowNanos - ticket.admissionNanos, cluster)) {
        ticket.hasLapsed = true;
        releaseCharge(ticket, nowNanos);
      }
    }
    admitWaiters(nowNanos);
    boolean hasIdleCapacity = policy.hasIdleCapacity(cluster);
    if (hasIdleCapacity && !waiters.isEmpty()) {
      window = Math.min(MAX_WINDOW, window * WINDOW_GROWTH);
      admitWaiters(nowNanos);
    } else if (!hasIdleCapacity || runningCharge < window / 2) {
      window = Math.max(1, window * Math.pow(WINDOW_DECAY, (double) intervalCount));
    }
  }
}
