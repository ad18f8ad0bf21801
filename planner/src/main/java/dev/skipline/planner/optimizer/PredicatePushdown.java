package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanExpressions;
import dev.skipline.planner.plan.WindowCall;
import dev.skipline.planner.sql.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Moves predicates as close to the scans as their meaning allows. */
final class PredicatePushdown {
  private static final Set<String> COMPARISONS = Set.of("=", "<", "<=", ">", ">=", "in");

  private PredicatePushdown() {}

  /** Returns a plan for the rows of {@code plan} that satisfy {@code conjuncts}. */
  static Plan pushPredicates(Plan plan, List<Expression> conjuncts) {
    if (plan instanceof Plan.Selection selection) {
      return pushPredicates(
          selection.input(), PlanExpressions.concatenate(selection.conjuncts(), conjuncts));
    }
    List<Expression> remaining = new ArrayList<>(conjuncts);
    Plan result = pushIntoOperator(plan, remaining);
    return remaining.isEmpty() ? result : new Plan.Selection(result, remaining);
  }

  /** Removes from {@code conjuncts} those that the returned plan applies. */
  private static Plan pushIntoOperator(Plan plan, List<Expression> conjuncts) {
    return switch (plan) {
      case Plan.Project(Plan input, var expressions, var outputs) ->
          new Plan.Project(
              pushPredicates(input, extractRewritten(conjuncts, outputs, expressions)),
              expressions,
              outputs);
      case Plan.Aggregate aggregate -> {
        // Without keys there is a result row even if no input row passes.
        List<Expression> keys = aggregate.groups().keys();
        List<Expression> pushed =
            keys.isEmpty()
                ? List.of()
                : extractRewritten(conjuncts, aggregate.getKeyOutputs(), keys);
        yield new Plan.Aggregate(
            pushPredicates(aggregate.input(), pushed), aggregate.groups(), aggregate.outputs());
      }
      case Plan.Sort(Plan input, var order, long limit) ->
          new Plan.Sort(pushCovered(input, conjuncts), order, limit);
      case Plan.Unnest(Plan input, var arrays, var elements) ->
          new Plan.Unnest(pushCovered(input, conjuncts), arrays, elements);
      case Plan.Limit(Plan input, long offset, long count) ->
          new Plan.Limit(pushPredicates(input, List.of()), offset, count);
      case Plan.DistinctOn(Plan input, var keys) ->
          new Plan.DistinctOn(pushPredicates(input, extractCovered(conjuncts, keys)), keys);
      case Plan.Window(Plan input, WindowCall call, var result) -> {
        List<Expression> columns =
            call.partitionKeys().stream().filter(ColumnReference.class::isInstance).toList();
        yield new Plan.Window(
            pushPredicates(input, extractCovered(conjuncts, columns)), call, result);
      }
      case Plan.Union(var branches, var outputs) -> {
        List<Expression> pushed = extractCovered(conjuncts, outputs);
        List<Plan> filtered = new ArrayList<>();
        for (Plan branch : branches) {
          Substitution substitution = new Substitution(outputs, branch.outputs());
          filtered.add(
              pushPredicates(
                  branch, PlanExpressions.mapExpressions(pushed, substitution::rewriteExpression)));
        }
        yield new Plan.Union(filtered, outputs);
      }
      case Plan.Join join -> pushIntoJoin(join, conjuncts);
      case Plan.HashJoin join ->
          join.kind().preservesRight()
              ? join
              : join.withInput(pushCovered(join.input(), conjuncts));
      case Plan.Scan _, Plan.RemoteScan _, Plan.Source _, Plan.Values _, Plan.Selection _ -> plan;
    };
  }

  private static Plan pushIntoJoin(Plan.Join join, List<Expression> conjuncts) {
    List<ColumnReference> leftColumns = join.left().outputs();
    List<ColumnReference> rightColumns = join.right().outputs();
    boolean preservesLeft = join.kind().preservesLeft() && !rejectsNulls(conjuncts, rightColumns);
    boolean preservesRight = join.kind().preservesRight() && !rejectsNulls(conjuncts, leftColumns);
    List<Expression> conditions = new ArrayList<>(join.conditions());
    List<Expression> left = new ArrayList<>();
    List<Expression> right = new ArrayList<>();
    if (!preservesLeft) {
      left.addAll(extractCovered(conditions, leftColumns));
      right.addAll(extractCovered(conjuncts, rightColumns));
    }
    if (!preservesRight) {
      right.addAll(0, extractCovered(conditions, rightColumns));
      left.addAll(extractCovered(conjuncts, leftColumns));
    }
    JoinKind kind =
        preservesLeft
            ? (preservesRight ? JoinKind.FULL : JoinKind.LEFT)
            : (preservesRight ? JoinKind.RIGHT : JoinKind.INNER);
    if (kind == JoinKind.INNER) {
      conditions.addAll(extractCovered(conjuncts, join.outputs()));
    }
    List<Expression> impliedOnLeft =
        preservesLeft ? List.of() : transferComparisons(right, conditions, leftColumns);
    if (!preservesRight) {
      right.addAll(transferComparisons(left, conditions, rightColumns));
    }
    left.addAll(impliedOnLeft);
    return new Plan.Join(
        kind, pushPredicates(join.left(), left), pushPredicates(join.right(), right), conditions);
  }

  /** Given {@code a < 5} and the condition {@code a = b}, returns {@code b < 5} for a target b. */
  private static List<Expression> transferComparisons(
      List<Expression> conjuncts, List<Expression> conditions, List<ColumnReference> targets) {
    Map<Expression, Expression> equalColumns = new HashMap<>();
    for (Expression condition : conditions) {
      if (condition instanceof Call call && call.function().equals("=")) {
        for (List<Expression> pair : List.of(call.arguments(), call.arguments().reversed())) {
          if (pair.getFirst() instanceof ColumnReference source
              && pair.getLast() instanceof ColumnReference target
              && source.type().equals(target.type())
              && targets.contains(target)) {
            equalColumns.put(source, target);
          }
        }
      }
    }
    // Only comparisons are transferred, because they cannot fail on rows that have no match.
    return conjuncts.stream()
        .filter(conjunct ->
            conjunct instanceof Call call
                && COMPARISONS.contains(call.function())
                && call.arguments().stream()
                    .allMatch(operand ->
                        operand instanceof Constant || equalColumns.containsKey(operand)))
        .map(conjunct -> Expressions.rewrite(conjunct, equalColumns::get))
        .toList();
  }

  /** Whether a conjunct removes every row in which all of {@code columns} are NULL. */
  private static boolean rejectsNulls(List<Expression> conjuncts, List<ColumnReference> columns) {
    return extractCovered(new ArrayList<>(conjuncts), columns).stream()
        .map(Substitution::substituteNulls)
        .anyMatch(result -> result instanceof Constant && !result.equals(Expression.TRUE));
  }

  private static Plan pushCovered(Plan input, List<Expression> conjuncts) {
    return pushPredicates(input, extractCovered(conjuncts, input.outputs()));
  }

  /** Removes and returns the conjuncts that are not volatile and read only {@code columns}. */
  static List<Expression> extractCovered(
      List<Expression> conjuncts, List<? extends Expression> columns) {
    if (conjuncts.isEmpty()) {
      return List.of();
    }
    BitSet columnIds = PlanExpressions.collectColumnIds(columns);
    return extractMatching(conjuncts, conjunct -> PlanExpressions.readsOnly(conjunct, columnIds));
  }

  /** Removes the conjuncts that can be stated in terms of {@code definitions}, and does so. */
  private static List<Expression> extractRewritten(
      List<Expression> conjuncts, List<ColumnReference> columns, List<Expression> definitions) {
    if (conjuncts.isEmpty()) {
      return List.of();
    }
    Substitution substitution = new Substitution(columns, definitions);
    List<Expression> rewritten = new ArrayList<>();
    for (Expression conjunct :
        extractMatching(conjuncts, candidate -> substitution.canRewrite(List.of(candidate)))) {
      rewritten.addAll(Expressions.splitConjuncts(substitution.rewriteExpression(conjunct)));
    }
    return rewritten;
  }

  private static List<Expression> extractMatching(
      List<Expression> conjuncts, Predicate<Expression> matcher) {
    List<Expression> extracted = new ArrayList<>();
    conjuncts.removeIf(conjunct ->
        !PlanContext.isVolatile(conjunct) && matcher.test(conjunct) && extracted.add(conjunct));
    return extracted;
  }
}
