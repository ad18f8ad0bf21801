package dev.skipline.broker.topgroups;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.core.memory.ErasableCaches;
import java.time.Duration;
import java.util.List;

/**
 * The outcomes of one broker's top-N plans in the last hour. They select among plans with equal
 * results, so that a plan that failed is not tried for each query. Thread-safe.
 */
public final class TopGroupsHistory {
  /** The fewest rows that had too many groups, by table ID and keys. */
  final Cache<List<Object>, Long> overflowRowCounts = createCache();

  /** The most rows for which bounds did not help, by the shape of a query with HAVING. */
  final Cache<List<Object>, Long> unboundedRowCounts = createCache();

  /** The fewest rows for which a bucket count was too low, by plan key and bucket count. */
  final Cache<List<Object>, Long> failedBucketRowCounts = createCache();

  /** The shapes for which {@link ExtremeRowGroupsReader} did not help. */
  final Cache<List<Object>, Boolean> unsuitableExtremeShapes = createCache();

  /**
   * The hashes of the queries for which ranges or run bounds proved no result, or were needless.
   */
  final Cache<List<Object>, Boolean> failedShapes = createCache();

  /** How often the hashes of a query by the cluster key have come, in any time range. */
  final Cache<List<Object>, Integer> queryCounts = createCache();

  /** The distinct values in one chunk, by table ID and column ID. */
  final Cache<List<Object>, Integer> chunkValueCounts = createCache();

  private static <T> Cache<List<Object>, T> createCache() {
    Cache<List<Object>, T> cache =
        Caffeine.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofHours(1)).build();
    ErasableCaches.registerCache(cache, Cache::invalidateAll);
    return cache;
  }
}
