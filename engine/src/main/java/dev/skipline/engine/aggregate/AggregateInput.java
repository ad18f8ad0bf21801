package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import java.util.List;

/**
 * What feeds one aggregate state.
 *
 * @param values the aggregated values, none for {@code count(*)}, or a rollup's state columns; they
 *     must be evaluated only on rows that pass {@code filter}
 */
public record AggregateInput(List<Expression> values, Expression filter) {
  /**
   * Returns the input of {@code call}, with {@code CASE WHEN c THEN x END} turned into a filter.
   */
  public static AggregateInput of(AggregateCall call) {
    if (call.arguments().isEmpty() || call.function().getMaxValueCount() > 1) {
      return new AggregateInput(call.arguments(), call.filter());
    }
    Expression value = call.arguments().getFirst();
    Expression filter = call.filter();
    if (call.function() != AggregateFunction.ARRAY_AGG
        && filter.equals(Expression.TRUE)
        && value instanceof Expression.Call conditional
        && conditional.function().equals("case")
        && conditional.arguments().size() == 3
        && conditional.arguments().get(1).type().equals(value.type())
        && conditional.arguments().getLast() instanceof Expression.Constant otherwise
        && otherwise.value() == null) {
      filter = conditional.arguments().getFirst();
      value = conditional.arguments().get(1);
    }
    boolean countsRows =
        call.function() == AggregateFunction.COUNT
            && !call.distinct()
            && value instanceof Expression.Constant constant
            && constant.value() != null;
    return new AggregateInput(countsRows ? List.of() : List.of(value), filter);
  }
}
