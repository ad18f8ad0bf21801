package dev.skipline.planner.binder;

import static dev.skipline.engine.plan.PlanExpressions.concatenate;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.optimizer.Disjunctions;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the predicates that read outer columns out of a subquery's plan, so that they can become
 * the conditions of a join. The outer columns are placeholders in that plan.
 */
final class Decorrelation {
  /** These fail only by overflow or by their constant operands, whichever rows they are given. */
  private static final Set<String> TOLERATED_FUNCTIONS =
      Set.of("+", "-", "*", "like", "ilike", "substring");

  private final PlanContext plans;
  private final Set<Expression> placeholders;

  /** The predicates that were removed from the plans returned so far. */
  private final List<Expression> conditions = new ArrayList<>();

  Decorrelation(PlanContext plans, Set<Expression> placeholders) {
    this.plans = plans;
    this.placeholders = placeholders;
  }

  List<Expression> getConditions() {
    return conditions;
  }

  /** Whether {@code plan} can fail on rows that no outer row would have asked for. */
  static boolean canFail(Plan plan) {
    return PlanExpressions.listExpressions(plan).stream().anyMatch(Decorrelation::canFail)
        || plan.getInputs().stream().anyMatch(Decorrelation::canFail);
  }

  /**
   * Whether {@code plan} calls a broker function, such as another subquery, for each of its rows.
   */
  static boolean callsBrokerPerRow(Plan plan) {
    return PlanExpressions.listExpressions(plan).stream().anyMatch(Decorrelation::callsBrokerPerRow)
        || plan.getInputs().stream().anyMatch(Decorrelation::callsBrokerPerRow);
  }

  private static boolean callsBrokerPerRow(Expression expression) {
    return expression instanceof Call call
        && !call.arguments().isEmpty()
        && (BrokerExpressions.isBrokerCall(call)
            || call.arguments().stream().anyMatch(Decorrelation::callsBrokerPerRow));
  }

  static boolean canFail(Expression expression) {
    return expression instanceof Call call
        && ((!TOLERATED_FUNCTIONS.contains(call.function())
                && FunctionProperties.of(call).canFail().test(call))
            || call.arguments().stream().anyMatch(Decorrelation::canFail));
  }

  boolean readsOuterColumn(Expression expression) {
    return expression instanceof Call call
        ? call.arguments().stream().anyMatch(this::readsOuterColumn)
        : expression instanceof Parameter && placeholders.contains(expression);
  }

  private boolean isCorrelated(Plan plan) {
    return hasOuterColumn(plan) || plan.getInputs().stream().anyMatch(this::isCorrelated);
  }

  private boolean hasOuterColumn(Plan operator) {
    return PlanExpressions.listExpressions(operator).stream().anyMatch(this::readsOuterColumn);
  }

  /**
   * Returns a plan without outer columns, of which the rows that satisfy the conditions are those
   * of {@code plan}, or null if there is none.
   */
  @Nullable Plan pullUpConditions(Plan plan) {
    if (!isCorrelated(plan)) {
      return plan;
    }
    if (plan instanceof Plan.Selection(Plan input, var conjuncts)) {
      Plan rows = pullUpConditions(input);
      return rows == null ? null : new Plan.Selection(rows, extractConditions(conjuncts));
    }
    if (plan instanceof Plan.Join join && join.kind() == JoinKind.INNER) {
      Plan left = pullUpConditions(join.left());
      Plan right = pullUpConditions(join.right());
      return left == null || right == null
          ? null
          : new Plan.Join(JoinKind.INNER, left, right, extractConditions(join.conditions()));
    }
    boolean commutes =
        switch (plan) {
          case Plan.Project _ -> true;
          case Plan.Sort sort -> sort.limit() == ScanOutput.NO_LIMIT;
          case Plan.Aggregate aggregate -> !aggregate.groups().keys().isEmpty();
          case Plan.Join join -> !join.kind().readsBuildMatches() && !isCorrelated(join.right());
          default -> false;
        };
    if (!commutes || hasOuterColumn(plan)) {
      return null;
    }
    if (plan instanceof Plan.Aggregate aggregate) {
      return groupByConditions(aggregate);
    }
    int firstCondition = conditions.size();
    Plan input = pullUpConditions(plan.getInputs().getFirst());
    if (input == null) {
      return null;
    }
    if (plan instanceof Plan.Project project) {
      List<ColumnReference> added =
          new ArrayList<>(
              Expressions.collectColumns(
                  Expressions.combineConjuncts(
                      conditions.subList(firstCondition, conditions.size()))));
      added.removeAll(project.outputs());
      return new Plan.Project(
          input, concatenate(project.expressions(), added), concatenate(project.outputs(), added));
    }
    return plan.withInputs(
        plan instanceof Plan.Join join ? List.of(input, join.right()) : List.of(input));
  }

  private List<Expression> extractConditions(List<Expression> conjuncts) {
    List<Expression> remaining = Disjunctions.factorConjuncts(conjuncts);
    remaining.removeIf(conjunct -> readsOuterColumn(conjunct) && conditions.add(conjunct));
    return remaining;
  }

  /**
   * Returns {@code aggregate} grouped also by the inner operands of the conditions in its input, or
   * null unless they are all equalities.
   */
  @Nullable Plan groupByConditions(Plan.Aggregate aggregate) {
    int firstCondition = conditions.size();
    Plan input = hasOuterColumn(aggregate) ? null : pullUpConditions(aggregate.input());
    return input == null
        ? null
        : addConditionKeys((Plan.Aggregate) aggregate.withInputs(List.of(input)), firstCondition);
  }

  /**
   * Like {@link #groupByConditions}, for an input whose conditions from {@code firstCondition} on
   * are pulled up.
   */
  Plan.@Nullable Aggregate addConditionKeys(Plan.Aggregate aggregate, int firstCondition) {
    List<Expression> pulled = conditions.subList(firstCondition, conditions.size());
    if (!pulled.stream()
        .allMatch(condition -> findInnerOperand(condition) >= 0 || readsNoInnerColumn(condition))) {
      return null;
    }
    Map<Expression, ColumnReference> keys = new LinkedHashMap<>();
    pulled.replaceAll(condition -> {
      int index = findInnerOperand(condition);
      if (index < 0) {
        return condition;
      }
      List<Expression> operands = new ArrayList<>(((Call) condition).arguments());
      operands.set(
          index,
          keys.computeIfAbsent(operands.get(index), key -> plans.allocateColumn(key.type())));
      return new Call("=", operands, DataType.BOOLEAN);
    });
    return new Plan.Aggregate(
        aggregate.input(),
        new ScanOutput.Groups(
            concatenate(List.copyOf(keys.keySet()), aggregate.groups().keys()),
            aggregate.groups().aggregates()),
        concatenate(List.copyOf(keys.values()), aggregate.outputs()));
  }

  /** Whether a condition can be a hash key, and none can fail. */
  boolean canJoin() {
    return conditions.stream().noneMatch(Decorrelation::canFail)
        && conditions.stream().anyMatch(condition -> findInnerOperand(condition) >= 0);
  }

  /**
   * Returns the index of {@code inner} if {@code condition} is {@code inner = outer}, and otherwise
   * -1.
   */
  private int findInnerOperand(Expression condition) {
    if (condition instanceof Call(String name, List<Expression> operands, _) && name.equals("=")) {
      for (int index = 0; index < 2; index++) {
        if (!readsOuterColumn(operands.get(index))
            && readsOuterColumn(operands.get(1 - index))
            && readsNoInnerColumn(operands.get(1 - index))) {
          return index;
        }
      }
    }
    return -1;
  }

  private static boolean readsNoInnerColumn(Expression expression) {
    return Expressions.collectColumns(expression).isEmpty();
  }
}
