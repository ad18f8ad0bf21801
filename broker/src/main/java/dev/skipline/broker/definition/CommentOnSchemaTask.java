package dev.skipline.broker.definition;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlStatement;

/** COMMENT ON SCHEMA. */
record CommentOnSchemaTask(SqlStatement.CommentOnSchema statement) implements DefinitionTask {
  @Override
  public String getCommandTag() {
    return "COMMENT";
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    context.checkSchemaOwnership(statement.name());
    RelationFinder.checkUserSchema(statement.name());
    RelationFinder.checkPermanent(statement.name(), "COMMENT");
    return context.prepareNamespaceChange(
        new SchemaChange.CommentOnSchema(statement.name(), statement.comment()));
  }
}
