package dev.skipline.sql;

import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Securable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about owners, grants or memberships. */
public sealed interface AccessStatement {
  /** {@code columnNames} is empty for the whole object. A null {@code privilege} is ALL. */
  record NamedPrivilege(@Nullable ObjectPrivilege privilege, List<String> columnNames) {}

  /** The part of GRANT or REVOKE that does not name the objects. */
  record Clause(
      AccessChange.Action action,
      List<NamedPrivilege> privileges,
      List<RoleName> grantees,
      boolean cascades) {}

  record GrantOnRelations(List<RelationName> names, Clause clause) implements AccessStatement {}

  /** ON ALL TABLES IN SCHEMA. */
  record GrantInSchemas(List<String> names, Clause clause) implements AccessStatement {}

  record GrantOnSchemas(List<String> names, Clause clause) implements AccessStatement {}

  record GrantOnDatabase(String name, Clause clause) implements AccessStatement {}

  /** {@code schemaNames} is empty for all schemas. */
  record AlterDefaultPrivileges(
      List<RoleName> roles, List<String> schemaNames, Securable.Kind kind, Clause clause)
      implements AccessStatement {}

  record GrantRoles(AccessChange.Action action, List<RoleName> roles, List<RoleName> members)
      implements AccessStatement {}

  record SetRelationOwner(RelationKind kind, RelationName name, boolean ifExists, RoleName owner)
      implements AccessStatement {}

  record SetSchemaOwner(String name, RoleName owner) implements AccessStatement {}

  record ReassignOwned(List<RoleName> roles, RoleName newOwner) implements AccessStatement {}

  record DropOwned(List<RoleName> roles, boolean cascades) implements AccessStatement {}
}
