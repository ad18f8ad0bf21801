package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.plan.Plan;
import java.util.Set;

/** Rough row counts, which decide only which input of a join is tried as the small one first. */
final class RowEstimates {
  private static final double UNKNOWN_ROW_COUNT = 1000;
  private static final double EQUALITY_SELECTIVITY = 0.01;
  private static final double DEFAULT_SELECTIVITY = 0.5;
  private static final double GROUPS_PER_ROW = 0.001;

  private RowEstimates() {}

  static double estimateRows(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> (double) scan.table().getParts(Projection.BASE_ID).getRowCount();
      case Plan.Values values -> values.rows().size();
      case Plan.Source _, Plan.RemoteScan _ -> UNKNOWN_ROW_COUNT;
      // Conjuncts are often correlated, so only the most selective one counts.
      case Plan.Selection selection ->
          estimateRows(selection.input())
              * (selection.conjuncts().stream().anyMatch(RowEstimates::isEquality)
                  ? EQUALITY_SELECTIVITY
                  : DEFAULT_SELECTIVITY);
      case Plan.Aggregate aggregate ->
          aggregate.groups().keys().isEmpty()
              ? 1
              : 1 + estimateRows(aggregate.input()) * GROUPS_PER_ROW;
      case Plan.Limit limit -> Math.min((double) limit.count(), estimateRows(limit.input()));
      case Plan.Unary _, Plan.Join _, Plan.Union _ ->
          plan.getInputs().stream().mapToDouble(RowEstimates::estimateRows).sum();
    };
  }

  static long findLargestTableSize(Plan plan) {
    return plan instanceof Plan.Scan scan
        ? scan.table().getParts(Projection.BASE_ID).getRowCount()
        : plan.getInputs().stream().mapToLong(RowEstimates::findLargestTableSize).max().orElse(0);
  }

  private static boolean isEquality(Expression predicate) {
    return predicate instanceof Call call && Set.of("=", "in", "any").contains(call.function());
  }
}
