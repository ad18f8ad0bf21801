package dev.skipline.planner.optimizer;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.sql.SqlLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Replaces columns by the expressions that define them. */
final class Substitution {
  /**
   * Bounds the growth of an expression, which nested subqueries could otherwise double per level.
   */
  private static final int MAX_ADDED_NODES = 20_000;

  private final Map<Integer, Expression> definitions;

  Substitution(List<ColumnReference> columns, List<? extends Expression> expressions) {
    definitions = HashMap.newHashMap(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      definitions.put(columns.get(index).column(), expressions.get(index));
    }
  }

  /** Returns {@code expression} for a row of NULLs; a constant unless it cannot be folded. */
  static Expression substituteNulls(Expression expression) {
    return substitute(expression, column -> new Constant(null, column.type()));
  }

  /** Whether every column of {@code expressions} has a definition that may be evaluated again. */
  boolean canRewrite(List<? extends Expression> expressions) {
    return countAddedNodes(expressions, 0) <= MAX_ADDED_NODES;
  }

  Expression rewriteExpression(Expression expression) {
    return substitute(expression, column -> requireNonNull(definitions.get(column.column())));
  }

  private long countAddedNodes(List<? extends Expression> expressions, int depth) {
    long count = 0;
    for (Expression expression : expressions) {
      if (expression instanceof Call call) {
        count += countAddedNodes(call.arguments(), depth + 1);
      } else if (expression instanceof ColumnReference column) {
        Expression definition = definitions.get(column.column());
        count +=
            definition == null || BrokerExpressions.requiresBroker(definition)
                ? Integer.MAX_VALUE
                : countNodes(definition, depth) - 1;
      }
      if (count > MAX_ADDED_NODES) {
        break;
      }
    }
    return count;
  }

  /** Counts the nodes of {@code expression}; one beyond the nesting limit counts as too many. */
  private static long countNodes(Expression expression, int depth) {
    if (!(expression instanceof Call call)) {
      return 1;
    }
    long count = depth > SqlLimits.MAX_DEPTH ? Integer.MAX_VALUE : 1;
    for (Expression argument : call.arguments()) {
      count += countNodes(argument, depth + 1);
    }
    return count;
  }

  /** Replaces columns, and folds the calls whose arguments thereby become constant. */
  private static Expression substitute(
      Expression expression, Function<ColumnReference, Expression> replacer) {
    if (!(expression instanceof Call call)) {
      return expression instanceof ColumnReference column
          ? Expressions.chargeReference(replacer.apply(column))
          : expression;
    }
    List<Expression> arguments =
        PlanExpressions.mapExpressions(
            call.arguments(), argument -> substitute(argument, replacer));
    Call substituted = new Call(call.function(), arguments, call.type());
    return BrokerExpressions.isBrokerCall(call) ? substituted : Expressions.foldCall(substituted);
  }
}
