package dev.skipline.broker.definition;

import com.google.common.collect.Lists;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlStatement;

/** GRANT and REVOKE. */
record AlterPrivilegesTask(SqlStatement.AlterPrivileges statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return statement.granted().isEmpty() ? "REVOKE" : "GRANT";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    return context.prepareChanges(
        Lists.transform(
            UserDefinitions.resolveUsers(statement.names(), false, context),
            user ->
                new SchemaChange.AlterUser(
                    user.name(), user.id(), null, statement.granted(), statement.revoked())));
  }
}
