package dev.skipline.broker.definition;

import com.google.common.collect.Lists;
import dev.skipline.broker.transaction.Transaction;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** CREATE TABLE. */
record CreateTableTask(SqlStatement.CreateTable statement) implements DefinitionTask {
  private static final String TIME_COLUMN = "time_column";

  @Override
  public String getCommandTag() {
    return "CREATE TABLE";
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    if (statement.columns().stream().anyMatch(SqlStatement.ColumnDefinition::isNotNull)) {
      Transaction.checkUpgraded(context.database(), "NOT NULL");
    }
    return new RelationCreator(context)
        .prepareCreation(statement.name(), statement.ifNotExists(), this::bindTable);
  }

  private SchemaChange bindTable(RelationName name) {
    SqlLimits.checkCount(statement.columns().size(), SqlLimits.MAX_COLUMNS, "columns in a table");
    List<Column> columns = new ArrayList<>();
    for (SqlStatement.ColumnDefinition column : statement.columns()) {
      columns.add(
          new Column(
              columns.size() + 1,
              column.name(),
              TableDefinitions.getStoredType(column),
              TableDefinitions.findFractionDigits(column),
              column.isNotNull() ? true : null));
    }
    Identifiers.checkDistinctColumns(Lists.transform(columns, Column::name));
    Map<String, String> options = statement.options();
    TableDefinitions.checkOptions(
        options,
        List.of(TIME_COLUMN, TableDefinitions.CLUSTER_BY, TableDefinitions.RETENTION_DAYS));
    List<Column> timeColumns = resolveOptionColumns(columns, options.get(TIME_COLUMN));
    if (timeColumns.size() > 1
        || timeColumns.stream().anyMatch(column -> !column.type().kind().isDateTime())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "time_column must name one date, timestamp or timestamptz column");
    }
    Integer timeColumnId = timeColumns.isEmpty() ? null : timeColumns.getFirst().id();
    List<Integer> clusterColumnIds = TableDefinitions.parseClusterColumns(columns, options);
    return new SchemaChange.CreateTable(
        new TableSchema(
            0,
            name.getStoredName(),
            0,
            columns,
            timeColumnId,
            clusterColumnIds,
            List.of(),
            TableDefinitions.parseRetention(options, timeColumnId)));
  }

  private static List<Column> resolveOptionColumns(List<Column> columns, @Nullable String names) {
    return names == null
        ? List.of()
        : TableDefinitions.resolveColumns(columns, SqlParser.parseNames(names, ","));
  }
}
