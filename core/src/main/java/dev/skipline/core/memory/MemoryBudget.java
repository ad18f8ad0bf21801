package dev.skipline.core.memory;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.WorkloadGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe limit on heap bytes in the hierarchy node, workload group, query, operator. Nodes
 * and groups are pools, which queries share.
 *
 * <p>A query that cannot fit even alone gets OUT_OF_MEMORY. When a pool is full, {@link
 * MemoryArbiter} chooses the query that gives memory back, with the retryable
 * INSUFFICIENT_RESOURCES.
 */
public final class MemoryBudget implements AutoCloseable {
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long POLL_MILLIS = 20;

  private final String name;
  private final long limitBytes;
  private final @Nullable MemoryBudget parent;

  /** The outermost budget that is no pool, among this and its ancestors. Null in a pool. */
  private final @Nullable MemoryBudget query;

  /** Shared by the whole hierarchy, whose mutable state its monitor guards. */
  private final MemoryArbiter arbiter;

  private final Map<WorkloadGroup, MemoryBudget> groups = new HashMap<>(0);

  /** The weight of a workload group's pool; 0 in any other budget. */
  private int groupWeight;

  private volatile long reservedBytes;
  private boolean closed;

  /** Creates the budget of a query if {@code parent} is a pool or null, else of an operator. */
  public MemoryBudget(String name, long limitBytes, @Nullable MemoryBudget parent) {
    this(name, limitBytes, parent, false);
  }

  private MemoryBudget(
      String name, long limitBytes, @Nullable MemoryBudget parent, boolean isPool) {
    this.name = name;
    this.limitBytes = limitBytes;
    this.parent = parent;
    query = isPool ? null : parent == null || parent.query == null ? this : parent.query;
    arbiter = parent == null ? new MemoryArbiter() : parent.arbiter;
  }

  public static MemoryBudget createNodePool(String name, long limitBytes) {
    return new MemoryBudget(name, limitBytes, null, true);
  }

  /** Returns a pool within this one that has a lower limit. */
  public MemoryBudget createChildPool(long childLimitBytes) {
    return new MemoryBudget(name, childLimitBytes, this, true);
  }

  /** Returns the pool of a workload group in this node's pool. */
  public MemoryBudget getGroupPool(WorkloadGroup group) {
    synchronized (arbiter) {
      return groups.computeIfAbsent(group, this::createGroupPool);
    }
  }

  private MemoryBudget createGroupPool(WorkloadGroup group) {
    MemoryBudget pool =
        group.memoryPercent() == 100
            ? createChildPool(limitBytes)
            : new MemoryBudget(
                "workload group \"%s\"".formatted(group.name()),
                limitBytes / 100 * group.memoryPercent(),
                this,
                true);
    pool.groupWeight = group.weight();
    return pool;
  }

  /** Returns the pool of this budget's workload group, or null if it is in none. */
  @Nullable MemoryBudget findGroupPool() {
    return groupWeight > 0 ? this : parent == null ? null : parent.findGroupPool();
  }

  /** Returns the bytes per weight of this group pool, were {@code extraBytes} added. */
  double computeWeightedBytes(long extraBytes) {
    return (double) (reservedBytes + extraBytes) / groupWeight;
  }

  /** Makes this query's memory revocable until it is closed. */
  public void setHolder(MemoryHolder holder) {
    synchronized (arbiter) {
      if (!closed) {
        arbiter.addHolder(this, holder);
      }
    }
  }

  /**
   * Reserves {@code bytes}, or throws and reserves nothing. In a full pool, it waits up to 5 s for
   * the memory that it revokes from other queries.
   */
  public void reserveBytes(long bytes) {
    long startNanos = 0;
    while (true) {
      Runnable revocation;
      synchronized (arbiter) {
        MemoryBudget pool = reserveOrFindFullPool(bytes);
        if (pool == null) {
          return;
        }
        startNanos = startNanos == 0 ? System.nanoTime() : startNanos;
        revocation =
            query == null || System.nanoTime() - startNanos > MAX_WAIT_NANOS
                ? null
                : arbiter.planRevocation(pool, query, bytes);
        if (revocation == null) {
          throw pool.createLimitError(SqlState.INSUFFICIENT_RESOURCES);
        }
      }
      revocation.run();
      Cancellation.checkCurrent();
      awaitRelease(bytes);
    }
  }

  /**
   * Reserves {@code bytes} unless a pool is full, without revoking or waiting. Throws like {@link
   * #reserveBytes} if the query's own limit is exceeded.
   */
  public boolean tryReserveBytes(long bytes) {
    synchronized (arbiter) {
      return reserveOrFindFullPool(bytes) == null;
    }
  }

  private @Nullable MemoryBudget reserveOrFindFullPool(long bytes) {
    MemoryBudget fullPool = null;
    long queryBytes = query == null ? 0 : query.reservedBytes;
    for (MemoryBudget budget = this; budget != null; budget = budget.parent) {
      if (budget.closed) {
        throw SqlException.of(SqlState.QUERY_CANCELED, "%s has ended", budget.name);
      }
      if (bytes > budget.getUnreservedBytes()) {
        if (budget.query != null || bytes > budget.limitBytes - queryBytes) {
          throw budget.createLimitError(SqlState.OUT_OF_MEMORY);
        }
        // Of pools with one limit, the outermost has the larger shortage and more to revoke.
        fullPool = fullPool == null || fullPool.limitBytes == budget.limitBytes ? budget : fullPool;
      }
    }
    if (fullPool == null) {
      addToAncestors(bytes);
    }
    return fullPool;
  }

  private void awaitRelease(long bytes) {
    synchronized (arbiter) {
      for (MemoryBudget budget = this; budget != null; budget = budget.parent) {
        if (bytes > budget.getUnreservedBytes()) {
          arbiter.awaitRelease(POLL_MILLIS);
          return;
        }
      }
    }
  }

  private void addToAncestors(long bytes) {
    for (MemoryBudget budget = this; budget != null; budget = budget.parent) {
      long total = budget.reservedBytes + bytes;
      budget.reservedBytes = total;
      if (budget.parent != null && budget.parent.closed) {
        // Closing the parent released this budget's bytes from all of its ancestors.
        return;
      }
    }
  }

  SqlException createLimitError(SqlState state) {
    return SqlException.of(state, "%s memory limit of %d MiB exceeded", name, limitBytes >> 20);
  }

  boolean isWithin(MemoryBudget pool) {
    return this == pool || (parent != null && parent.isWithin(pool));
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns what this budget's own limit leaves, whatever its parent has left. */
  public long getUnreservedBytes() {
    return limitBytes - reservedBytes;
  }

  /** Returns what could be reserved now without exceeding this limit or that of an ancestor. */
  public long getAvailableBytes() {
    return parent == null
        ? getUnreservedBytes()
        : Math.min(getUnreservedBytes(), parent.getAvailableBytes());
  }

  public void releaseBytes(long bytes) {
    if (bytes == 0) {
      return;
    }
    synchronized (arbiter) {
      addToAncestors(-Math.min(bytes, reservedBytes));
      arbiter.signalRelease();
    }
  }

  /** Releases everything and refuses later reservations. */
  @Override
  public void close() {
    synchronized (arbiter) {
      releaseBytes(reservedBytes);
      closed = true;
      arbiter.removeHolder(this);
    }
  }
}
