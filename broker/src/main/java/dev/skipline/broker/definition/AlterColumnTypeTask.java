package dev.skipline.broker.definition;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.SqlStatement;

/** ALTER COLUMN ... TYPE. */
record AlterColumnTypeTask(SqlStatement.AlterColumnType action) implements TableActionTask {
  @Override
  public PendingDefinition resolveChange(TableSchema table, DefinitionContext context) {
    var column = new SqlStatement.ColumnDefinition(action.name(), action.typeName(), false);
    return context.prepareNamespaceChange(
        new SchemaChange.WidenColumn(
            table.id(),
            TableDefinitions.getColumn(table.columns(), action.name()).id(),
            TableDefinitions.getStoredType(column),
            TableDefinitions.findFractionDigits(column)));
  }
}
