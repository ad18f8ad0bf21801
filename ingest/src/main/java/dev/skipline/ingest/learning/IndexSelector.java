package dev.skipline.ingest.learning;

import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.learning.CandidateSource.Candidate;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.access.WorkloadLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next learned index on one key column. It includes the columns that frequent lookups
 * fetch, and replaces a narrower one once it is built.
 */
final class IndexSelector {
  /** The load number, and the bits that the time and cluster key need beyond their samples. */
  private static final double EXTRA_ROW_BYTES = 1.5;

  /** The stored columns and the days of an index. */
  record Coverage(Set<Integer> columnIds, int dayCount) {}

  /**
   * What lookups that need {@code columnIds} have cost, by age class; see {@link LookupTemplate}.
   */
  record Demand(List<Integer> columnIds, double[] costs) {}

  private final int keyColumnId;
  private final List<Demand> demands;
  private final List<Coverage> existing;
  private final IntToDoubleFunction getRowBytes;
  private final double locatorRowBytes;

  /**
   * @param getRowBytes gives the bytes per row of an included column
   * @param keyRowBytes those of the key, the time and the cluster columns
   */
  IndexSelector(
      int keyColumnId,
      List<Demand> demands,
      List<Coverage> existing,
      IntToDoubleFunction getRowBytes,
      double keyRowBytes) {
    this.keyColumnId = keyColumnId;
    this.demands = demands;
    this.existing = existing;
    this.getRowBytes = getRowBytes;
    locatorRowBytes = keyRowBytes + EXTRA_ROW_BYTES;
  }

  /** Returns the cost of the {@code demands} that no index serves, up to an age class. */
  static double sumUnservedCost(List<Demand> demands, List<Coverage> existing, int lastAgeClass) {
    double sum = 0;
    for (Demand demand : demands) {
      int servedDayCount =
          existing.stream()
              .filter(index -> index.columnIds.containsAll(demand.columnIds))
              .mapToInt(Coverage::dayCount)
              .max()
              .orElse(0);
      for (int ageClass = 0; ageClass <= lastAgeClass; ageClass++) {
        sum += WorkloadLog.DAY_COUNTS.get(ageClass) > servedDayCount ? demand.costs[ageClass] : 0;
      }
    }
    return sum;
  }

  /**
   * Returns the cost of the {@code demands} that {@code index} serves and {@code others} do not.
   */
  static double sumServedCost(List<Demand> demands, Coverage index, List<Coverage> others) {
    int lastAgeClass = WorkloadLog.DAY_COUNTS.size() - 1;
    return sumUnservedCost(demands, others, lastAgeClass)
        - sumUnservedCost(
            demands, Stream.concat(others.stream(), Stream.of(index)).toList(), lastAgeClass);
  }

  /**
   * Returns null if no index is worth building.
   *
   * @param rowCounts the base rows up to each age class
   * @param maxWideBytes the size up to which columns are included
   */
  @Nullable Candidate selectIndex(
      long[] rowCounts, double maxBytes, double maxWideBytes, double minSavedRows) {
    int ageClass = rowCounts.length - 1;
    double minCost = LookupPolicy.MIN_COVERED_SHARE * sumUnservedCost(demands, existing, ageClass);
    // Omitting few rows saves little, and the first lookup of them would cause another build.
    for (int shorter = ageClass - 1; shorter >= 0; shorter--) {
      if (rowCounts[shorter] < LookupPolicy.MAX_SHORTENED_SHARE * rowCounts[ageClass]
          && sumUnservedCost(demands, existing, shorter) >= minCost) {
        ageClass = shorter;
      }
    }
    for (int factor = 1; ageClass >= 0; ageClass--, factor = LookupPolicy.SHORT_INDEX_FACTOR) {
      long rowCount = rowCounts[ageClass];
      SortedSet<Integer> columnIds = selectColumns(ageClass, rowCount, maxWideBytes / rowCount);
      double byteCount = rowCount * (locatorRowBytes + sumRowBytes(columnIds));
      double savedRows = sumUnservedCost(selectDemands(columnIds), existing, ageClass);
      if (byteCount <= maxBytes
          && savedRows
              >= Math.max(
                  minSavedRows,
                  factor * LookupPolicy.MIN_SAVED_SCANS * byteCount / locatorRowBytes)) {
        return new Candidate(
            new Projection.Index(0, "", false, List.of(keyColumnId), List.copyOf(columnIds)),
            WorkloadLog.DAY_COUNTS.get(ageClass),
            byteCount,
            savedRows);
      }
    }
    return null;
  }

  /** Adds the columns of the demand that saves the most per byte, while that is enough. */
  private SortedSet<Integer> selectColumns(int ageClass, long rowCount, double maxRowBytes) {
    SortedSet<Integer> columnIds = new TreeSet<>();
    double minDensity = LookupPolicy.MIN_SAVED_SCANS_PER_BYTE * rowCount;
    while (true) {
      double cost = sumUnservedCost(selectDemands(columnIds), List.of(), ageClass);
      Set<Integer> best = Set.of();
      double bestDensity = minDensity;
      for (Demand demand : demands) {
        Set<Integer> extended = new HashSet<>(columnIds);
        if (extended.addAll(demand.columnIds)
            && locatorRowBytes + sumRowBytes(extended) <= maxRowBytes) {
          double density =
              (sumUnservedCost(selectDemands(extended), List.of(), ageClass) - cost)
                  / Math.max(1, sumRowBytes(extended) - sumRowBytes(columnIds));
          best = density > bestDensity ? extended : best;
          bestDensity = Math.max(bestDensity, density);
        }
      }
      if (!columnIds.addAll(best)) {
        return columnIds;
      }
      double meanDensity =
          sumUnservedCost(selectDemands(columnIds), List.of(), ageClass)
              / (locatorRowBytes + sumRowBytes(columnIds));
      minDensity = Math.max(minDensity, LookupPolicy.MIN_RELATIVE_DENSITY * meanDensity);
    }
  }

  private List<Demand> selectDemands(Set<Integer> columnIds) {
    return demands.stream().filter(demand -> columnIds.containsAll(demand.columnIds)).toList();
  }

  private double sumRowBytes(Set<Integer> columnIds) {
    return columnIds.stream().mapToDouble(getRowBytes::applyAsDouble).sum();
  }
}
