package dev.skipline.planner.sql;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;

/** A parsed type and its name in {@code pg_type}, which labels the result column of a cast. */
public record TypeName(String name, DataType type) {
  /** The scale only distinguishes it from {@code smallint[]}. */
  public static final TypeName INT2_VECTOR =
      new TypeName("int2vector", new DataType(TypeKind.ARRAY, 0, 1, DataType.SMALLINT));
}
