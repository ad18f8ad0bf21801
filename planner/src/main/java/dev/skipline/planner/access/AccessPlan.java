package dev.skipline.planner.access;

import dev.skipline.core.filter.Filter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The projections that answer one table query. Execution and EXPLAIN both read this value.
 *
 * @param matchingReads the base parts under the query's whole filter, which determine its result
 * @param remainingReads the base parts with the rows that {@code rollups} leave
 * @param indexFilter the filter of {@code remainingReads}, with domains for the key sets of indexed
 *     columns. Base reads keep the sets, which scans test faster.
 * @param indexPlan replaces or narrows {@code remainingReads}; null if they are scanned as they are
 */
public record AccessPlan(
    List<PartRead> matchingReads,
    RollupPlan rollups,
    List<PartRead> remainingReads,
    Filter indexFilter,
    @Nullable IndexPlan indexPlan) {
  /** Returns {@link #indexPlan} and its fallbacks, in that order. */
  public List<IndexPlan> listIndexPlans() {
    return indexPlan == null ? List.of() : indexPlan.listSteps();
  }

  /**
   * Returns {@code reads}, which stand for {@link #remainingReads}, with all matching rows of stray
   * parts. No rollup covers those, at whatever times they are.
   */
  public List<PartRead> addStrayReads(List<PartRead> reads) {
    return rollups.steps().isEmpty()
        ? reads
        : Stream.concat(
                matchingReads.stream().filter(read -> read.part().isStray()),
                reads.stream().filter(read -> !read.part().isStray()))
            .toList();
  }
}
