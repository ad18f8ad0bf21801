package dev.skipline.benchmark.history;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A mechanism whose use a history must show before it counts as a test of that mechanism. */
public enum Feature {
  // Successful queries of the recording clients, from system.queries.
  INDEX_QUERIES("projections LIKE '%\\_by\\_%'"),
  ROLLUP_QUERIES("projections LIKE '%\\_hourly%' OR projections LIKE '%\\_daily%'"),
  LEARNED_QUERIES("projections LIKE '%learned\\_%'"),
  LEARNED_INDEX_QUERIES("projections LIKE '%learned\\_%' AND query LIKE '% token = %'"),
  LEARNED_AFTER_CHANGES("projections LIKE '%learned\\_%' AND query LIKE '%\\_changed WHERE%'"),
  LEARNED_SET_QUERIES("projections LIKE '%learned\\_%' AND query LIKE '%percentile_disc%'"),
  CACHED_QUERIES("cache_hits > 0"),
  SHARED_CACHE_QUERIES("shared_cache_hits > 0"),
  WHOLE_HOUR_CACHE_QUERIES("cache_hits > 0 AND query LIKE '%substring(category%'"),
  HEDGED_QUERIES("hedges > 0"),
  RETRIED_QUERIES("retries > 0"),
  WORK_STEALING_QUERIES("steals > 0"),
  BOUNDED_TOP_QUERIES("bounded_top_groups > 0"),
  DISTRIBUTED_MERGES("merge_partitions > 0"),
  COMBINED_GROUPINGS("combined_partials > 0"),
  DISTRIBUTED_JOINS("exchange_tasks > 0 AND query LIKE '% JOIN %'"),
  DISTRIBUTED_WINDOWS("exchange_tasks > 0 AND query LIKE '% OVER %'"),
  DISTRIBUTED_SORTS("exchange_tasks > 0 AND query LIKE '% OFFSET %'"),

  // Changes between samples of the other system tables.
  COMPACTED_PARTS(null),
  ROWS_REMOVED_BY_RETENTION(null),
  REMOVED_OR_REPLACED_LOADS(null),
  ADDED_NODES(null),
  REMOVED_NODES(null),
  REBALANCED_SEGMENTS(null),
  DRAINED_SEGMENTS(null),
  REPAIRED_SEGMENTS(null),

  // Counted by the clients.
  MULTI_CONNECTION_LOADS(null),
  RESTORED_BACKUP_QUERIES(null);

  private final @Nullable String queryCondition;

  Feature(@Nullable String queryCondition) {
    this.queryCondition = queryCondition;
  }

  /** Returns the SQL predicate on {@code system.queries}; null if no query shows the feature. */
  @Nullable String getQueryCondition() {
    return queryCondition;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
