package dev.skipline.broker.definition;

import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.SqlStatement;

/** COMMENT ON COLUMN. */
record CommentOnColumnTask(SqlStatement.CommentOnColumn statement) implements DefinitionTask {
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
        new RelationFinder(context).getCommentedRelation(statement.relation(), null);
    if (relation.kind() == RelationKind.INDEX) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot set a comment on a column of index \"%s\"",
          relation.name());
    }
    Column column = TableDefinitions.getColumn(relation.columns().get(), statement.name());
    return context.prepareNamespaceChange(
        new SchemaChange.CommentOnRelation(
            relation.getFullName().getStoredName(), column.id(), statement.comment()));
  }
}
