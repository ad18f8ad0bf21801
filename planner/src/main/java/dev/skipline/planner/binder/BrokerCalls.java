package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.BrokerFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds calls of {@link BrokerFunction}s. */
final class BrokerCalls {
  private static final String DATA_EXCEPTION_CLASS = "22";

  private BrokerCalls() {}

  /** Returns the result if the arguments are constant, so that it can reach the storage nodes. */
  static Expression bindCall(
      String name, BrokerFunction function, List<Expression> arguments, BindContext context) {
    List<Expression> coerced = coerceArguments(name, function, arguments, context);
    if (function.isVolatile()) {
      context.markVolatile();
    } else if (context.executing && coerced.stream().allMatch(Constant.class::isInstance)) {
      List<@Nullable Object> values = new ArrayList<>();
      coerced.forEach(argument -> values.add(((Constant) argument).value()));
      try {
        return new Constant(function.computeValue(values), function.resultType());
      } catch (SqlException failure) {
        if (!isDeferrable(failure)) {
          throw failure;
        }
        return createFailingCall(name, failure, function.resultType(), context);
      }
    }
    return context.plans.createBrokerCall(name, function, coerced);
  }

  /**
   * Whether {@code failure} is a cardinality or data error, which only a row that reaches it
   * raises.
   */
  static boolean isDeferrable(SqlException failure) {
    return failure.getState() == SqlState.CARDINALITY_VIOLATION
        || failure.getState().getCode().startsWith(DATA_EXCEPTION_CLASS);
  }

  static Expression createFailingCall(
      String name, SqlException failure, DataType type, BindContext context) {
    BrokerFunction.Body body =
        _ -> {
          throw failure;
        };
    return context.plans.createBrokerCall(name, BrokerFunction.of(type, body), List.of());
  }

  static List<Expression> coerceArguments(
      String name, BrokerFunction function, List<Expression> arguments, BindContext context) {
    List<DataType> types = function.parameterTypes();
    if (arguments.size() < function.requiredCount()
        || arguments.size() > types.size()
        || !IntStream.range(0, arguments.size())
            .allMatch(index -> acceptsArgument(types.get(index), arguments.get(index).type()))) {
      throw createUndefinedFunctionError(name, arguments);
    }
    List<Expression> coerced = new ArrayList<>();
    for (Expression argument : arguments) {
      DataType type = types.get(coerced.size());
      coerced.add(
          type.equals(DataType.UNKNOWN) || DataType.UNKNOWN.equals(type.elementType())
              ? context.resolveUnknownType(argument)
              : context.createCast(argument, type));
    }
    return coerced;
  }

  static SqlException createUndefinedFunctionError(String name, List<Expression> arguments) {
    return SqlException.of(
        SqlState.UNDEFINED_FUNCTION,
        "function %s(%s) does not exist",
        name,
        arguments.stream()
            .map(argument -> argument.type().toString())
            .collect(Collectors.joining(", ")));
  }

  private static boolean acceptsArgument(DataType parameter, DataType argument) {
    return parameter.kind() == argument.kind()
        || parameter.kind() == TypeKind.UNKNOWN
        || (argument.kind() == TypeKind.UNKNOWN && parameter.kind() != TypeKind.ARRAY)
        || (parameter.kind().isInteger() && argument.kind().isInteger())
        || (parameter.kind().isDateTime() && argument.kind() == TypeKind.DATE)
        || (parameter.kind() == TypeKind.TIMESTAMPTZ && argument.kind() == TypeKind.TIMESTAMP)
        || (parameter.kind() == TypeKind.DOUBLE && argument.kind().isNumeric());
  }
}
