package dev.skipline.rpc;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WaitTimer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's query memory, and the decision whether it has room for another request. Thread-safe and
 * never blocking. See journal/storage-node-memory.md.
 */
final class TaskAdmission {
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);
  private static final long POLL_MILLIS = 5;

  private record Waiter(
      NodeTask task, long bytes, long startNanos, CompletableFuture<Empty> admission) {}

  /** Holds {@link #pool}, the tasks of loads, and temporary copies of held results. */
  private final MemoryBudget nodePool;

  private final MemoryBudget pool;
  private final long taskLimitBytes;

  /** Takes the small requests that find the pool full. Once they run, they can revoke memory. */
  private final MemoryBudget reserve;

  private final Map<Long, NodeQuery> queries = new ConcurrentHashMap<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private boolean isPollScheduled;

  TaskAdmission(long heapBytes) {
    nodePool = MemoryBudget.createNodePool("storage node", heapBytes * 3 / 5);
    pool = nodePool.createChildPool(heapBytes * 2 / 5);
    reserve = MemoryBudget.createNodePool("storage node", heapBytes / 32);
    taskLimitBytes = heapBytes * 3 / 10;
  }

  MemoryBudget getNodePool() {
    return nodePool;
  }

  long getReservedBytes() {
    return pool.getReservedBytes() + reserve.getReservedBytes();
  }

  List<ResourceAccount> listRunningAccounts() {
    return queries.values().stream().flatMap(query -> query.findRunningAccount().stream()).toList();
  }

  NodeTask createTask(TaskContext context) {
    if (context.semanticsVersion() != SemanticsVersion.CURRENT) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "the request has semantics version %d and the node has %d; run the same release and time zone rules on all nodes",
          context.semanticsVersion(),
          SemanticsVersion.CURRENT);
    }
    while (true) {
      NodeQuery query =
          queries.computeIfAbsent(
              context.queryId(),
              id ->
                  new NodeQuery(
                      pool.getGroupPool(context.workloadGroup()),
                      taskLimitBytes,
                      ended -> queries.remove(id, ended)));
      NodeTask task = query.tryCreateTask(context);
      if (task != null) {
        return task;
      }
    }
  }

  /**
   * Charges a small request to its task and returns null, or returns the share of the reserve that
   * it has taken instead, which the caller closes.
   */
  @Nullable MemoryBudget admitSmallRequest(NodeTask task, long bytes) {
    if (task.getMemory().tryReserveBytes(bytes)) {
      return null;
    }
    MemoryBudget share = new MemoryBudget("request", bytes, reserve);
    if (!share.tryReserveBytes(bytes)) {
      throw createOverloadError(bytes);
    }
    return share;
  }

  /**
   * Completes once a large request is charged to its task. Requests wait in arrival order, except
   * that those of narrow statements wait only for each other.
   */
  synchronized CompletableFuture<Empty> admitLargeRequest(NodeTask task, long bytes) {
    Waiter waiter = new Waiter(task, bytes, System.nanoTime(), new CompletableFuture<>());
    waiters.add(waiter);
    admitWaiters();
    if (waiter.admission.isDone()) {
      return waiter.admission;
    }
    WaitTimer timer = task.getAccount().getAdmissionWait();
    timer.beginWait();
    return waiter.admission.whenComplete((_, _) -> timer.endWait());
  }

  private void admitWaiters() {
    boolean hasWaiter = false;
    boolean hasNarrowWaiter = false;
    for (var iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      try {
        waiter.task.getCancellation().throwIfCanceled();
        if (!(waiter.task.isNarrow() ? hasNarrowWaiter : hasWaiter) && tryCharge(waiter)) {
          waiter.admission.complete(Empty.INSTANCE);
        } else if (System.nanoTime() - waiter.startNanos > MAX_WAIT.toNanos()) {
          throw createOverloadError(waiter.bytes);
        } else {
          hasWaiter = true;
          hasNarrowWaiter |= waiter.task.isNarrow();
          continue;
        }
      } catch (SqlException failure) {
        waiter.admission.completeExceptionally(failure);
      }
      iterator.remove();
    }
    if (!waiters.isEmpty() && !isPollScheduled) {
      isPollScheduled = true;
      CompletableFuture.delayedExecutor(POLL_MILLIS, TimeUnit.MILLISECONDS, FrameHandler.WORKERS)
          .execute(this::pollWaiters);
    }
  }

  private synchronized void pollWaiters() {
    isPollScheduled = false;
    admitWaiters();
  }

  /**
   * Admits a request only while the other queries that need not yield to it hold at most half of
   * the pool. The rest is for their work, which would otherwise fail late.
   */
  private boolean tryCharge(Waiter waiter) {
    long otherBytes = pool.getReservedBytes();
    for (NodeQuery query : queries.values()) {
      if (otherBytes <= pool.getLimitBytes() / 2) {
        break;
      }
      otherBytes -=
          query.hasTask(waiter.task) || mustYield(query, waiter) ? query.getReservedBytes() : 0;
    }
    if (waiter.bytes <= taskLimitBytes && otherBytes > pool.getLimitBytes() / 2) {
      return false;
    }
    if (waiter.task.getMemory().tryReserveBytes(waiter.bytes)) {
      return true;
    }
    queries.values().stream()
        .filter(query -> mustYield(query, waiter) && !query.hasTask(waiter.task))
        .filter(query -> query.isIdle() || freesRoom(query, waiter))
        .max(Comparator.comparingLong(NodeQuery::getReservedBytes))
        .ifPresent(query -> query.revokeMemory(waiter.bytes, createOverloadError(waiter.bytes)));
    return false;
  }

  private static boolean mustYield(NodeQuery query, Waiter waiter) {
    return query.isIdle() || (waiter.task.isNarrow() && !query.isNarrow());
  }

  /** A request that only the limit of its own workload group refuses must fail no other group. */
  private boolean freesRoom(NodeQuery query, Waiter waiter) {
    return query.getReservedBytes() > waiter.bytes
        && (query.isInGroup(waiter.task.getAccount().getGroup())
            || (pool.getAvailableBytes() < waiter.bytes
                && pool.getGroupPool(waiter.task.getAccount().getGroup()).getUnreservedBytes()
                    >= waiter.bytes));
  }

  SqlException createOverloadError(long bytes) {
    return SqlException.of(
        SqlState.INSUFFICIENT_RESOURCES,
        "storage node is overloaded: %d of its %d MiB of query memory are in use, which leaves no room for a request of %d KiB",
        pool.getReservedBytes() >> 20,
        pool.getLimitBytes() >> 20,
        bytes >> 10);
  }
}
