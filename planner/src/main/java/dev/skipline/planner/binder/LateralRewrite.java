package dev.skipline.planner.binder;

import static dev.skipline.engine.plan.PlanExpressions.concatenate;
import static dev.skipline.engine.plan.PlanExpressions.mapExpressions;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.optimizer.RowEstimates;
import dev.skipline.sql.FromItem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An attempt to bind a lateral join as ordinary operators, which stream or spill. The methods
 * return null if the right input has a form that needs a {@link Correlation}.
 */
record LateralRewrite(
    BindContext context,
    EnclosingScope enclosing,
    FromItem.Join join,
    Relation left,
    BiFunction<BindContext, EnclosingScope.ColumnResolver, Relation> rightBinder) {
  /** A query for one key costs about as much as joining this many rows. */
  private static final double ROWS_PER_QUERY = 20_000;

  /**
   * @param checked the right input in a checking pass
   * @param leftRowCount estimates the left rows that the query needs
   */
  @Nullable Relation bindJoin(Relation checked, DoubleSupplier leftRowCount) {
    Relation joined =
        context.tryBindWithoutConstants(
            () -> readsOneRow(checked.plan()) ? bindPerRow() : bindByKeys(leftRowCount));
    // The client may have been told the types of the checking pass.
    List<DataType> types = listTypes(concatenate(left.columns(), checked.columns()));
    return joined != null && listTypes(joined.columns()).equals(types) ? joined : null;
  }

  private static List<DataType> listTypes(List<Relation.NamedColumn> columns) {
    return Lists.transform(columns, column -> column.value().type());
  }

  /** Whether {@code plan} computes its rows from expressions alone. */
  private static boolean readsOneRow(Plan plan) {
    return (plan instanceof Plan.Project
            || plan instanceof Plan.Selection
            || plan instanceof Plan.Unnest)
        ? readsOneRow(plan.getInputs().getFirst())
        : plan.equals(Plan.Values.SINGLE_ROW);
  }

  /** Returns null if the right input is volatile, or may read left columns that its plan lacks. */
  private @Nullable Relation bindRight(EnclosingScope.ColumnResolver leftColumns) {
    int volatileCount = context.getVolatileCount();
    int commonTableCount = context.getCommonTableCount();
    Relation right = rightBinder.apply(context, leftColumns);
    return context.getVolatileCount() > volatileCount
            || context.getCommonTableCount() > commonTableCount
        ? null
        : right;
  }

  private List<Expression> bindConditions(Relation right) {
    if (join.condition() == null) {
      return List.of();
    }
    Expression condition =
        new ExpressionBinder(
                context, createRelation(left.plan(), right), enclosing, "JOIN conditions")
            .bindPredicate(join.condition());
    checkCompilable(condition);
    return condition.equals(Expression.TRUE) ? List.of() : Expressions.splitConjuncts(condition);
  }

  private Relation createRelation(Plan plan, Relation right) {
    return new Relation(plan, concatenate(left.columns(), right.columns()));
  }

  /** Applies the join condition to {@code pairs}, which already has the unmatched left rows. */
  private @Nullable Relation selectMatches(@Nullable Plan pairs, Relation right) {
    List<Expression> conditions = bindConditions(right);
    if (pairs == null || (!conditions.isEmpty() && join.kind().preservesLeft())) {
      return null;
    }
    return createRelation(
        conditions.isEmpty() ? pairs : new Plan.Selection(pairs, conditions), right);
  }

  private @Nullable Relation bindPerRow() {
    Relation right = bindRight(left::findColumn);
    return right == null || !readsOneRow(right.plan())
        ? null
        : selectMatches(applyToLeftRows(right.plan()), right);
  }

  /** Returns the operators of {@code plan} over the left rows instead of over its one row. */
  private @Nullable Plan applyToLeftRows(Plan plan) {
    if (!(plan instanceof Plan.Unary unary)) {
      return left.plan();
    }
    PlanExpressions.listExpressions(plan).forEach(LateralRewrite::checkCompilable);
    Plan input = applyToLeftRows(unary.input());
    if (input == null || (join.kind().preservesLeft() && !keepsUnmatchedRow(unary))) {
      return null;
    }
    return switch (plan) {
      case Plan.Project(_, var expressions, var outputs) ->
          appendToLeftColumns(input, expressions, outputs);
      case Plan.Unnest(_, var arrays, var elements) ->
          LateralJoin.createUnnest(input, arrays, elements, join, context);
      default -> plan.withInputs(List.of(input));
    };
  }

  /** Whether {@code operator} returns a row of NULLs where the right input has no row. */
  private static boolean keepsUnmatchedRow(Plan.Unary operator) {
    return switch (operator) {
      case Plan.Unnest(Plan input, _, _) -> input.equals(Plan.Values.SINGLE_ROW);
      case Plan.Project(Plan input, var expressions, _) ->
          !containsUnnest(input) || input.outputs().containsAll(expressions);
      default -> false;
    };
  }

  private static boolean containsUnnest(Plan plan) {
    return plan instanceof Plan.Unnest
        || plan.getInputs().stream().anyMatch(LateralRewrite::containsUnnest);
  }

  private Plan appendToLeftColumns(
      Plan input, List<Expression> values, List<ColumnReference> outputs) {
    List<ColumnReference> leftOutputs = left.plan().outputs();
    return new Plan.Project(
        input, concatenate(leftOutputs, values), concatenate(leftOutputs, outputs));
  }

  /**
   * Joins a right input that is correlated by equalities, if that costs less than a query per key.
   */
  private @Nullable Relation bindByKeys(DoubleSupplier leftRowCount) {
    Decorrelation decorrelation = new Decorrelation(context, true);
    Relation right = bindRight(decorrelation.hideOuterValues(left::findColumn));
    if (right == null || Decorrelation.callsBrokerPerRow(right.plan())) {
      return null;
    }
    Plan.Aggregate totals =
        right.plan() instanceof Plan.Project(Plan.Aggregate aggregate, _, _)
                && aggregate.groups().keys().isEmpty()
            ? aggregate
            : null;
    Plan rows =
        totals != null
            ? decorrelation.groupByConditions(totals)
            : decorrelation.pullUpConditions(right.plan());
    // A failing predicate above the join may move into the right input, and meet other keys there.
    if (rows == null
        || Decorrelation.canFail(rows)
        || collectsAllValues(rows)
        || !decorrelation.canJoin()
        || estimateReadRows(rows) > ROWS_PER_QUERY * leftRowCount.getAsDouble()
        || !context.getSubqueryResults().trySpeculation()) {
      return null;
    }
    List<Expression> keyConditions =
        new ArrayList<>(
            mapExpressions(decorrelation.getConditions(), decorrelation::restoreOuterValues));
    keyConditions.forEach(LateralRewrite::checkCompilable);
    if (totals == null) {
      keyConditions.addAll(bindConditions(right));
      return createRelation(new Plan.Join(join.kind(), left.plan(), rows, keyConditions), right);
    }
    var project = (Plan.Project) right.plan();
    List<Expression> values =
        mapExpressions(
            project.expressions(),
            value ->
                decorrelation.restoreOuterValues(
                    decorrelation.replaceMissingCounts(value, totals)));
    values.forEach(LateralRewrite::checkCompilable);
    return selectMatches(
        appendToLeftColumns(
            new Plan.Join(JoinKind.LEFT, left.plan(), rows, keyConditions),
            values,
            project.outputs()),
        right);
  }

  /**
   * Whether a group holds all its values in memory, which a key without a left row could exceed.
   */
  private static boolean collectsAllValues(Plan plan) {
    return (plan instanceof Plan.Aggregate aggregate
            && !isLimited(aggregate.input())
            && aggregate.groups().aggregates().stream()
                .map(AggregateCall::function)
                .anyMatch(function ->
                    function.isOrderedSet()
                        || function == AggregateFunction.ARRAY_AGG
                        || function == AggregateFunction.STRING_AGG))
        || plan.getInputs().stream().anyMatch(LateralRewrite::collectsAllValues);
  }

  /** Whether {@code plan} has the rows that a LIMIT leaves of each key. */
  private static boolean isLimited(Plan plan) {
    return plan instanceof Plan.Selection(Plan.Window window, var conjuncts)
        ? window.findRowLimit(conjuncts) != ScanOutput.NO_LIMIT
        : plan instanceof Plan.Unary unary && isLimited(unary.input());
  }

  /** Returns the rows that the leaves of {@code plan} have after their own filters. */
  private double estimateReadRows(Plan plan) {
    return plan.getInputs().isEmpty() || plan instanceof Plan.Selection(Plan.Scan _, _)
        ? new RowEstimates(context.plans).estimateRows(plan)
        : plan.getInputs().stream().mapToDouble(this::estimateReadRows).sum();
  }

  /** Throws if a function has a column where it accepts only a constant. */
  private static void checkCompilable(Expression expression) {
    if (!(expression instanceof Call call)) {
      return;
    }
    if (!RollupBinder.dependsOnRowAlone(call)) {
      call.arguments().forEach(LateralRewrite::checkCompilable);
      return;
    }
    try {
      var _ = ExpressionEvaluator.compile(call);
    } catch (SqlException failure) {
      // The error of a constant argument, such as an invalid pattern, is raised when the plan runs.
      if (!BrokerCalls.isDeferrable(failure)) {
        throw failure;
      }
    }
  }
}
