package dev.skipline.planner.optimizer;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.join.LookupTable;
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

  /**
   * An executable {@code plan} that computes the right input of {@code join}.
   *
   * @param isLookupTable whether the input becomes a {@link LookupTable} instead of rows
   * @param maxRowCount a stage of rows is abandoned if it has more
   */
  public record Stage(Plan plan, Plan.Join join, boolean isLookupTable, int maxRowCount) {
    /** Returns the index of the key among the outputs of a lookup table. */
    public int getKeyIndex() {
      return plan.outputs()
          .indexOf((ColumnReference) JoinConditions.of(join).rightKeys().getFirst());
    }
  }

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
                .optimizePlan(
                    candidate.isLookupTable()
                        ? LookupJoin.omitDistinct(candidate.join().right())
                        : candidate.join().right(),
                    candidate.columns()),
            candidate.join(),
            candidate.isLookupTable(),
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

    plan = new DynamicFilters(context, estimates, stage.join, result).replaceStage(plan);
    reorderJoins();
  }

  /** Replaces the join of {@code stage} by lookups in {@code table}. */
  public void completeStage(Stage stage, LookupTable table) {
    plan =
        replaceJoin(
            plan,
            stage.join,
            new LookupJoin(table)
                .rewriteJoin(stage.join, stage.plan.outputs(), context.getFactory()));
    reorderJoins();
  }

  @SuppressWarnings("ReferenceEquality")
  private static Plan replaceJoin(Plan root, Plan.Join join, Plan replacement) {
    return root == join
        ? replacement
        : root.mapInputs(input -> replaceJoin(input, join, replacement));
  }

  /** Notes that the broker cannot hold the result of {@code stage} in the form that it asks for. */
  public void abandonStage(Stage stage) {
    if (stage.isLookupTable) {
      context.markFailedLookupTable(stage.join.right());
    } else {
      context.markOversized(stage.join.right());
    }
    reorderJoins();
  }

  private void reorderJoins() {
    // The old estimates would keep the rows of earlier stages reachable.
    estimates = new RowEstimates(context);
    orderJoins();
  }

  /** Returns an executable plan, which is correct whichever stages have run. */
  public Plan buildFinalPlan() {
    return new Optimizer(context, estimates).optimizePlan(plan, outputs);
  }
}
