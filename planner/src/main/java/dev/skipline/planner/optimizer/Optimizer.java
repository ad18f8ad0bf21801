package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.ScanOutput.NO_LIMIT;
import static dev.skipline.planner.optimizer.ScanFolding.retainRequired;
import static dev.skipline.planner.plan.PlanExpressions.collectColumnIds;

import com.google.common.math.LongMath;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.execution.PlanExecutor;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanExpressions;
import dev.skipline.planner.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Turns a bound plan into an executable one: pushes predicates and limits down, drops unused
 * columns and moves as much work as possible to the storage nodes. It reads the smaller input of
 * each join, because the plan of the larger input depends on those rows.
 */
public final class Optimizer {
  private final PlanContext context;
  private final PlanExecutor executor;

  public Optimizer(PlanContext context, PlanExecutor executor) {
    this.context = context;
    this.executor = executor;
  }

  /** Returns an executable plan with the outputs and rows of {@code plan}. */
  public Plan optimizePlan(Plan plan) {
    Plan filtered = PredicatePushdown.pushPredicates(plan, List.of());
    return Plan.Project.selectColumns(
        optimizeOperator(filtered, collectColumnIds(plan.outputs()), NO_LIMIT), plan.outputs());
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
          case Plan.Project(Plan input, var expressions, var outputs) -> {
            List<Expression> retained = retainRequired(expressions, outputs, required);
            yield ScanFolding.createProject(
                optimizeOperator(input, collectColumnIds(retained), limit),
                retained,
                retainRequired(outputs, outputs, required));
          }
          case Plan.Aggregate aggregate -> optimizeAggregate(aggregate, required);
          case Plan.Sort sort -> {
            BitSet inputColumns = (BitSet) required.clone();
            sort.order().forEach(key -> inputColumns.set(key.column()));
            yield ScanFolding.createSort(
                optimizeOperator(sort.input(), inputColumns, NO_LIMIT), sort.order(), limit);
          }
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
          case Plan.RemoteScan _, Plan.Source _, Plan.Values _ -> plan;
        };
    return ScanFolding.limitScan(optimized, limit);
  }

  private Plan optimizeInput(Plan input, List<? extends Expression> expressions, BitSet required) {
    return optimizeOperator(input, collectColumnIds(expressions, required), NO_LIMIT);
  }

  private Plan optimizeAggregate(Plan.Aggregate aggregate, BitSet required) {
    List<Expression> keys = aggregate.groups().keys();
    List<ColumnReference> results =
        aggregate.outputs().subList(keys.size(), aggregate.outputs().size());
    var groups =
        new ScanOutput.Groups(
            keys, retainRequired(aggregate.groups().aggregates(), results, required));
    List<ColumnReference> outputs =
        PlanExpressions.concatenate(
            aggregate.getKeyOutputs(), retainRequired(results, results, required));
    if (outputs.isEmpty()) {
      return Plan.Values.SINGLE_ROW;
    }
    BitSet inputColumns = collectColumnIds(PlanExpressions.listInputs(groups));
    Plan input = aggregate.input();
    if (input instanceof Plan.Join join) {
      input = resolveJoins(join, inputColumns);
    }
    Plan split =
        AggregatePushdown.splitAggregate(new Plan.Aggregate(input, groups, outputs), context);
    return split != null
        ? optimizeOperator(split, required, NO_LIMIT)
        : ScanFolding.createAggregate(
            optimizeOperator(input, inputColumns, NO_LIMIT), groups, outputs);
  }

  private Plan resolveJoins(Plan.Join join, BitSet required) {
    return new JoinPlanner(
            context, executor, (plan, columns) -> optimizeOperator(plan, columns, NO_LIMIT))
        .resolveJoins(join, required);
  }

  private Plan optimizeHashJoin(Plan.HashJoin join, BitSet required, long limit) {
    if (BroadcastJoin.isApplicable(join)) {
      return optimizeOperator(
          BroadcastJoin.rewriteJoin(join, context.getFactory()), required, limit);
    }
    return join.withInput(
        optimizeInput(
            join.input(), PlanExpressions.concatenate(join.keys(), join.conditions()), required));
  }
}
