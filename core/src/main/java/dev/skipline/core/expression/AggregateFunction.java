package dev.skipline.core.expression;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The aggregate functions and their signatures, which are PostgreSQL's where it has them. */
public enum AggregateFunction {
  /** With no argument, {@code count(*)}. */
  COUNT,
  SUM,
  AVG,
  MIN,
  MAX,
  BOOL_AND,
  BOOL_OR,
  VAR_SAMP,
  VAR_POP,
  STDDEV_SAMP,
  STDDEV_POP,
  /** Arguments: value, constant fraction, constant descending flag. */
  PERCENTILE_CONT,
  /** Arguments: value, constant fraction, constant descending flag. */
  PERCENTILE_DISC,
  /** Arguments: value, constant separator, optional constant descending flag. */
  STRING_AGG,
  /** Arguments: value, optional constant descending flag. */
  ARRAY_AGG,
  APPROX_COUNT_DISTINCT,
  /** Arguments: value, constant fraction. */
  APPROX_PERCENTILE;

  private static final Map<String, AggregateFunction> BY_NAME = new HashMap<>();

  static {
    for (AggregateFunction function : values()) {
      BY_NAME.put(function.getSqlName(), function);
    }
    BY_NAME.putAll(Map.of("every", BOOL_AND, "variance", VAR_SAMP, "stddev", STDDEV_SAMP));
  }

  /** Returns the function with the lower-case {@code name} or alias, if there is one. */
  public static @Nullable AggregateFunction findByName(String name) {
    return BY_NAME.get(name);
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the types to which the arguments must be cast, or throws UNDEFINED_FUNCTION. */
  public List<DataType> resolveArgumentTypes(List<DataType> argumentTypes) {
    if (this == COUNT && argumentTypes.isEmpty()) {
      return argumentTypes;
    }
    DataType valueType = argumentTypes.isEmpty() ? null : findValueType(argumentTypes.getFirst());
    if (valueType != null) {
      List<DataType> signature =
          switch (this) {
            case PERCENTILE_CONT, PERCENTILE_DISC ->
                List.of(valueType, DataType.DOUBLE, DataType.BOOLEAN);
            case APPROX_PERCENTILE -> List.of(valueType, DataType.DOUBLE);
            case STRING_AGG -> List.of(valueType, DataType.TEXT, DataType.BOOLEAN);
            case ARRAY_AGG -> List.of(valueType, DataType.BOOLEAN);
            default -> List.of(valueType);
          };
      int omittedCount = signature.size() - argumentTypes.size();
      if (omittedCount == 0 || (omittedCount == 1 && (this == STRING_AGG || this == ARRAY_AGG))) {
        return signature.subList(0, argumentTypes.size());
      }
    }
    throw SqlException.of(
        SqlState.UNDEFINED_FUNCTION,
        "function %s(%s) does not exist",
        getSqlName(),
        argumentTypes.stream().map(DataType::toString).collect(Collectors.joining(", ")));
  }

  /** Returns the result type, or throws UNDEFINED_FUNCTION. */
  public DataType resolveResultType(List<DataType> argumentTypes) {
    List<DataType> resolved = resolveArgumentTypes(argumentTypes);
    if (resolved.isEmpty()) {
      return DataType.BIGINT;
    }
    DataType valueType = resolved.getFirst();
    return switch (this) {
      case COUNT, APPROX_COUNT_DISTINCT -> DataType.BIGINT;
      case SUM ->
          switch (valueType.kind()) {
            case SMALLINT, INTEGER -> DataType.BIGINT;
            case BIGINT, DECIMAL -> DataType.NUMERIC;
            default -> valueType;
          };
      case AVG, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
          switch (valueType.kind()) {
            case REAL, DOUBLE -> DataType.DOUBLE;
            case INTERVAL -> valueType;
            default -> DataType.NUMERIC;
          };
      case ARRAY_AGG -> DataType.ofArray(valueType);
      default -> valueType;
    };
  }

  private @Nullable DataType findValueType(DataType argumentType) {
    boolean isText = argumentType.getRepresentation() == Representation.TEXT;
    boolean isUnknown = argumentType.kind() == TypeKind.UNKNOWN;
    DataType type = argumentType.kind() == TypeKind.UNKNOWN ? DataType.TEXT : argumentType;
    boolean isNumber =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, REAL, DOUBLE -> true;
          default -> false;
        };
    return switch (this) {
      case COUNT, APPROX_COUNT_DISTINCT, PERCENTILE_DISC -> type;
      case SUM, AVG -> isNumber || type.kind() == TypeKind.INTERVAL ? type : null;
      case MIN, MAX -> type.kind() == TypeKind.BOOLEAN ? null : type;
      case BOOL_AND, BOOL_OR ->
          isUnknown || type.kind() == TypeKind.BOOLEAN ? DataType.BOOLEAN : null;
      case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP -> isNumber ? type : null;
      case PERCENTILE_CONT, APPROX_PERCENTILE -> isNumber || isUnknown ? DataType.DOUBLE : null;
      case STRING_AGG -> isText ? DataType.TEXT : null;
      case ARRAY_AGG -> type.kind() == TypeKind.ARRAY ? null : type;
    };
  }
}
