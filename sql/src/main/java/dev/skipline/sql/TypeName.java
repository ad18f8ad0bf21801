package dev.skipline.sql;

import dev.skipline.core.type.DataType;

/** A parsed type and its name in {@code pg_type}, which labels the result column of a cast. */
public record TypeName(String name, DataType type, int fractionDigits) {
  /** The fraction digits of a timestamp that is not rounded. */
  public static final int ALL_FRACTION_DIGITS = 6;

  public static final TypeName INT2_VECTOR = new TypeName("int2vector", DataType.INT2_VECTOR);

  public TypeName(String name, DataType type) {
    this(name, type, ALL_FRACTION_DIGITS);
  }
}
