package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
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
    for (int index = 0; index < groups.aggregates().size(); index++) {
      if (findStateOwner(groups.aggregates(), index) == index) {
        types.addAll(getStateTypes(groups.aggregates().get(index)));
      }
    }
    return types;
  }

  /**
   * Returns the index of the call whose state columns serve {@code calls.get(index)}. Percentiles
   * and modes of one argument and filter share the first one's histogram. Every other call has
   * columns of its own. Rollups store this layout.
   */
  static int findStateOwner(List<AggregateCall> calls, int index) {
    AggregateCall call = calls.get(index);
    for (int owner = 0; owner < index && hasHistogram(call); owner++) {
      AggregateCall candidate = calls.get(owner);
      if (hasHistogram(candidate)
          && candidate.arguments().getFirst().equals(call.arguments().getFirst())
          && candidate.filter().equals(call.filter())) {
        return owner;
      }
    }
    return index;
  }

  private static boolean hasHistogram(AggregateCall call) {
    return StateType.of(call).kind() == StateType.Kind.HISTOGRAM;
  }

  /** Whether a rollup can store the states: they have storable types and ignore the row order. */
  public static boolean isStorable(AggregateCall call) {
    StateType type = StateType.of(call);
    return type.kind() != StateType.Kind.VALUES
        && type.getColumnTypes().stream()
            .map(StoredStates::getStoredType)
            .noneMatch(column -> column.getRepresentation() == Representation.OBJECT);
  }

  /** Whether the states are storable and do not grow with the input, as sets and histograms do. */
  public static boolean isBounded(AggregateCall call) {
    return isStorable(call) && !StateType.of(call).isUnbounded();
  }

  /** Whether the states are {@linkplain #isBounded bounded} and hold no objects. */
  public static boolean isCompact(AggregateCall call) {
    return isBounded(call) && !StoredStates.hasNumericState(call);
  }

  /** Returns the number of aggregates whose state takes kilobytes even for a single row. */
  public static long countSketches(List<AggregateCall> aggregates) {
    return aggregates.stream()
        .filter(call ->
            call.function() == AggregateFunction.APPROX_COUNT_DISTINCT
                || call.function() == AggregateFunction.APPROX_PERCENTILE)
        .count();
  }

  /** Whether a repeated row leaves the states of {@code call} unchanged. */
  public static boolean ignoresDuplicates(AggregateCall call) {
    return switch (StateType.of(call).kind()) {
      case MIN, MAX, DISTINCT_VALUES, DISTINCT_SKETCH, ARG_MIN, ARG_MAX -> true;
      default -> false;
    };
  }

  /** Whether {@code call} tells equal values apart, as the sum of 0.0 and -0.0 does. */
  public static boolean requiresExactValues(AggregateCall call) {
    StateType type = StateType.of(call);
    return (type.kind() == StateType.Kind.SUM || type.kind() == StateType.Kind.VARIANCE)
        && type.valueType().hasDistinctEqualValues()
        && (call.function() == AggregateFunction.SUM || !type.valueType().kind().isFloatingPoint());
  }

  /**
   * Returns expressions for a rollup scan that give the states of {@code call} over {@code
   * rowCount} rows whose arguments are {@code values}, which may be NULL; null if there are none.
   * Where no expression gives the states, they are {@code values} and, except for a set, {@code
   * rowCount}.
   */
  public static @Nullable List<Expression> deriveStates(
      AggregateCall call, List<Expression> values, Expression rowCount) {
    if (values.isEmpty()) {
      return List.of(rowCount);
    }
    Expression value = values.getFirst();
    ExpressionFactory factory = new ExpressionFactory(ZoneOffset.UTC, 0);
    Expression.Constant zero = new Expression.Constant(0L, DataType.BIGINT);
    UnaryOperator<Expression> zeroIfNull =
        state ->
            factory.createCall(
                "case", List.of(factory.createCall("is_null", List.of(value)), zero, state));
    return switch (StateType.of(call).kind()) {
      case COUNT -> List.of(zeroIfNull.apply(rowCount));
      case MIN, MAX, DISTINCT_VALUES, ARG_MIN, ARG_MAX -> values;
      case SUM -> {
        if (value.type().kind() == TypeKind.SMALLINT || value.type().kind() == TypeKind.INTEGER) {
          yield List.of(
              zeroIfNull.apply(rowCount),
              zeroIfNull.apply(factory.createCall("*", List.of(value, rowCount))),
              zero);
        }
        // A CASE can select between these states and stored ones.
        Expression.Constant sum =
            value.type().kind().isFloatingPoint()
                ? new Expression.Constant(0.0, DataType.DOUBLE)
                : zero;
        boolean addsNothing =
            isStorable(call)
                && value instanceof Expression.Constant constant
                && (constant.value() == null
                    || Objects.equals(constant.value(), sum.value())
                    || (constant.value() instanceof BigDecimal decimal && decimal.signum() == 0));
        if (!addsNothing) {
          yield List.of(value, rowCount);
        }
        yield StoredStates.hasNumericState(call)
            ? List.of(zeroIfNull.apply(rowCount), value)
            : List.of(zeroIfNull.apply(rowCount), sum, sum);
      }
      case HISTOGRAM, VARIANCE, DISTINCT_SKETCH, QUANTILE_SKETCH -> List.of(value, rowCount);
      case REGRESSION -> List.of(value, values.getLast(), rowCount);
      case VALUES -> null;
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
    for (int index = 0; index < stored.size(); index++) {
      AggregateCall candidate = stored.get(index);
      StateType candidateType = StateType.of(candidate);
      if ((candidateType.equals(type)
              || (type.kind() == StateType.Kind.COUNT && candidateType.startsWithCount()))
          && AggregateInput.of(candidate).equals(input)) {
        return IntStream.range(offset, offset + type.getColumnTypes().size()).boxed().toList();
      }
      offset += findStateOwner(stored, index) == index ? candidateType.getColumnTypes().size() : 0;
    }
    return null;
  }
}
