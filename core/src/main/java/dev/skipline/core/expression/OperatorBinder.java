package dev.skipline.core.expression;

import static dev.skipline.core.expression.CastBinder.foldCall;
import static dev.skipline.core.type.TypeKind.BOOLEAN;
import static dev.skipline.core.type.TypeKind.DECIMAL;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;
import static dev.skipline.core.type.TypeKind.UNKNOWN;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Types the operators and conditionals that accept operands of many types. */
final class OperatorBinder {
  private final CastBinder casts;

  OperatorBinder(CastBinder casts) {
    this.casts = casts;
  }

  /** Returns the type of a column that holds values of {@code types}, each with its own scale. */
  static DataType findCommonType(List<DataType> types) {
    return preserveScales(findWidestType(types), types);
  }

  /** A DECIMAL has one scale for all its values, so it cannot hold those of another scale. */
  private static DataType preserveScales(DataType widest, List<DataType> types) {
    return types.stream().allMatch(type -> getScale(type) == getScale(widest))
        ? widest
        : TypeRules.removeModifiers(widest);
  }

  private static int getScale(DataType type) {
    return Objects.requireNonNullElse(type.elementType(), type).scale();
  }

  private static DataType findWidestType(List<DataType> types) {
    DataType common = DataType.UNKNOWN;
    for (DataType type : types) {
      DataType widened = TypeRules.findCommonType(common, type);
      if (widened == null) {
        throw SqlException.of(
            SqlState.DATATYPE_MISMATCH, "types %s and %s cannot be matched", common, type);
      }
      common = widened;
    }
    // An untyped literal may be longer, or have more digits, than the typed operands.
    return types.isEmpty() || types.contains(DataType.UNKNOWN)
        ? TypeRules.removeModifiers(common)
        : common;
  }

  /** Casts {@code operands} to their common type. */
  List<Expression> unifyOperands(List<Expression> operands) {
    // An untyped literal beside a cidr is an inet only for an operator.
    if (operands.stream()
        .map(Expression::type)
        .filter(type -> type.kind() != UNKNOWN)
        .distinct()
        .toList()
        .equals(List.of(DataType.CIDR))) {
      return operands.stream().map(operand -> casts.createCast(operand, DataType.CIDR)).toList();
    }
    List<Expression> resolved = casts.resolveOperands(operands);
    DataType type =
        preserveScales(
            findWidestType(resolved.stream().map(Expression::type).toList()),
            resolved.stream()
                .filter(
                    operand -> !(operand instanceof Constant constant && constant.value() == null))
                .map(Expression::type)
                .toList());
    return resolved.stream().map(operand -> casts.createCast(operand, type)).toList();
  }

  Expression coerceToBoolean(Expression operand) {
    if (!TypeRules.isImplicitlyCastable(operand.type().kind(), BOOLEAN)) {
      throw SqlException.of(
          SqlState.DATATYPE_MISMATCH, "argument must be type boolean, not type %s", operand.type());
    }
    return casts.createCast(operand, DataType.BOOLEAN);
  }

  Expression createLogical(String name, List<Expression> arguments) {
    Constant identity = name.equals("and") ? Expression.TRUE : Expression.FALSE;
    List<Expression> operands =
        arguments.stream()
            .map(this::coerceToBoolean)
            .filter(operand -> !operand.equals(identity))
            .toList();
    for (Expression operand : operands) {
      if (operand instanceof Constant(Long _, _) || operands.size() == 1) {
        return operand;
      }
    }
    return foldCall(name, operands, DataType.BOOLEAN);
  }

  /** The arguments alternate condition and result, and end with the ELSE result. */
  Expression createCase(List<Expression> arguments) {
    List<Expression> branches = new ArrayList<>();
    for (int i = 1; i < arguments.size(); i += 2) {
      branches.add(arguments.get(i));
    }
    branches.add(
        arguments.size() % 2 == 1 ? arguments.getLast() : new Constant(null, DataType.UNKNOWN));
    List<Expression> results = unifyOperands(branches);
    List<Expression> operands = new ArrayList<>();
    Expression fallback = results.getLast();
    for (int i = 0; i < results.size() - 1; i++) {
      Expression condition = coerceToBoolean(arguments.get(2 * i));
      if (condition.equals(Expression.TRUE)) {
        fallback = results.get(i);
        break;
      }
      if (!(condition instanceof Constant)) {
        Collections.addAll(operands, condition, results.get(i));
      }
    }
    operands.add(fallback);
    return operands.size() == 1 ? fallback : new Call("case", operands, fallback.type());
  }

  Expression createCoalesce(List<Expression> arguments) {
    List<Expression> unified = unifyOperands(arguments);
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : unified) {
      if (!(operand instanceof Constant constant)) {
        operands.add(operand);
      } else if (constant.value() != null) {
        operands.add(operand);
        break;
      }
    }
    if (operands.isEmpty()) {
      return unified.getFirst();
    }
    return operands.size() == 1
        ? operands.getFirst()
        : foldCall("coalesce", operands, unified.getFirst().type());
  }

  /** The result has the first operand's own type or scale, unless that is compared as a float. */
  Expression createNullIf(List<Expression> arguments) {
    Expression value = arguments.getFirst();
    DataType declaredType = value.type();
    List<Expression> operands = coerceComparisonOperands("=", arguments);
    boolean isDateTime = declaredType.kind().isDateTime();
    if (isDateTime
        && declaredType.kind() != TIMESTAMPTZ
        && operands.get(1).type().kind() == TIMESTAMPTZ) {
      // A skipped local time would not survive conversion to an instant and back.
      operands =
          List.of(
              casts.createCast(arguments.getFirst(), DataType.TIMESTAMP),
              operands.get(1),
              casts.getZoneName());
    }
    Expression result = foldCall("nullif", operands, operands.getFirst().type());
    if (result.type().kind() == DECIMAL) {
      DataType resolvedType = casts.resolveOperands(arguments).getFirst().type();
      return casts.createCast(
          result, Decimals.selectType(resolvedType.getIntegerDigits(), resolvedType.scale()));
    }
    if (declaredType.equals(DataType.CIDR)) {
      return casts.createCast(result, DataType.INET);
    }
    return isDateTime ? casts.createCast(result, declaredType) : result;
  }

  Expression createComparison(String name, List<Expression> arguments) {
    return foldCall(
        name,
        coerceComparisonOperands(name.equals("is_distinct") ? "=" : name, arguments),
        DataType.BOOLEAN);
  }

  /** Both {@code arguments} are numeric or untyped. */
  Expression createArithmetic(String name, List<Expression> arguments) {
    List<Expression> operands = casts.resolveOperands(arguments);
    DataType left = operands.get(0).type();
    DataType right = operands.get(1).type();
    DataType type = TypeRules.findOperatorType(left, right);
    if (type == null
        || !type.kind().isNumeric()
        || (name.equals("%") && type.kind().isFloatingPoint())) {
      throw TypeRules.createUndefinedError(name, arguments);
    }
    DataType resultType =
        type.kind() != DECIMAL
            ? TypeRules.removeModifiers(type)
            : switch (name) {
              case "+", "-" -> Decimals.selectType(type.getIntegerDigits() + 1, type.scale());
              case "*" ->
                  Decimals.selectType(
                      left.getIntegerDigits() + right.getIntegerDigits(),
                      left.scale() + right.scale());
              case "%" -> type;
              default -> DataType.NUMERIC;
            };
    if (!name.equals("*") || resultType.kind() != DECIMAL) {
      operands.replaceAll(operand -> casts.coerceOperand(operand, resultType));
    }
    return foldCall(name, operands, resultType);
  }

  /** As in PostgreSQL, several constant items are converted to one type along with the value. */
  Expression createIn(List<Expression> arguments) {
    Expression value = arguments.getFirst();
    List<Expression> items = arguments.subList(1, arguments.size());
    List<Expression> group = new ArrayList<>(List.of(value));
    items.stream().filter(Constant.class::isInstance).forEach(group::add);
    group = casts.resolveOperands(group);
    DataType type = group.size() > 2 ? DataType.UNKNOWN : null;
    for (int i = 0; i < group.size() && type != null; i++) {
      type = TypeRules.findCommonType(type, group.get(i).type());
    }
    List<Expression> alternatives = new ArrayList<>();
    if (type != null) {
      DataType operatorType =
          requireNonNull(TypeRules.findOperatorType(group.getFirst().type(), type));
      alternatives.add(
          createMembershipTest(
              casts.coerceOperand(group.getFirst(), operatorType),
              group.subList(1, group.size()),
              type));
    }
    for (Expression item : items) {
      if (type == null || !(item instanceof Constant)) {
        alternatives.add(createComparison("=", List.of(value, item)));
      }
    }
    return createLogical("or", alternatives);
  }

  /** Creates {@code any(value, array)} or {@code array_position(array, value)}. */
  Expression createArraySearch(String name, Expression untypedValue, Expression untypedArray) {
    Expression array =
        untypedArray.type().kind() == UNKNOWN
            ? casts.createCast(
                untypedArray, DataType.ofArray(TypeRules.removeModifiers(untypedValue.type())))
            : untypedArray;
    DataType elementType = getElementType(array);
    Expression value =
        untypedValue.type().kind() == UNKNOWN
            ? casts.createCast(untypedValue, TypeRules.removeModifiers(elementType))
            : untypedValue;
    DataType type = TypeRules.findOperatorType(value.type(), elementType);
    if (type == null) {
      throw TypeRules.createUndefinedError("=", List.of(value, new Constant(null, elementType)));
    }
    value = casts.coerceOperand(value, type);
    if (name.equals("any") && array instanceof Constant(List<?> elements, _)) {
      if (elements.size() > JoinPolicy.MAX_LISTED_KEYS
          && KeySet.supportsType(type)
          && TypeRules.isBinaryCompatible(elementType, type)
          && elements.stream().noneMatch(Objects::isNull)) {
        return Expressions.foldCall(KeySet.ofItems(value, elements).toCall());
      }
      return createMembershipTest(
          value,
          elements.stream().<Expression>map(element -> new Constant(element, elementType)).toList(),
          type);
    }
    array = casts.coerceOperand(array, DataType.ofArray(type));
    return name.equals("any")
        ? foldCall(name, List.of(value, array), DataType.BOOLEAN)
        : foldCall(name, List.of(array, value), DataType.INTEGER);
  }

  static DataType getElementType(Expression array) {
    DataType elementType = array.type().elementType();
    if (elementType == null) {
      throw SqlException.of(
          SqlState.DATATYPE_MISMATCH, "argument must be an array, not type %s", array.type());
    }
    return elementType;
  }

  /** A call of {@code in} lists only non-NULL constants; other items become comparisons. */
  private Expression createMembershipTest(
      Expression value, List<Expression> items, DataType itemType) {
    List<Expression> operands = new ArrayList<>(List.of(value));
    List<Expression> alternatives = new ArrayList<>();
    for (Expression item : items) {
      Expression coerced = casts.coerceOperand(item, itemType);
      if (!(coerced instanceof Constant constant)) {
        alternatives.add(new Call("=", List.of(value, coerced), DataType.BOOLEAN));
      } else if (constant.value() == null) {
        alternatives.add(new Constant(null, DataType.BOOLEAN));
      } else {
        operands.add(coerced);
      }
    }
    if (operands.size() - 1 > JoinPolicy.MAX_LISTED_KEYS && KeySet.supportsType(value.type())) {
      List<Object> keys =
          operands.stream().skip(1).map(item -> requireNonNull(((Constant) item).value())).toList();
      alternatives.addFirst(Expressions.foldCall(KeySet.ofItems(value, keys).toCall()));
    } else if (operands.size() > 1) {
      alternatives.addFirst(foldCall("in", operands, DataType.BOOLEAN));
    }
    return createLogical("or", alternatives);
  }

  private List<Expression> coerceComparisonOperands(String operator, List<Expression> arguments) {
    List<Expression> operands = casts.resolveOperands(arguments);
    DataType type = TypeRules.findOperatorType(operands.get(0).type(), operands.get(1).type());
    if (type == null) {
      throw TypeRules.createUndefinedError(operator, arguments);
    }
    return List.of(
        casts.coerceOperand(operands.get(0), type), casts.coerceOperand(operands.get(1), type));
  }
}
