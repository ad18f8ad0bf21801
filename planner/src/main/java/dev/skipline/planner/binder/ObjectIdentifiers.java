package dev.skipline.planner.binder;

import com.google.common.collect.ImmutableBiMap;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Binds PostgreSQL's OID alias types, such as regclass. A value is an OID, which is converted to
 * the name of its object wherever it becomes text. The catalog's functions {@code TYPEin} and
 * {@code TYPEout} do the lookups.
 */
final class ObjectIdentifiers {
  /** Only the precision distinguishes these from BIGINT. */
  private static final ImmutableBiMap<String, DataType> TYPES =
      ImmutableBiMap.of(
          "regclass", new DataType(TypeKind.BIGINT, -2, 0, null),
          "regtype", new DataType(TypeKind.BIGINT, -3, 0, null),
          "regnamespace", new DataType(TypeKind.BIGINT, -4, 0, null));

  private static final Map<String, String> TYPE_NAMES_BY_FUNCTION =
      Map.of("to_regclass", "regclass", "to_regtype", "regtype");

  private static final BrokerFunction.Body IDENTITY = arguments -> arguments.values().getFirst();

  private static final Set<String> PRINTING_FUNCTIONS =
      Set.of("||", "concat", "concat_ws", "format", "quote_literal", "array_to_string");

  /** The result has the common type of the operands. */
  private static final Set<String> UNIFYING_FUNCTIONS =
      Set.of("case", "coalesce", "greatest", "least", "array");

  private static final Set<String> COMPARING_FUNCTIONS =
      Set.of("=", "<>", "!=", "is_distinct", "in");

  /** These are defined for OIDs alone, so the result has no alias type. */
  private static final Set<String> OID_FUNCTIONS = Set.of("nullif", "min", "max");

  /** No other schema or relation has the prefix pg_. */
  private static final Pattern SYSTEM_RELATION_NAME =
      Pattern.compile("(?i)(?:pg_|(?:pg_catalog|information_schema|system)\\.)\\w+");

  private final BindContext context;

  ObjectIdentifiers(BindContext context) {
    this.context = context;
  }

  /** Returns the cast of {@code operand} to the type {@code typeName}, if that is an alias type. */
  @Nullable Expression bindCast(Expression operand, String typeName, boolean isArray) {
    DataType type = TYPES.get(typeName);
    if (type == null) {
      return null;
    }
    if (isArray) {
      return context.createCast(operand, DataType.ofArray(type));
    }
    if (context.view != null && typeName.equals("regclass")) {
      checkStableName(operand);
    }
    Expression oid =
        operand.type().kind().isInteger()
            ? operand
            : BrokerCalls.bindCall(
                typeName + "in", getFunction(typeName + "in"), List.of(operand), context);
    // Unlike a cast, a broker function keeps the type out of materialized views.
    return BrokerCalls.bindCall(
        typeName, BrokerFunction.of(type, IDENTITY, DataType.BIGINT), List.of(oid), context);
  }

  /** A view would look a literal up anew in each query, where PostgreSQL stores its OID. */
  private static void checkStableName(Expression operand) {
    if (operand instanceof Constant(String name, DataType type)
        && type.equals(DataType.UNKNOWN)
        && !SYSTEM_RELATION_NAME.matcher(name).matches()) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the regclass literal \"%s\" in a view is not supported; use to_regclass, which resolves the name in each query",
          name);
    }
  }

  /** Gives the {@code result} of the function {@code name} its alias type, if it has one. */
  Expression convertResult(String name, Expression result) {
    String typeName = TYPE_NAMES_BY_FUNCTION.get(name);
    return typeName == null ? result : Objects.requireNonNull(bindCast(result, typeName, false));
  }

  /** Converts the arguments that have an alias type, and those beside them, for {@code name}. */
  List<Expression> convertArguments(String name, List<Expression> arguments) {
    DataType type = findAliasType(Vectors.getTypes(arguments));
    if (type == null) {
      return arguments;
    }
    boolean concatenatesArrays =
        name.equals("||") && arguments.stream().anyMatch(each -> each.type().elementType() != null);
    if (PRINTING_FUNCTIONS.contains(name) && !concatenatesArrays) {
      return PlanExpressions.mapExpressions(arguments, this::convertToName);
    }
    boolean unifies = UNIFYING_FUNCTIONS.contains(name);
    if (type.elementType() != null
        || !(unifies || COMPARING_FUNCTIONS.contains(name) || OID_FUNCTIONS.contains(name))) {
      return arguments;
    }
    List<DataType> types = new ArrayList<>(Vectors.getTypes(arguments));
    if (name.equals("case")) {
      // The ELSE result takes precedence.
      Collections.rotate(types, 1);
    }
    DataType target = unifies ? findCommonType(types, DataType.BIGINT) : DataType.BIGINT;
    return PlanExpressions.mapExpressions(
        arguments,
        argument -> {
          Expression value =
              argument instanceof Constant(String _, DataType literalType)
                      && literalType.equals(DataType.UNKNOWN)
                  ? Objects.requireNonNull(bindCast(argument, getTypeName(type), false))
                  : argument;
          return value.type().kind().isInteger() ? context.createCast(value, target) : value;
        });
  }

  /** Returns the alias type that values of {@code types} share, or else {@code commonType}. */
  static DataType findCommonType(List<DataType> types, DataType commonType) {
    DataType type = findAliasType(types);
    return type == null
            || !commonType.equals(DataType.BIGINT)
            || types.subList(0, types.indexOf(type)).contains(DataType.OID)
        ? commonType
        : type;
  }

  /** Returns {@code value} as names if it or its elements have an alias type. */
  Expression convertToName(Expression value) {
    if (!hasAliasType(value.type())) {
      return value;
    }
    String name = getTypeName(value.type()) + "out";
    BrokerFunction function = getFunction(name);
    return BrokerCalls.bindCall(
        name,
        value.type().elementType() == null
            ? function
            : BrokerFunction.of(
                DataType.ofArray(DataType.TEXT), new ElementMapper(function), value.type()),
        List.of(value),
        context);
  }

  /** A record, so that two calls of one {@code function} are equal for GROUP BY. */
  private record ElementMapper(BrokerFunction function) implements BrokerFunction.Body {
    @Override
    public Object computeValue(BrokerFunction.Arguments arguments) {
      List<@Nullable Object> results = new ArrayList<>();
      for (Object element : arguments.getArray(0)) {
        results.add(function.computeValue(Collections.singletonList(element)));
      }
      return results;
    }
  }

  private static @Nullable DataType findAliasType(List<DataType> types) {
    for (DataType type : types) {
      if (hasAliasType(type)) {
        return type;
      }
    }
    return null;
  }

  private static boolean hasAliasType(DataType type) {
    DataType scalarType = getScalarType(type);
    return scalarType.precision() < 0 && TYPES.containsValue(scalarType);
  }

  private static String getTypeName(DataType type) {
    return Objects.requireNonNull(TYPES.inverse().get(getScalarType(type)));
  }

  private static DataType getScalarType(DataType type) {
    return Objects.requireNonNullElse(type.elementType(), type);
  }

  private BrokerFunction getFunction(String name) {
    BrokerFunction function = context.environment.findFunction(name);
    if (function == null) {
      throw BrokerCalls.createUndefinedFunctionError(name, List.of());
    }
    return function;
  }
}
