package dev.skipline.broker.definition;

import com.google.common.base.Ascii;
import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;

/** RENAME and SET SCHEMA of any kind of relation. */
record AlterRelationTask(SqlStatement.AlterRelation statement) implements DefinitionTask {
  @Override
  public String getCommandTag() {
    return "ALTER " + Ascii.toUpperCase(statement.kind().getSqlName());
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    CatalogRelation relation =
        new RelationFinder(context)
            .findOwnedRelation(
                statement.name(),
                statement.kind() == RelationKind.TABLE ? null : statement.kind(),
                statement.ifExists());
    if (relation == null) {
      return PendingDefinition.NONE;
    }
    RelationName name = relation.getFullName();
    return switch (statement.action()) {
      case SqlStatement.RenameRelation(String newName) ->
          prepareRename(name, name.withName(newName), context);
      case SqlStatement.SetSchema(String schemaName) -> {
        RelationFinder.checkPermanent(name.schema(), "SET SCHEMA");
        RelationFinder.checkPermanent(schemaName, "SET SCHEMA");
        if (relation.kind() == RelationKind.INDEX) {
          throw SqlException.of(
              SqlState.WRONG_OBJECT_TYPE,
              "cannot change schema of index \"%s\"; it follows its table",
              name);
        }
        yield schemaName.equals(name.schema())
            ? PendingDefinition.NONE
            : prepareRename(name, new RelationName(schemaName, name.name()), context);
      }
      case SqlStatement.RenameColumn rename -> {
        if (relation.projection() != null) {
          throw SqlErrors.createUnsupportedError(
              "renaming a column of an index or materialized view");
        }
        yield context.prepareNamespaceChange(
            new SchemaChange.RenameColumn(name.getStoredName(), rename.name(), rename.newName()));
      }
    };
  }

  private static PendingDefinition prepareRename(
      RelationName name, RelationName newName, DefinitionContext context) {
    return context.prepareNamespaceChange(
        new SchemaChange.RenameRelation(
            name.getStoredName(),
            new RelationCreator(context).resolveNewName(newName).getStoredName()));
  }
}
