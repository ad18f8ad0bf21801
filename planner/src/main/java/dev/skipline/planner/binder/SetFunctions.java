package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.sql.Node;
import dev.skipline.sql.SqlLimits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Set-returning functions, each bound as an array that {@link Plan.Unnest} expands. */
final class SetFunctions {
  private static final Set<String> NAMES =
      Set.of(
          "unnest",
          "generate_series",
          "generate_subscripts",
          "_pg_expandarray",
          "pg_partition_ancestors");
  private static final DataType ANY_ARRAY = DataType.ofArray(DataType.UNKNOWN);

  /** The record of {@code _pg_expandarray}, held as an array of its fields. */
  private static final DataType PAIR = DataType.ofArray(DataType.INTEGER);

  private static final List<String> PAIR_FIELDS = List.of("x", "n");

  private SetFunctions() {}

  static boolean isSetFunction(Node.FunctionCall call) {
    return NAMES.contains(call.name()) && !call.hasAggregateClauses() && call.window() == null;
  }

  static ColumnReference allocateElement(Expression array, BindContext context) {
    return context.plans.allocateColumn(requireNonNull(array.type().elementType()));
  }

  static Expression bindArray(String name, List<Expression> arguments, BindContext context) {
    DataType elementType = arguments.isEmpty() ? null : arguments.getFirst().type().elementType();
    Expression array =
        switch (name) {
          case "generate_series" -> arguments.size() >= 2 ? bindSeries(arguments, context) : null;
          case "generate_subscripts" ->
              elementType != null
                      && arguments.size() == 2
                      && arguments.getLast().equals(new Constant(1L, DataType.INTEGER))
                  ? bindSubscripts(arguments.getFirst(), DataType.INTEGER, context)
                  : null;
          // No table is a partition.
          case "pg_partition_ancestors" ->
              arguments.size() == 1
                  ? new Constant(List.of(), DataType.ofArray(DataType.BIGINT))
                  : null;
          case "unnest" ->
              elementType != null && arguments.size() == 1 ? arguments.getFirst() : null;
          default ->
              elementType != null && elementType.kind().isInteger()
                  ? createCall(
                      name,
                      BrokerFunction.of(
                          DataType.ofArray(PAIR),
                          values -> listPairs(values.getArray(0)),
                          ANY_ARRAY),
                      arguments,
                      context)
                  : null;
        };
    if (array == null) {
      throw BrokerCalls.createUndefinedFunctionError(name, arguments);
    }
    return array;
  }

  static Expression bindSubscripts(Expression array, DataType type, BindContext context) {
    BrokerFunction function =
        BrokerFunction.of(
            DataType.ofArray(type),
            values -> listIntegers(1, values.getArray(0).size(), 1),
            ANY_ARRAY);
    return createCall("generate_subscripts", function, List.of(array), context);
  }

  static Expression bindField(Expression record, String field, BindContext context) {
    if (!record.type().equals(PAIR) || !PAIR_FIELDS.contains(field)) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE, "type %s has no field \"%s\"", record.type(), field);
    }
    return context.createCall(
        "subscript",
        List.of(record, new Constant(PAIR_FIELDS.indexOf(field) + 1L, DataType.INTEGER)));
  }

  private static @Nullable Expression bindSeries(List<Expression> arguments, BindContext context) {
    DataType commonType = context.factory.findCommonType(Vectors.getTypes(arguments.subList(0, 2)));
    BrokerFunction function;
    if (commonType.kind().isInteger()) {
      DataType type = commonType.equals(DataType.BIGINT) ? commonType : DataType.INTEGER;
      function =
          BrokerFunction.of(
                  DataType.ofArray(type),
                  values ->
                      listIntegers(
                          values.getLong(0),
                          values.getLong(1),
                          values.hasValue(2) ? values.getLong(2) : 1),
                  type,
                  type,
                  type)
              .withRequiredCount(2);
    } else if (commonType.kind().isDateTime()) {
      DataType type = commonType.equals(DataType.DATE) ? DataType.TIMESTAMPTZ : commonType;
      function =
          BrokerFunction.of(
              DataType.ofArray(type),
              values -> listTimestamps(values, type, context.factory),
              type,
              type,
              DataType.INTERVAL);
    } else {
      return null;
    }
    return createCall("generate_series", function, arguments, context);
  }

  /** The call is never folded, because a series may be too long to hold or hash as a constant. */
  private static Expression createCall(
      String name, BrokerFunction function, List<Expression> arguments, BindContext context) {
    return context.plans.createBrokerCall(
        name, function, BrokerCalls.coerceArguments(name, function, arguments, context));
  }

  private static List<List<?>> listPairs(List<?> array) {
    return IntStream.range(0, array.size())
        .<List<?>>mapToObj(index -> Arrays.asList(array.get(index), index + 1L))
        .toList();
  }

  private static List<Long> listIntegers(long first, long last, long step) {
    checkStep(step);
    boolean isEmpty = step > 0 ? first > last : first < last;
    BigInteger stepCount =
        BigInteger.valueOf(last)
            .subtract(BigInteger.valueOf(first))
            .divide(BigInteger.valueOf(step));
    long size = isEmpty ? 0 : stepCount.min(BigInteger.valueOf(Integer.MAX_VALUE)).longValue() + 1;
    SqlLimits.checkCount(size, Integer.MAX_VALUE, "values in a series");
    return new AbstractList<>() {
      @Override
      public Long get(int index) {
        return first + index * step;
      }

      @Override
      public int size() {
        return (int) size;
      }
    };
  }

  private static List<Long> listTimestamps(
      BrokerFunction.Arguments arguments, DataType type, ExpressionFactory factory) {
    Expression step = new Constant(arguments.values().get(2), DataType.INTERVAL);
    var evaluator =
        ExpressionEvaluator.compile(
            factory.createCall("+", List.of(new ColumnReference(0, type), step)));
    LongUnaryOperator successor =
        time -> ((LongVector) evaluator.evaluate(_ -> LongVector.of(time), 1)).values()[0];
    long first = arguments.getLong(0);
    int direction = Long.signum(successor.applyAsLong(first) - first);
    checkStep(direction);
    LongArrayList times = new LongArrayList();
    for (long time = first;
        Long.signum(time - arguments.getLong(1)) != direction;
        time = successor.applyAsLong(time)) {
      times.add(time);
      SqlLimits.checkCount(times.size(), SqlLimits.MAX_COMPUTED_ELEMENTS, "timestamps in a series");
    }
    // Evenly spaced times take no memory while a batch of series is expanded.
    long spacing = times.size() < 2 ? 0 : times.getLong(1) - first;
    boolean isEven =
        Long.signum(spacing) == direction
            && IntStream.range(1, times.size())
                .allMatch(index -> times.getLong(index) - times.getLong(index - 1) == spacing);
    return isEven ? listIntegers(first, times.getLong(times.size() - 1), spacing) : times;
  }

  private static void checkStep(long step) {
    if (step == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
  }
}
