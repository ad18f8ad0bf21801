package dev.skipline.planner.binder;

import static dev.skipline.engine.plan.PlanExpressions.mapExpressions;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.optimizer.RowEstimates;
import dev.skipline.sql.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An attempt to bind one subquery as a join with the rows of its outer query. The methods return
 * null or false if the subquery has a form that needs a {@link Correlation}.
 */
final class SubqueryJoin {
  /** Below this estimate, the values of a NOT IN are a list. */
  private static final double MIN_ANTI_JOIN_ROWS = 100_000;

  private final ExpressionBinder outer;
  private final BindContext context;
  private final Node.Subquery subquery;
  private final SubqueryJoins joins;
  private final Decorrelation decorrelation;

  /** The subquery below its select list, and that list. */
  private record Body(Plan rows, List<Expression> values, List<StringType> stringTypes) {}

  SubqueryJoin(ExpressionBinder outer, Node.Subquery subquery, SubqueryJoins joins) {
    this.outer = outer;
    this.subquery = subquery;
    this.joins = joins;
    context = outer.context;
    decorrelation = new Decorrelation(context, false);
  }

  private @Nullable Body bindBody() {
    int volatileCount = context.getVolatileCount();
    int commonTableCount = context.getCommonTableCount();
    EnclosingScope scope =
        outer.createSubqueryScope(decorrelation.hideOuterValues(outer::findColumn));
    BoundQuery bound =
        context.tryBindWithoutConstants(
            () -> new QueryBinder(context).bindQuery(subquery.query(), scope));
    if (bound == null) {
      return null;
    }
    Plan plan = bound.plan();
    // Only an executing pass sees into the CTEs that it inlines.
    if (context.getVolatileCount() > volatileCount
        || (context.getCommonTableCount() > commonTableCount && decorrelation.hasOuterValues())) {
      return null;
    }
    if (subquery.kind() == Node.SubqueryKind.EXISTS
        && plan instanceof Plan.Limit(Plan input, long offset, long count)
        && offset == 0
        && count > 0) {
      plan = input;
    }
    return plan instanceof Plan.Project project
        ? new Body(project.input(), project.expressions(), bound.stringTypes())
        : new Body(plan, List.copyOf(plan.outputs()), bound.stringTypes());
  }

  private void addJoin(JoinKind kind, Plan rows) {
    joins.addJoin(
        kind,
        rows,
        mapExpressions(decorrelation.getConditions(), decorrelation::restoreOuterValues));
  }

  private boolean canEvaluateForAllKeys(Plan rows) {
    return !Decorrelation.callsBrokerPerRow(rows)
        && (!Decorrelation.canFail(rows) || context.getSubqueryResults().trySpeculation());
  }

  private @Nullable Plan decorrelateRows(@Nullable Body body) {
    return body == null || !canEvaluateForAllKeys(body.rows)
        ? null
        : decorrelation.pullUpConditions(body.rows);
  }

  /** Returns the distinct join keys of {@code rows}, or null if a condition is no equality. */
  private Plan.@Nullable Aggregate selectKeys(Plan rows) {
    return decorrelation.addConditionKeys(
        new Plan.Aggregate(rows, new ScanOutput.Groups(List.of(), List.of()), List.of()), 0);
  }

  private boolean addFilter(@Nullable Plan rows, boolean keepsMatches) {
    if (rows == null || !decorrelation.canJoin()) {
      return false;
    }
    addJoin(
        keepsMatches ? JoinKind.SEMI : JoinKind.ANTI, requireNonNullElse(selectKeys(rows), rows));
    return true;
  }

  /** Binds the conjunct {@code [NOT] EXISTS}. */
  boolean bindExistsFilter(boolean isNegated) {
    return addFilter(decorrelateRows(bindBody()), !isNegated);
  }

  /**
   * Binds the conjunct {@code [NOT] left operator ANY|ALL (subquery)}. A predecessor may guard
   * {@code left}.
   */
  boolean bindQuantifiedFilter(Node.Quantified node, boolean isNegated, boolean hasPredecessor) {
    boolean isNotIn = node.all() && node.operator().equals("<>");
    String operator = isNotIn ? "=" : node.operator();
    boolean all = node.all() && !isNotIn;
    boolean keepsMatches = (isNegated != isNotIn) == all;
    List<Node> fields =
        node.left() instanceof Node.RowConstructor row ? row.fields() : List.of(node.left());
    int unrepeatableCount = context.getUnrepeatableCount();
    Body body = bindBody();
    boolean isRepeatable = context.getUnrepeatableCount() == unrepeatableCount;
    Plan rows = decorrelateRows(body);
    if (body == null
        || rows == null
        || body.values.size() != fields.size()
        || body.values.stream().anyMatch(Decorrelation::canFail)
        || (fields.size() > 1 && (all || !operator.equals("=")))) {
      return false;
    }
    List<Expression> operands = outer.bindAll(fields);
    if (operands.stream()
        .anyMatch(operand ->
            operand instanceof Constant
                || BrokerExpressions.requiresBroker(operand)
                || operand.type().elementType() != null)) {
      return false;
    }
    if (hasPredecessor
        && operands.stream().anyMatch(SubqueryJoins::needsGuard)
        && !context.getSubqueryResults().tryReordering()) {
      return false;
    }
    boolean isCorrelated = decorrelation.hasOuterValues();
    List<Expression> tests = new ArrayList<>();
    for (int index = 0; index < operands.size(); index++) {
      tests.add(compareValues(operator, fields.get(index), operands.get(index), body, index));
    }
    Expression test = Expressions.combineConjuncts(tests);
    if (keepsMatches && !all) {
      decorrelation.getConditions().addAll(tests);
    } else if (isCorrelated) {
      // ANY is false, and ALL is true, only if no comparison is NULL.
      Expression outcome =
          context.createCall(all && !keepsMatches ? "is_true" : "is_false", List.of(test));
      decorrelation
          .getConditions()
          .add(keepsMatches ? outcome : context.createCall("not", List.of(outcome)));
    } else if (!all
        && tests.size() == 1
        && operator.equals("=")
        && isRepeatable
        && new RowEstimates(context.plans).estimateGroups(rows, body.values) > MIN_ANTI_JOIN_ROWS) {
      decorrelation.getConditions().add(test);
      excludeNulls(operands.getFirst());
    }
    return addFilter(rows, keepsMatches);
  }

  /**
   * NOT IN rejects every row if the subquery has a NULL, and a NULL operand unless it has no row.
   */
  private void excludeNulls(Expression operand) {
    Plan.Aggregate aggregate = countValues();
    List<ColumnReference> counts = aggregate.outputs();
    ExpressionFactory factory = context.factory;
    joins.addJoin(
        JoinKind.INNER,
        aggregate,
        List.of(
            factory.createCall("=", counts.getFirst(), counts.getLast()),
            factory.createCall(
                "or",
                factory.createCall("=", counts.getFirst(), new Constant(0L, DataType.BIGINT)),
                testNotNull(operand))));
  }

  /** Returns the counts of the rows and of the non-null values of an uncorrelated subquery. */
  private Plan.Aggregate countValues() {
    Body body = requireNonNull(bindBody());
    List<AggregateCall> calls =
        List.of(
            AggregateCall.COUNT_ROWS,
            context.factory.createAggregate("count", body.values, false, Expression.TRUE));
    return new Plan.Aggregate(
        body.rows,
        new ScanOutput.Groups(List.of(), calls),
        calls.stream().map(call -> context.plans.allocateColumn(call.type())).toList());
  }

  /**
   * Binds {@code left IN (subquery)} in any position, as a left join with the distinct values of an
   * uncorrelated subquery.
   *
   * @param isInput whether an operand reads only the columns that the joins have
   */
  @Nullable Expression bindMembership(Node left, Predicate<Expression> isInput) {
    int unrepeatableCount = context.getUnrepeatableCount();
    Body body = bindBody();
    if (body == null
        || context.getUnrepeatableCount() > unrepeatableCount
        || decorrelation.hasOuterValues()
        || body.values.stream().anyMatch(Decorrelation::canFail)
        || !canEvaluateForAllKeys(body.rows)) {
      return null;
    }
    Expression operand = outer.bindExpression(left);
    if (operand instanceof Constant
        || operand.type().elementType() != null
        || !RollupBinder.dependsOnRowAlone(operand)
        || Decorrelation.canFail(operand)
        || !isInput.test(operand)) {
      return null;
    }
    decorrelation.getConditions().add(compareValues("=", left, operand, body, 0));
    Plan keys = decorrelation.canJoin() ? selectKeys(body.rows) : null;
    if (keys == null) {
      return null;
    }
    addJoin(JoinKind.LEFT, keys);
    Plan.Aggregate aggregate = countValues();
    joins.addJoin(JoinKind.INNER, aggregate, List.of());
    ExpressionFactory factory = context.factory;
    Expression rowCount = aggregate.outputs().getFirst();
    return factory.createCall(
        "case",
        testNotNull(keys.outputs().getFirst()),
        Expression.TRUE,
        factory.createCall("=", rowCount, new Constant(0L, DataType.BIGINT)),
        Expression.FALSE,
        factory.createCall(
            "and",
            testNotNull(operand),
            factory.createCall("=", rowCount, aggregate.outputs().getLast())),
        Expression.FALSE,
        new Constant(null, DataType.BOOLEAN));
  }

  /** Compares {@code operand}, the value of {@code left}, with a column of the subquery. */
  private Expression compareValues(
      String operator, Node left, Expression operand, Body body, int columnIndex) {
    StringType leftType = context.strings.getType(left);
    StringType rightType = body.stringTypes.get(columnIndex);
    return context.factory.coerceToBoolean(
        context.createCall(
            operator,
            List.of(
                decorrelation.hideOuterValue(
                    context.strings.convertLeftOperand(operator, operand, leftType, rightType)),
                context.strings.convertComparand(
                    body.values.get(columnIndex),
                    rightType,
                    StringOperands.getLeftType(operator, leftType)))));
  }

  private Expression testNotNull(Expression value) {
    return context.factory.createCall("not", context.factory.createCall("is_null", value));
  }

  /** Binds a correlated EXISTS or scalar subquery in any position, as a left join. */
  @Nullable Expression bindValue() {
    Body body = bindBody();
    if (body == null || !canEvaluateForAllKeys(body.rows)) {
      return null;
    }
    if (subquery.kind() == Node.SubqueryKind.EXISTS) {
      Plan rows = decorrelateRows(body);
      Plan keys = rows == null || !decorrelation.canJoin() ? null : selectKeys(rows);
      return keys == null ? null : joinValue(keys, testNotNull(keys.outputs().getFirst()));
    }
    Expression value = body.values.getFirst();
    if (!(body.rows instanceof Plan.Aggregate aggregate && aggregate.groups().keys().isEmpty())) {
      return bindSingleRow(body, value);
    }
    Plan groups = decorrelation.groupByConditions(aggregate);
    if (groups == null || !decorrelation.canJoin()) {
      return null;
    }
    return joinValue(groups, decorrelation.replaceMissingCounts(value, aggregate));
  }

  /** Counts the rows per key, so that the query fails only if it reads a key with several. */
  private @Nullable Expression bindSingleRow(Body body, Expression value) {
    TypeKind kind = value.type().kind();
    Plan rows = decorrelateRows(body);
    if (rows == null
        || !decorrelation.canJoin()
        || Decorrelation.canFail(value)
        || decorrelation.readsOuterColumn(value)
        || !(kind.isNumeric()
            || kind.isDateTime()
            || kind == TypeKind.TEXT
            || kind.isEncodedAsString())) {
      return null;
    }
    AggregateCall minimum =
        context.factory.createAggregate("min", List.of(value), false, Expression.TRUE);
    List<ColumnReference> results =
        List.of(
            context.plans.allocateColumn(DataType.BIGINT),
            context.plans.allocateColumn(minimum.type()));
    Plan groups =
        decorrelation.addConditionKeys(
            new Plan.Aggregate(
                rows,
                new ScanOutput.Groups(List.of(), List.of(AggregateCall.COUNT_ROWS, minimum)),
                results),
            0);
    if (groups == null) {
      return null;
    }
    Expression failure =
        BrokerCalls.createFailingCall(
            "subquery", SubqueryBinder.createCardinalityError(), value.type(), context);
    Expression hasSeveralRows =
        context.factory.createCall(">", results.getFirst(), new Constant(1L, DataType.BIGINT));
    return joinValue(
        groups,
        new Call(
            "case",
            List.of(hasSeveralRows, failure, context.createCast(results.getLast(), value.type())),
            value.type()));
  }

  private Expression joinValue(Plan groups, Expression value) {
    addJoin(JoinKind.LEFT, groups);
    return decorrelation.restoreOuterValues(value);
  }
}
