package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Index scans that find the rows of a filter, within the loads that all of the indexes cover.
 *
 * @param probes each on another index
 * @param clusterFilter restricts the cluster key, and admits the matching rows that no probe finds
 * @param unindexedFilter admits the other matching rows that no probe finds: the operands of an OR
 *     that seek keys without an index. The base layout is searched for them.
 * @param fallback the plan for the loads that these indexes lack; null if the base layout is
 *     scanned for them
 */
public record IndexPlan(
    List<Probe> probes,
    Filter clusterFilter,
    Filter unindexedFilter,
    @Nullable IndexPlan fallback) {
  /**
   * The rows of {@code index} that match {@code filter}.
   *
   * @param isCovering whether the index stores every column of the query. It then returns the
   *     matching rows with its keys, which the base layout omits.
   */
  public record Probe(Projection.Index index, Filter filter, boolean isCovering) {
    public int getKeyColumnId() {
      return index.keyColumnIds().getFirst();
    }

    public Domain getKeys() {
      return requireNonNull(Filters.findDomain(filter, getKeyColumnId()));
    }
  }

  /** Whether the indexes replace the base layout. */
  public boolean isCovering() {
    return clusterFilter.equals(Filter.NONE)
        && !searchesBase()
        && probes.stream().allMatch(Probe::isCovering);
  }

  /** Whether the membership filters of the base layout are probed for some keys. */
  public boolean searchesBase() {
    return !unindexedFilter.equals(Filter.NONE);
  }

  /** Returns this plan and its fallbacks, in that order. */
  public List<IndexPlan> listSteps() {
    return Stream.iterate(this, Objects::nonNull, IndexPlan::fallback).toList();
  }

  /** Returns what all of the indexes cover. A declared index covers every load. */
  public LoadCoverage getCoverage(Table table) {
    LoadCoverage coverage = LoadCoverage.COMPLETE;
    for (Probe probe : probes) {
      if (table.isLearned(probe.index.id())) {
        coverage = coverage.intersect(LoadCoverage.of(table, probe.index.id()));
      }
    }
    return coverage;
  }
}
