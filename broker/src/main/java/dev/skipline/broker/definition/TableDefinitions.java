package dev.skipline.broker.definition;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.skipline.broker.pgcatalog.CatalogSession;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.SqlStatement;
import dev.skipline.sql.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Resolves and validates the tables, columns and options that DDL and COPY name. */
public final class TableDefinitions {
  private static final String TIME_COLUMN = "time_column";
  private static final String CLUSTER_BY = "cluster_by";
  private static final String RETENTION_DAYS = "retention_days";

  private TableDefinitions() {}

  /** Throws unless a new relation may have {@code name}; returns the name in its schema. */
  static RelationName resolveNewName(RelationName name, CatalogSession session) {
    if (!name.isPublic()) {
      throw SqlErrors.createUnsupportedError("a relation outside the schema public");
    }
    if (name.schema() == null
        && !session.getSearchPath().schemas().contains(RelationName.PUBLIC_SCHEMA)) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in");
    }
    if (name.name().startsWith("pg_")) {
      throw SqlException.of(
          SqlState.RESERVED_NAME, "relation name \"%s\" has the reserved prefix pg_", name.name());
    }
    return new RelationName(RelationName.PUBLIC_SCHEMA, name.name());
  }

  public static List<Column> resolveColumns(List<Column> columns, List<String> names) {
    Identifiers.checkDistinctColumns(names);
    Map<String, Column> columnsByName = Maps.uniqueIndex(columns, Column::name);
    List<Column> resolved = new ArrayList<>();
    for (String name : names) {
      Column column = columnsByName.get(name);
      if (column == null) {
        throw SqlException.of(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist", name);
      }
      resolved.add(column);
    }
    return resolved;
  }

  static SchemaChange bindCreateTable(RelationName name, SqlStatement.CreateTable create) {
    SqlLimits.checkCount(create.columns().size(), SqlLimits.MAX_COLUMNS, "columns in a table");
    List<Column> columns = new ArrayList<>();
    for (SqlStatement.ColumnDefinition column : create.columns()) {
      columns.add(
          new Column(
              columns.size() + 1,
              column.name(),
              getStoredType(column),
              findFractionDigits(column)));
    }
    Identifiers.checkDistinctColumns(Lists.transform(columns, Column::name));
    Map<String, String> options = create.options();
    checkOptions(options, List.of(TIME_COLUMN, CLUSTER_BY, RETENTION_DAYS));
    List<Column> timeColumns = resolveOptionColumns(columns, options.get(TIME_COLUMN));
    if (timeColumns.size() > 1
        || timeColumns.stream().anyMatch(column -> !column.type().kind().isDateTime())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "time_column must name one date, timestamp or timestamptz column");
    }
    Integer timeColumnId = timeColumns.isEmpty() ? null : timeColumns.getFirst().id();
    List<Integer> clusterColumnIds =
        listKeyIds(resolveOptionColumns(columns, options.get(CLUSTER_BY)));
    return new SchemaChange.CreateTable(
        new TableSchema(
            0,
            name.name(),
            0,
            columns,
            timeColumnId,
            clusterColumnIds,
            List.of(),
            parseRetention(options, timeColumnId)));
  }

  static SchemaChange bindAddColumn(TableSchema table, SqlStatement.ColumnDefinition column) {
    SqlLimits.checkCount(table.columns().size() + 1L, SqlLimits.MAX_COLUMNS, "columns in a table");
    return new SchemaChange.AddColumn(
        table.id(), column.name(), getStoredType(column), findFractionDigits(column));
  }

  static SchemaChange bindSetOptions(TableSchema table, Map<String, String> options) {
    checkOptions(options, List.of(RETENTION_DAYS));
    return new SchemaChange.SetRetention(table.id(), parseRetention(options, table.timeColumnId()));
  }

  static SchemaChange bindCreateIndex(
      TableSchema table, String name, SqlStatement.CreateIndex create) {
    Identifiers.checkDistinctColumns(
        PlanExpressions.concatenate(create.keyColumns(), create.includedColumns()));
    List<Integer> keyIds = listKeyIds(resolveColumns(table.columns(), create.keyColumns()));
    List<Integer> includedIds =
        resolveColumns(table.columns(), create.includedColumns()).stream().map(Column::id).toList();
    return new SchemaChange.CreateProjection(
        table.id(), new Projection.Index(0, name, false, keyIds, includedIds));
  }

  private static List<Integer> listKeyIds(List<Column> columns) {
    SqlLimits.checkCount(columns.size(), SqlLimits.MAX_KEY_COLUMNS, "key columns");
    return columns.stream().map(Column::id).toList();
  }

  private static List<Column> resolveOptionColumns(List<Column> columns, @Nullable String names) {
    return names == null ? List.of() : resolveColumns(columns, SqlParser.parseNames(names, ","));
  }

  private static int parseRetention(Map<String, String> options, @Nullable Integer timeColumnId) {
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
  private static @Nullable Integer findFractionDigits(SqlStatement.ColumnDefinition column) {
    int digitCount = column.typeName().fractionDigits();
    return digitCount == TypeName.ALL_FRACTION_DIGITS ? null : digitCount;
  }

  private static DataType getStoredType(SqlStatement.ColumnDefinition column) {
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

  private static void checkOptions(Map<String, String> options, List<String> validNames) {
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
