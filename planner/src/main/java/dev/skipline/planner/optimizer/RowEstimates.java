package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.sql.SqlLimits;
import java.util.Comparator;
import java.util.Set;

/** Rough row counts, which decide only which input of a join is tried as the small one first. */
final class RowEstimates {
  private static final double UNKNOWN_ROW_COUNT = 1000;
  private static final double EQUALITY_SELECTIVITY = 0.01;
  private static final double DEFAULT_SELECTIVITY = 0.5;
  private static final double GROUPS_PER_ROW = 0.001;

  /** An input known to be small precedes one estimated to be, as a wrong guess costs a scan. */
  static final Comparator<Plan> SMALLEST_FIRST =
      Comparator.comparing(RowEstimates::mayBeLarge)
          .thenComparingDouble(RowEstimates::estimateRows);

  private RowEstimates() {}

  private static double estimateRows(Plan plan) {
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

  /** Whether a table with too many rows for a small input can decide the size of {@code plan}. */
  static boolean mayBeLarge(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> estimateRows(scan) > SqlLimits.MAX_SMALL_INPUT_ROWS;
      case Plan.Limit limit when limit.count() <= SqlLimits.MAX_SMALL_INPUT_ROWS -> false;
      case Plan.Aggregate aggregate when aggregate.groups().keys().isEmpty() -> false;
      default -> plan.getInputs().stream().anyMatch(RowEstimates::mayBeLarge);
    };
  }

  private static boolean isEquality(Expression predicate) {
    return predicate instanceof Call call && Set.of("=", "in", "any").contains(call.function());
  }
}
