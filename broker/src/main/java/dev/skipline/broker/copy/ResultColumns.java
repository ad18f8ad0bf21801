package dev.skipline.broker.copy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.binder.DeclaredNumerics;
import dev.skipline.planner.binder.NumericScales;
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
    NumericScales scales = new NumericScales(query.plan());
    for (Column output : outputs) {
      String name = columns.size() < names.size() ? names.get(columns.size()) : output.name();
      DataType type =
          output.type().equals(DataType.NUMERIC)
              ? chooseNumericType(
                  name, scales.computeScale(query.plan().outputs().get(columns.size())))
              : output.type();
      columns.add(new SqlStatement.ColumnDefinition(name, new TypeName("", type), false));
    }
    return columns;
  }

  /** A stored numeric has one scale, which must round no value. */
  private static DataType chooseNumericType(String columnName, int scale) {
    if (scale > DataType.MAX_DECIMAL_PRECISION) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "column \"%s\" is a numeric without a fixed scale; round it, or cast it to numeric(precision, scale) or double precision",
          columnName);
    }
    return DataType.ofWideDecimal(WideDecimals.MAX_PRECISION, scale);
  }
}
