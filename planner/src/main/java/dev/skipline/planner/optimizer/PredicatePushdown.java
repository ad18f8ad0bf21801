package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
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
import java.util.List;
import java.util.function.Predicate;

/** Moves predicates as close to the scans as their meaning allows. */
final class PredicatePushdown {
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
    return new Plan.Join(
        kind, pushPredicates(join.left(), left), pushPredicates(join.right(), right), conditions);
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
