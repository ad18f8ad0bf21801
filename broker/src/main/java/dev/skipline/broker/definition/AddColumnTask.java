package dev.skipline.broker.definition;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlStatement;

/** ADD COLUMN. */
record AddColumnTask(SqlStatement.AddColumn action) implements TableActionTask {
  @Override
  public PendingDefinition resolveChange(TableSchema table, DefinitionContext context) {
    SqlStatement.ColumnDefinition column = action.column();
    if (column.isNotNull()) {
      throw SqlErrors.createUnsupportedError("ADD COLUMN with NOT NULL");
    }
    SqlLimits.checkCount(table.columns().size() + 1L, SqlLimits.MAX_COLUMNS, "columns in a table");
    SchemaChange change =
        new SchemaChange.AddColumn(
            table.id(),
            column.name(),
            TableDefinitions.getStoredType(column),
            TableDefinitions.findFractionDigits(column));
    if (!action.ifNotExists()) {
      return context.prepareChange(change);
    }
    return query -> {
      try {
        context.database().changeSchema(change, query);
      } catch (SqlException failure) {
        // The catalog decides IF NOT EXISTS, because another session may add the column first.
        if (failure.getState() != SqlState.DUPLICATE_COLUMN) {
          throw failure;
        }
      }
    };
  }
}
