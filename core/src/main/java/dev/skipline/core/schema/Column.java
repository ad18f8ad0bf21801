package dev.skipline.core.schema;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;

/** A table column. Its ID is never reused; a segment that lacks the ID holds only NULLs in it. */
public record Column(int id, String name, DataType type) {
  /** The hidden column of base and index rows that holds the number of the row's load. */
  public static final Column LOAD_NUMBER = new Column(0, "_load_number", DataType.BIGINT);

  public Expression.ColumnReference toReference() {
    return new Expression.ColumnReference(id, type);
  }
}
