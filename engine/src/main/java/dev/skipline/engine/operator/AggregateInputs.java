package dev.skipline.engine.operator;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import java.util.ArrayList;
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
      ScanOutput.Groups groups, List<ColumnReference> inputs, OperatorContext context) {
    Map<Expression, Integer> indexes = new LinkedHashMap<>();
    ScanOutput.Groups indexed =
        PlanExpressions.mapInputs(
            new ScanOutput.Groups(
                groups.keys(),
                groups.aggregates().stream().map(AggregateInputs::guardArgument).toList()),
            expression ->
                Expressions.rewrite(
                    expression,
                    node ->
                        node instanceof ColumnReference || BrokerExpressions.requiresBroker(node)
                            ? new ColumnReference(
                                indexes.computeIfAbsent(node, _ -> indexes.size()), node.type())
                            : null));
    return new AggregateInputs(
        indexed, new BatchEvaluator(List.copyOf(indexes.keySet()), inputs, context));
  }

  /** An argument that calls a broker function is computed ahead of the FILTER that guards it. */
  private static AggregateCall guardArgument(AggregateCall call) {
    boolean isVolatile = BrokerExpressions.isVolatile(call.filter());
    if (call.filter().equals(Expression.TRUE)
        || (isVolatile && call.function() == AggregateFunction.ARRAY_AGG)) {
      return call;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    Expression filter = call.filter();
    for (int i = 0; i < Math.min(arguments.size(), call.function().getMaxValueCount()); i++) {
      Expression value = arguments.get(i);
      if (BrokerExpressions.requiresBroker(value) && !filter.equals(Expression.TRUE)) {
        arguments.set(
            i,
            new Expression.Call(
                "case",
                List.of(filter, value, new Expression.Constant(null, value.type())),
                value.type()));
        // A volatile FILTER must run once, and only array_agg tells a NULL from a filtered row.
        filter = isVolatile ? Expression.TRUE : filter;
      }
    }
    return new AggregateCall(call.function(), arguments, call.distinct(), filter, call.type());
  }
}
