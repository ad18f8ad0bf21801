package dev.skipline.core.schema;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.type.TypeKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds constants that may be values of rows, which an erasure must remove from what was learned.
 */
public final class Literals {
  private Literals() {}

  /** Whether a rollup with these keys and aggregates has any, other than in a time bucket. */
  public static boolean hasLiteral(List<Expression> keys, List<AggregateCall> aggregates) {
    return Stream.concat(
            keys.stream().filter(key -> TimeBucket.of(key) == null),
            aggregates.stream()
                .flatMap(
                    call -> Stream.concat(call.arguments().stream(), Stream.of(call.filter()))))
        .anyMatch(Literals::hasLiteral);
  }

  private static boolean hasLiteral(Expression expression) {
    return switch (expression) {
      case Expression.Constant constant ->
          constant.value() != null && constant.type().kind() != TypeKind.BOOLEAN;
      case Expression.Call call -> call.arguments().stream().anyMatch(Literals::hasLiteral);
      case Expression.ColumnReference _, Expression.Parameter _ -> false;
    };
  }
}
