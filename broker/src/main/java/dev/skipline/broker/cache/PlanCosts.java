package dev.skipline.broker.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.concurrent.TimeUnit;

/**
 * Learns which shapes of plans cost the storage nodes enough to share their results with other
 * brokers, which takes two requests. Thread-safe.
 */
public final class PlanCosts {
  private static final long MIN_SHARED_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A cache of partials makes many runs of a costly shape cheap, so the maximum fades slowly. */
  private static final double DECAY = 0.8;

  /** The expected saving of CPU time for which a statement waits a round trip for its claim. */
  private static final long MIN_AWAITED_SAVING_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int MIN_MISS_COUNT = 4;

  /** Makes a shape that costs a second always wait. */
  private static final int MAX_MISS_COUNT = 200;

  /** The claims since the last one that found a result, or another broker computing it. */
  private final Cache<Integer, Integer> missCountsByShape =
      Caffeine.newBuilder().maximumSize(20_000).executor(Runnable::run).build();

  private final Cache<Integer, Long> cpuNanosByShape =
      Caffeine.newBuilder().maximumSize(20_000).executor(Runnable::run).build();

  boolean mayBeCostly(int shape) {
    Long cpuNanos = cpuNanosByShape.getIfPresent(shape);
    return cpuNanos == null || cpuNanos >= MIN_SHARED_CPU_NANOS;
  }

  /** Returns false if the plans of {@code shape} hardly repeat, as those of a sliding window. */
  boolean isClaimWorthAwaiting(int shape) {
    Long cpuNanos = cpuNanosByShape.getIfPresent(shape);
    Integer missCount = missCountsByShape.getIfPresent(shape);
    return cpuNanos == null
        || missCount == null
        || missCount < MIN_MISS_COUNT
        || cpuNanos / missCount >= MIN_AWAITED_SAVING_NANOS;
  }

  void recordClaim(int shape, boolean isHit) {
    if (isHit) {
      missCountsByShape.invalidate(shape);
    } else {
      missCountsByShape.asMap().merge(shape, 1, (count, _) -> Math.min(count + 1, MAX_MISS_COUNT));
    }
  }

  void recordCost(int shape, long cpuNanos) {
    cpuNanosByShape
        .asMap()
        .merge(shape, cpuNanos, (earlier, latest) -> Math.max((long) (DECAY * earlier), latest));
  }
}
