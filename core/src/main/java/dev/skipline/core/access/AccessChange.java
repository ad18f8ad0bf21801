package dev.skipline.core.access;

import dev.skipline.core.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of roles, owners or grants. The catalog decides whether the acting role may make it.
 * Needs {@link AccessControl#FEATURE_LEVEL}.
 */
public sealed interface AccessChange {
  /** What GRANT or REVOKE does with a privilege or a membership. */
  enum Action {
    @Tag(1)
    GRANT,
    @Tag(2)
    GRANT_WITH_OPTION,
    @Tag(3)
    REVOKE,
    /** Revokes only the grant option or admin option. */
    @Tag(4)
    REVOKE_OPTION;

    public boolean isRevocation() {
      return this == REVOKE || this == REVOKE_OPTION;
    }
  }

  /**
   * The part of GRANT or REVOKE that does not name the object.
   *
   * @param isAll whether it names ALL, which then means what the acting role may grant
   */
  record GrantClause(
      Action action,
      List<Permission> permissions,
      boolean isAll,
      List<String> grantees,
      boolean cascades) {}

  @Tag(1)
  record ChangeGrants(Securable object, GrantClause clause) implements AccessChange {}

  /** See {@link DefaultAccess}. */
  @Tag(2)
  record ChangeDefaultGrants(
      String roleName, Securable.Kind kind, @Nullable String schemaName, GrantClause clause)
      implements AccessChange {}

  @Tag(3)
  record ChangeMembership(Action action, String roleName, String memberName)
      implements AccessChange {}

  /** Keeps the attributes that are null. */
  @Tag(4)
  record AlterRole(String name, @Nullable Boolean canLogin, @Nullable Boolean inherits)
      implements AccessChange {}

  @Tag(5)
  record SetOwner(Securable object, String owner) implements AccessChange {}

  @Tag(6)
  record ReassignOwned(String roleName, String newOwner) implements AccessChange {}

  @Tag(7)
  record DropOwned(String roleName, boolean cascades) implements AccessChange {}

  /** Gives a schema that was created under a {@code newName} the access of the renamed one. */
  @Tag(8)
  record CopySchemaAccess(String name, String newName) implements AccessChange {}

  /** Gives a schema that the same change creates another owner, and that owner's default grants. */
  @Tag(9)
  record InitializeSchema(String name, String owner) implements AccessChange {}
}
