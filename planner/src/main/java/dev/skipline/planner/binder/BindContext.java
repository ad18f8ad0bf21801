package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.sql.Query;
import dev.skipline.planner.sql.SqlLimits;
import java.util.List;

/**
 * The state of one binding pass, which produces one plan.
 *
 * <p>An executing pass runs uncorrelated subqueries and broker functions at once and puts their
 * results in the plan as constants. A checking pass has no side effects and puts placeholders
 * there; its plan gives types and errors, but cannot run.
 */
public final class BindContext {
  final BindingEnvironment environment;
  final Parameters parameters;
  final ExpressionFactory factory;
  final PlanContext plans;
  final boolean executing;

  private final Counters counters;

  /** Shared by the passes over a statement and its subqueries. */
  private static final class Counters {
    int nodeCount;
    int depth;
    int placeholderCount;
    int unrepeatableCount;
    int volatileCount;
  }

  /** Starts an executing pass if {@code parameters} has values, and otherwise a checking pass. */
  public BindContext(BindingEnvironment environment, Parameters parameters) {
    this(environment, parameters, parameters.hasValues(), new Counters());
  }

  private BindContext(
      BindingEnvironment environment, Parameters parameters, boolean executing, Counters counters) {
    this.environment = environment;
    this.parameters = parameters;
    this.factory = environment.getFactory();
    this.plans = new PlanContext(factory);
    this.executing = executing;
    this.counters = counters;
  }

  public BoundQuery bindQuery(Query query) {
    return CatalogVectors.convertOutputs(
        new QueryBinder(this).bindQuery(query, EnclosingScope.NONE), this);
  }

  public PlanContext getPlanContext() {
    return plans;
  }

  BindContext startNestedPass(boolean executes) {
    return new BindContext(environment, parameters, executes, counters);
  }

  /** Counts one node against the statement's limits, until the matching {@link #exitNode}. */
  void enterNode() {
    SqlLimits.checkDepth(++counters.depth);
    countNodes(1);
  }

  void exitNode() {
    counters.depth--;
  }

  void countNodes(int count) {
    counters.nodeCount += count;
    if (counters.nodeCount > SqlLimits.MAX_EXPANDED_NODES) {
      throw SqlException.of(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement expands to more than %d expressions",
          SqlLimits.MAX_EXPANDED_NODES);
    }
  }

  /** Returns a stand-in for a value that only an executing pass knows. */
  Expression createPlaceholder(DataType type) {
    return new Parameter(--counters.placeholderCount, type);
  }

  /**
   * Notes an operation that can give other rows when it runs again on the same snapshot: it chooses
   * among ties, sums floating-point values in some order, or is volatile.
   */
  void markUnrepeatable() {
    counters.unrepeatableCount++;
  }

  void markVolatile() {
    counters.volatileCount++;
    markUnrepeatable();
  }

  int getVolatileCount() {
    return counters.volatileCount;
  }

  int getUnrepeatableCount() {
    return counters.unrepeatableCount;
  }

  Expression createCall(String name, List<Expression> arguments) {
    Expression call = factory.createCall(name, arguments);
    // These may repeat an operand, so nesting them would double the expression at each level.
    if (name.equals("in") || name.equals("any")) {
      countCalls(call);
    }
    return parameters.inferTypes(call);
  }

  private void countCalls(Expression expression) {
    if (expression instanceof Call call) {
      // A long IN list is cheap to traverse and may be the result of a subquery.
      countNodes(1 + call.arguments().size() / 16);
      call.arguments().forEach(this::countCalls);
    }
  }

  Expression createCast(Expression expression, DataType type) {
    return expression.type().equals(type)
        ? expression
        : parameters.inferTypes(factory.createCast(expression, type));
  }

  /** Converts {@code expression} as PostgreSQL does where a clause requires {@code type}. */
  Expression coerceToType(Expression expression, DataType type) {
    return parameters.inferTypes(factory.createAssignmentCast(expression, type));
  }

  Expression resolveUnknownType(Expression expression) {
    return expression.type().equals(DataType.UNKNOWN)
        ? factory.createCast(expression, DataType.TEXT)
        : expression;
  }
}
