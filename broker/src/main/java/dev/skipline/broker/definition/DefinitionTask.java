package dev.skipline.broker.definition;

import dev.skipline.core.schema.User;
import org.jspecify.annotations.Nullable;

/** Resolves one kind of DDL statement. {@link DefinitionExecutor} creates the tasks. */
interface DefinitionTask {
  String getCommandTag();

  /**
   * Returns the privilege that {@code userName} needs, or null if any user may run the statement.
   * {@link DefinitionRequirements} lists what ownership and grants allow instead.
   */
  default User.@Nullable Privilege getRequiredPrivilege(String userName) {
    return User.Privilege.ADMIN;
  }

  /** Checks the statement against its snapshot, and changes nothing. */
  PendingDefinition resolveChange(DefinitionContext context);
}
