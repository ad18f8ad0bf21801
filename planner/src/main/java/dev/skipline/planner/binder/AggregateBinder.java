package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.function.RowKeys;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.sql.Node;
import dev.skipline.sql.OrderItem;
import dev.skipline.sql.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds aggregate calls. */
final class AggregateBinder {
  private static final Set<String> ORDER_SENSITIVE_FUNCTIONS = Set.of("array_agg", "string_agg");

  /** As in PostgreSQL, these convert a time to an interval. */
  private static final Set<AggregateFunction> INTERVAL_FUNCTIONS =
      Set.of(AggregateFunction.SUM, AggregateFunction.AVG, AggregateFunction.PERCENTILE_CONT);

  private AggregateBinder() {}

  /**
   * Adds {@code call} to {@code calls}, and returns its value. {@code binder} is a new one for its
   * arguments.
   */
  static Expression bindResult(
      Node.FunctionCall call, ExpressionBinder binder, DeferredCalls calls) {
    BindContext context = binder.context;
    Operands operands = bindOperands(call, binder, calls);
    List<Expression> arguments = operands.arguments;
    if (AggregateFunction.findByName(call.name()) == AggregateFunction.PERCENTILE_CONT
        && arguments.getFirst().type().equals(DataType.INTERVAL)) {
      return IntervalPercentiles.bindResult(arguments, operands.filter, calls, context);
    }
    AggregateCall aggregate = createAggregate(call, operands, context);
    if (dependsOnRowOrder(aggregate)) {
      context.markUnrepeatable();
    }
    return calls.addAggregate(aggregate, context.plans);
  }

  /** Binds the aggregate of a window function. */
  static AggregateCall bindAggregate(Node.FunctionCall call, ExpressionBinder binder) {
    return createAggregate(call, bindOperands(call, binder, null), binder.context);
  }

  private record Operands(List<Expression> arguments, Expression filter) {}

  private static AggregateCall createAggregate(
      Node.FunctionCall call, Operands operands, BindContext context) {
    AggregateCall aggregate =
        context.factory.createAggregate(
            call.name(), operands.arguments, call.distinct(), operands.filter);
    aggregate.arguments().forEach(context.parameters::inferTypes);
    return aggregate;
  }

  /** {@code calls} receives the input order that the call needs; null for a window function. */
  private static Operands bindOperands(
      Node.FunctionCall call, ExpressionBinder binder, @Nullable DeferredCalls calls) {
    BindContext context = binder.context;
    AggregateFunction function = requireNonNull(AggregateFunction.findByName(call.name()));
    if (call.withinGroup() != function.isOrderedSet()) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE,
          "WITHIN GROUP is %s for %s",
          call.withinGroup() ? "not allowed" : "required",
          call.name());
    }
    if (call.distinct() && function.isRegression()) {
      throw SqlErrors.createUnsupportedError("DISTINCT in " + call.name());
    }
    if (call.arguments().isEmpty() && !call.withinGroup()) {
      throw BrokerCalls.createUndefinedFunctionError(call.name(), List.of());
    }
    List<Expression> arguments = bindArguments(call, function, binder);
    Expression filter =
        call.filter() == null ? Expression.TRUE : binder.bindPredicate(call.filter());
    Expression orderFilter =
        call.order().isEmpty()
            ? Expression.TRUE
            : bindOrder(call, arguments, filter, binder, calls);
    if (INTERVAL_FUNCTIONS.contains(function)
        && !arguments.isEmpty()
        && arguments.getFirst().type().kind() == TypeKind.TIME) {
      arguments.set(0, context.createCast(arguments.getFirst(), DataType.INTERVAL));
    }
    if (calls != null && binder.readsOnlyOuterColumns()) {
      throw SqlErrors.createUnsupportedError(
          "a subquery in an aggregate of an outer query's columns");
    }
    return new Operands(arguments, DeferredCalls.combineFilters(orderFilter, filter));
  }

  /** Whether two runs on the same rows can give results that are not equal. */
  private static boolean dependsOnRowOrder(AggregateCall call) {
    return switch (call.function()) {
      case COUNT, MIN, MAX, BOOL_AND, BOOL_OR, PERCENTILE_CONT, PERCENTILE_DISC -> false;
      case SUM, AVG, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
          call.type().kind().isFloatingPoint();
      default -> true;
    };
  }

  private static List<Expression> bindArguments(
      Node.FunctionCall call, AggregateFunction function, ExpressionBinder binder) {
    if (call.arguments().size() == 1
        && call.arguments().getFirst() instanceof Node.RowConstructor(List<Node> fieldNodes)
        && (function == AggregateFunction.COUNT
            || function == AggregateFunction.APPROX_COUNT_DISTINCT)) {
      List<Expression> fields =
          fieldNodes.stream().map(node -> bindComparand(node, binder)).toList();
      if (fields.stream().anyMatch(field -> field.type().kind() == TypeKind.ARRAY)) {
        throw SqlErrors.createUnsupportedError("an array in a row value");
      }
      return new ArrayList<>(List.of(RowKeys.createCall(fields)));
    }
    List<Node> nodes =
        call.arguments().equals(List.of(new Node.Star(null))) ? List.of() : call.arguments();
    if (function == AggregateFunction.STRING_AGG) {
      return new ArrayList<>(binder.bindArguments(call.name(), nodes));
    }
    List<Expression> arguments =
        binder.context.objectIdentifiers.convertArguments(call.name(), binder.bindAll(nodes));
    if (!arguments.isEmpty()
        && (call.distinct() || function == AggregateFunction.APPROX_COUNT_DISTINCT)) {
      arguments.set(0, binder.context.strings.trimBpchar(nodes.getFirst(), arguments.getFirst()));
    }
    return arguments;
  }

  private static Expression bindComparand(Node node, ExpressionBinder binder) {
    return binder.context.strings.trimBpchar(node, binder.bindValue(node));
  }

  static SqlException createNotAggregateError(Node.FunctionCall call) {
    return SqlException.of(
        SqlState.WRONG_OBJECT_TYPE,
        "DISTINCT, ORDER BY or FILTER specified, but %s is not a supported aggregate function",
        call.name());
  }

  /**
   * The engine sorts the aggregated values themselves if the last argument gives a direction.
   *
   * @return a condition to add to the aggregate's filter
   */
  private static Expression bindOrder(
      Node.FunctionCall call,
      List<Expression> arguments,
      Expression filter,
      ExpressionBinder binder,
      @Nullable DeferredCalls calls) {
    if (calls == null) {
      throw SqlErrors.createUnsupportedError("an ordered aggregate with OVER");
    }
    List<Expression> keys =
        call.order().stream().map(item -> bindComparand(item.expression(), binder)).toList();
    OrderItem first = call.order().getFirst();
    Expression descending = first.descending() ? Expression.TRUE : Expression.FALSE;
    if (call.withinGroup()) {
      if (keys.size() != 1 || arguments.size() != (call.name().equals("mode") ? 0 : 1)) {
        throw BrokerCalls.createUndefinedFunctionError(
            call.name(), PlanExpressions.concatenate(arguments, keys));
      }
      arguments.addFirst(keys.getFirst());
      arguments.add(descending);
    } else if (ORDER_SENSITIVE_FUNCTIONS.contains(call.name())) {
      if (keys.size() == 1
          && !arguments.isEmpty()
          && binder.context.plans.areEquivalent(arguments.getFirst(), keys.getFirst())
          && first.nullsFirst() == first.descending()) {
        arguments.add(descending);
      } else if (call.distinct()) {
        throw SqlErrors.createUnsupportedError(
            "an aggregate with DISTINCT and an order other than that of its argument");
      } else {
        return calls.requireAggregateOrder(
            PlanExpressions.mapExpressions(keys, key -> guardKey(key, filter)),
            OrderItem.toSortKeys(call.order()),
            binder.context.plans);
      }
    }
    return Expression.TRUE;
  }

  /**
   * A sort key must not fail for a row that {@code filter} omits. A volatile filter cannot repeat.
   */
  private static Expression guardKey(Expression key, Expression filter) {
    return filter.equals(Expression.TRUE)
            || BrokerExpressions.isVolatile(filter)
            || !FunctionProperties.canFail(key)
        ? key
        : new Expression.Call(
            "case", List.of(filter, key, new Expression.Constant(null, key.type())), key.type());
  }
}
