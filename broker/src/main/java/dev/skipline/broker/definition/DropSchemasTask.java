package dev.skipline.broker.definition;

import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import java.util.List;

/** DROP SCHEMA. */
record DropSchemasTask(SqlStatement.DropSchemas statement) implements DefinitionTask {
  @Override
  public String getCommandTag() {
    return "DROP SCHEMA";
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    List<String> names =
        statement.names().stream()
            .distinct()
            .filter(name -> !statement.ifExists() || context.getNamespace().hasSchema(name))
            .toList();
    statement.names().stream()
        .filter(name -> !names.contains(name))
        .forEach(context.database()::checkMissingName);
    names.forEach(context::checkSchemaOwnership);
    names.forEach(RelationFinder::checkUserSchema);
    if (names.contains(Namespace.PUBLIC_SCHEMA) || names.contains(Namespace.TEMPORARY_SCHEMA)) {
      throw SqlErrors.createUnsupportedError("dropping the schema public or pg_temp");
    }
    return names.isEmpty()
        ? PendingDefinition.NONE
        : context.prepareNamespaceChange(new SchemaChange.DropSchemas(names, statement.cascades()));
  }
}
