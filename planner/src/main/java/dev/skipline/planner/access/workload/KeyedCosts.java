package dev.skipline.planner.access.workload;

import com.google.common.collect.Maps;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.AccessPlan;
import dev.skipline.planner.access.AccessPlanner;
import dev.skipline.planner.access.KeyLists;
import dev.skipline.planner.access.KeyedPlan;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.access.workload.ReadCosts.Scan;
import dev.skipline.planner.access.workload.WorkloadLog.ProjectionUsage;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Estimates what a {@link KeyedPlan} would save or has saved for one grouping. The constants are
 * from journal/keyed-groupings.md.
 */
final class KeyedCosts {

  /** The cost of a row with such a plan, and what it saves in a grouping with many groups. */
  private static final double ROW_NANOS = 12;

  private static final double SAVED_ROW_NANOS = 30;

  /** The cost of pulling and merging a byte that a scan has left on its node. */
  private static final double EXCHANGE_BYTE_NANOS = 5;

  private KeyedCosts() {}

  /** Returns the templates of the covering indexes, and the savings of those that it has read. */
  static WorkloadLog.Report createReport(
      TableQuery query,
      AccessPlan plan,
      List<Scan> scans,
      ReadCosts.Totals totals,
      LearningSettings settings) {
    Table table = query.table();
    if (!(query.output() instanceof ScanOutput.Groups) || !plan.listIndexPlans().isEmpty()) {
      return WorkloadLog.Report.EMPTY;
    }
    Map<Integer, Double> savings = new HashMap<>();
    for (Scan scan : scans) {
      if (table.findProjection(scan.getPart().projectionId()) instanceof Projection.Index index) {
        savings.merge(index.id(), SAVED_ROW_NANOS * scan.rowCount(), Double::sum);
      }
    }
    List<Scan> baseScans =
        scans.stream().filter(scan -> scan.getPart().projectionId() == Projection.BASE_ID).toList();
    if (!savings.isEmpty()) {
      savings.keySet().removeIf(id -> !table.isLearned(id));
      // The rows that the index lacks went through the exchange one by one.
      return new WorkloadLog.Report(
          listUsages(
              query,
              baseScans,
              SAVED_ROW_NANOS * baseScans.stream().mapToDouble(Scan::rowCount).sum(),
              settings),
          Map.copyOf(Maps.transformValues(savings, nanos -> new ProjectionUsage(1, nanos))));
    }
    double savedNanos =
        totals.cpuNanos()
            + EXCHANGE_BYTE_NANOS * totals.exchangeBytes()
            - ROW_NANOS
                * Math.min(
                    (double) totals.readRowCount(),
                    scans.stream().mapToDouble(Scan::rowCount).sum());
    // A refused or cancelled grouping has reported only a part of its cost.
    if (WindowedPredicate.of(table, query.predicate()).remainder().equals(Expression.TRUE)) {
      savedNanos = Math.max(savedNanos, SAVED_ROW_NANOS * (double) totals.abortedRowCount());
    }
    // A lookup reads few of its rows, and the index of its grouping key would read all of them.
    boolean isLookup =
        totals.abortedRowCount() == 0
            && !KeyLists.countKeys(plan.indexFilter()).isEmpty()
            && KeyedPlan.MAX_CHEAP_ROW_RATIO * totals.readRowCount()
                < baseScans.stream().mapToDouble(Scan::rowCount).sum();
    return new WorkloadLog.Report(
        isLookup ? List.of() : listUsages(query, baseScans, savedNanos, settings), Map.of());
  }

  /** Returns a usage for each key whose index would have saved {@code savedNanos}. */
  private static List<TemplateUsage> listUsages(
      TableQuery query, List<Scan> baseScans, double savedNanos, LearningSettings settings) {
    if (baseScans.isEmpty() || savedNanos < settings.getMinReadNanos()) {
      return List.of();
    }
    Table table = query.table();
    ScanOutput.Groups groups = (ScanOutput.Groups) query.output();
    Set<Integer> columnIds =
        AccessPlanner.collectColumnIds(new Filter.Residual(query.predicate()), groups);
    return KeyedPlan.listKeys(table.schema(), groups).stream()
        .map(key ->
            LookupCosts.createUsage(
                table, LookupTemplate.of(table.schema(), key, columnIds), baseScans, savedNanos))
        .toList();
  }
}
