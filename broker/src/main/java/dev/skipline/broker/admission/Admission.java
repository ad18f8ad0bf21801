package dev.skipline.broker.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** One broker's admission of work by its estimated cost. Thread-safe. */
public final class Admission {
  private static final long POLL_MILLIS = 100;

  /** The new statements per core, waiting for this broker's CPU, at which it is overloaded. */
  private static final int MAX_WAITING_STATEMENTS_PER_CORE = 8;

  /** What the storage nodes report. */
  public interface LoadSource {
    /** Returns the latest figures; it must not block. */
    ClusterLoad getLoad();

    /** Asks the nodes whose reports are old for new ones; it must not block. */
    void refreshLoad();
  }

  private final LoadSource source;
  private final CpuScheduler scheduler;
  private final Map<AdmissionClass, AdmissionQueue> queues = new EnumMap<>(AdmissionClass.class);
  private final Multiset<QueryContext> permitHolders = HashMultiset.create();

  /** When this broker's own CPU last had no backlog, and when it last caused a refusal. */
  private volatile long noBacklogNanos = System.nanoTime();

  private volatile long refusalNanos = noBacklogNanos - TimeUnit.HOURS.toNanos(1);
  private volatile long checkNanos = noBacklogNanos;

  public Admission(LoadSource source, CpuScheduler scheduler) {
    this.source = source;
    this.scheduler = scheduler;
    for (AdmissionClass admissionClass : AdmissionClass.values()) {
      queues.put(admissionClass, new AdmissionQueue(admissionClass, System.nanoTime()));
    }
  }

  /**
   * Refuses a statement before it is planned, if even the cheapest scans of its workload group are
   * being refused or this broker's CPU cannot keep up with the group.
   */
  public void checkAdmission(QueryContext context) {
    if (isContinuation(context)) {
      return;
    }
    WorkloadGroup group = context.getAccount().getGroup();
    long nowNanos = System.nanoTime();
    checkBrokerLoad(group, nowNanos);
    synchronized (this) {
      getQueue(AdmissionClass.SHORT_CPU).checkAdmission(group, 0, Long.MAX_VALUE, nowNanos);
    }
  }

  private void checkBrokerLoad(WorkloadGroup group, long nowNanos) {
    long toleranceNanos = AdmissionClass.SHORT_CPU.burstToleranceNanos;
    int coreCount = scheduler.getCoreCount();
    int waitingCount = scheduler.countNewRequests();
    boolean hasBacklog = waitingCount >= MAX_WAITING_STATEMENTS_PER_CORE * coreCount;
    if (!hasBacklog || nowNanos - checkNanos > toleranceNanos) {
      noBacklogNanos = nowNanos;
    }
    checkNanos = nowNanos;
    if (hasBacklog
        && (nowNanos - noBacklogNanos > toleranceNanos || nowNanos - refusalNanos < toleranceNanos)
        && scheduler.countNewRequests(group) >= 2 * coreCount) {
      refusalNanos = nowNanos;
      throw SqlException.of(
          SqlState.INSUFFICIENT_RESOURCES,
          "the broker is overloaded (%d new statements wait for its CPU); retry later",
          waitingCount);
    }
  }

  /** Returns whether the statement has scanned, so that a refusal would waste work. */
  public static boolean isContinuation(QueryContext context) {
    return context.getStatistics().getCount(Counter.SCANS) > 0;
  }

  /** Returns the number of scans and stages that wait for a permit. */
  public synchronized int countWaiters() {
    return queues.values().stream().mapToInt(AdmissionQueue::countWaiters).sum();
  }

  private AdmissionQueue getQueue(AdmissionClass admissionClass) {
    return requireNonNull(queues.get(admissionClass));
  }

  /** Returns whether a statement needs a permit for {@code byteCount} of intermediate results. */
  public boolean isLargeState(long byteCount) {
    return AdmissionClass.isLargeState(byteCount, source.getLoad());
  }

  /** Waits until the work may start, or throws INSUFFICIENT_RESOURCES. */
  public Permit acquirePermit(QueryContext context, WorkCost cost) {
    return acquirePermit(context, cost, isContinuation(context));
  }

  /** A continuation goes first, and overload does not refuse it. */
  public Permit acquirePermit(QueryContext context, WorkCost cost, boolean isContinuation) {
    ClusterLoad cluster = source.getLoad();
    AdmissionClass admissionClass = AdmissionClass.classifyWork(cost, cluster);
    AdmissionQueue queue = getQueue(admissionClass);
    AdmissionQueue.Ticket ticket =
        new AdmissionQueue.Ticket(
            context.getAccount().getGroup(),
            admissionClass.computeCharge(cost, cluster),
            isContinuation);
    long remainingNanos = TimeUnit.MILLISECONDS.toNanos(context.getRemainingMillis());
    long startNanos = System.nanoTime();
    synchronized (this) {
      queue.adjustWindow(cluster, startNanos);
      queue.addTicket(ticket, remainingNanos, permitHolders.contains(context), startNanos);
      permitHolders.add(context);
    }
    AtomicBoolean isClosed = new AtomicBoolean();
    Permit permit =
        () -> {
          if (isClosed.compareAndSet(false, true)) {
            synchronized (this) {
              permitHolders.remove(context);
              queue.removeTicket(ticket, System.nanoTime());
            }
          }
        };
    if (!ticket.admission.isDone()) {
      try {
        awaitAdmission(queue, ticket, context, startNanos);
      } catch (RuntimeException | Error failure) {
        permit.close();
        throw failure;
      } finally {
        context.getStatistics().addCount(Counter.QUEUED_NANOS, System.nanoTime() - startNanos);
      }
    }
    return permit;
  }

  private void awaitAdmission(
      AdmissionQueue queue, AdmissionQueue.Ticket ticket, QueryContext context, long startNanos) {
    do {
      source.refreshLoad();
      ClusterLoad cluster = source.getLoad();
      synchronized (this) {
        long nowNanos = System.nanoTime();
        queue.adjustWindow(cluster, nowNanos);
        queue.checkWait(ticket, nowNanos - startNanos, nowNanos);
      }
    } while (!context.awaitResult(
        ticket.admission.copy().completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS)));
  }
}
