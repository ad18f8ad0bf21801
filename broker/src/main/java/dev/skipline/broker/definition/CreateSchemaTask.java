package dev.skipline.broker.definition;

import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import java.util.List;

/** CREATE SCHEMA. */
record CreateSchemaTask(SqlStatement.CreateSchema statement) implements DefinitionTask {
  @Override
  public String getCommandTag() {
    return "CREATE SCHEMA";
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    context.checkRequirement(Requirement.of(Securable.DATABASE, ObjectPrivilege.CREATE));
    checkNewName(statement.name());
    SchemaChange change = new SchemaChange.CreateSchema(statement.name(), statement.ifNotExists());
    return context.prepareNamespaceChange(
        statement.owner() == null
            ? change
            : new SchemaChange.ChangeAll(
                List.of(
                    change,
                    new SchemaChange.ChangeAccess(
                        new AccessChange.InitializeSchema(
                            statement.name(), context.resolveRoleName(statement.owner()))))));
  }

  static void checkNewName(String name) {
    if (name.startsWith("pg_")) {
      throw SqlException.of(
          SqlState.RESERVED_NAME, "schema name \"%s\" has the reserved prefix pg_", name);
    }
    if (name.contains(".")) {
      throw SqlErrors.createUnsupportedError("a dot in the name of a schema");
    }
  }
}
