package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.planner.plan.PlanExpressions;
import dev.skipline.planner.sql.Node;
import dev.skipline.planner.sql.OrderItem;
import dev.skipline.planner.sql.SqlErrors;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds aggregate calls. */
final class AggregateBinder {
  private static final Set<String> ORDERED_SET_FUNCTIONS =
      Set.of("percentile_cont", "percentile_disc");
  private static final Set<String> ORDER_SENSITIVE_FUNCTIONS = Set.of("array_agg", "string_agg");

  private AggregateBinder() {}

  /**
   * Binds {@code call}.
   *
   * @param binder a new binder for its arguments
   * @param calls receives the input order that the call needs; null for a window function
   */
  static AggregateCall bindAggregate(
      Node.FunctionCall call, ExpressionBinder binder, @Nullable DeferredCalls calls) {
    BindContext context = binder.context;
    if (call.withinGroup() != ORDERED_SET_FUNCTIONS.contains(call.name())) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE,
          "WITHIN GROUP is %s for %s",
          call.withinGroup() ? "not allowed" : "required",
          call.name());
    }
    if (call.arguments().isEmpty()) {
      throw BrokerCalls.createUndefinedFunctionError(call.name(), List.of());
    }
    List<Expression> arguments =
        binder.bindAll(
            call.arguments().equals(List.of(new Node.Star(null))) ? List.of() : call.arguments());
    if (!call.order().isEmpty()) {
      bindOrder(call, arguments, binder, calls);
    }
    Expression filter =
        call.filter() == null ? Expression.TRUE : binder.bindPredicate(call.filter());
    if (calls != null && binder.readsOnlyOuterColumns()) {
      throw SqlErrors.createUnsupportedError(
          "an aggregate of an outer query's columns in a subquery");
    }
    AggregateCall aggregate =
        context.factory.createAggregate(call.name(), arguments, call.distinct(), filter);
    aggregate.arguments().forEach(context.parameters::inferTypes);
    context.markUnrepeatable();
    return aggregate;
  }

  static SqlException createNotAggregateError(Node.FunctionCall call) {
    return SqlException.of(
        SqlState.WRONG_OBJECT_TYPE,
        "DISTINCT, ORDER BY or FILTER specified, but %s is not a supported aggregate function",
        call.name());
  }

  /** The engine sorts the aggregated values themselves if the last argument gives a direction. */
  private static void bindOrder(
      Node.FunctionCall call,
      List<Expression> arguments,
      ExpressionBinder binder,
      @Nullable DeferredCalls calls) {
    if (calls == null) {
      throw SqlErrors.createUnsupportedError("an ordered aggregate with OVER");
    }
    List<Expression> keys =
        call.order().stream().map(item -> binder.bindValue(item.expression())).toList();
    OrderItem first = call.order().getFirst();
    Expression descending = first.descending() ? Expression.TRUE : Expression.FALSE;
    if (call.withinGroup()) {
      if (keys.size() != 1 || arguments.size() != 1) {
        throw BrokerCalls.createUndefinedFunctionError(
            call.name(), PlanExpressions.concatenate(arguments, keys));
      }
      arguments.addFirst(keys.getFirst());
      arguments.add(descending);
    } else if (ORDER_SENSITIVE_FUNCTIONS.contains(call.name())) {
      if (keys.size() == 1
          && arguments.indexOf(keys.getFirst()) == 0
          && first.nullsFirst() == first.descending()) {
        arguments.add(descending);
      } else if (call.distinct()) {
        throw SqlErrors.createUnsupportedError(
            "an aggregate with DISTINCT and an order other than that of its argument");
      } else {
        calls.requireAggregateOrder(keys, OrderItem.toSortKeys(call.order()));
      }
    }
  }
}
