package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes the state columns that partial batches and rollups hold for each aggregate. */
public final class AggregateStates {
  private AggregateStates() {}

  /** Returns the state column types. A TEXT state may hold bytes that are not UTF-8. */
  public static List<DataType> getStateTypes(AggregateCall call) {
    return StateType.of(call).getColumnTypes();
  }

  /** Returns the column types of a partial batch: the keys, then each aggregate's states. */
  public static List<DataType> getPartialTypes(ScanOutput.Groups groups) {
    List<DataType> types = Vectors.getTypes(groups.keys());
    groups.aggregates().forEach(call -> types.addAll(getStateTypes(call)));
    return types;
  }

  /** Whether a rollup can store the states: they are of bounded size and of storable types. */
  public static boolean isStorable(AggregateCall call) {
    StateType type = StateType.of(call);
    return type.kind() != StateType.Kind.VALUES
        && type.kind() != StateType.Kind.DISTINCT_VALUES
        && type.getColumnTypes().stream()
            .noneMatch(column -> column.getRepresentation() == Representation.OBJECT);
  }

  /**
   * Returns expressions for a rollup scan that give the states of {@code call} over {@code
   * rowCount} rows whose argument is the first of {@code values}, which may be NULL; null if there
   * are none.
   */
  public static @Nullable List<Expression> deriveStates(
      AggregateCall call, List<Expression> values, Expression rowCount) {
    if (values.isEmpty()) {
      return List.of(rowCount);
    }
    Expression value = values.getFirst();
    ExpressionFactory factory = new ExpressionFactory(ZoneOffset.UTC, 0);
    Expression zero = new Expression.Constant(0L, DataType.BIGINT);
    UnaryOperator<Expression> zeroIfNull =
        state ->
            factory.createCall(
                "case", List.of(factory.createCall("is_null", List.of(value)), zero, state));
    return switch (StateType.of(call).kind()) {
      case COUNT -> List.of(zeroIfNull.apply(rowCount));
      case MIN, MAX, DISTINCT_VALUES -> List.of(value);
      case SUM ->
          value.type().kind() == TypeKind.SMALLINT || value.type().kind() == TypeKind.INTEGER
              ? List.of(
                  zeroIfNull.apply(rowCount),
                  zeroIfNull.apply(factory.createCall("*", List.of(value, rowCount))),
                  zero)
              : null;
      default -> null;
    };
  }

  /**
   * Returns the columns that can serve as the states of {@code call}, as indexes into the
   * concatenated state columns of {@code stored}, or null if there are none. For example, {@code
   * avg(x)} serves {@code sum(x)} and {@code count(x)}.
   */
  public static @Nullable List<Integer> findStateColumns(
      AggregateCall call, List<AggregateCall> stored) {
    StateType type = StateType.of(call);
    AggregateInput input = AggregateInput.of(call);
    int offset = 0;
    for (AggregateCall candidate : stored) {
      StateType candidateType = StateType.of(candidate);
      if ((candidateType.equals(type)
              || (type.kind() == StateType.Kind.COUNT && candidateType.startsWithCount()))
          && AggregateInput.of(candidate).equals(input)) {
        return IntStream.range(offset, offset + type.getColumnTypes().size()).boxed().toList();
      }
      offset += candidateType.getColumnTypes().size();
    }
    return null;
  }
}
