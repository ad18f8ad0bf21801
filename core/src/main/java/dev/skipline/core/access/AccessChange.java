package dev.skipline.core.access;

import dev.skipline.core.schema.User;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A bound statement about schemas, views, roles or grants. Relations have their stored names. */
public sealed interface AccessChange {
  record CreateSchema(String name, String owner) implements AccessChange {}

  /** Fails unless the schema is empty. */
  record DropSchema(String name) implements AccessChange {}

  /** Creates a view, or replaces its definition and keeps its owner and grants. */
  record DefineView(String name, ViewDefinition view, boolean replaces) implements AccessChange {}

  record DropView(String name) implements AccessChange {}

  /** Renames a view or materialized view, or moves it or a table to another schema. */
  record MoveRelation(String name, String schema, String localName) implements AccessChange {}

  /** Fails unless the object still has the owner for which the statement was allowed. */
  record CheckOwner(Securable object, String owner) implements AccessChange {}

  record SetOwner(Securable object, String owner) implements AccessChange {}

  /** Gives every object of the {@code owners} to {@code newOwner}. */
  record ReassignObjects(List<String> owners, String newOwner) implements AccessChange {}

  record ChangeGrants(Securable object, List<String> grantees, Set<Grant> grants, boolean revokes)
      implements AccessChange {}

  /** Sets or removes an entry of {@link ObjectProperties#comments}. */
  record SetComment(Securable object, String key, @Nullable String comment)
      implements AccessChange {}

  record ChangeMembership(String role, String member, boolean revokes) implements AccessChange {}

  record SetLogin(String role, User.Login login) implements AccessChange {}

  record SetLdapGroup(String role, @Nullable String groupName) implements AccessChange {}
}
