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

  private final Cache<Integer, Long> cpuNanosByShape =
      Caffeine.newBuilder().maximumSize(20_000).executor(Runnable::run).build();

  boolean mayBeCostly(int shape) {
    Long cpuNanos = cpuNanosByShape.getIfPresent(shape);
    return cpuNanos == null || cpuNanos >= MIN_SHARED_CPU_NANOS;
  }

  void recordCost(int shape, long cpuNanos) {
    cpuNanosByShape
        .asMap()
        .merge(shape, cpuNanos, (earlier, latest) -> Math.max((long) (DECAY * earlier), latest));
  }
}
