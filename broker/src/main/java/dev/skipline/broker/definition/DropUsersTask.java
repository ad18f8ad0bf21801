package dev.skipline.broker.definition;

import com.google.common.collect.Lists;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlStatement;

/** DROP USER. */
record DropUsersTask(SqlStatement.DropUsers statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "DROP ROLE";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    return context.prepareChanges(
        Lists.transform(
            UserDefinitions.resolveUsers(statement.names(), statement.ifExists(), context),
            user -> new SchemaChange.DropUser(user.name())));
  }
}
