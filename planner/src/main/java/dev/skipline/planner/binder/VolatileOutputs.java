package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Postpones the volatile outputs of a SELECT until after its sort and its LIMIT, so that a function
 * with a side effect runs only for the rows of the result, and in their order.
 */
final class VolatileOutputs {
  /** The targets with NULL for each postponed one, then the columns that those read. */
  private final List<Expression> sortInputs;

  private final Map<Integer, Expression> postponedByIndex = new HashMap<>();

  VolatileOutputs(List<Expression> targets, IntPredicate mayPostpone) {
    sortInputs = new ArrayList<>(targets);
    for (int index = 0; index < targets.size(); index++) {
      Expression target = targets.get(index);
      if (mayPostpone.test(index) && BrokerExpressions.isVolatile(target)) {
        postponedByIndex.put(index, target);
        sortInputs.set(index, new Expression.Constant(null, target.type()));
        sortInputs.addAll(Expressions.collectColumns(target));
      }
    }
  }

  List<Expression> getSortInputs() {
    return sortInputs;
  }

  /** Returns the first {@code outputCount} targets. {@code columns} holds the sort inputs. */
  Plan projectOutputs(
      Plan sorted, List<ColumnReference> columns, int outputCount, PlanContext plans) {
    if (postponedByIndex.isEmpty()) {
      return Plan.Project.selectColumns(sorted, columns.subList(0, outputCount));
    }
    List<Expression> outputs = new ArrayList<>(columns.subList(0, outputCount));
    postponedByIndex.forEach((index, target) ->
        outputs.set(
            index,
            Expressions.rewrite(
                target,
                node ->
                    node instanceof ColumnReference
                        ? columns.get(sortInputs.indexOf(node))
                        : null)));
    return plans.createProject(sorted, outputs);
  }

  /** Returns {@code plan} with a limit below the volatile projections at its top. */
  static Plan addLimit(Plan plan, long offset, long count) {
    return hasVolatileProjection(plan)
        ? plan.mapInputs(input -> addLimit(input, offset, count))
        : new Plan.Limit(plan, offset, count);
  }

  private static boolean hasVolatileProjection(Plan plan) {
    return plan instanceof Plan.Project project
        && (project.expressions().stream().anyMatch(BrokerExpressions::isVolatile)
            || hasVolatileProjection(project.input()));
  }
}
