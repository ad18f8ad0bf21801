package dev.skipline.planner.optimizer;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A plan whose small join inputs run first, one stage at a time. The caller runs each {@link Stage}
 * and reports its outcome, and the remaining joins are ordered again with that knowledge. Nothing
 * is executed here.
 */
public final class StagedPlan {
  private final PlanContext context;
  private final List<ColumnReference> outputs;
  private final boolean hasJoins;
  private Plan plan;
  private RowEstimates estimates;

  /** An executable {@code plan} that computes the right input of {@code join}. */
  public record Stage(Plan plan, Plan.Join join, int maxRowCount) {}

  public StagedPlan(Plan bound, PlanContext context) {
    this.context = context;
    outputs = bound.outputs();
    hasJoins = bound.containsJoin();
    plan = PredicatePushdown.pushPredicates(bound, List.of());
    if (context.hasSecurityBarrier()) {
      plan = SecurityBarriers.resolveBarriers(plan);
    }
    if (hasJoins) {
      ForeignKeys.limitDistinctCounts(plan, context);
    }
    estimates = new RowEstimates(context);
    orderJoins();
  }

  private void orderJoins() {
    if (hasJoins) {
      plan = new JoinOrder(context, estimates).orderJoins(plan);
    }
  }

  /** Returns null if only the final plan remains. */
  public @Nullable Stage findNextStage() {
    StageFinder.Candidate candidate =
        hasJoins
            ? StageFinder.findStage(Plan.Project.selectColumns(plan, outputs), context, estimates)
            : null;
    return candidate == null
        ? null
        : new Stage(
            new Optimizer(context, estimates)
                .optimizePlan(candidate.join().right(), candidate.columns()),
            candidate.join(),
            candidate.maxRowCount());
  }

  /** Returns the expected rows of the whole plan. */
  public double estimateRows() {
    return estimates.estimateRows(plan);
  }

  /** Returns the IDs of the stages whose rows the plan still reads. */
  public Set<Integer> collectStageIds() {
    return Streams.stream(Traverser.forTree(Plan::getInputs).depthFirstPreOrder(plan))
        .filter(Plan.Rows.class::isInstance)
        .map(rows -> ((Plan.Rows) rows).stageId())
        .collect(Collectors.toSet());
  }

  public void completeStage(Stage stage, int stageId, Batch rows) {
    var result = new Plan.Rows(stageId, rows, stage.plan.outputs());

    if (rows.rowCount() > OptimizerPolicy.MAX_STAGE_ROWS
        && !ScanJoin.supportsKey(result, JoinConditions.of(stage.join).rightKeys().getFirst())) {
      abandonStage(stage);
      return;
    }
    plan = new DynamicFilters(context, estimates, stage.join, result).replaceStage(plan);
    // The old estimates would keep the rows of earlier stages reachable.
    estimates = new RowEstimates(context);
    orderJoins();
  }

  /** Notes that {@code stage} has too many rows to be held on the broker. */
  public void abandonStage(Stage stage) {
    context.markOversized(stage.join.right());
    estimates = new RowEstimates(context);
    orderJoins();
  }

  /** Returns an executable plan, which is correct whichever stages have run. */
  public Plan buildFinalPlan() {
    return new Optimizer(context, estimates).optimizePlan(plan, outputs);
  }
}
