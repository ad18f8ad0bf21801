package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.planner.plan.PlanContext;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The volatile partition and order keys of one SELECT. Each is computed once per row, for all
 * windows, frame bounds and outputs that repeat it.
 */
final class VolatileWindowKeys {
  private final PlanContext plans;
  private final Map<Expression, ColumnReference> columns = new LinkedHashMap<>();

  /** {@code adapter} restates a key of {@code windows} in terms of the windows' input. */
  VolatileWindowKeys(
      Collection<WindowCall> windows, UnaryOperator<Expression> adapter, PlanContext plans) {
    this.plans = plans;
    for (WindowCall window : windows) {
      for (Expression key :
          PlanExpressions.mapExpressions(
              PlanExpressions.concatenate(window.partitionKeys(), window.orderKeys()), adapter)) {
        if (BrokerExpressions.isVolatile(key)) {
          columns.computeIfAbsent(
              plans.findEquivalent(key, columns.keySet()), _ -> plans.allocateColumn(key.type()));
        }
      }
    }
  }

  Plan appendColumns(Plan input) {
    return columns.isEmpty()
        ? input
        : Plan.Project.appendColumns(
            input, List.copyOf(columns.keySet()), List.copyOf(columns.values()));
  }

  Expression replaceKeys(Expression expression) {
    return columns.isEmpty()
        ? expression
        : Expressions.rewrite(
            expression, node -> columns.get(plans.findEquivalent(node, columns.keySet())));
  }
}
