package dev.skipline.ingest.worker;

import com.google.common.math.Quantiles;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a task on another node once it has taken several times as long as similar ones. On
 * hundreds of nodes, some node is always too busy for tasks of low priority. Thread-safe.
 */
public final class TaskHedger {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int MEDIAN_FACTOR = 3;

  /** If all nodes slow down, one task in this many is repeated at most. */
  private static final int TASKS_PER_HEDGE = 5;

  /** The tasks of one kind whose weights are within a factor of four. */
  private static final class Peers {
    private final LongArrayList durationNanos = new LongArrayList();
    private int startedCount;
    private int hedgedCount;

    synchronized void recordStart() {
      startedCount++;
    }

    synchronized void recordEnd(long nanos) {
      durationNanos.add(nanos);
    }

    /** Returns whether to repeat a task that has run for {@code nanos}, and counts it if so. */
    synchronized boolean admitHedge(long nanos) {
      boolean isAdmitted =
          2 * durationNanos.size() >= startedCount
              && TASKS_PER_HEDGE * hedgedCount < startedCount
              && nanos > MEDIAN_FACTOR * Quantiles.median().compute(durationNanos);
      hedgedCount += isAdmitted ? 1 : 0;
      return isAdmitted;
    }
  }

  private final Map<List<Object>, Peers> peersByKey = new ConcurrentHashMap<>();

  /**
   * Returns the outcome of {@code primary}, unless {@code backup} succeeds first. A losing backup
   * is cancelled. A losing primary continues, since its node is busy with it in any case.
   *
   * @param weight proportional to the work, among the tasks of this {@code kind}
   */
  public <R extends @Nullable Object> R runTask(
      Object kind, long weight, Supplier<R> primary, Supplier<R> backup) {
    Peers peers =
        peersByKey.computeIfAbsent(
            List.of(kind, Long.numberOfLeadingZeros(weight) / 2), _ -> new Peers());
    peers.recordStart();
    long startNanos = System.nanoTime();
    CompletableFuture<R> result =
        CompletableFuture.supplyAsync(primary, Thread::startVirtualThread);
    boolean isDone = awaitInterval(result);
    while (!isDone && !peers.admitHedge(System.nanoTime() - startNanos)) {
      isDone = awaitInterval(result);
    }
    Cancellation cancellation = new Cancellation();
    if (!isDone) {
      Thread.startVirtualThread(() -> {
        try {
          result.complete(cancellation.callBound(backup));
        } catch (RuntimeException | OutOfMemoryError failure) {
          FatalErrors.exitIfFatal(failure);
        }
      });
    }
    try {
      return SqlException.joinFuture(result);
    } finally {
      peers.recordEnd(System.nanoTime() - startNanos);
      if (!isDone) {
        cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the task has ended"));
      }
    }
  }

  private static boolean awaitInterval(CompletableFuture<?> result) {
    return result
        .handle((_, _) -> true)
        .completeOnTimeout(false, CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
