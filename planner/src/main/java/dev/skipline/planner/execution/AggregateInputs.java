package dev.skipline.planner.execution;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanExpressions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An aggregation in the form that the engine can run on the broker.
 *
 * @param evaluator computes the columns that {@code groups} refers to by index: the input columns,
 *     and the expressions that call broker functions
 */
record AggregateInputs(ScanOutput.Groups groups, BatchEvaluator evaluator) {
  static AggregateInputs of(
      ScanOutput.Groups groups, List<ColumnReference> inputs, PlanContext context) {
    Map<Expression, Integer> indexes = new LinkedHashMap<>();
    ScanOutput.Groups indexed =
        PlanExpressions.mapInputs(
            groups,
            expression ->
                Expressions.rewrite(
                    expression,
                    node ->
                        node instanceof ColumnReference || PlanContext.requiresBroker(node)
                            ? new ColumnReference(
                                indexes.computeIfAbsent(node, _ -> indexes.size()), node.type())
                            : null));
    return new AggregateInputs(
        indexed, new BatchEvaluator(List.copyOf(indexes.keySet()), inputs, context));
  }
}
