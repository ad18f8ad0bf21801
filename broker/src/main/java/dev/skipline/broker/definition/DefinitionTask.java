package dev.skipline.broker.definition;

import dev.skipline.core.schema.User;
import org.jspecify.annotations.Nullable;

/** Resolves one kind of DDL statement. {@link DefinitionExecutor} creates the tasks. */
interface DefinitionTask {
  String getCommandTag();

  /**
   * Whether ownership and grants can allow the statement. {@link #resolveChange} then passes each
   * object to {@link DefinitionContext#checkRequirement} where it resolves its name.
   */
  default boolean checksRequirements() {
    return false;
  }

  /**
   * Returns the cluster-wide privilege that {@code userName} needs otherwise, or null if any user
   * may run the statement.
   */
  default User.@Nullable Privilege getRequiredPrivilege(String userName) {
    return User.Privilege.ADMIN;
  }

  /** Checks the statement against its snapshot, and changes nothing. */
  PendingDefinition resolveChange(DefinitionContext context);
}
