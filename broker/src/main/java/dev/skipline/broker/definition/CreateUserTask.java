package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.sql.SqlStatement;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** CREATE USER. */
record CreateUserTask(SqlStatement.CreateUser statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "CREATE ROLE";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    String verifier =
        UserDefinitions.createVerifier(requireNonNull(statement.options().password()));
    SchemaChange change =
        new SchemaChange.CreateUser(new User(statement.name(), id, verifier, Set.of()));
    return context.prepareChanges(
        UserDefinitions.addOptionChanges(change, statement.name(), statement.options()));
  }
}
