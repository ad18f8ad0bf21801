package dev.skipline.broker.definition;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.SqlStatement;
import dev.skipline.sql.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Resolves and validates the columns and table options that DDL and COPY name. */
public final class TableDefinitions {
  static final String RETENTION_DAYS = "retention_days";
  static final String CLUSTER_BY = "cluster_by";

  private TableDefinitions() {}

  public static List<Column> resolveColumns(List<Column> columns, List<String> names) {
    Identifiers.checkDistinctColumns(names);
    Map<String, Column> columnsByName = Maps.uniqueIndex(columns, Column::name);
    List<Column> resolved = new ArrayList<>();
    for (String name : names) {
      resolved.add(checkFound(columnsByName.get(name), name));
    }
    return resolved;
  }

  static Column getColumn(List<Column> columns, String name) {
    return checkFound(Column.findByName(columns, name), name);
  }

  private static Column checkFound(@Nullable Column column, String name) {
    if (column == null) {
      throw SqlException.of(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist", name);
    }
    return column;
  }

  static List<Integer> listKeyIds(List<Column> columns) {
    SqlLimits.checkCount(columns.size(), SqlLimits.MAX_KEY_COLUMNS, "key columns");
    return columns.stream().map(Column::id).toList();
  }

  /** An absent or empty option gives no columns. */
  static List<Integer> parseClusterColumns(List<Column> columns, Map<String, String> options) {
    String names = options.getOrDefault(CLUSTER_BY, "");
    return names.isEmpty()
        ? List.of()
        : listKeyIds(resolveColumns(columns, SqlParser.parseNames(names, ",")));
  }

  static int parseRetention(Map<String, String> options, @Nullable Integer timeColumnId) {
    Integer days = Ints.tryParse(options.getOrDefault(RETENTION_DAYS, "0"));
    if (days == null || days < 0) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "retention_days must be a non-negative integer, not \"%s\"",
          options.get(RETENTION_DAYS));
    }
    if (days > 0 && timeColumnId == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "retention_days requires a time_column");
    }
    return days;
  }

  /** See {@link Column#fractionDigits}. */
  static @Nullable Integer findFractionDigits(SqlStatement.ColumnDefinition column) {
    int digitCount = column.typeName().fractionDigits();
    return digitCount == TypeName.ALL_FRACTION_DIGITS ? null : digitCount;
  }

  static DataType getStoredType(SqlStatement.ColumnDefinition column) {
    DataType type = column.typeName().type();
    if (type.equals(DataType.TEXT) && column.typeName().name().equals("varchar")) {
      return DataType.UNLIMITED_VARCHAR;
    }
    if (type.kind() == TypeKind.NUMERIC
        && type.precision() > 0
        && type.precision() <= WideDecimals.MAX_PRECISION) {
      return DataType.ofWideDecimal(type.precision(), type.scale());
    }
    if (type.getRepresentation() == Representation.OBJECT
        || column.typeName().name().startsWith("reg")) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the type of column \"%s\" cannot be stored%s",
          column.name(),
          type.kind() == TypeKind.NUMERIC
              ? "; use numeric(precision, scale) with a precision of at most 38"
              : "");
    }
    return type;
  }

  static void checkOptions(Map<String, String> options, List<String> validNames) {
    for (String name : options.keySet()) {
      if (!validNames.contains(name)) {
        throw SqlException.of(
            SqlState.INVALID_PARAMETER_VALUE,
            "table option \"%s\" is not one of %s",
            name,
            validNames);
      }
    }
  }
}
