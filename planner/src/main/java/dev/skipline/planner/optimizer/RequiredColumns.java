package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;
import static dev.skipline.engine.plan.PlanExpressions.concatenate;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import java.util.BitSet;
import java.util.List;

/** Finds the columns that an operator of a bound plan needs from its inputs. */
final class RequiredColumns {
  private RequiredColumns() {}

  /**
   * Returns the IDs of the input columns from which {@code plan} computes those in {@code
   * required}.
   */
  static BitSet collectInputColumns(Plan plan, BitSet required) {
    return switch (plan) {
      case Plan.Project project ->
          collectColumnIds(
              ScanFolding.retainRequired(
                  project.expressions(),
                  project.outputs(),
                  collectComputedColumns(project, required)));
      case Plan.Aggregate aggregate ->
          collectColumnIds(
              PlanExpressions.listInputs(retainAggregates(aggregate, required).groups()));
      case Plan.Union(var branches, var outputs) ->
          collectColumnIds(
              branches.stream()
                  .flatMap(branch ->
                      ScanFolding.retainRequired(branch.outputs(), outputs, required).stream())
                  .toList());
      case Plan.Selection selection -> collectColumnIds(selection.conjuncts(), required);
      case Plan.Join join -> collectColumnIds(join.conditions(), required);
      case Plan.DistinctOn distinct -> collectColumnIds(distinct.keys(), required);
      case Plan.Unnest unnest -> collectColumnIds(unnest.arrays(), required);
      case Plan.Window window when required.get(window.result().column()) ->
          collectColumnIds(window.call().listExpressions(), required);
      case Plan.Sort sort -> {
        BitSet columnIds = (BitSet) required.clone();
        sort.order().forEach(key -> columnIds.set(key.column()));
        yield columnIds;
      }
      default -> required;
    };
  }

  /** A volatile call may have a side effect, so it runs even if nothing reads its result. */
  static BitSet collectComputedColumns(Plan.Project project, BitSet required) {
    BitSet computed = (BitSet) required.clone();
    for (int index = 0; index < project.outputs().size(); index++) {
      if (BrokerExpressions.isVolatile(project.expressions().get(index))) {
        computed.set(project.outputs().get(index).column());
      }
    }
    return computed;
  }

  /** Returns {@code aggregate} with all its keys and only the required results. */
  static Plan.Aggregate retainAggregates(Plan.Aggregate aggregate, BitSet required) {
    List<Expression> keys = aggregate.groups().keys();
    List<ColumnReference> results =
        aggregate.outputs().subList(keys.size(), aggregate.outputs().size());
    return new Plan.Aggregate(
        aggregate.input(),
        new ScanOutput.Groups(
            keys, ScanFolding.retainRequired(aggregate.groups().aggregates(), results, required)),
        concatenate(
            aggregate.getKeyOutputs(), ScanFolding.retainRequired(results, results, required)));
  }
}
