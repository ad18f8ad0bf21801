package dev.skipline.broker.definition;

import com.google.common.collect.Lists;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlStatement;

/** PURGE of removals. */
record PurgeRemovalsTask(SqlStatement.PurgeRemovals statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "PURGE";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    return context.prepareChanges(
        Lists.transform(statement.removalIds(), SchemaChange.PurgeRemoval::new));
  }
}
