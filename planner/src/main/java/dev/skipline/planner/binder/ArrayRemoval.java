package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.engine.plan.BrokerFunction;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds {@code array_remove(array, value)}, whose types depend on those of its arguments. */
final class ArrayRemoval {
  static final String FUNCTION = "array_remove";

  private ArrayRemoval() {}

  static Expression bindCall(List<Expression> arguments, BindContext context) {
    if (arguments.size() != 2) {
      throw BrokerCalls.createUndefinedFunctionError(FUNCTION, arguments);
    }
    Expression array = arguments.getFirst();
    Expression value = arguments.getLast();
    if (array.type().kind() != TypeKind.ARRAY && array.type().kind() != TypeKind.UNKNOWN) {
      throw BrokerCalls.createUndefinedFunctionError(FUNCTION, arguments);
    }
    List<DataType> types =
        List.of(
            Objects.requireNonNullElse(array.type().elementType(), DataType.UNKNOWN), value.type());
    DataType elementType =
        ObjectIdentifiers.findCommonType(
            types, Parameters.removeModifiers(context.factory.findCommonType(types)));
    if (elementType.kind() == TypeKind.ARRAY) {
      throw BrokerCalls.createUndefinedFunctionError(FUNCTION, arguments);
    }
    DataType arrayType = DataType.ofArray(elementType);
    return BrokerCalls.bindCall(
        FUNCTION,
        BrokerFunction.of(arrayType, ArrayRemoval::removeElements, arrayType, elementType)
            .asNonStrict(),
        List.of(context.createCast(array, arrayType), context.createCast(value, elementType)),
        context);
  }

  private static @Nullable Object removeElements(BrokerFunction.Arguments arguments) {
    Optional<Object> removedKey = createKey(arguments.values().get(1));
    return arguments.hasValue(0)
        ? arguments.getArray(0).stream()
            .filter(element -> !createKey(element).equals(removedKey))
            .toList()
        : null;
  }

  private static Optional<Object> createKey(@Nullable Object value) {
    return Optional.ofNullable(value).map(ValueOrder::normalize);
  }
}
