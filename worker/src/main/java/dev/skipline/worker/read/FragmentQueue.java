package dev.skipline.worker.read;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.FairQueue;
import dev.skipline.core.task.WorkloadGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which fragment tasks run on a node, whose heap limits their number. A statement's
 * <i>service</i> is the time for which its tasks have held slots. The caller synchronizes all calls
 * and passes the time. See journal/bugs/K20-long-join-blocks-exchange.md.
 *
 * <p>A task keeps a <i>regular slot</i> until it ends. Workload groups share these by weight, and a
 * group's tasks get them by service and age, so small statements go first and no task starves.
 *
 * <p>While it waits for one, a task may run in a <i>preemptible slot</i> if its statement has had
 * far less service than one that holds a slot. It loses that slot, and its progress, to a statement
 * with far less service per weight. A short statement thus never waits for the end of a long task.
 *
 * <p>Further preemptible slots are <i>reserved</i> for interactive statements. Tasks that prove
 * larger keep at most half of these.
 */
final class FragmentQueue {
  /** A new statement counts as having had this service, and no shorter attempt is preempted. */
  private static final long MIN_SERVICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Between groups of equal weight, no shorter attempt is preempted. Most tasks end sooner, so busy
   * nodes lose little work. The time scales with the ratio of the weights.
   */
  private static final long MIN_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A statement overtakes those that have had over this many times its service. */
  private static final int SERVICE_RATIO = 4;

  /** A preempted task gets no preemptible slot for this multiple of all the time it has lost. */
  private static final int BACKOFF_FACTOR = 2;

  /** One run of a task from its start. The queue completes the futures with its caller's lock. */
  record Attempt(CompletableFuture<Boolean> admission, CompletableFuture<Boolean> preemption) {
    Attempt() {
      this(new CompletableFuture<>(), new CompletableFuture<>());
    }
  }

  /** A statement that has tasks in the queue. */
  private static final class Statement {
    final long queryId;
    final WorkloadGroup group;
    long serviceNanos = MIN_SERVICE_NANOS;
    int ticketCount;

    Statement(long queryId, WorkloadGroup group) {
      this.queryId = queryId;
      this.group = group;
    }

    double getWeightedService() {
      return (double) serviceNanos / group.weight();
    }

    boolean hasFarLessService(Statement other) {
      return SERVICE_RATIO * serviceNanos < other.serviceNanos;
    }

    boolean hasFarLessWeightedService(Statement other) {
      return SERVICE_RATIO * getWeightedService() < other.getWeightedService();
    }
  }

  /** One task. */
  static final class Ticket {
    private final Statement statement;
    private final long sequence;
    private final long rankNanos;
    private final BooleanSupplier isInteractive;
    private volatile Attempt attempt = new Attempt();
    private long startNanos;
    private long lostNanos;
    private long backoffEndNanos;

    private Ticket(
        Statement statement,
        long sequence,
        long ageStartNanos,
        BooleanSupplier isInteractive,
        long nowNanos) {
      this.isInteractive = isInteractive;
      rankNanos = CpuScheduler.computeAgingRank(ageStartNanos, statement.serviceNanos);
      this.statement = statement;
      this.sequence = sequence;
      backoffEndNanos = nowNanos;
    }

    Attempt getAttempt() {
      return attempt;
    }
  }

  private final int regularSlotCount;
  private final int preemptibleSlotCount;
  private final int reservedSlotCount;
  private final Map<Long, Statement> statements = new HashMap<>();
  private final List<Ticket> regularHolders = new ArrayList<>();
  private final List<Ticket> preemptibleHolders = new ArrayList<>();
  private final Set<Ticket> waiters = new LinkedHashSet<>();

  /** The waiters and the holders of preemptible slots. */
  private final FairQueue<Ticket> regularCandidates =
      new FairQueue<>(
          Comparator.<Ticket>comparingLong(ticket -> ticket.rankNanos)
              .thenComparingLong(ticket -> ticket.sequence));

  private long nextSequence;
  private long chargedUntilNanos;

  FragmentQueue(int regularSlotCount, int preemptibleSlotCount, int reservedSlotCount) {
    this.reservedSlotCount = reservedSlotCount;
    this.regularSlotCount = regularSlotCount;
    this.preemptibleSlotCount = preemptibleSlotCount;
  }

  /** {@code sizeNanos} is the least service of its statement, which covers the earlier stages. */
  Ticket addTicket(
      long queryId,
      WorkloadGroup group,
      long sizeNanos,
      long ageStartNanos,
      BooleanSupplier isInteractive,
      long nowNanos) {
    Statement statement = statements.computeIfAbsent(queryId, _ -> new Statement(queryId, group));
    statement.ticketCount++;
    statement.serviceNanos = Math.max(statement.serviceNanos, sizeNanos);
    Ticket ticket = new Ticket(statement, nextSequence++, ageStartNanos, isInteractive, nowNanos);
    waiters.add(ticket);
    regularCandidates.add(statement.group, ticket);
    assignSlots(nowNanos);
    return ticket;
  }

  /** Gives {@code ticket} a new attempt, after its preempted one has released its memory. */
  void restartTicket(Ticket ticket, long nowNanos) {
    chargeHolders(nowNanos);
    ticket.attempt = new Attempt();
    if (preemptibleHolders.remove(ticket)) {
      ticket.lostNanos += nowNanos - ticket.startNanos;
      ticket.backoffEndNanos = nowNanos + BACKOFF_FACTOR * ticket.lostNanos;
      waiters.add(ticket);
    } else {
      // It got a regular slot after the preemption.
      ticket.attempt.admission.complete(true);
    }
    assignSlots(nowNanos);
  }

  /** Ends a running or waiting task. */
  void removeTicket(Ticket ticket, long nowNanos) {
    chargeHolders(nowNanos);
    if (!regularHolders.remove(ticket)) {
      regularCandidates.removeIf(ticket::equals);
      preemptibleHolders.remove(ticket);
      waiters.remove(ticket);
    }
    if (--ticket.statement.ticketCount == 0) {
      statements.remove(ticket.statement.queryId);
    }
    assignSlots(nowNanos);
  }

  /** Call it periodically while tasks wait, since the service of the running ones grows. */
  void assignSlots(long nowNanos) {
    chargeHolders(nowNanos);
    while (regularHolders.size() < regularSlotCount && !regularCandidates.isEmpty()) {
      Ticket next = requireNonNull(regularCandidates.poll());
      preemptibleHolders.remove(next);
      startTicket(next, regularHolders, nowNanos);
    }
    preemptExcessHolders();
    while (preemptibleHolders.size() < preemptibleSlotCount + reservedSlotCount) {
      boolean hasUnreservedSlot = streamLargeHolders().count() < preemptibleSlotCount;
      Ticket next =
          findNextWaiter(
              ticket ->
                  mayUseReservedSlot(ticket)
                      || (hasUnreservedSlot && overtakesAnyHolder(ticket.statement)),
              nowNanos);
      if (next == null) {
        break;
      }
      startTicket(next, preemptibleHolders, nowNanos);
    }
    preemptHolder(nowNanos);
  }

  private boolean mayUseReservedSlot(Ticket ticket) {
    return reservedSlotCount > 0 && ticket.isInteractive.getAsBoolean();
  }

  /** Returns the holders of preemptible slots that are not interactive, the oldest first. */
  private Stream<Ticket> streamLargeHolders() {
    return preemptibleHolders.stream().filter(holder -> !mayUseReservedSlot(holder));
  }

  /** Keeps half of the reserved slots for interactive statements. The newest tasks lose least. */
  private void preemptExcessHolders() {
    streamLargeHolders()
        .skip(preemptibleSlotCount + reservedSlotCount / 2)
        .forEach(holder -> holder.attempt.preemption.complete(true));
  }

  private void startTicket(Ticket ticket, List<Ticket> holders, long nowNanos) {
    waiters.remove(ticket);
    holders.add(ticket);
    ticket.startNanos = nowNanos;
    ticket.attempt.admission.complete(true);
  }

  private List<Ticket> listHolders() {
    List<Ticket> holders = new ArrayList<>(regularHolders);
    holders.addAll(preemptibleHolders);
    return holders;
  }

  private void chargeHolders(long nowNanos) {
    long nanos = nowNanos - chargedUntilNanos;
    chargedUntilNanos = nowNanos;
    for (Ticket holder : listHolders()) {
      holder.statement.serviceNanos += nanos;
      regularCandidates.chargeService(holder.statement.group, (double) nanos);
    }
  }

  private boolean overtakesAnyHolder(Statement statement) {
    return listHolders().stream()
        .anyMatch(holder ->
            statement.hasFarLessService(holder.statement)
                || statement.hasFarLessWeightedService(holder.statement));
  }

  /**
   * Returns the waiter of the group with the fewest slots per weight that has had least service.
   */
  private @Nullable Ticket findNextWaiter(Predicate<Ticket> isEligible, long nowNanos) {
    return waiters.stream()
        .filter(ticket -> nowNanos - ticket.backoffEndNanos >= 0 && isEligible.test(ticket))
        .min(
            Comparator.<Ticket>comparingDouble(ticket -> computeNextShare(ticket.statement.group))
                .thenComparingDouble(ticket -> ticket.statement.getWeightedService())
                .thenComparingLong(ticket -> ticket.sequence))
        .orElse(null);
  }

  /** Returns the slots per weight that {@code group} would hold with one more. */
  private double computeNextShare(WorkloadGroup group) {
    long slotCount =
        listHolders().stream().filter(holder -> holder.statement.group.equals(group)).count();
    return (slotCount + 1.0) / group.weight();
  }

  /** Preempts one task at a time. Its slot is free only once it has stopped. */
  private void preemptHolder(long nowNanos) {
    if (preemptibleHolders.stream().anyMatch(holder -> holder.attempt.preemption.isDone())) {
      return;
    }
    boolean isFull = preemptibleHolders.size() == preemptibleSlotCount + reservedSlotCount;
    boolean freesUnreservedSlot = streamLargeHolders().count() == preemptibleSlotCount;
    // Only a waiter that could take the holder's slot preempts it.
    BiPredicate<Ticket, Ticket> canReplace =
        (waiter, holder) ->
            mayUseReservedSlot(waiter)
                ? isFull
                : freesUnreservedSlot && !mayUseReservedSlot(holder);
    preemptibleHolders.stream()
        .filter(holder ->
            findNextWaiter(
                    waiter ->
                        mayPreempt(waiter.statement, holder, nowNanos)
                            && canReplace.test(waiter, holder),
                    nowNanos)
                != null)
        .max(
            Comparator.<Ticket>comparingDouble(holder -> holder.statement.getWeightedService())
                .thenComparingLong(holder -> holder.startNanos - nowNanos))
        .ifPresent(victim -> victim.attempt.preemption.complete(true));
  }

  private static boolean mayPreempt(Statement waiter, Ticket holder, long nowNanos) {
    long minAttemptNanos =
        MIN_ATTEMPT_NANOS * holder.statement.group.weight() / waiter.group.weight();
    return nowNanos - holder.startNanos >= Math.max(MIN_SERVICE_NANOS, minAttemptNanos)
        && waiter.hasFarLessWeightedService(holder.statement);
  }
}
