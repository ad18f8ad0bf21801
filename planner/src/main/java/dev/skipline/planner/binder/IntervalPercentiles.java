package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.sql.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds {@code percentile_cont} of intervals as an interpolation in a group's sorted values. */
final class IntervalPercentiles {
  private static final int NODES_PER_FRACTION = 60;

  private IntervalPercentiles() {}

  /**
   * {@code arguments} are the value, the fraction or fractions, and whether the order is
   * descending.
   */
  static Expression bindResult(
      List<Expression> arguments, Expression filter, DeferredCalls calls, BindContext context) {
    ExpressionFactory factory = context.factory;
    Expression value = arguments.getFirst();
    Expression hasValue =
        factory.createCall(
            "and", filter, factory.createCall("not", factory.createCall("is_null", value)));
    AggregateCall values =
        factory.createAggregate("array_agg", List.of(value, arguments.getLast()), false, hasValue);
    AggregateCall count = factory.createAggregate("count", List.of(), false, hasValue);
    return interpolateValues(
        calls.addAggregate(values, context.plans),
        calls.addAggregate(count, context.plans),
        arguments.get(1),
        context);
  }

  private static Expression interpolateValues(
      Expression values, Expression count, Expression fraction, BindContext context) {
    boolean isArray = fraction.type().elementType() != null;
    DataType resultType = isArray ? values.type() : DataType.INTERVAL;
    Expression converted =
        context.coerceToType(
            fraction, isArray ? DataType.ofArray(DataType.DOUBLE) : DataType.DOUBLE);
    if (!(converted instanceof Constant(var constant, _))) {
      if (context.executing || !Expressions.collectColumns(converted).isEmpty()) {
        throw SqlErrors.createUnsupportedError(
            "a fraction of percentile_cont that is not a constant");
      }
      return isArray ? values : interpolateValue(values, count, null, context.factory);
    }
    if (!isArray) {
      return interpolateValue(values, count, (Double) constant, context.factory);
    }
    List<Expression> results = new ArrayList<>();
    if (constant instanceof List<?> fractions) {
      context.countNodes(NODES_PER_FRACTION * fractions.size());
      fractions.forEach(
          each -> results.add(interpolateValue(values, count, (Double) each, context.factory)));
    }
    return context.factory.createCall(
        "case",
        context.factory.createCall("is_null", values),
        new Constant(null, resultType),
        results.isEmpty()
            ? new Constant(constant, resultType)
            : context.factory.createCall("array", results));
  }

  private static Expression interpolateValue(
      Expression values, Expression count, @Nullable Double fraction, ExpressionFactory factory) {
    if (fraction != null && !(fraction >= 0 && fraction <= 1)) {
      throw SqlException.of(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1",
          fraction);
    }
    Expression one = new Constant(1L, DataType.INTEGER);
    Expression position =
        factory.createCall(
            "*", new Constant(fraction, DataType.DOUBLE), factory.createCall("-", count, one));
    Expression lowerPosition = factory.createCall("floor", position);
    Expression lower =
        factory.createCall("subscript", values, factory.createCall("+", lowerPosition, one));
    Expression upper =
        factory.createCall(
            "subscript",
            values,
            factory.createCall("+", factory.createCall("ceil", position), one));
    return factory.createCall(
        "+",
        factory.createCall(
            "*",
            factory.createCall("-", upper, lower),
            factory.createCall("-", position, lowerPosition)),
        lower);
  }
}
