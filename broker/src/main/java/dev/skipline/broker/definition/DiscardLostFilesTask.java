package dev.skipline.broker.definition;

import dev.skipline.core.schema.TableSchema;

/** DISCARD LOST FILES. */
record DiscardLostFilesTask() implements TableActionTask {
  @Override
  public PendingDefinition resolveChange(TableSchema table, DefinitionContext context) {
    return query -> context.database().discardLostFiles(table, query);
  }
}
