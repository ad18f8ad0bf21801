package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.sql.Node;
import dev.skipline.sql.OrderItem;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.WindowDefinition;
import dev.skipline.sql.WindowDefinition.Frame;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds calls that have an OVER clause. */
final class WindowBinder {
  private static final Map<String, WindowCall.Kind> KINDS =
      Maps.uniqueIndex(
          EnumSet.complementOf(EnumSet.of(WindowCall.Kind.AGGREGATE)),
          kind -> Ascii.toLowerCase(kind.name()));

  private final ExpressionBinder binder;
  private final BindContext context;
  private final Map<String, WindowDefinition> namedWindows;

  WindowBinder(ExpressionBinder binder, Map<String, WindowDefinition> namedWindows) {
    this.binder = binder;
    this.context = binder.context;
    this.namedWindows = namedWindows;
  }

  static WindowCall.@Nullable Kind findKind(String name) {
    return KINDS.get(name);
  }

  static DataType getResultType(WindowCall call) {
    return switch (call.kind()) {
      case ROW_NUMBER, RANK, DENSE_RANK -> DataType.BIGINT;
      case PERCENT_RANK, CUME_DIST -> DataType.DOUBLE;
      case NTILE -> DataType.INTEGER;
      case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> call.arguments().getFirst().type();
      case AGGREGATE -> requireNonNull(call.aggregate()).type();
    };
  }

  WindowCall bindCall(Node.FunctionCall call, WindowDefinition over) {
    context.markUnrepeatable();
    WindowCall.Kind kind = findKind(call.name());
    if (kind == null && !context.factory.isAggregate(call.name())) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE,
          "OVER specified, but %s is not a window function nor an aggregate function",
          call.name());
    }
    if (call.distinct()) {
      throw SqlErrors.createUnsupportedError("DISTINCT in a window function");
    }
    WindowDefinition window = over.resolveBase(namedWindows);
    List<Expression> orderKeys =
        window.order().stream().map(item -> binder.bindValue(item.expression())).toList();
    List<SortKey> order = OrderItem.toSortKeys(window.order());
    Frame frame = window.frame() == null ? Frame.DEFAULT : window.frame();
    return new WindowCall(
        kind == null ? WindowCall.Kind.AGGREGATE : kind,
        kind == null ? List.of() : bindArguments(call, kind),
        kind == null ? AggregateBinder.bindAggregate(call, binder) : null,
        window.partition().stream().map(binder::bindValue).toList(),
        orderKeys,
        order,
        frame.unit(),
        bindBound(frame.start(), true, frame.unit(), orderKeys, order),
        bindBound(frame.end(), false, frame.unit(), orderKeys, order));
  }

  private List<Expression> bindArguments(Node.FunctionCall call, WindowCall.Kind kind) {
    if (call.hasAggregateClauses()) {
      throw AggregateBinder.createNotAggregateError(call);
    }
    List<Expression> arguments =
        kind == WindowCall.Kind.LAG || kind == WindowCall.Kind.LEAD
            ? binder.bindArguments(call.name(), call.arguments())
            : binder.bindAll(call.arguments());
    int count = arguments.size();
    List<Expression> coerced =
        switch (kind) {
          case NTILE -> count == 1 ? List.of(coerceCount(arguments.getFirst())) : null;
          case FIRST_VALUE, LAST_VALUE ->
              count == 1 ? List.of(context.resolveUnknownType(arguments.getFirst())) : null;
          case NTH_VALUE ->
              count == 2
                  ? List.of(
                      context.resolveUnknownType(arguments.getFirst()),
                      coerceCount(arguments.getLast()))
                  : null;
          case LAG, LEAD -> count >= 1 && count <= 3 ? completeOffsetArguments(arguments) : null;
          default -> count == 0 ? arguments : null;
        };
    if (coerced == null) {
      throw BrokerCalls.createUndefinedFunctionError(call.name(), arguments);
    }
    return coerced;
  }

  private List<Expression> completeOffsetArguments(List<Expression> arguments) {
    Expression value = arguments.getFirst();
    Expression offset =
        arguments.size() > 1 ? coerceCount(arguments.get(1)) : new Constant(1L, DataType.INTEGER);
    Expression defaultValue =
        arguments.size() > 2 ? arguments.get(2) : new Constant(null, value.type());
    DataType type = context.factory.findCommonType(List.of(value.type(), defaultValue.type()));
    return List.of(context.createCast(value, type), offset, context.createCast(defaultValue, type));
  }

  private WindowCall.Bound bindBound(
      WindowDefinition.FrameBound bound,
      boolean isStart,
      WindowCall.FrameUnit unit,
      List<Expression> orderKeys,
      List<SortKey> order) {
    Node offsetNode = bound.offset();
    if (offsetNode == null) {
      return new WindowCall.Bound(bound.kind(), 0, List.of());
    }
    boolean preceding = bound.kind() == WindowCall.BoundKind.PRECEDING;
    if (unit != WindowCall.FrameUnit.RANGE) {
      Long offset = binder.bindInteger(offsetNode);
      if (offset == null || offset < 0) {
        throw createOffsetError();
      }
      return new WindowCall.Bound(bound.kind(), preceding ? -offset : offset, List.of());
    }
    if (order.size() != 1) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR,
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    Expression key = orderKeys.getFirst();
    Expression offset = binder.bindExpression(offsetNode);
    if (!key.type().kind().isNumeric()) {
      offset = context.coerceToType(offset, DataType.INTERVAL);
    } else if (offset.type().equals(DataType.UNKNOWN)) {
      offset = context.createCast(offset, Parameters.removeModifiers(key.type()));
    }
    // A later pass checks the result of an uncorrelated subquery.
    boolean awaitsSubquery =
        BrokerExpressions.requiresBroker(offset)
            && !BrokerExpressions.isVolatile(offset)
            && Expressions.collectColumns(offset).isEmpty();
    if (context.executing
        && !awaitsSubquery
        && !context
            .createCall(">=", List.of(offset, new Constant("0", DataType.UNKNOWN)))
            .equals(Expression.TRUE)) {
      throw createOffsetError();
    }
    if (key.type().kind().isInteger()) {
      // The bound of a key at the end of its range must not overflow.
      boolean hasBigint =
          key.type().equals(DataType.BIGINT) || offset.type().equals(DataType.BIGINT);
      key = context.createCast(key, hasBigint ? DataType.NUMERIC : DataType.BIGINT);
    }
    if (key.type().kind() == TypeKind.TIME) {
      // A frame does not wrap at midnight, and PostgreSQL ignores the days of its offset.
      key = context.createCast(key, DataType.INTERVAL);
      Expression days =
          context.createCall("date_trunc", List.of(new Constant("day", DataType.TEXT), offset));
      offset = context.createCall("-", List.of(offset, days));
    }
    boolean isDescending = order.getFirst().descending();
    boolean subtracts = preceding != isDescending;
    Expression limit = context.createCall(subtracts ? "-" : "+", List.of(key, offset));
    if (limit.type().kind().isFloatingPoint()
        && context.createCast(offset, limit.type()).equals(createInfinity(true, limit.type()))) {
      // Infinity minus infinity is NaN. PostgreSQL makes such a bound admit every number.
      limit =
          context.createCall(
              "case",
              List.of(
                  context.createCall("=", List.of(key, createInfinity(subtracts, limit.type()))),
                  createInfinity(isStart == isDescending, limit.type()),
                  limit));
    }
    return new WindowCall.Bound(
        bound.kind(), 0, List.of(context.createCast(key, limit.type()), limit));
  }

  private Expression createInfinity(boolean isPositive, DataType type) {
    return context.createCast(
        new Constant(isPositive ? "Infinity" : "-Infinity", DataType.UNKNOWN), type);
  }

  private static SqlException createOffsetError() {
    return new SqlException(
        SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
        "frame offset must be a constant that is neither NULL nor negative");
  }

  private Expression coerceCount(Expression count) {
    if (!count.type().kind().isInteger() && !count.type().equals(DataType.UNKNOWN)) {
      throw SqlException.of(
          SqlState.UNDEFINED_FUNCTION, "no window function takes a count of type %s", count.type());
    }
    return context.createCast(count, DataType.INTEGER);
  }
}
