package dev.skipline.broker.definition;

import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * ALTER SCHEMA ... RENAME, as one change that moves every relation to a new schema and drops the
 * old one. The drop fails if another session has added a relation meanwhile.
 */
record RenameSchemaTask(SqlStatement.RenameSchema statement) implements DefinitionTask {
  @Override
  public String getCommandTag() {
    return "ALTER SCHEMA";
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    context.checkSupportsNamespaces();
    String name = statement.name();
    String newName = statement.newName();
    Namespace namespace = context.getNamespace();
    context.checkSchemaOwnership(name);
    context.checkRequirement(Requirement.of(Securable.DATABASE, ObjectPrivilege.CREATE));
    RelationFinder.checkUserSchema(name);
    if (!namespace.schemas().contains(name)) {
      throw SqlErrors.createUnsupportedError("renaming the schema public or pg_temp");
    }
    CreateSchemaTask.checkNewName(newName);
    List<SchemaChange> changes = new ArrayList<>();
    changes.add(new SchemaChange.CreateSchema(newName, false));
    changes.add(new SchemaChange.ChangeAccess(new AccessChange.CopySchemaAccess(name, newName)));
    changes.add(new SchemaChange.CommentOnSchema(newName, namespace.schemaComments().get(name)));
    for (String storedName : listMovableNames(context)) {
      if (namespace.getSchemaName(storedName).equals(name)) {
        changes.add(
            new SchemaChange.RenameRelation(
                storedName,
                Namespace.createStoredName(newName, namespace.getLocalName(storedName))));
      }
    }
    changes.add(new SchemaChange.DropSchemas(List.of(name), false));
    return context.prepareChanges(changes);
  }

  /** Returns the stored names of all relations but indexes, which follow their tables. */
  private static List<String> listMovableNames(DefinitionContext context) {
    List<String> names = new ArrayList<>(context.getNamespace().views().keySet());
    for (Table table : context.processor().getSnapshot().getTables().values()) {
      names.add(table.schema().name());
      table.schema().projections().stream()
          .filter(Projection.Rollup.class::isInstance)
          .forEach(rollup -> names.add(rollup.name()));
    }
    return names;
  }
}
