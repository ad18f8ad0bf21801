package dev.skipline.core.type;

import dev.skipline.core.codec.Tag;

/** A SQL type without its parameters. */
public enum TypeKind {
  /** 0 or 1. */
  @Tag(1)
  BOOLEAN(Representation.LONG, "boolean"),
  @Tag(2)
  SMALLINT(Representation.LONG, "smallint"),
  @Tag(3)
  INTEGER(Representation.LONG, "integer"),
  @Tag(4)
  BIGINT(Representation.LONG, "bigint"),
  /** The unscaled value of a numeric with at most 18 digits and a fixed scale. */
  @Tag(5)
  DECIMAL(Representation.LONG, "numeric"),
  /** A {@link java.math.BigDecimal} of any precision, with a scale per value. */
  @Tag(6)
  NUMERIC(Representation.OBJECT, "numeric"),
  /** A float, widened exactly. */
  @Tag(7)
  REAL(Representation.DOUBLE, "real"),
  @Tag(8)
  DOUBLE(Representation.DOUBLE, "double precision"),
  @Tag(9)
  TEXT(Representation.TEXT, "text"),
  /** Days since 1970-01-01. */
  @Tag(10)
  DATE(Representation.LONG, "date"),
  /** Microseconds since 1970-01-01 00:00 local time. */
  @Tag(11)
  TIMESTAMP(Representation.LONG, "timestamp without time zone"),
  /** Microseconds since 1970-01-01 00:00 UTC. */
  @Tag(12)
  TIMESTAMPTZ(Representation.LONG, "timestamp with time zone"),
  /** An {@link Interval}. */
  @Tag(13)
  INTERVAL(Representation.OBJECT, "interval"),
  /** A {@link java.util.List} of boxed elements. */
  @Tag(14)
  ARRAY(Representation.OBJECT, "array"),
  /** A string literal, NULL or parameter whose type its context decides. */
  @Tag(15)
  UNKNOWN(Representation.TEXT, "unknown"),
  /** Microseconds since midnight, up to 24:00:00. */
  @Tag(16)
  TIME(Representation.LONG, "time without time zone"),
  /** A numeric with 19 to 38 digits and a fixed scale; see {@link WideDecimals}. */
  @Tag(17)
  WIDE_DECIMAL(Representation.TEXT, "numeric"),
  /** Its canonical text. */
  @Tag(18)
  UUID(Representation.TEXT, "uuid"),
  /** See {@link NetworkAddress}. */
  @Tag(19)
  INET(Representation.TEXT, "inet");

  private final Representation representation;
  private final String sqlName;

  TypeKind(Representation representation, String sqlName) {
    this.representation = representation;
    this.sqlName = sqlName;
  }

  public Representation getRepresentation() {
    return representation;
  }

  public String getSqlName() {
    return sqlName;
  }

  public boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  public boolean isFloatingPoint() {
    return representation == Representation.DOUBLE;
  }

  /** Whether this is an integer, decimal or floating-point kind. */
  public boolean isNumeric() {
    return isInteger()
        || isFloatingPoint()
        || this == DECIMAL
        || this == WIDE_DECIMAL
        || this == NUMERIC;
  }

  /** Whether values are not text, but are held as ASCII strings whose byte order is their order. */
  public boolean isEncodedAsString() {
    return this == WIDE_DECIMAL || this == UUID || this == INET;
  }

  public boolean isDateTime() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }
}
