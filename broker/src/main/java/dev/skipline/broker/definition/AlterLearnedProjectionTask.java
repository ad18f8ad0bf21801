package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.SqlStatement;
import dev.skipline.storage.part.Table;

/** ALTER LEARNED ROLLUP and ALTER LEARNED INDEX. */
record AlterLearnedProjectionTask(SqlStatement.AlterLearnedProjection statement)
    implements TableActionTask {
  @Override
  public PendingDefinition resolveChange(TableSchema table, DefinitionContext context) {
    Table current = requireNonNull(context.processor().getSnapshot().getTables().get(table.name()));
    for (LearnedProjection learned : current.learnedProjections()) {
      if (learned.projection().name().equals(statement.name())) {
        return context.prepareChange(
            new SchemaChange.AlterLearnedProjection(
                table.id(), learned.id(), statement.mode(), null));
      }
    }
    throw SqlException.of(
        SqlState.UNDEFINED_OBJECT,
        "table \"%s\" has no learned rollup or index \"%s\"; see system.learned_projections",
        table.name(),
        statement.name());
  }
}
