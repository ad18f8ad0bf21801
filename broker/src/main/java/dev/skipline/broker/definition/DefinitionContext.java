package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.sql.RoleName;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The snapshot, user and database of a {@link DefinitionTask}.
 *
 * @param requirements those that the task has checked so far, which its commit checks again
 */
record DefinitionContext(
    QueryProcessor processor, SessionDatabase database, Set<Requirement> requirements) {
  /** Throws unless the role meets {@code requirement}. */
  void checkRequirement(Requirement requirement) {
    processor.getRights().checkRequirement(requirement);
    requirements.add(requirement);
  }

  /** Throws unless the schema exists and the role owns it. */
  void checkSchemaOwnership(String name) {
    getNamespace().checkSchema(name);
    checkRequirement(Requirement.ofOwnership(Securable.ofSchema(name)));
  }

  String getUserName() {
    return processor.getUser().name();
  }

  String resolveRoleName(RoleName role) {
    return requireNonNullElse(
        role.name(), role.isSessionUser() ? processor.getSessionUserName() : getUserName());
  }

  Namespace getNamespace() {
    return processor.getSnapshot().getNamespace();
  }

  /** Whether every node knows schemas, views, comments, and the changes of names and columns. */
  boolean supportsNamespaces() {
    return processor.getSnapshot().getFeatureLevel() >= Namespace.FEATURE_LEVEL;
  }

  /** Like {@link #prepareChange}, for a change that needs {@link #supportsNamespaces}. */
  PendingDefinition prepareNamespaceChange(SchemaChange change) {
    checkSupportsNamespaces();
    return prepareChange(change);
  }

  void checkSupportsNamespaces() {
    if (!supportsNamespaces()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "this statement needs `skipline admin finalize-upgrade`");
    }
  }

  PendingDefinition prepareChange(SchemaChange change) {
    return new PendingChange(change, database.prepareChange(change, processor.getSnapshot()));
  }

  /** The catalog applies all of {@code changes} or none. */
  PendingDefinition prepareChanges(Collection<SchemaChange> changes) {
    return changes.isEmpty()
        ? PendingDefinition.NONE
        : prepareChange(new SchemaChange.ChangeAll(List.copyOf(changes)));
  }
}
