package dev.skipline.broker.definition;

import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.SqlStatement;

/** DROP LOAD. */
record DropLoadTask(SqlStatement.DropLoad action) implements TableActionTask {
  @Override
  public PendingDefinition resolveChange(TableSchema table, DefinitionContext context) {
    return context.database().prepareLoadRemoval(table, action.loadId())::accept;
  }
}
