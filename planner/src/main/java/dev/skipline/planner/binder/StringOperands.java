package dev.skipline.planner.binder;

import static dev.skipline.planner.binder.StringType.BPCHAR;
import static dev.skipline.planner.binder.StringType.NAME;
import static dev.skipline.planner.binder.StringType.NONE;
import static dev.skipline.planner.binder.StringType.TEXT;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.sql.Node;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Tracks the {@link StringType} of each node that a pass has bound, and removes trailing spaces
 * from operands where PostgreSQL ignores them: in a comparison of BPCHAR, and in a conversion of
 * BPCHAR to another string type.
 */
final class StringOperands {
  /** These convert their string arguments to a common type, which is that of the result. */
  private static final Set<String> UNIFYING_FUNCTIONS =
      Set.of(
          "case",
          "coalesce",
          "greatest",
          "least",
          "array",
          "array_cat",
          "array_remove",
          "lag",
          "lead");

  /** The result has the string type of the first argument. */
  private static final Set<String> TYPE_PRESERVING_FUNCTIONS =
      Set.of(
          "subscript",
          "unnest",
          "array_agg",
          "first_value",
          "last_value",
          "nth_value",
          "arg_min",
          "arg_max");

  private static final Set<String> NAME_FUNCTIONS =
      Set.of(
          "current_user",
          "current_role",
          "user",
          "session_user",
          "current_database",
          "current_catalog",
          "current_schema",
          "current_schemas",
          "pg_get_userbyid",
          "pg_encoding_to_char");

  /** These accept a BPCHAR without converting it to TEXT. */
  private static final Set<String> NON_CONVERTING_FUNCTIONS =
      Set.of("concat", "concat_ws", "format", "octet_length", "is_null", "pg_typeof");

  /** These have an overload for BPCHAR, which ignores trailing spaces. */
  private static final Set<String> LENGTH_FUNCTIONS =
      Set.of("length", "char_length", "character_length");

  /** These see the trailing spaces of a CHAR(n) on their left, and take a TEXT on their right. */
  private static final Set<String> PATTERN_OPERATORS =
      Set.of("like", "ilike", "~", "~*", "!~", "!~*");

  private static final Set<String> COMPARISON_OPERATORS =
      Set.of("=", "<>", "!=", "<", "<=", ">", ">=", "is_distinct");

  private final BindContext context;
  private final IdentityHashMap<Node, StringType> typesByNode = new IdentityHashMap<>(4);

  StringOperands(BindContext context) {
    this.context = context;
  }

  /** {@code node} must have been bound. */
  StringType getType(Node node) {
    return typesByNode.getOrDefault(node, NONE);
  }

  void setType(Node node, StringType type) {
    typesByNode.put(node, type);
  }

  StringType findCommonType(List<Node> nodes) {
    return StringType.findCommonType(nodes.stream().map(this::getType).toList());
  }

  /**
   * A parameter that is an untyped output of the subquery {@code query} is no other string type.
   */
  void resolveUntypedOutputs(BoundQuery query) {
    query
        .untypedValues()
        .values()
        .forEach(value -> context.parameters.inferStringType(value, TEXT));
  }

  /** Returns the string type of a call of {@code name} that was bound to {@code resultType}. */
  StringType findResultType(String name, List<Node> arguments, DataType resultType) {
    boolean isArray = resultType.kind() == TypeKind.ARRAY;
    if (UNIFYING_FUNCTIONS.contains(name) || (isArray && name.equals("||"))) {
      return findUnifiedType(name, arguments);
    }
    StringType firstType = arguments.isEmpty() ? NONE : getType(arguments.getFirst());
    if (firstType != NONE && TYPE_PRESERVING_FUNCTIONS.contains(name)) {
      return firstType;
    }
    return switch (name) {
      case "nullif" ->
          (firstType == NONE ? getType(arguments.getLast()) : firstType) == NAME
              ? NAME
              : firstType.findComparisonType(getType(arguments.getLast()));
      case "min", "max" -> firstType == BPCHAR || isArray ? firstType : TEXT;
      default -> NAME_FUNCTIONS.contains(name) ? NAME : StringType.of(resultType);
    };
  }

  private StringType findUnifiedType(String name, List<Node> arguments) {
    // The ELSE result takes precedence.
    return findCommonType(
        name.equals("case")
            ? PlanExpressions.concatenate(List.of(arguments.getLast()), arguments)
            : arguments);
  }

  /** Converts {@code values}, the bound {@code nodes}, for a call of {@code name}. */
  List<Expression> convertArguments(String name, List<Node> nodes, List<Expression> values) {
    if (NON_CONVERTING_FUNCTIONS.contains(name)) {
      return values;
    }
    if (values.size() >= 2
        && (COMPARISON_OPERATORS.contains(name) || PATTERN_OPERATORS.contains(name))) {
      return convertOperands(name, getType(nodes.get(0)), getType(nodes.get(1)), values);
    }
    if (LENGTH_FUNCTIONS.contains(name)
        && values.size() == 1
        && getType(nodes.getFirst()) == BPCHAR) {
      return List.of(trimSpaces(values.getFirst()));
    }
    if ((name.equals("array_position") || name.equals("array_remove")) && values.size() == 2) {
      StringType type = findCommonType(nodes);
      return List.of(
          convertArrayComparand(
              convertValue(values.get(0), getType(nodes.get(0)), type), type, type),
          convertComparand(convertValue(values.get(1), getType(nodes.get(1)), type), type, type));
    }
    boolean unifies =
        UNIFYING_FUNCTIONS.contains(name)
            || (name.equals("||")
                && values.stream().anyMatch(value -> value.type().kind() == TypeKind.ARRAY));
    StringType target = unifies ? findUnifiedType(name, nodes) : TEXT;
    List<Expression> converted = new ArrayList<>(values.size());
    for (Expression value : values) {
      converted.add(
          unifies || value.type().kind() != TypeKind.ARRAY
              ? convertValue(value, getType(nodes.get(converted.size())), target)
              : value);
    }
    return converted;
  }

  /** Prepares {@code value}, the bound {@code node}, for comparisons with its other rows. */
  Expression trimBpchar(Node node, Expression value) {
    return getType(node) == BPCHAR ? trimSpaces(value) : value;
  }

  private List<Expression> convertOperands(
      String operator, StringType leftType, StringType rightType, List<Expression> values) {
    List<Expression> operands = new ArrayList<>(values);
    if (values.stream().anyMatch(value -> value.type().kind() == TypeKind.ARRAY)) {
      operands.set(0, convertArrayComparand(values.get(0), leftType, rightType));
      operands.set(1, convertArrayComparand(values.get(1), rightType, leftType));
    } else {
      operands.set(0, convertLeftOperand(operator, values.get(0), leftType, rightType));
      operands.set(1, convertComparand(values.get(1), rightType, getLeftType(operator, leftType)));
    }
    return operands;
  }

  /** Prepares the left operand of a comparison or pattern {@code operator}. */
  Expression convertLeftOperand(
      String operator, Expression value, StringType type, StringType rightType) {
    if (!PATTERN_OPERATORS.contains(operator)) {
      return convertComparand(value, type, rightType);
    }
    return type == BPCHAR ? context.factory.padBlanks(value) : convertValue(value, type, TEXT);
  }

  /** Returns the type that decides the conversion of the right operand of {@code operator}. */
  static StringType getLeftType(String operator, StringType leftType) {
    return PATTERN_OPERATORS.contains(operator) ? TEXT : leftType;
  }

  /** Converts {@code value} from {@code source} to {@code target}. An untyped one stays untyped. */
  Expression convertValue(Expression value, StringType source, StringType target) {
    context.parameters.inferStringType(value, target);
    return context.origins.markConversion(
        value, source == BPCHAR && target != BPCHAR ? trimSpaces(value) : value, source, target);
  }

  /** Prepares {@code value}, of {@code type}, for a comparison with one of {@code otherType}. */
  Expression convertComparand(Expression value, StringType type, StringType otherType) {
    StringType target = type.findComparisonType(otherType);
    Expression converted = convertValue(value, type, target);
    if (otherType == BPCHAR && value.type().equals(DataType.UNKNOWN)) {
      converted = context.createCast(value, DataType.TEXT);
    }
    return target == BPCHAR ? trimSpaces(converted) : converted;
  }

  /** As {@link #convertComparand}, but an untyped {@code array} is read as an array. */
  Expression convertArrayComparand(Expression array, StringType type, StringType otherType) {
    if (otherType != BPCHAR || !array.type().equals(DataType.UNKNOWN)) {
      return convertComparand(array, type, otherType);
    }
    context.parameters.inferStringType(array, BPCHAR);
    return trimSpaces(context.createCast(array, DataType.ofArray(DataType.TEXT)));
  }

  private Expression trimSpaces(Expression value) {
    if (!mayEndWithSpace(
        context.origins.findOrigin(value) == null
            ? value
            : ExpressionOrigins.removeMarkers(value))) {
      return value;
    }
    return value.type().kind() == TypeKind.ARRAY
        ? context.createCast(
            context.createCast(value, BPCHAR.applyTo(value.type())), TEXT.applyTo(value.type()))
        : context.createCall("rtrim", List.of(value, new Constant(" ", DataType.TEXT)));
  }

  private static boolean mayEndWithSpace(Expression value) {
    StringType type = StringType.of(value.type());
    if (type == NONE || type == BPCHAR) {
      return false;
    }
    return switch (value) {
      case Constant(String text, _) -> text.endsWith(" ");
      case Constant(List<?> elements, _) ->
          elements.stream()
              .anyMatch(element -> element instanceof String text && text.endsWith(" "));
      case Constant _ -> false;
      case Call(String name, List<Expression> arguments, _)
          when UNIFYING_FUNCTIONS.contains(name)
              || (name.equals("cast")
                  && type == TEXT
                  && arguments.getFirst().type().kind() == TypeKind.TEXT) ->
          arguments.stream().anyMatch(StringOperands::mayEndWithSpace);
      default -> true;
    };
  }
}
