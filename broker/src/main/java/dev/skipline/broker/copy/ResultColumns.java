package dev.skipline.broker.copy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.binder.DeclaredNumerics;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import dev.skipline.sql.TypeName;
import java.util.ArrayList;
import java.util.List;

/** Chooses the columns of a table that stores the result of a query. */
final class ResultColumns {
  private ResultColumns() {}

  /** {@code names} replace those of the leading outputs. */
  static List<SqlStatement.ColumnDefinition> defineColumns(
      BoundQuery query, DeclaredNumerics numerics, List<String> names) {
    List<Column> outputs = numerics.listColumns(query);
    if (names.size() > outputs.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    if (outputs.isEmpty()) {
      throw SqlErrors.createUnsupportedError("a table without columns");
    }
    List<SqlStatement.ColumnDefinition> columns = new ArrayList<>();
    for (Column output : outputs) {
      String name = columns.size() < names.size() ? names.get(columns.size()) : output.name();
      columns.add(
          new SqlStatement.ColumnDefinition(
              name, new TypeName("", chooseType(output.type())), false));
    }
    return columns;
  }

  private static DataType chooseType(DataType type) {
    return type;
  }
}
