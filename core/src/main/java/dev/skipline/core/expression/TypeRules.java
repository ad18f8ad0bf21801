package dev.skipline.core.expression;

import static dev.skipline.core.type.TypeKind.BIGINT;
import static dev.skipline.core.type.TypeKind.BOOLEAN;
import static dev.skipline.core.type.TypeKind.DATE;
import static dev.skipline.core.type.TypeKind.DECIMAL;
import static dev.skipline.core.type.TypeKind.DOUBLE;
import static dev.skipline.core.type.TypeKind.INTEGER;
import static dev.skipline.core.type.TypeKind.NUMERIC;
import static dev.skipline.core.type.TypeKind.REAL;
import static dev.skipline.core.type.TypeKind.SMALLINT;
import static dev.skipline.core.type.TypeKind.TEXT;
import static dev.skipline.core.type.TypeKind.TIMESTAMP;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;
import static dev.skipline.core.type.TypeKind.UNKNOWN;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's rules for which types convert to which, and for the type that several share. */
public final class TypeRules {
  /** Each kind converts implicitly to the later kinds of its list. */
  private static final List<TypeKind> NUMERIC_KINDS =
      List.of(SMALLINT, INTEGER, BIGINT, DECIMAL, TypeKind.WIDE_DECIMAL, NUMERIC, REAL, DOUBLE);

  private static final List<TypeKind> DATE_TIME_KINDS = List.of(DATE, TIMESTAMP, TIMESTAMPTZ);

  private TypeRules() {}

  static boolean isImplicitlyCastable(TypeKind source, TypeKind target) {
    List<TypeKind> kinds = source.isNumeric() ? NUMERIC_KINDS : DATE_TIME_KINDS;
    return source == target
        || source == UNKNOWN
        || (kinds.contains(source) && kinds.indexOf(source) < kinds.indexOf(target));
  }

  static boolean isAssignable(DataType source, DataType target) {
    return source.kind() == target.kind()
        || source.kind() == UNKNOWN
        || target.kind() == TEXT
        || (source.kind().isNumeric() && target.kind().isNumeric())
        || (source.kind().isDateTime() && target.kind().isDateTime())
        || (target.kind() == TypeKind.TIME
            && List.of(TIMESTAMP, TIMESTAMPTZ, TypeKind.INTERVAL).contains(source.kind()))
        || (source.kind() == TypeKind.TIME && target.kind() == TypeKind.INTERVAL);
  }

  static boolean isCastable(DataType source, DataType target) {
    if (source.elementType() != null && target.elementType() != null) {
      return isCastable(source.elementType(), target.elementType());
    }
    return isAssignable(source, target)
        || source.kind() == TEXT
        || (source.kind() == BOOLEAN && target.kind() == INTEGER)
        || (source.kind() == INTEGER && target.kind() == BOOLEAN);
  }

  /**
   * Whether every value of {@code source} is, unchanged in memory, the same value of {@code
   * target}.
   */
  public static boolean isBinaryCompatible(DataType source, DataType target) {
    if (source.elementType() != null && target.elementType() != null) {
      return isBinaryCompatible(source.elementType(), target.elementType());
    }
    return source.equals(target)
        || switch (target.kind()) {
          case INTEGER, BIGINT ->
              source.kind().isInteger() && source.getIntegerDigits() < target.getIntegerDigits();
          case DECIMAL ->
              source.scale() == target.scale()
                  && source.getIntegerDigits() <= target.getIntegerDigits();
          case WIDE_DECIMAL ->
              source.kind() == target.kind()
                  && source.scale() == target.scale()
                  && source.precision() <= target.precision();
          case INET -> source.equals(DataType.CIDR);
          case DOUBLE -> source.kind() == REAL;
          case TEXT -> source.kind() == TEXT && target.precision() == 0;
          default -> false;
        };
  }

  /** Returns {@code type} without a length limit or a fixed scale. UNKNOWN becomes TEXT. */
  static DataType removeModifiers(DataType type) {
    if (type.elementType() != null) {
      return DataType.ofArray(removeModifiers(type.elementType()));
    }
    return switch (type.kind()) {
      case DECIMAL, WIDE_DECIMAL -> DataType.NUMERIC;
      case INET -> DataType.INET;
      case TEXT, UNKNOWN -> DataType.TEXT;
      default -> type;
    };
  }

  /** Returns the type to which both convert implicitly, or null. */
  static @Nullable DataType findCommonType(DataType left, DataType right) {
    if (left.equals(right) || right.kind() == UNKNOWN) {
      return left;
    }
    if (left.elementType() != null && right.elementType() != null) {
      DataType elementType = findCommonType(left.elementType(), right.elementType());
      return elementType == null ? null : DataType.ofArray(elementType);
    }
    if (!isImplicitlyCastable(right.kind(), left.kind())) {
      return isImplicitlyCastable(left.kind(), right.kind()) ? widenType(right, left) : null;
    }
    return widenType(left, right);
  }

  private static DataType widenType(DataType dominant, DataType other) {
    if (other.kind() == UNKNOWN) {
      return dominant;
    }
    if (dominant.kind() == TypeKind.WIDE_DECIMAL) {
      return isBinaryCompatible(other, dominant)
          ? dominant
          : isBinaryCompatible(dominant, other) ? other : DataType.NUMERIC;
    }
    return dominant.kind() == DECIMAL
        ? Decimals.selectType(
            Math.max(dominant.getIntegerDigits(), other.getIntegerDigits()),
            Math.max(dominant.scale(), other.scale()))
        : DataType.of(dominant.kind());
  }

  /** Returns the type in which a binary operator works on the two, or null. */
  static @Nullable DataType findOperatorType(DataType left, DataType right) {
    DataType common = findCommonType(left, right);
    return common != null && common.kind() == REAL && !left.equals(right)
        ? DataType.DOUBLE
        : common;
  }

  /** Ranks an implicit conversion: exact matches first, then conversions to preferred types. */
  static int getConversionCost(TypeKind source, TypeKind target) {
    if (source == target) {
      return 0;
    }
    if (target == TEXT
        || ((source == DECIMAL || source == TypeKind.WIDE_DECIMAL) && target == NUMERIC)) {
      return 1;
    }
    return (source == UNKNOWN ? 2 : 100) + (target == DOUBLE || target == TIMESTAMPTZ ? 0 : 1);
  }

  static SqlException createUndefinedError(String name, List<Expression> arguments) {
    List<String> types = arguments.stream().map(argument -> argument.type().toString()).toList();
    if (Expressions.isOperator(name)) {
      return SqlException.of(
          SqlState.UNDEFINED_FUNCTION,
          "operator does not exist: %s",
          types.size() == 1 ? name + " " + types.getFirst() : String.join(" " + name + " ", types));
    }
    return SqlException.of(
        SqlState.UNDEFINED_FUNCTION,
        "function %s(%s) does not exist",
        name,
        String.join(", ", types));
  }
}
