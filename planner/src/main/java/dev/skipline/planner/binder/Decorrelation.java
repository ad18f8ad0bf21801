package dev.skipline.planner.binder;

import static dev.skipline.engine.plan.PlanExpressions.concatenate;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.planner.optimizer.Disjunctions;
import dev.skipline.planner.optimizer.NullSafeKeys;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.HashMap;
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

  private static final Set<AggregateFunction> COUNTS =
      Set.of(
          AggregateFunction.COUNT,
          AggregateFunction.APPROX_COUNT_DISTINCT,
          AggregateFunction.REGR_COUNT);

  private final BindContext context;
  private final PlanContext plans;
  private final boolean numbersRows;
  private final Map<Expression, Expression> valuesByPlaceholder = new HashMap<>();
  private final Map<Expression, Expression> placeholdersByValue = new HashMap<>();

  /** The predicates that were removed from the plans returned so far. */
  private final List<Expression> conditions = new ArrayList<>();

  /** {@code numbersRows} lets a correlated LIMIT become a window over the rows of all keys. */
  Decorrelation(BindContext context, boolean numbersRows) {
    this.context = context;
    this.numbersRows = numbersRows;
    plans = context.plans;
  }

  /** Returns a resolver that gives placeholders for the values of {@code outer}. */
  EnclosingScope.ColumnResolver hideOuterValues(EnclosingScope.ColumnResolver outer) {
    return name -> {
      Expression column = outer.findColumn(name);
      return column == null ? null : hideOuterValue(column);
    };
  }

  Expression hideOuterValue(Expression value) {
    return value instanceof Constant
        ? value
        : placeholdersByValue.computeIfAbsent(
            value,
            _ -> {
              Expression placeholder = context.createPlaceholder(value.type());
              valuesByPlaceholder.put(placeholder, value);
              return placeholder;
            });
  }

  boolean hasOuterValues() {
    return !valuesByPlaceholder.isEmpty();
  }

  Expression restoreOuterValues(Expression expression) {
    return Expressions.rewrite(
        expression, node -> node instanceof Parameter ? valuesByPlaceholder.get(node) : null);
  }

  /**
   * Returns {@code value} for a left join with the groups of {@code aggregate}. Without a matching
   * row, a count is 0 and any other aggregate is NULL.
   */
  Expression replaceMissingCounts(Expression value, Plan.Aggregate aggregate) {
    return Expressions.rewrite(
        value,
        node -> {
          int index = node instanceof ColumnReference ? aggregate.outputs().indexOf(node) : -1;
          return index >= 0
                  && COUNTS.contains(aggregate.groups().aggregates().get(index).function())
              ? context.factory.createCall("coalesce", node, new Constant(0L, node.type()))
              : null;
        });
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
        && !call.arguments().stream().allMatch(Constant.class::isInstance)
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
        : expression instanceof Parameter && valuesByPlaceholder.containsKey(expression);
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
    if (numbersRows && plan instanceof Plan.Limit limit) {
      return limitEachKey(limit);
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
    remaining.removeIf(
        conjunct -> readsOuterColumn(conjunct) && conditions.addAll(listKeyConditions(conjunct)));
    return remaining;
  }

  /**
   * Returns {@code conjunct}, or equalities in its place if it is a null-safe comparison of keys.
   */
  private List<Expression> listKeyConditions(Expression conjunct) {
    return NullSafeKeys.splitCondition(conjunct, equality -> findInnerOperand(equality) >= 0);
  }

  /** Numbers the rows of each combination of keys, and keeps those that {@code limit} returns. */
  private @Nullable Plan limitEachKey(Plan.Limit limit) {
    Plan input =
        limit.input() instanceof Plan.Project project
                && project.expressions().equals(project.outputs())
            ? project.input()
            : limit.input();
    List<SortKey> order = List.of();
    if (input instanceof Plan.Sort sort && sort.limit() == ScanOutput.NO_LIMIT) {
      order = sort.order();
      input = sort.input();
    }
    int firstCondition = conditions.size();
    // A window does not keep the order of a subquery, and OFFSET 0 alone is a barrier.
    Plan rows =
        limit.count() == ScanOutput.NO_LIMIT || containsSort(input)
            ? null
            : pullUpConditions(input);
    if (rows == null || !areKeyConditions(firstCondition)) {
      return null;
    }
    List<Expression> keys =
        conditions.subList(firstCondition, conditions.size()).stream()
            .filter(condition -> findInnerOperand(condition) >= 0)
            .map(condition -> ((Call) condition).arguments().get(findInnerOperand(condition)))
            .distinct()
            .toList();
    Map<Integer, ColumnReference> columnsById =
        Maps.uniqueIndex(input.outputs(), ColumnReference::column);
    List<Expression> orderKeys = new ArrayList<>();
    List<SortKey> windowOrder = new ArrayList<>();
    for (SortKey key : order) {
      windowOrder.add(new SortKey(orderKeys.size(), key.descending(), key.nullsFirst()));
      orderKeys.add(requireNonNull(columnsById.get(key.column())));
    }
    var call =
        new WindowCall(
            WindowCall.Kind.ROW_NUMBER,
            List.of(),
            null,
            keys,
            orderKeys,
            windowOrder,
            WindowCall.FrameUnit.RANGE,
            new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, 0, List.of()),
            new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, 0, List.of()));
    ColumnReference number = plans.allocateColumn(DataType.BIGINT);
    long end = LongMath.saturatedAdd(limit.offset(), limit.count());
    return new Plan.Selection(
        new Plan.Window(rows, call, number),
        List.of(
            context.factory.createCall("<=", number, new Constant(end, DataType.BIGINT)),
            context.factory.createCall(
                ">", number, new Constant(limit.offset(), DataType.BIGINT))));
  }

  private static boolean containsSort(Plan plan) {
    return plan instanceof Plan.Sort
        || plan.getInputs().stream().anyMatch(Decorrelation::containsSort);
  }

  /** Whether the conditions from {@code firstCondition} on keep or discard all rows of a key. */
  private boolean areKeyConditions(int firstCondition) {
    return conditions.subList(firstCondition, conditions.size()).stream()
        .allMatch(condition -> findInnerOperand(condition) >= 0 || readsNoInnerColumn(condition));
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
    if (!areKeyConditions(firstCondition)) {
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
