package dev.skipline.broker.definition;

import dev.skipline.planner.binder.RollupBinder;
import dev.skipline.sql.SqlStatement;

/** CREATE MATERIALIZED VIEW. */
record CreateMaterializedViewTask(SqlStatement.CreateMaterializedView statement)
    implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "CREATE MATERIALIZED VIEW";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    return new RelationCreator(context)
        .prepareCreation(
            statement.name(),
            statement.ifNotExists(),
            _ -> RollupBinder.bindDefinition(statement, context.processor()));
  }
}
