package dev.skipline.core.type;

import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision the digits of a DECIMAL or WIDE_DECIMAL, or the character limit of a VARCHAR(n)
 *     or CHAR(n); otherwise 0
 * @param scale their fraction digits, or 1 for CHAR(n); otherwise 0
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

  /** Text that clients see as varchar. Only its scale distinguishes it. */
  public static final DataType UNLIMITED_VARCHAR = new DataType(TypeKind.TEXT, 0, 1, null);

  /** PostgreSQL's bpchar. A cast to it drops trailing spaces. It must not be a result type. */
  public static final DataType UNLIMITED_CHAR = ofChar(Integer.MAX_VALUE);

  /** A bigint whose arrays clients see as oid[], which asyncpg needs to read the catalog. */
  public static final DataType OID = new DataType(TypeKind.BIGINT, -1, 0, null);

  /** PostgreSQL's name, which clients see as text. Only its scale distinguishes it. */
  public static final DataType NAME = new DataType(TypeKind.TEXT, 0, 2, null);

  /** A function's name. Only its scale distinguishes it from text. */
  public static final DataType REGPROC = new DataType(TypeKind.TEXT, 0, 9, null);

  /** PostgreSQL's int2vector. Only its scale distinguishes it from {@code smallint[]}. */
  public static final DataType INT2_VECTOR = new DataType(TypeKind.ARRAY, 0, 1, SMALLINT);

  public static final DataType DATE = of(TypeKind.DATE);
  public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final DataType TIME = of(TypeKind.TIME);
  public static final DataType INTERVAL = of(TypeKind.INTERVAL);
  public static final DataType UUID = of(TypeKind.UUID);
  public static final DataType INET = of(TypeKind.INET);

  /** A network without host bits. Only its scale distinguishes it from inet. */
  public static final DataType CIDR = new DataType(TypeKind.INET, 0, 1, null);

  public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);

  public static DataType of(TypeKind kind) {
    return new DataType(kind, 0, 0, null);
  }

  public static DataType ofDecimal(int precision, int scale) {
    return new DataType(TypeKind.DECIMAL, precision, scale, null);
  }

  public static DataType ofWideDecimal(int precision, int scale) {
    return new DataType(TypeKind.WIDE_DECIMAL, precision, scale, null);
  }

  public static DataType ofVarchar(int maxLength) {
    return new DataType(TypeKind.TEXT, maxLength, 0, null);
  }

  /** Values are held without trailing spaces, which makes them compare as in PostgreSQL. */
  public static DataType ofChar(int length) {
    return new DataType(TypeKind.TEXT, length, 1, null);
  }

  /** Whether this is CHAR(n), whose values are padded to its length on output. */
  public boolean hasBlankPadding() {
    return kind == TypeKind.TEXT && precision > 0 && scale == 1;
  }

  public static DataType ofArray(DataType elementType) {
    return new DataType(TypeKind.ARRAY, 0, 0, elementType);
  }

  public Representation getRepresentation() {
    return kind.getRepresentation();
  }

  /** Whether two values can be equal and yet differ, as 0 and -0, or 1.0 and 1.00, do. */
  public boolean hasDistinctEqualValues() {
    return elementType != null
        ? elementType.hasDistinctEqualValues()
        : kind.isFloatingPoint() || kind == TypeKind.NUMERIC || kind == TypeKind.INTERVAL;
  }

  /** Returns the most digits that a value of this numeric type has before the decimal point. */
  public int getIntegerDigits() {
    return switch (kind) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      case DECIMAL, WIDE_DECIMAL -> precision - scale;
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
    if (equals(UNLIMITED_VARCHAR)) {
      return "character varying";
    }
    if (equals(CIDR)) {
      return "cidr";
    }
    if (hasBlankPadding()) {
      return "character(" + precision + ")";
    }
    return precision > 0 ? "character varying(" + precision + ")" : kind.getSqlName();
  }
}
