package dev.skipline.broker.definition;

import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.SqlStatement;

/** DROP COLUMN. */
record DropColumnTask(SqlStatement.DropColumn action) implements TableActionTask {
  @Override
  public PendingDefinition resolveChange(TableSchema table, DefinitionContext context) {
    if (action.ifExists() && Column.findByName(table.columns(), action.name()) == null) {
      return PendingDefinition.NONE;
    }
    Column column = TableDefinitions.getColumn(table.columns(), action.name());
    return context.prepareNamespaceChange(
        new SchemaChange.DropColumn(table.id(), column.id(), action.cascades()));
  }
}
