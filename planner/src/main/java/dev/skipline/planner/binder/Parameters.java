package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.PlanExpressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement's parameters: their values when it runs, or their types when it is described. */
public final class Parameters {
  private final @Nullable List<Constant> values;
  private final List<DataType> types;

  /** By number, the type that an untyped parameter gets if coercion makes it a string. */
  private final Map<Integer, StringType> stringTypes = new HashMap<>();

  /** The number of each value whose type is being inferred. */
  private final IdentityHashMap<Expression, Integer> numbersByLiteral = new IdentityHashMap<>(2);

  private Parameters(@Nullable List<Constant> values, List<DataType> types) {
    this.values = values;
    this.types = types;
  }

  public static Parameters ofValues(List<Constant> values) {
    return new Parameters(values, List.of());
  }

  /** The types that are UNKNOWN or missing in {@code declaredTypes} are inferred by binding. */
  public static Parameters ofTypes(List<DataType> declaredTypes, int parameterCount) {
    List<DataType> missing =
        Collections.nCopies(Math.max(0, parameterCount - declaredTypes.size()), DataType.UNKNOWN);
    return new Parameters(null, PlanExpressions.concatenate(declaredTypes, missing));
  }

  /**
   * As {@link #ofTypes}, for a statement that binds only with its {@code values}. An untyped value
   * acts as a literal, and its first coercion decides its type.
   */
  public static Parameters ofLiterals(List<Constant> values) {
    var parameters = new Parameters(values, new ArrayList<>());
    for (Constant value : values) {
      parameters.types.add(value.type());
      parameters.numbersByLiteral.put(value, parameters.types.size());
    }
    return parameters;
  }

  /** Returns a {@code factory} that reports the coercions that inference needs. */
  ExpressionFactory observeLiterals(ExpressionFactory factory) {
    return numbersByLiteral.isEmpty()
        ? factory
        : factory.withLiteralListener((literal, type) -> inferType(findNumber(literal), type));
  }

  /** Returns the number of the parameter {@code value}, and at most 0 for any other expression. */
  private int findNumber(Expression value) {
    return value instanceof Parameter parameter
        ? parameter.number()
        : numbersByLiteral.getOrDefault(value, 0);
  }

  /** Returns the values of {@link #ofLiterals}, converted to the types that binding inferred. */
  public List<Constant> convertLiterals(ExpressionFactory factory) {
    List<Constant> converted = new ArrayList<>();
    for (Constant value : requireNonNull(values)) {
      converted.add(convertLiteral(value, types.get(converted.size()), factory));
    }
    return converted;
  }

  private static Constant convertLiteral(Constant value, DataType type, ExpressionFactory factory) {
    return type.equals(value.type())
        ? value
        : new Constant(
            ExpressionEvaluator.evaluateConstant(
                factory.createCast(value, StringType.TEXT.applyTo(type))),
            type);
  }

  public boolean hasUnknownTypes() {
    return types.contains(DataType.UNKNOWN);
  }

  /** Returns the declared and inferred types, with text where nothing decided one. */
  public List<DataType> listTypes() {
    return types.stream()
        .map(type -> type.equals(DataType.UNKNOWN) ? DataType.TEXT : type)
        .toList();
  }

  boolean hasValues() {
    return values != null && numbersByLiteral.isEmpty();
  }

  Expression bindParameter(int number, ExpressionFactory factory) {
    if (number > (values == null ? types : values).size()) {
      throw SqlException.of(SqlState.UNDEFINED_PARAMETER, "there is no parameter $%d", number);
    }
    DataType type = StringType.TEXT.applyTo(getType(number));
    if (values == null) {
      return new Parameter(number, type);
    }
    Constant value = values.get(number - 1);
    if (!hasValues() && StringType.of(types.get(number - 1)) == StringType.NONE) {
      // A later use has the type that the first one decided.
      return Expressions.chargeReference(convertLiteral(value, types.get(number - 1), factory));
    }
    return Expressions.chargeReference(
        type.equals(value.type()) ? value : new Constant(value.value(), type));
  }

  DataType getType(int number) {
    return values == null ? types.get(number - 1) : values.get(number - 1).type();
  }

  /** Notes that {@code value} is about to be coerced in a context of {@code type}. */
  void inferStringType(Expression value, StringType type) {
    if (!types.isEmpty() && value.type().equals(DataType.UNKNOWN)) {
      stringTypes.putIfAbsent(findNumber(value), type);
    }
  }

  /**
   * Throws if {@code value} is a parameter that was untyped when it was bound, and another use has
   * since given it a type other than {@code type}, through which its value would pass.
   */
  void checkInferredType(Expression value, DataType type) {
    int number = value.type().equals(DataType.UNKNOWN) ? findNumber(value) : 0;
    DataType inferred = number > 0 ? types.get(number - 1) : DataType.UNKNOWN;
    if (!inferred.equals(DataType.UNKNOWN)
        && !getParameterType(inferred).equals(getParameterType(type))) {
      throw SqlException.of(
          SqlState.AMBIGUOUS_PARAMETER,
          "inconsistent types deduced for parameter $%d: %s versus %s",
          number,
          inferred,
          type);
    }
  }

  /** Records the types that coercion gave to parameters in {@code expression}, and returns it. */
  Expression inferTypes(Expression expression) {
    if (types.isEmpty()) {
      return expression;
    }
    if (expression instanceof Call call) {
      call.arguments().forEach(this::inferTypes);
    } else if (expression instanceof Parameter(int number, DataType type)) {
      inferType(number, type);
    }
    return expression;
  }

  private void inferType(int number, DataType type) {
    if (number > 0 && types.get(number - 1).equals(DataType.UNKNOWN)) {
      types.set(
          number - 1,
          stringTypes.getOrDefault(number, StringType.TEXT).applyTo(getParameterType(type)));
    }
  }

  /** As an inet, the value for a cidr would lose its host bits instead of being refused. */
  private static DataType getParameterType(DataType targetType) {
    return targetType.equals(DataType.CIDR) ? targetType : removeModifiers(targetType);
  }

  /** A value compared with a numeric(p,s) or varchar(n) column must not be rounded or refused. */
  static DataType removeModifiers(DataType type) {
    DataType elementType = type.elementType();
    if (elementType != null) {
      return elementType.equals(DataType.OID)
          ? type
          : DataType.ofArray(removeModifiers(elementType));
    }
    return type.kind() == TypeKind.DECIMAL || type.kind() == TypeKind.WIDE_DECIMAL
        ? DataType.NUMERIC
        : DataType.of(type.kind());
  }
}
