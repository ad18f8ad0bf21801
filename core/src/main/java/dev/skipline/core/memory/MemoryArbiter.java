package dev.skipline.core.memory;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the query that gives memory back when a pool is full: the largest idle one if the idle
 * ones cover the shortage, otherwise the largest of the workload group with the most bytes per
 * weight, which may be the requester. Callers hold its monitor.
 */
final class MemoryArbiter {
  /** Idle queries below this size are not worth failing before larger, running ones. */
  private static final long MIN_IDLE_BYTES = 1 << 20;

  /** How long a holder has to release memory before another one is chosen. */
  private static final long RELEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Comparator<Candidate> OVER_SHARE_ORDER =
      Comparator.<Candidate>comparingDouble(
              candidate -> requireNonNull(candidate.budget.findGroupPool()).computeWeightedBytes(0))
          .thenComparingLong(Candidate::getBytes);

  private final Map<MemoryBudget, Candidate> candidates = new HashMap<>();
  private int waiterCount;

  private static final class Candidate {
    final MemoryBudget budget;
    final MemoryHolder holder;

    /** The size at or below which the last revocation is complete. */
    long targetBytes = Long.MAX_VALUE;

    long revocationNanos;

    Candidate(MemoryBudget budget, MemoryHolder holder) {
      this.budget = budget;
      this.holder = holder;
    }

    long getBytes() {
      return budget.getReservedBytes();
    }

    boolean isLargerThan(@Nullable Candidate other) {
      return other == null || getBytes() > other.getBytes();
    }
  }

  void addHolder(MemoryBudget query, MemoryHolder holder) {
    candidates.put(query, new Candidate(query, holder));
  }

  void removeHolder(MemoryBudget query) {
    candidates.remove(query);
  }

  /**
   * Returns what {@code requester} runs, outside the monitor, before it waits for {@code bytes} of
   * {@code pool}, or null if it must fail.
   */
  @Nullable Runnable planRevocation(MemoryBudget pool, MemoryBudget requester, long bytes) {
    long shortageBytes = bytes - pool.getUnreservedBytes();
    long nowNanos = System.nanoTime();
    long idleBytes = 0;
    Candidate largest = null;
    Candidate largestIdle = null;
    MemoryBudget ownGroup = requester.findGroupPool();
    Candidate overShare = null;
    for (Candidate candidate : candidates.values()) {
      if (candidate.budget == requester || !candidate.budget.isWithin(pool)) {
        continue;
      }
      if (candidate.getBytes() > candidate.targetBytes) {
        if (nowNanos - candidate.revocationNanos < RELEASE_TIMEOUT_NANOS) {
          shortageBytes -= candidate.getBytes();
        }
        continue;
      }
      candidate.targetBytes = Long.MAX_VALUE;
      MemoryBudget group = candidate.budget.findGroupPool();
      if (group == null || ownGroup == null || group == ownGroup) {
        largest = candidate.isLargerThan(largest) ? candidate : largest;
      } else if (candidate.getBytes() > 0
          && group.computeWeightedBytes(0) > ownGroup.computeWeightedBytes(bytes)
          && (overShare == null || OVER_SHARE_ORDER.compare(candidate, overShare) > 0)) {
        overShare = candidate;
      }
      if (candidate.getBytes() >= MIN_IDLE_BYTES && candidate.holder.isIdle()) {
        idleBytes += candidate.getBytes();
        largestIdle = candidate.isLargerThan(largestIdle) ? candidate : largestIdle;
      }
    }
    if (shortageBytes <= 0) {
      return () -> {};
    }
    if (largestIdle != null && idleBytes >= shortageBytes) {
      return revokeFrom(largestIdle, shortageBytes, pool, "was waiting for its client");
    }
    if (overShare != null) {
      return revokeFrom(
          overShare, shortageBytes, pool, "was the largest of a group that exceeded its share");
    }
    return largest != null && largest.getBytes() > requester.getReservedBytes() + bytes
        ? revokeFrom(largest, shortageBytes, pool, "was the largest")
        : null;
  }

  private static Runnable revokeFrom(
      Candidate victim, long bytes, MemoryBudget pool, String criterion) {
    SqlException reason =
        SqlException.of(
            SqlState.INSUFFICIENT_RESOURCES,
            "%s; this statement held %d MiB and %s",
            pool.createLimitError(SqlState.INSUFFICIENT_RESOURCES).getMessage(),
            victim.getBytes() >> 20,
            criterion);
    victim.targetBytes = Math.max(0, victim.getBytes() - bytes);
    victim.revocationNanos = System.nanoTime();
    return () -> victim.holder.revokeMemory(bytes, reason);
  }

  @SuppressWarnings("WaitNotInLoop") // The loop is in MemoryBudget.reserveBytes.
  synchronized void awaitRelease(long timeoutMillis) {
    waiterCount++;
    try {
      wait(timeoutMillis);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new SqlException(
          SqlState.QUERY_CANCELED, "interrupted while waiting for memory", interruption);
    } finally {
      waiterCount--;
    }
  }

  synchronized void signalRelease() {
    if (waiterCount > 0) {
      notifyAll();
    }
  }
}
