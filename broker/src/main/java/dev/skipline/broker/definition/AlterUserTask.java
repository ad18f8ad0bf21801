package dev.skipline.broker.definition;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.sql.SqlStatement;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** ALTER USER with options. Any user may change their own password. */
record AlterUserTask(SqlStatement.AlterUser statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "ALTER ROLE";
  }

  @Override
  public User.@Nullable Privilege getRequiredPrivilege(String userName) {
    return !statement.options().needsAdministrator()
            && UserDefinitions.isCurrentUser(statement.name(), userName)
        ? null
        : User.Privilege.ADMIN;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    User user =
        UserDefinitions.resolveUser(
            Objects.requireNonNullElse(statement.name(), context.getUserName()), context);
    String password = statement.options().password();
    String verifier = password == null ? null : UserDefinitions.createVerifier(password);
    SchemaChange change =
        new SchemaChange.AlterUser(user.name(), user.id(), verifier, Set.of(), Set.of());
    return context.prepareChanges(
        UserDefinitions.addOptionChanges(change, user, statement.options(), context));
  }
}
