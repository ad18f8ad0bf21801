package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.function.RowKeys;
import dev.skipline.core.type.TypeKind;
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
    if (calls == null || dependsOnRowOrder(aggregate)) {
      context.markUnrepeatable();
    }
    return aggregate;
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
        calls.requireAggregateOrder(keys, OrderItem.toSortKeys(call.order()));
      }
    }
  }
}
