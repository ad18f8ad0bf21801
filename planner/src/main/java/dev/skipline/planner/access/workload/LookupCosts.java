package dev.skipline.planner.access.workload;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.access.AccessPlan;
import dev.skipline.planner.access.AccessPlanner;
import dev.skipline.planner.access.Filters;
import dev.skipline.planner.access.IndexPlan;
import dev.skipline.planner.access.KeyLists;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.workload.ReadCosts.Scan;
import dev.skipline.planner.access.workload.WorkloadLog.ProjectionUsage;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Divides the CPU time of one lookup into the <i>search</i> for its rows, which any index saves,
 * and their <i>fetch</i> from the base layout, which only a covering index does. The constants are
 * from journal/learned-indexes.md.
 */
final class LookupCosts {
  /** What a request costs its node and the broker beyond the scan, which alone is reported. */
  private static final double REQUEST_NANOS = 400_000;

  /** The least that a planned row of a refused or cancelled lookup would have cost. */
  private static final double ABORTED_ROW_NANOS = 0.1;

  private static final double INDEX_PART_NANOS = 20_000;

  /** The cost of a base page with a hit, and of each column that is read from it. */
  private static final double HIT_NANOS = 30_000;

  private static final double HIT_COLUMN_NANOS = 4_000;

  /** The share of the pages that membership filters pass for one absent key. */
  private static final double FALSE_POSITIVE_SHARE = 2e-4;

  /** A lookup that reads at most this share of its rows has read only the pages of its hits. */
  private static final double MAX_HIT_ROW_SHARE = 0.25;

  /** The hits per key and day that are assumed for any other. */
  private static final double ASSUMED_DAILY_HIT_COUNT = 4;

  private static final double MAX_FETCH_SHARE = 7.0 / 8;

  private final TableQuery query;
  private final Table table;
  private final AccessPlan plan;
  private final ReadCosts.Totals totals;

  /** The scans of base rows for keys that no index covers. */
  private final List<Scan> searches = new ArrayList<>();

  private final List<Scan> indexScans = new ArrayList<>();

  /** Those of {@link #indexScans} whose hits were fetched. */
  private final List<Scan> locatorScans = new ArrayList<>();

  LookupCosts(TableQuery query, AccessPlan plan, List<Scan> scans, ReadCosts.Totals totals) {
    this.query = query;
    this.plan = plan;
    this.totals = totals;
    table = query.table();
    List<IndexPlan> indexPlans = plan.listIndexPlans();
    for (Scan scan : scans) {
      int projectionId = scan.getPart().projectionId();
      if (projectionId == Projection.BASE_ID) {
        if (isSearch(scan.read(), indexPlans)) {
          searches.add(scan);
        }
      } else if (table.findProjection(projectionId) instanceof Projection.Index) {
        indexScans.add(scan);
        if (indexPlans.stream()
            .flatMap(indexPlan -> indexPlan.probes().stream())
            .anyMatch(probe -> !probe.isCovering() && probe.index().id() == projectionId)) {
          locatorScans.add(scan);
        }
      }
    }
  }

  private boolean isSearch(PartRead baseRead, List<IndexPlan> indexPlans) {
    List<PartRead> uncoveredReads = List.of(baseRead);
    for (IndexPlan indexPlan : indexPlans) {
      if (indexPlan.searchesBase()) {
        break;
      }
      uncoveredReads = indexPlan.getCoverage(table).selectUncoveredReads(uncoveredReads);
    }
    return !uncoveredReads.isEmpty();
  }

  /** Returns the query's lookup templates, and what its learned indexes have saved. */
  WorkloadLog.Report createReport(LearningSettings settings) {
    Map<ColumnReference, Integer> keyCounts = countKeys();
    if (keyCounts.isEmpty() && indexScans.isEmpty()) {
      return WorkloadLog.Report.EMPTY;
    }
    double totalNanos =
        Math.max(totals.cpuNanos(), ABORTED_ROW_NANOS * totals.abortedRowCount())
            + REQUEST_NANOS * Math.max(0, totals.nodeCount() - 1);
    double baseNanos = Math.max(0, totalNanos - INDEX_PART_NANOS * indexScans.size());
    List<Scan> fetches = Stream.concat(searches.stream(), locatorScans.stream()).toList();
    double unindexedNanos = baseNanos * sumRows(searches) / (1 + sumRows(fetches));
    Set<Integer> columnIds = AccessPlanner.collectColumnIds(plan.indexFilter(), query.output());
    List<TemplateUsage> usages = new ArrayList<>();
    if (!fetches.isEmpty() && baseNanos >= settings.getMinReadNanos()) {
      keyCounts.forEach((key, keyCount) -> {
        LookupTemplate fetch = LookupTemplate.of(table.schema(), key, columnIds);
        double searchNanos = (1 - estimateFetchShare(fetch, keyCount, baseNanos)) * unindexedNanos;
        if (!searches.isEmpty()) {
          usages.add(
              createUsage(
                  table, LookupTemplate.of(table.schema(), key, Set.of()), searches, searchNanos));
        }
        if (!fetch.columns().isEmpty()) {
          usages.add(createUsage(table, fetch, fetches, baseNanos - searchNanos));
        }
      });
    }
    return new WorkloadLog.Report(usages, computeSavings(totalNanos - unindexedNanos));
  }

  private static double sumRows(List<Scan> scans) {
    return scans.stream().mapToDouble(Scan::rowCount).sum();
  }

  private long countDays() {
    return Stream.concat(searches.stream(), indexScans.stream())
        .mapToInt(scan -> scan.getPart().day())
        .distinct()
        .count();
  }

  /** Without a time column or a cluster key, a hit does not tell where its row is. */
  private double estimateFetchShare(LookupTemplate fetch, int keyCount, double baseNanos) {
    if (fetch.columns().isEmpty()) {
      return 0;
    }
    return table.schema().listLocatorColumnIds().isEmpty()
        ? 1
        : Math.min(
            MAX_FETCH_SHARE,
            estimateFetchNanos(keyCount, fetch.columns().size()) / (1 + baseNanos));
  }

  private double estimateFetchNanos(int keyCount, int columnCount) {
    double searchedRowCount = sumRows(searches);
    double hitCount =
        totals.readRowCount() <= MAX_HIT_ROW_SHARE * (searchedRowCount + sumRows(indexScans))
            ? (totals.readRowCount() - FALSE_POSITIVE_SHARE * keyCount * searchedRowCount)
                / ColumnChunk.PAGE_ROWS
            : ASSUMED_DAILY_HIT_COUNT * keyCount * countDays();
    return Math.max(0, hitCount) * (HIT_NANOS + HIT_COLUMN_NANOS * columnCount)
        + REQUEST_NANOS * Math.clamp(hitCount, 0, totals.nodeCount());
  }

  /** Divides {@code nanos} among the days of {@code scans} by their rows. */
  static TemplateUsage createUsage(
      Table table, LookupTemplate template, List<Scan> scans, double nanos) {
    AgeClasses ages = new AgeClasses(table);
    double rowCount = sumRows(scans);
    double[] classNanos = new double[AgeClasses.COUNT];
    for (Scan scan : scans) {
      classNanos[ages.findClass(scan.getPart().day())] += nanos * scan.rowCount() / (1 + rowCount);
    }
    return new TemplateUsage(template, 1, rowCount, classNanos, new double[classNanos.length]);
  }

  /** {@code indexedNanos} is what the rows that indexes cover have cost, with their fetch. */
  private Map<Integer, ProjectionUsage> computeSavings(double indexedNanos) {
    double rowNanos = indexedNanos / (1 + sumRows(indexScans));
    Map<Integer, Double> savings = new HashMap<>();
    for (Scan scan : indexScans) {
      LearnedProjection learned = table.findLearnedProjection(scan.getPart().projectionId());
      if (learned != null) {
        savings.merge(
            learned.id(), scan.rowCount() * (learned.baseRowNanos() - rowNanos), Double::sum);
      }
    }
    Map<Integer, ProjectionUsage> usages = new HashMap<>();
    savings.forEach((id, nanos) -> usages.put(id, new ProjectionUsage(1, Math.max(0, nanos))));
    return usages;
  }

  /**
   * Returns the number of values of each column whose index could answer the query, alone or with
   * those of the other operands of an OR. The base layout already finds the time and cluster
   * columns, and a long list would read every page of an index.
   */
  private Map<ColumnReference, Integer> countKeys() {
    TableSchema schema = table.schema();
    if (!schema.clusterColumnIds().isEmpty()
        && Filters.findDomain(plan.indexFilter(), schema.clusterColumnIds().getFirst()) != null) {
      return Map.of();
    }
    Map<ColumnReference, Integer> keyCounts = KeyLists.countKeys(plan.indexFilter());
    keyCounts
        .entrySet()
        .removeIf(entry ->
            Objects.equals(entry.getKey().column(), schema.timeColumnId())
                || entry.getKey().column() == Column.LOAD_NUMBER.id()
                || (entry.getValue() > LookupPolicy.MAX_UNESTIMATED_KEYS
                    && (double) entry.getValue() * ColumnChunk.PAGE_ROWS * countDays()
                        > sumRows(searches) + sumRows(indexScans)));
    return keyCounts;
  }
}
