package dev.skipline.core.schema;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.TypeKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds constants that may be values of rows, for the erasures below feature level 6. Catalog
 * entries depend on the result, so it must not change between releases, and must compile no
 * expression: commands replay entries in a JVM without the vector module.
 */
public final class Literals {
  private Literals() {}

  /** Whether a rollup with these keys and aggregates has any, other than in a time bucket. */
  public static boolean hasLiteral(List<Expression> keys, List<AggregateCall> aggregates) {
    return Stream.concat(
            keys.stream().filter(key -> !isTimeBucket(key)),
            aggregates.stream()
                .flatMap(
                    call -> Stream.concat(call.arguments().stream(), Stream.of(call.filter()))))
        .anyMatch(Literals::hasLiteral);
  }

  /** Whether {@code key} maps times to times, with no constants but units, zones and origins. */
  private static boolean isTimeBucket(Expression key) {
    return key.type().kind().isDateTime()
        && switch (key) {
          case Expression.Call call ->
              call.arguments().stream()
                  .allMatch(argument ->
                      argument instanceof Expression.Constant
                          ? call.function().equals("date_bin")
                              || !argument.type().kind().isDateTime()
                          : isTimeBucket(argument));
          case Expression.ColumnReference _ -> true;
          case Expression.Constant _, Expression.Parameter _ -> false;
        };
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
