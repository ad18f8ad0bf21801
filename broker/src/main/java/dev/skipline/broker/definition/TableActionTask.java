package dev.skipline.broker.definition;

import dev.skipline.core.schema.TableSchema;

/** Resolves one kind of action of ALTER TABLE. {@link AlterTableTask} creates the tasks. */
interface TableActionTask {
  PendingDefinition resolveChange(TableSchema table, DefinitionContext context);
}
