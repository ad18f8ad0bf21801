package dev.skipline.core.type;

import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision the digits of a DECIMAL, or the character limit of a VARCHAR(n); otherwise 0
 * @param scale the fraction digits of a DECIMAL; otherwise 0
 * @param elementType the element type of an ARRAY
 */
public record DataType(TypeKind kind, int precision, int scale, @Nullable DataType elementType) {
  public static final int MAX_DECIMAL_PRECISION = 18;

  public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
  public static final DataType SMALLINT = of(TypeKind.SMALLINT);
  public static final DataType INTEGER = of(TypeKind.INTEGER);
  public static final DataType BIGINT = of(TypeKind.BIGINT);
  public static final DataType NUMERIC = of(TypeKind.NUMERIC);
  public static final DataType REAL = of(TypeKind.REAL);
  public static final DataType DOUBLE = of(TypeKind.DOUBLE);
  public static final DataType TEXT = of(TypeKind.TEXT);
  public static final DataType DATE = of(TypeKind.DATE);
  public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final DataType INTERVAL = of(TypeKind.INTERVAL);
  public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);

  public static DataType of(TypeKind kind) {
    return new DataType(kind, 0, 0, null);
  }

  public static DataType ofDecimal(int precision, int scale) {
    return new DataType(TypeKind.DECIMAL, precision, scale, null);
  }

  public static DataType ofVarchar(int maxLength) {
    return new DataType(TypeKind.TEXT, maxLength, 0, null);
  }

  public static DataType ofArray(DataType elementType) {
    return new DataType(TypeKind.ARRAY, 0, 0, elementType);
  }

  public Representation getRepresentation() {
    return kind.getRepresentation();
  }

  /** Returns the most digits that a value of this numeric type has before the decimal point. */
  public int getIntegerDigits() {
    return switch (kind) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      case DECIMAL -> precision - scale;
      default -> Decimals.MAX_NUMERIC_DIGITS;
    };
  }

  @Override
  public String toString() {
    if (elementType != null) {
      return elementType + "[]";
    }
    if (kind.isNumeric() && precision > 0) {
      return "numeric(" + precision + "," + scale + ")";
    }
    return precision > 0 ? "character varying(" + precision + ")" : kind.getSqlName();
  }
}
