package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.sql.Node;
import dev.skipline.sql.SqlLimits;
import java.util.ArrayList;
import java.util.List;

/** The joins that replace subqueries in the WHERE clause and the select list of one SELECT. */
final class SubqueryJoins {
  /** More subqueries run by themselves, which bounds the depth of the plan. */
  private static final int MAX_JOIN_COUNT = 32;

  private final List<Plan.Join> joins = new ArrayList<>();
  private final boolean allowsOutputJoins;

  /**
   * @param allowsOutputJoins whether the select list is evaluated for each of the rows that WHERE
   *     leaves
   */
  SubqueryJoins(boolean allowsOutputJoins) {
    this.allowsOutputJoins = allowsOutputJoins;
  }

  boolean acceptsJoin(ExpressionBinder.Stage stage) {
    return joins.size() < MAX_JOIN_COUNT
        && (allowsOutputJoins || stage == ExpressionBinder.Stage.INPUT);
  }

  void addJoin(JoinKind kind, Plan right, List<Expression> conditions) {
    joins.add(new Plan.Join(kind, Plan.Values.SINGLE_ROW, right, conditions));
  }

  boolean producesColumn(ColumnReference column) {
    return joins.stream().anyMatch(join -> join.outputs().contains(column));
  }

  /** Returns {@code input} with the joins added so far. */
  Plan joinInput(Plan input) {
    Plan plan = input;
    for (Plan.Join join : joins) {
      plan = join.withInputs(List.of(plan, join.right()));
    }
    return plan;
  }

  /** Returns the rows of {@code input} that satisfy {@code predicate}. */
  Plan bindWhere(Plan input, Node predicate, ExpressionBinder binder) {
    List<Node> conjuncts = new ArrayList<>();
    collectConjuncts(predicate, conjuncts, 0);
    Node rest = predicate;

    boolean hasFilterJoin =
        binder.context.executing
            && conjuncts.removeIf(conjunct -> bindFilter(conjunct, false, binder));
    if (hasFilterJoin) {
      conjuncts.add(new Node.Literal(Expression.TRUE));
      rest = conjuncts.size() == 1 ? conjuncts.getFirst() : new Node.Operation("and", conjuncts);
    }
    List<Expression> bound = Expressions.splitConjuncts(binder.bindPredicate(rest));
    List<Expression> movable = new ArrayList<>();
    List<Expression> ordered = new ArrayList<>();
    for (Expression conjunct : bound) {
      boolean isGuarded =
          (hasFilterJoin || !ordered.isEmpty()) && FunctionProperties.canFail(conjunct);
      (isGuarded || runsAfterScan(conjunct) ? ordered : movable).add(conjunct);
    }
    // Over a join, a conjunct may be the key, without which the join takes quadratic time.
    if (ordered.stream().allMatch(this::runsAfterScan)
        || input.containsJoin()
        || binder.context.getSubqueryResults().tryReordering()) {
      return new Plan.Selection(joinInput(input), bound);
    }
    // No conjunct moves below a limit.
    return selectInOrder(
        new Plan.Limit(new Plan.Selection(joinInput(input), movable), 0, ScanOutput.NO_LIMIT),
        ordered,
        binder.context);
  }

  /** Evaluates {@code conjuncts} as written, since the optimizer does not divide a coalesce. */
  static Plan selectInOrder(Plan input, List<Expression> conjuncts, BindContext context) {
    return new Plan.Selection(
        input,
        List.of(
            context.createCall(
                "coalesce", List.of(Expressions.combineConjuncts(conjuncts), Expression.FALSE))));
  }

  private boolean runsAfterScan(Expression conjunct) {
    return BrokerExpressions.requiresBroker(conjunct)
        || Expressions.collectColumns(conjunct).stream().anyMatch(this::producesColumn);
  }

  static void collectConjuncts(Node predicate, List<Node> conjuncts, int depth) {
    if (predicate instanceof Node.Operation(String name, List<Node> operands)
        && name.equals("and")
        && depth < SqlLimits.MAX_DEPTH) {
      operands.forEach(operand -> collectConjuncts(operand, conjuncts, depth + 1));
    } else {
      conjuncts.add(predicate);
    }
  }

  private boolean bindFilter(Node conjunct, boolean isNegated, ExpressionBinder binder) {
    return acceptsJoin(ExpressionBinder.Stage.INPUT)
        && switch (conjunct) {
          case Node.Operation(String name, List<Node> operands)
              when name.equals("not") && !isNegated ->
              bindFilter(operands.getFirst(), true, binder);
          case Node.Subquery subquery when subquery.kind() == Node.SubqueryKind.EXISTS -> {
            SubqueryBinder checked = new SubqueryBinder(binder, subquery);
            yield checked.isCorrelated()
                && checked.mayBecomeJoin()
                && new SubqueryJoin(binder, subquery, this).bindExistsFilter(isNegated);
          }
          case Node.Quantified node
              when node.array() instanceof Node.Subquery subquery
                  && subquery.kind() == Node.SubqueryKind.SET ->
              new SubqueryBinder(binder, subquery).mayBecomeJoin()
                  && new SubqueryJoin(binder, subquery, this).bindQuantifiedFilter(node, isNegated);
          default -> false;
        };
  }
}
