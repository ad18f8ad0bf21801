package dev.skipline.engine;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TimeZones;
import java.util.Arrays;
import java.util.List;

/** Builds bound expressions and aggregates. */
public final class TestExpressions {
  public static final ExpressionFactory FACTORY =
      new ExpressionFactory(TimeZones.parseName("Asia/Kathmandu"), 0);

  private TestExpressions() {}

  /** Creates a call; a String argument is an untyped literal and an Integer an INTEGER constant. */
  public static Expression createCall(String name, Object... arguments) {
    return FACTORY.createCall(name, toExpressions(arguments));
  }

  public static AggregateCall createAggregate(String name, Object... arguments) {
    return FACTORY.createAggregate(name, toExpressions(arguments), false, Expression.TRUE);
  }

  public static AggregateCall createDistinct(String name, Object... arguments) {
    return FACTORY.createAggregate(name, toExpressions(arguments), true, Expression.TRUE);
  }

  public static AggregateCall addFilter(AggregateCall call, Expression filter) {
    return new AggregateCall(
        call.function(), call.arguments(), call.distinct(), filter, call.type());
  }

  private static List<Expression> toExpressions(Object[] arguments) {
    return Arrays.stream(arguments)
        .map(argument ->
            switch (argument) {
              case String text -> new Expression.Constant(text, DataType.UNKNOWN);
              case Integer number -> new Expression.Constant((long) number, DataType.INTEGER);
              default -> (Expression) argument;
            })
        .toList();
  }
}
