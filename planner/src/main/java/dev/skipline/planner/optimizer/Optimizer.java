package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;
import static dev.skipline.engine.plan.ScanOutput.NO_LIMIT;
import static dev.skipline.planner.optimizer.ScanFolding.retainRequired;

import com.google.common.math.LongMath;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Turns a plan with its predicates pushed down and its joins ordered into an executable one: pushes
 * limits down, drops unused columns and moves as much work as possible into the scans.
 */
final class Optimizer {
  private final PlanContext context;
  private final RowEstimates estimates;

  /** False within the fallback of a speculation, which would otherwise double at each level. */
  private boolean allowsSpeculation = true;

  Optimizer(PlanContext context, RowEstimates estimates) {
    this.context = context;
    this.estimates = estimates;
  }

  /** Returns an executable plan with exactly the {@code columns} of {@code plan}. */
  Plan optimizePlan(Plan plan, List<ColumnReference> columns) {
    return Plan.Project.selectColumns(
        optimizeOperator(plan, collectColumnIds(columns), NO_LIMIT), columns);
  }

  /**
   * Returns an executable plan that has at least the outputs in {@code required}.
   *
   * @param limit the consumer reads no more than this many leading rows
   */
  private Plan optimizeOperator(Plan plan, BitSet required, long limit) {
    Plan optimized =
        switch (plan) {
          case Plan.Scan scan -> ScanFolding.createScan(scan, required);
          case Plan.Selection(Plan input, var conjuncts) ->
              ScanFolding.createSelection(
                  optimizeInput(input, conjuncts, required), conjuncts, required);
          case Plan.Project project -> {
            BitSet computed = RequiredColumns.collectComputedColumns(project, required);
            List<Expression> retained =
                retainRequired(project.expressions(), project.outputs(), computed);
            yield ScanFolding.createProject(
                optimizeOperator(project.input(), collectColumnIds(retained), limit),
                retained,
                retainRequired(project.outputs(), project.outputs(), computed));
          }
          case Plan.Aggregate aggregate ->
              optimizeAggregate(
                  inlineProject(RequiredColumns.retainAggregates(aggregate, required)), required);
          case Plan.Sort sort ->
              ScanFolding.createSort(
                  optimizeOperator(
                      sort.input(), RequiredColumns.collectInputColumns(sort, required), NO_LIMIT),
                  sort.order(),
                  limit,
                  context);
          case Plan.Limit(Plan input, long offset, long count) ->
              new Plan.Limit(
                  optimizeOperator(
                      input, required, LongMath.saturatedAdd(offset, Math.min(count, limit))),
                  offset,
                  count);
          case Plan.DistinctOn(Plan input, var keys) ->
              new Plan.DistinctOn(optimizeInput(input, keys, required), keys);
          case Plan.Unnest(Plan input, var arrays, var elements) ->
              new Plan.Unnest(optimizeInput(input, arrays, required), arrays, elements);
          case Plan.Window(Plan input, WindowCall call, var result) ->
              required.get(result.column())
                  ? new Plan.Window(
                      optimizeInput(input, call.listExpressions(), required), call, result)
                  : optimizeOperator(input, required, limit);
          case Plan.Union(var branches, var outputs) -> {
            List<Plan> optimizedBranches = new ArrayList<>();
            for (Plan branch : branches) {
              List<ColumnReference> columns = retainRequired(branch.outputs(), outputs, required);
              optimizedBranches.add(
                  Plan.Project.selectColumns(
                      optimizeOperator(branch, collectColumnIds(columns), limit), columns));
            }
            yield new Plan.Union(optimizedBranches, retainRequired(outputs, outputs, required));
          }
          case Plan.Join join -> optimizeOperator(resolveJoins(join, required), required, limit);
          case Plan.HashJoin join -> optimizeHashJoin(join, required, limit);
          case Plan.RemoteScan _,
              Plan.Source _,
              Plan.Rows _,
              Plan.Values _,
              Plan.PartialAggregate _,
              Plan.FinalAggregate _,
              Plan.Speculation _ ->
              plan;
        };
    return ScanFolding.limitScan(optimized, limit);
  }

  private Plan optimizeInput(Plan input, List<? extends Expression> expressions, BitSet required) {
    return optimizeOperator(input, collectColumnIds(expressions, required), NO_LIMIT);
  }

  /**
   * Merges a projection of joins or a union into their aggregate, which can then be split around
   * them.
   */
  private static Plan.Aggregate inlineProject(Plan.Aggregate aggregate) {
    Plan input = aggregate.input();
    ScanOutput.Groups groups = aggregate.groups();
    while (input instanceof Plan.Project(Plan below, var expressions, var outputs)
        && expressions.stream().noneMatch(BrokerExpressions::isVolatile)) {
      Substitution substitution = new Substitution(outputs, expressions);
      if (!(below instanceof Plan.Join
              || below instanceof Plan.Union
              || below instanceof Plan.Project)
          || PlanExpressions.listInputs(groups).stream().anyMatch(BrokerExpressions::requiresBroker)
          || !substitution.canRewrite(PlanExpressions.listInputs(groups))) {
        break;
      }
      groups = PlanExpressions.mapInputs(groups, substitution::rewriteExpression);
      input = below;
    }
    return input instanceof Plan.Join || input instanceof Plan.Union
        ? new Plan.Aggregate(input, groups, aggregate.outputs())
        : aggregate;
  }

  private Plan optimizeAggregate(Plan.Aggregate aggregate, BitSet required) {
    ScanOutput.Groups groups = aggregate.groups();
    List<ColumnReference> outputs = aggregate.outputs();
    if (outputs.isEmpty()) {
      return Plan.Values.SINGLE_ROW;
    }
    BitSet inputColumns = collectColumnIds(PlanExpressions.listInputs(groups));
    Plan input =
        aggregate.input() instanceof Plan.Join join
            ? resolveJoins(join, inputColumns)
            : aggregate.input();
    Supplier<Plan> unsplit =
        () ->
            ScanFolding.createAggregate(
                optimizeOperator(input, inputColumns, NO_LIMIT), groups, outputs, context);
    AggregatePushdown.Split split =
        AggregatePushdown.splitAggregate(
            new Plan.Aggregate(input, groups, outputs), context, estimates);
    if (split == null || (split.canFail() && !allowsSpeculation)) {
      return unsplit.get();
    }
    Plan optimized = optimizeOperator(split.plan(), required, NO_LIMIT);
    if (!split.canFail()) {
      return optimized;
    }
    allowsSpeculation = false;
    Plan fallback = Plan.Project.selectColumns(unsplit.get(), optimized.outputs());
    allowsSpeculation = true;
    return new Plan.Speculation(optimized, fallback);
  }

  private Plan resolveJoins(Plan.Join join, BitSet required) {
    return new JoinPlanner(context, (plan, columns) -> optimizeOperator(plan, columns, NO_LIMIT))
        .resolveJoins(join, required);
  }

  private Plan optimizeHashJoin(Plan.HashJoin join, BitSet required, long limit) {
    if (ScanJoin.isApplicable(join)) {
      return optimizeOperator(
          ScanJoin.rewriteJoin(join, required, context.getFactory()), required, limit);
    }
    Plan probe =
        optimizeInput(
            join.left(), PlanExpressions.concatenate(join.leftKeys(), join.conditions()), required);
    Plan joined = join.withLeft(probe);
    return Plan.Project.selectColumns(
        joined, retainRequired(joined.outputs(), joined.outputs(), required));
  }
}
