package dev.skipline.core.expression;

import dev.skipline.core.type.DataType;
import java.util.List;

/**
 * One aggregate of a query or rollup.
 *
 * @param filter the FILTER clause, or {@link Expression#TRUE}
 * @param type the result type
 */
public record AggregateCall(
    AggregateFunction function,
    List<Expression> arguments,
    boolean distinct,
    Expression filter,
    DataType type) {
  public static final AggregateCall COUNT_ROWS =
      new AggregateCall(
          AggregateFunction.COUNT, List.of(), false, Expression.TRUE, DataType.BIGINT);
}
