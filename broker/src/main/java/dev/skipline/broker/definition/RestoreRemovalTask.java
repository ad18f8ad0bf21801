package dev.skipline.broker.definition;

import dev.skipline.sql.SqlStatement;

/** RESTORE of a removal. */
record RestoreRemovalTask(SqlStatement.RestoreRemoval statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "RESTORE";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    return query -> context.database().restoreRemoval(statement.removalId(), query);
  }
}
