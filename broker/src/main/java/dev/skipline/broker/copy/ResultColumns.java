package dev.skipline.broker.copy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.planner.binder.BoundQuery;
import dev.skipline.planner.binder.DeclaredNumerics;
import dev.skipline.planner.binder.FractionDigits;
import dev.skipline.planner.binder.NumericScales;
import dev.skipline.sql.SqlErrors;
import java.util.ArrayList;
import java.util.List;

/** Chooses the columns of a table that stores the result of a query. */
final class ResultColumns {
  private ResultColumns() {}

  /**
   * Returns the columns, where a numeric whose scale has no bound keeps the type NUMERIC.
   *
   * @param names replace those of the leading outputs
   */
  static List<Column> listColumns(
      BoundQuery query,
      DeclaredNumerics numerics,
      FractionDigits fractionDigits,
      List<String> names) {
    List<Column> outputs = numerics.listColumns(query);
    if (names.size() > outputs.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    if (outputs.isEmpty()) {
      throw SqlErrors.createUnsupportedError("a table without columns");
    }
    List<Column> columns = new ArrayList<>();
    NumericScales scales = new NumericScales(query.plan());
    for (Column output : outputs) {
      String name = columns.size() < names.size() ? names.get(columns.size()) : output.name();
      Expression value = query.plan().outputs().get(columns.size());
      DataType type = output.type();
      Integer digitCount = type.precision() > 0 ? null : fractionDigits.findDigits(value);
      if (type.equals(DataType.NUMERIC)) {
        type = chooseNumericType(scales.computeScale(value));
      } else if (type.precision() > 0 && !fractionDigits.hasDeclaredPrecision(value, type)) {
        type = removePrecision(type);
      }
      columns.add(new Column(columns.size() + 1, name, type, digitCount, null));
    }
    return columns;
  }

  /** A stored numeric has one scale, which must round no value. */
  private static DataType chooseNumericType(int scale) {
    return scale > DataType.MAX_DECIMAL_PRECISION
        ? DataType.NUMERIC
        : DataType.ofWideDecimal(WideDecimals.MAX_PRECISION, scale);
  }

  /** An inferred precision bounds the query's values, but not those of later rows. */
  private static DataType removePrecision(DataType type) {
    if (type.kind().isNumeric()) {
      return DataType.ofWideDecimal(WideDecimals.MAX_PRECISION, type.scale());
    }
    return type.hasBlankPadding() ? type : DataType.UNLIMITED_VARCHAR;
  }
}
