package dev.skipline.broker.definition;

import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.planner.binder.RollupBinder;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlStatement;
import dev.skipline.storage.part.Table;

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
            statement.name(), statement.ifNotExists(), name -> bindView(name, context.processor()));
  }

  private SchemaChange bindView(RelationName name, QueryProcessor processor) {
    SchemaChange change = RollupBinder.bindDefinition(statement, processor);
    if (name.isTemporary()
        || processor.getSnapshot().getTables().values().stream()
            .map(Table::schema)
            .anyMatch(table ->
                table.isTemporary()
                    && table.id() == ((SchemaChange.CreateProjection) change).tableId())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "materialized views must not be temporary or use temporary tables");
    }
    return change;
  }
}
