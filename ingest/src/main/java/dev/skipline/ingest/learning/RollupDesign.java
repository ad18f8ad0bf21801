package dev.skipline.ingest.learning;

import com.google.common.base.Suppliers;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.RollupMatcher;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** An existing or possible rollup, with its predicted costs per base row. */
final class RollupDesign {
  final GroupTemplate template;

  /** Its rows per base row. */
  final double groupShare;

  private final RowSample sample;
  private final Supplier<RollupMatcher> matcher;
  private final Set<Expression.ColumnReference> keyColumns;
  private final Map<Demand, Boolean> servedDemands = new HashMap<>();

  RollupDesign(GroupTemplate template, double groupShare, Table table, RowSample sample) {
    this.template = template;
    this.groupShare = groupShare;
    this.sample = sample;
    matcher = Suppliers.memoize(() -> template.createMatcher(table));
    keyColumns = Expressions.collectColumns(template.keys(), List.of());
  }

  boolean canServe(Demand demand) {
    return template.bucketMicros() <= demand.template.bucketMicros()
        && keyColumns.containsAll(demand.keyColumns)
        && servedDemands.computeIfAbsent(
            demand,
            _ ->
                matcher
                        .get()
                        .rewriteGroups(
                            new ScanOutput.Groups(
                                demand.template.keys(), demand.template.aggregates()))
                    != null);
  }

  /** Returns the share of the base cost of {@code demand} that remains with this rollup. */
  double estimateReadShare(Demand demand) {
    return LearningCosts.estimateReadShare(
        demand.template, demand.usage.getRowNanos(), groupShare, this::estimateEntryShare);
  }

  double estimateBuildNanos() {
    return LearningCosts.estimateBuildNanos(template, groupShare, this::estimateEntryShare);
  }

  double estimateBytes() {
    return LearningCosts.estimateBytes(template, groupShare, this::estimateEntryShare);
  }

  private double estimateEntryShare(AggregateCall call) {
    List<Expression> values = new ArrayList<>(template.keys());
    values.add(LearningCosts.getCollectedValue(call));
    values.removeIf(value -> !sample.hasValues(value));
    return sample.estimateGroupShare(values, template.bucketMicros());
  }
}
