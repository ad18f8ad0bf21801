package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.sql.SqlStatement;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** CREATE USER and CREATE ROLE. */
record CreateUserTask(SqlStatement.CreateUser statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "CREATE ROLE";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    String name = statement.name();
    if (name.startsWith("pg_") || name.equals("public") || name.equals("none")) {
      throw SqlException.of(SqlState.RESERVED_NAME, "role name \"%s\" is reserved", name);
    }
    long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    // A role without a password gets one that nobody knows.
    String verifier =
        UserDefinitions.createVerifier(
            requireNonNullElse(statement.options().password(), UUID.randomUUID().toString()));
    User user = new User(name, id, verifier, Set.of());
    List<SchemaChange> changes =
        UserDefinitions.addOptionChanges(
            new SchemaChange.CreateUser(user), user, statement.options(), context);
    statement
        .memberships()
        .forEach(grant -> changes.addAll(new ChangeAccessTask(grant).listChanges(context)));
    return context.prepareChanges(changes);
  }
}
