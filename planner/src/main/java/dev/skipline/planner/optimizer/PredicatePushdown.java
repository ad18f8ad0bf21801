package dev.skipline.planner.optimizer;

import com.google.common.collect.Iterables;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.join.KeySet;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.WindowCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Moves predicates as close to the scans as their meaning allows. */
final class PredicatePushdown {
  private static final Set<String> COMPARISONS = Set.of("=", "<", "<=", ">", ">=", "in", "any");

  private static final int MAX_COMPARED_CONJUNCTS = 100;

  /** The functions that return NULL if any argument is NULL. */
  private static final Set<String> STRICT_OPERATORS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/", "cast");

  private PredicatePushdown() {}

  /** Returns a plan for the rows of {@code plan} that satisfy {@code conjuncts}. */
  static Plan pushPredicates(Plan plan, List<Expression> conjuncts) {
    if (plan instanceof Plan.Selection selection) {
      List<Expression> merged = new ArrayList<>(selection.conjuncts());
      for (Expression conjunct : conjuncts) {
        // A join's key filter may arrive by several paths, and each stage narrows it.
        KeySet added = KeySet.match(conjunct);
        int widerIndex =
            added == null
                ? -1
                : Iterables.indexOf(
                    merged,
                    each -> {
                      KeySet set = KeySet.match(each);
                      return set != null && (set.equals(added) || set.includesSet(added));
                    });
        if (widerIndex >= 0) {
          merged.set(widerIndex, conjunct);
          continue;
        }
        if (merged.size() > MAX_COMPARED_CONJUNCTS
            || BrokerExpressions.isVolatile(conjunct)
            || !merged.contains(conjunct)) {
          merged.add(conjunct);
        }
      }
      return pushPredicates(selection.input(), merged);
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
              pushPredicates(input, extractRewritten(conjuncts, outputs, expressions, _ -> true)),
              expressions,
              outputs);
      case Plan.Aggregate aggregate -> {
        // Without keys there is a result row even if no input row passes.
        List<Expression> keys = aggregate.groups().keys();
        List<Expression> pushed =
            keys.isEmpty()
                ? List.of()
                : extractRewritten(
                    conjuncts,
                    aggregate.getKeyOutputs(),
                    keys,
                    PredicatePushdown::selectsWholeGroups);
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
          new Plan.DistinctOn(pushPredicates(input, extractOnGroups(conjuncts, keys)), keys);
      case Plan.Window(Plan input, WindowCall call, var result) -> {
        List<Expression> columns =
            call.partitionKeys().stream().filter(ColumnReference.class::isInstance).toList();
        yield new Plan.Window(
            pushPredicates(input, extractOnGroups(conjuncts, columns)), call, result);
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
      case Plan.Join join
          when join.kind().returnsLeftColumns() != join.kind().returnsRightColumns() ->
          pushIntoFilterJoin(join, conjuncts);
      case Plan.Join join -> {
        List<Expression> factored = Disjunctions.factorConjuncts(conjuncts);
        conjuncts.clear();
        conjuncts.addAll(factored);
        conjuncts.addAll(Disjunctions.listImpliedPredicates(factored, join.left().outputs()));
        conjuncts.addAll(Disjunctions.listImpliedPredicates(factored, join.right().outputs()));
        List<Expression> implied =
            List.copyOf(conjuncts.subList(factored.size(), conjuncts.size()));
        Plan result = pushIntoJoin(join, conjuncts);
        // An implied predicate is of no use above the join.
        conjuncts.removeIf(conjunct -> implied.contains(conjunct) && !factored.contains(conjunct));
        yield result;
      }
      case Plan.HashJoin join ->
          join.kind().preservesRight() ? join : join.withLeft(pushCovered(join.left(), conjuncts));
      case Plan.Scan _,
          Plan.RemoteScan _,
          Plan.Source _,
          Plan.Rows _,
          Plan.Values _,
          Plan.PartialAggregate _,
          Plan.FinalAggregate _,
          Plan.Selection _,
          Plan.Speculation _ ->
          plan;
    };
  }

  /** Pushes into a semi or anti join. */
  private static Plan pushIntoFilterJoin(Plan.Join join, List<Expression> conjuncts) {
    boolean keepsLeft = join.kind().returnsLeftColumns();
    Plan kept = keepsLeft ? join.left() : join.right();
    Plan tested = keepsLeft ? join.right() : join.left();
    List<Expression> conditions = Disjunctions.factorConjuncts(join.conditions());
    List<Expression> onKept = new ArrayList<>(extractCovered(conjuncts, kept.outputs()));
    List<Expression> onTested = new ArrayList<>(extractCovered(conditions, tested.outputs()));
    onTested.addAll(transferComparisons(onKept, conditions, tested.outputs()));
    if (join.kind() == JoinKind.SEMI || join.kind() == JoinKind.RIGHT_SEMI) {
      onKept.addAll(extractCovered(conditions, kept.outputs()));
    }
    List<Plan> inputs = List.of(pushPredicates(kept, onKept), pushPredicates(tested, onTested));
    return NullSafeKeys.addKeys(
        new Plan.Join(
            join.kind(), inputs.get(keepsLeft ? 0 : 1), inputs.get(keepsLeft ? 1 : 0), conditions));
  }

  private static Plan pushIntoJoin(Plan.Join join, List<Expression> conjuncts) {
    List<ColumnReference> leftColumns = join.left().outputs();
    List<ColumnReference> rightColumns = join.right().outputs();
    boolean preservesLeft = join.kind().preservesLeft() && !rejectsNulls(conjuncts, rightColumns);
    boolean preservesRight = join.kind().preservesRight() && !rejectsNulls(conjuncts, leftColumns);
    List<Expression> conditions = Disjunctions.factorConjuncts(join.conditions());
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
    return NullSafeKeys.addKeys(
        new Plan.Join(
            kind,
            pushPredicates(join.left(), left),
            pushPredicates(join.right(), right),
            conditions));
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
    return conjuncts.stream().anyMatch(conjunct -> propagatesNull(conjunct, columns))
        || extractCovered(new ArrayList<>(conjuncts), columns).stream()
            .map(Substitution::substituteNulls)
            .anyMatch(result -> result instanceof Constant && !result.equals(Expression.TRUE));
  }

  private static boolean propagatesNull(Expression expression, List<ColumnReference> columns) {
    return expression instanceof Call call
        ? STRICT_OPERATORS.contains(call.function())
            && call.arguments().stream().anyMatch(argument -> propagatesNull(argument, columns))
        : expression instanceof ColumnReference && columns.contains(expression);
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

  /** Removes and returns the conjuncts that keep or discard all rows with equal {@code keys}. */
  private static List<Expression> extractOnGroups(
      List<Expression> conjuncts, List<? extends Expression> keys) {
    BitSet keyIds = PlanExpressions.collectColumnIds(keys);
    return extractMatching(
        conjuncts,
        conjunct -> PlanExpressions.readsOnly(conjunct, keyIds) && selectsWholeGroups(conjunct));
  }

  private static boolean selectsWholeGroups(Expression conjunct) {
    return !FunctionProperties.distinguishesEqualValues(conjunct);
  }

  /** Removes the conjuncts that can be stated in terms of {@code definitions}, and does so. */
  private static List<Expression> extractRewritten(
      List<Expression> conjuncts,
      List<ColumnReference> columns,
      List<Expression> definitions,
      Predicate<Expression> isMovable) {
    if (conjuncts.isEmpty()) {
      return List.of();
    }
    Substitution substitution = new Substitution(columns, definitions);
    List<Expression> rewritten = new ArrayList<>();
    for (Expression conjunct :
        extractMatching(
            conjuncts, isMovable.and(candidate -> substitution.canRewrite(List.of(candidate))))) {
      rewritten.addAll(Expressions.splitConjuncts(substitution.rewriteExpression(conjunct)));
    }
    return rewritten;
  }

  private static List<Expression> extractMatching(
      List<Expression> conjuncts, Predicate<Expression> matcher) {
    List<Expression> extracted = new ArrayList<>();
    conjuncts.removeIf(conjunct ->
        !BrokerExpressions.isVolatile(conjunct)
            && matcher.test(conjunct)
            && extracted.add(conjunct));
    return extracted;
  }
}
