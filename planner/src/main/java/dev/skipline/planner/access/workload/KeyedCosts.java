package dev.skipline.planner.access.workload;

import com.google.common.collect.Maps;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    if (!(query.output() instanceof ScanOutput.Groups groups) || !plan.listIndexPlans().isEmpty()) {
      return WorkloadLog.Report.EMPTY;
    }
    Map<Integer, Double> savings = new HashMap<>();
    for (Scan scan : scans) {
      if (table.findProjection(scan.getPart().projectionId()) instanceof Projection.Index index) {
        savings.merge(index.id(), SAVED_ROW_NANOS * scan.rowCount(), Double::sum);
      }
    }
    if (!savings.isEmpty()) {
      savings.keySet().removeIf(id -> !table.isLearned(id));
      return new WorkloadLog.Report(
          List.of(),
          Map.copyOf(Maps.transformValues(savings, nanos -> new ProjectionUsage(1, nanos))));
    }
    List<Scan> baseScans =
        scans.stream().filter(scan -> scan.getPart().projectionId() == Projection.BASE_ID).toList();
    double savedNanos =
        totals.cpuNanos()
            + EXCHANGE_BYTE_NANOS * totals.exchangeBytes()
            - ROW_NANOS
                * Math.min(
                    (double) totals.readRowCount(),
                    scans.stream().mapToDouble(Scan::rowCount).sum());
    // A refused or cancelled grouping has reported only a part of its cost.
    if (WindowedPredicate.of(table, query.predicate()).remainder().equals(Expression.TRUE)) {
      savedNanos = Math.max(savedNanos, SAVED_ROW_NANOS * totals.abortedRowCount());
    }
    List<TemplateUsage> usages = new ArrayList<>();
    // A lookup reads few of its rows, and the index of its grouping key would read all of them.
    boolean isLookup =
        totals.abortedRowCount() == 0
            && !KeyLists.countKeys(plan.indexFilter()).isEmpty()
            && KeyedPlan.MAX_CHEAP_ROW_RATIO * totals.readRowCount()
                < baseScans.stream().mapToDouble(Scan::rowCount).sum();
    if (savedNanos >= settings.getMinReadNanos() && !baseScans.isEmpty() && !isLookup) {
      for (ColumnReference key : KeyedPlan.listKeys(table.schema(), groups)) {
        LookupTemplate template =
            LookupTemplate.of(
                table.schema(),
                key,
                AccessPlanner.collectColumnIds(new Filter.Residual(query.predicate()), groups));
        usages.add(LookupCosts.createUsage(table, template, baseScans, savedNanos));
      }
    }
    return new WorkloadLog.Report(usages, Map.of());
  }
}
