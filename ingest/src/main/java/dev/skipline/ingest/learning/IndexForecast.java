package dev.skipline.ingest.learning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.planner.access.workload.LookupTemplate;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Predicts how many times its logged saving an index will save within a few half-lives. An index
 * costs a thousand lookups or more, but their rate is known after far fewer. See
 * journal/learned-indexes.md.
 */
final class IndexForecast {
  /**
   * Bounds what the builds for a burst of lookups that never recurs cost, relative to the burst.
   */
  private static final double MAX_FACTOR = 32;

  /** The keys that applications look up seldom change. */
  private static final double HALF_LIFE_COUNT = 4;

  private final LongSupplier clock;

  /** When each index was first considered. */
  private final Cache<LookupTemplate, Long> startNanos =
      Caffeine.newBuilder().maximumSize(1024).expireAfterAccess(Duration.ofHours(1)).build();

  IndexForecast(LongSupplier clock) {
    this.clock = clock;
  }

  double predictFactor(LookupTemplate index, double queryCount, long halfLifeMillis) {
    long nowNanos = clock.getAsLong();
    double ageMillis = 1 + (nowNanos - startNanos.get(index, _ -> nowNanos)) / 1e6;
    return Math.clamp(
        Math.min(Math.sqrt(queryCount), HALF_LIFE_COUNT * halfLifeMillis / ageMillis),
        1,
        MAX_FACTOR);
  }
}
