package dev.skipline.core.expression;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The aggregate functions and their signatures, which are PostgreSQL's where it has them. */
public enum AggregateFunction {
  /** With no argument, {@code count(*)}. */
  @Tag(1)
  COUNT,
  @Tag(2)
  SUM,
  @Tag(3)
  AVG,
  @Tag(4)
  MIN,
  @Tag(5)
  MAX,
  @Tag(6)
  BOOL_AND,
  @Tag(7)
  BOOL_OR,
  @Tag(8)
  VAR_SAMP,
  @Tag(9)
  VAR_POP,
  @Tag(10)
  STDDEV_SAMP,
  @Tag(11)
  STDDEV_POP,
  /** Arguments: value, constant fraction or array of fractions, constant descending flag. */
  @Tag(12)
  PERCENTILE_CONT,
  /** Arguments: as for {@link #PERCENTILE_CONT}. */
  @Tag(13)
  PERCENTILE_DISC,
  /** Arguments: value, constant separator, optional constant descending flag. */
  @Tag(14)
  STRING_AGG,
  /** Arguments: value, optional constant descending flag. */
  @Tag(15)
  ARRAY_AGG,
  @Tag(16)
  APPROX_COUNT_DISTINCT,
  /** Arguments: value, constant fraction. */
  @Tag(17)
  APPROX_PERCENTILE,
  /** Arguments: value, constant descending flag. */
  @Tag(18)
  MODE,
  /** Arguments: value, key. Returns the value of the row with the least key. */
  @Tag(19)
  ARG_MIN,
  @Tag(20)
  ARG_MAX,
  /** This and the following functions take the arguments y and x. */
  @Tag(21)
  CORR,
  @Tag(22)
  COVAR_POP,
  @Tag(23)
  COVAR_SAMP,
  @Tag(24)
  REGR_AVGX,
  @Tag(25)
  REGR_AVGY,
  @Tag(26)
  REGR_COUNT,
  @Tag(27)
  REGR_INTERCEPT,
  @Tag(28)
  REGR_R2,
  @Tag(29)
  REGR_SLOPE,
  @Tag(30)
  REGR_SXX,
  @Tag(31)
  REGR_SXY,
  @Tag(32)
  REGR_SYY;

  private static final Set<AggregateFunction> REGRESSIONS = EnumSet.range(CORR, REGR_SYY);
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

  /** Whether this is {@code corr}, a covariance or a {@code regr_} function. */
  public boolean isRegression() {
    return REGRESSIONS.contains(this);
  }

  /** Whether the aggregated value is given by WITHIN GROUP. */
  public boolean isOrderedSet() {
    return this == PERCENTILE_CONT || this == PERCENTILE_DISC || this == MODE;
  }

  /** Returns how many leading arguments are evaluated for each row. The others are constants. */
  public int getMaxValueCount() {
    return isRegression() || this == ARG_MIN || this == ARG_MAX ? 2 : 1;
  }

  /** Returns the types to which the arguments must be cast, or throws UNDEFINED_FUNCTION. */
  public List<DataType> resolveArgumentTypes(List<DataType> argumentTypes) {
    if (this == COUNT && argumentTypes.isEmpty()) {
      return argumentTypes;
    }
    List<DataType> signature = argumentTypes.isEmpty() ? null : findSignature(argumentTypes);
    if (signature != null) {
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

  private @Nullable List<DataType> findSignature(List<DataType> argumentTypes) {
    DataType valueType = findValueType(argumentTypes.getFirst());
    if (valueType == null) {
      return null;
    }
    if (getMaxValueCount() == 2) {
      DataType secondType = findValueType(argumentTypes.getLast());
      return secondType == null ? null : List.of(valueType, secondType);
    }
    return switch (this) {
      case PERCENTILE_CONT, PERCENTILE_DISC -> {
        if (argumentTypes.size() < 2 || argumentTypes.get(1).kind() != TypeKind.ARRAY) {
          yield List.of(valueType, DataType.DOUBLE, DataType.BOOLEAN);
        }
        yield valueType.kind() == TypeKind.ARRAY
            ? null
            : List.of(valueType, DataType.ofArray(DataType.DOUBLE), DataType.BOOLEAN);
      }
      case APPROX_PERCENTILE -> List.of(valueType, DataType.DOUBLE);
      case STRING_AGG -> List.of(valueType, DataType.TEXT, DataType.BOOLEAN);
      case ARRAY_AGG, MODE -> List.of(valueType, DataType.BOOLEAN);
      default -> List.of(valueType);
    };
  }

  /** Returns the result type, or throws UNDEFINED_FUNCTION. */
  public DataType resolveResultType(List<DataType> argumentTypes) {
    List<DataType> resolved = resolveArgumentTypes(argumentTypes);
    if (resolved.isEmpty()) {
      return DataType.BIGINT;
    }
    DataType valueType = resolved.getFirst();
    return switch (this) {
      case COUNT, APPROX_COUNT_DISTINCT, REGR_COUNT -> DataType.BIGINT;
      case PERCENTILE_CONT, PERCENTILE_DISC -> {
        DataType type = this == PERCENTILE_CONT ? DataType.DOUBLE : valueType;
        yield resolved.get(1).kind() == TypeKind.ARRAY ? DataType.ofArray(type) : type;
      }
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
    boolean isText =
        argumentType.kind() == TypeKind.TEXT || argumentType.kind() == TypeKind.UNKNOWN;
    boolean isUnknown = argumentType.kind() == TypeKind.UNKNOWN;
    DataType type = isUnknown ? DataType.TEXT : argumentType;
    if (type.kind() == TypeKind.WIDE_DECIMAL) {
      // A function that only compares values takes them as they are stored.
      return findValueType(DataType.UUID) != null ? type : findValueType(DataType.NUMERIC);
    }
    boolean isNumber =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, REAL, DOUBLE -> true;
          default -> false;
        };
    return switch (this) {
      case COUNT, APPROX_COUNT_DISTINCT, PERCENTILE_DISC, MODE, ARG_MIN, ARG_MAX -> type;
      case SUM, AVG -> isNumber || type.kind() == TypeKind.INTERVAL ? type : null;
      case MIN, MAX -> type.kind() == TypeKind.BOOLEAN ? null : type;
      case BOOL_AND, BOOL_OR ->
          isUnknown || type.kind() == TypeKind.BOOLEAN ? DataType.BOOLEAN : null;
      case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP -> isNumber ? type : null;
      // The conversion to a double keeps the order, so only the selected values need it.
      case PERCENTILE_CONT ->
          isUnknown || type.kind() == TypeKind.NUMERIC ? DataType.DOUBLE : isNumber ? type : null;
      case STRING_AGG -> isText ? DataType.TEXT : null;
      case ARRAY_AGG -> type.kind() == TypeKind.ARRAY ? null : type;
      default -> isNumber || isUnknown ? DataType.DOUBLE : null;
    };
  }
}
