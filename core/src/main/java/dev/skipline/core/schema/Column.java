package dev.skipline.core.schema;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table column. Its ID is never reused; a segment that lacks the ID holds only NULLs in it.
 *
 * @param fractionDigits the digits of a second to which loads round a time or timestamp; null for
 *     all
 * @param notNull true or null, because nodes of protocol version 4 refuse the field
 */
public record Column(
    int id,
    String name,
    DataType type,
    @Nullable Integer fractionDigits,
    @Nullable Boolean notNull) {
  /** The hidden column of base and index rows that holds the number of the row's load. */
  public static final Column LOAD_NUMBER = new Column(0, "_load_number", DataType.BIGINT);

  public Column(int id, String name, DataType type) {
    this(id, name, type, null, null);
  }

  public boolean rejectsNulls() {
    return notNull != null && notNull;
  }

  public static @Nullable Column findById(List<Column> columns, int id) {
    return columns.stream().filter(column -> column.id == id).findFirst().orElse(null);
  }

  public static @Nullable Column findByName(List<Column> columns, String name) {
    return columns.stream().filter(column -> column.name.equals(name)).findFirst().orElse(null);
  }

  public Column withName(String newName) {
    return new Column(id, newName, type, fractionDigits, notNull);
  }

  public Column withType(DataType newType, @Nullable Integer newFractionDigits) {
    return new Column(id, name, newType, newFractionDigits, notNull);
  }

  public Column allowNulls() {
    return new Column(id, name, type, fractionDigits, null);
  }

  public Expression.ColumnReference toReference() {
    return new Expression.ColumnReference(id, type);
  }
}
