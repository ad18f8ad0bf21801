package dev.skipline.broker.definition;

import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlStatement;

/** COMMENT ON TABLE, VIEW, INDEX and MATERIALIZED VIEW. */
record CommentOnRelationTask(SqlStatement.CommentOnRelation statement) implements DefinitionTask {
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
    CatalogRelation relation =
        new RelationFinder(context).getCommentedRelation(statement.name(), statement.kind());
    return context.prepareNamespaceChange(
        new SchemaChange.CommentOnRelation(
            relation.getFullName().getStoredName(), Namespace.WHOLE_RELATION, statement.comment()));
  }
}
