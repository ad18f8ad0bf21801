package dev.skipline.broker.definition;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.SqlStatement;
import java.util.List;

/** SET of table options. */
record SetOptionsTask(SqlStatement.SetOptions action) implements TableActionTask {
  @Override
  public PendingDefinition resolveChange(TableSchema table, DefinitionContext context) {
    TableDefinitions.checkOptions(action.options(), List.of(TableDefinitions.RETENTION_DAYS));
    return context.prepareChange(
        new SchemaChange.SetRetention(
            table.id(), TableDefinitions.parseRetention(action.options(), table.timeColumnId())));
  }
}
