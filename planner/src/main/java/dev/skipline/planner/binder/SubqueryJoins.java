package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.TypeKind;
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

    Node first = conjuncts.getFirst();
    boolean hasFilterJoin =
        binder.context.executing
            && conjuncts.removeIf(
                conjunct -> bindFilter(conjunct, false, !conjunct.equals(first), binder));
    if (hasFilterJoin) {
      conjuncts.add(new Node.Literal(Expression.TRUE));
      rest = conjuncts.size() == 1 ? conjuncts.getFirst() : new Node.Operation("and", conjuncts);
    }
    List<Expression> bound = Expressions.splitConjuncts(binder.bindPredicate(rest));
    List<Expression> movable = new ArrayList<>();
    List<Expression> ordered = new ArrayList<>();
    boolean hasJoin = input.containsJoin();
    boolean hasGuardedConjunct = false;
    for (Expression conjunct : bound) {
      boolean hasPredecessor = hasFilterJoin || !movable.isEmpty() || !ordered.isEmpty();
      // Over a join, any other conjunct may prune, or be the key that prevents quadratic time.
      boolean isGuarded =
          hasPredecessor
              && needsGuard(conjunct)
              && maySeparateConjuncts(input)
              && readsOneJoinInput(conjunct, input);
      if (!hasJoin && runsAfterScan(conjunct)) {
        ordered.add(conjunct);
      } else if (isGuarded
          || (!hasJoin
              && (hasFilterJoin || !ordered.isEmpty())
              && FunctionProperties.canFail(conjunct))) {
        ordered.add(conjunct);
        hasGuardedConjunct = true;
      } else {
        movable.add(conjunct);
      }
    }
    if (!hasGuardedConjunct || binder.context.getSubqueryResults().tryReordering()) {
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

  /**
   * Whether {@code expression} divides by a column or parses text, which fails for ordinary values.
   */
  static boolean needsGuard(Expression expression) {
    return expression instanceof Expression.Call(String function, List<Expression> arguments, _)
        && (switch (function) {
              case "/", "%", "mod", "div" -> !(arguments.getLast() instanceof Expression.Constant);
              case "cast" ->
                  arguments.getFirst().type().kind() == TypeKind.TEXT
                      && expression.type().kind() != TypeKind.TEXT;
              default -> false;
            }
            || arguments.stream().anyMatch(SubqueryJoins::needsGuard));
  }

  /** Whether a conjunct can move into {@code plan} and leave an earlier one behind. */
  private static boolean maySeparateConjuncts(Plan plan) {
    return switch (plan) {
      case Plan.Join _, Plan.Window _, Plan.Aggregate _, Plan.DistinctOn _, Plan.Unnest _ -> true;
      default -> plan.getInputs().stream().anyMatch(SubqueryJoins::maySeparateConjuncts);
    };
  }

  private static boolean readsOneJoinInput(Expression conjunct, Plan plan) {
    return plan instanceof Plan.Join
        ? plan.getInputs().stream().anyMatch(input -> readsOneJoinInput(conjunct, input))
        : plan.outputs().containsAll(Expressions.collectColumns(conjunct));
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

  private boolean bindFilter(
      Node conjunct, boolean isNegated, boolean hasPredecessor, ExpressionBinder binder) {
    return acceptsJoin(ExpressionBinder.Stage.INPUT)
        && switch (conjunct) {
          case Node.Operation(String name, List<Node> operands)
              when name.equals("not") && !isNegated ->
              bindFilter(operands.getFirst(), true, hasPredecessor, binder);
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
                  && new SubqueryJoin(binder, subquery, this)
                      .bindQuantifiedFilter(node, isNegated, hasPredecessor);
          default -> false;
        };
  }
}
