package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.RoleAttributes;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;

/** The lookups, checks and updates that the editors of users share. */
final class RoleEditor {
  private final StateEditor editor;

  RoleEditor(StateEditor editor) {
    this.editor = editor;
  }

  /** Returns the role, or throws UNDEFINED_OBJECT. */
  User getUser(String name) {
    User user = editor.users.get(name);
    if (user == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return user;
  }

  void putUser(User user) {
    editor.users = editor.users.plus(user.name(), user);
  }

  void checkAdministratorRemains() {
    if (editor.users.values().stream()
        .noneMatch(
            user -> user.hasPrivilege(User.Privilege.ADMIN) && user.getAttributes().canLogin())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "at least one user must keep the ADMIN privilege");
    }
  }

  void alterRole(AccessChange.AlterRole change) {
    User role = getUser(change.name());
    RoleAttributes attributes = role.getAttributes();
    putUser(
        role.withAttributes(
            new RoleAttributes(
                requireNonNullElse(change.canLogin(), attributes.canLogin()),
                requireNonNullElse(change.inherits(), attributes.inherits()),
                attributes.memberships())));
    checkAdministratorRemains();
  }

  void changeMembership(AccessChange.ChangeMembership change) {
    User member = getUser(change.memberName());
    User role = getUser(change.roleName());
    Rights actor = editor.getActor();
    if (role.hasPrivilege(User.Privilege.ADMIN)) {
      actor.checkPrivilege(User.Privilege.ADMIN);
    } else if (!actor.hasAdminOption(role.name())) {
      throw SqlException.of(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: role \"%s\" lacks the admin option on role \"%s\"",
          actor.getUser().name(),
          role.name());
    }
    if (!change.action().isRevocation()
        && new Rights(role, editor.users, editor.namespace)
            .listMemberships().stream().anyMatch(member::hasSameIdentity)) {
      throw SqlException.of(
          SqlState.INVALID_GRANT_OPERATION,
          "role \"%s\" is a member of role \"%s\"",
          role.name(),
          member.name());
    }
    Boolean hadOption = member.getAttributes().memberships().get(role.name());
    Boolean hasOption =
        switch (change.action()) {
          case GRANT -> requireNonNullElse(hadOption, Boolean.FALSE);
          case GRANT_WITH_OPTION -> Boolean.TRUE;
          case REVOKE -> null;
          case REVOKE_OPTION -> hadOption == null ? null : Boolean.FALSE;
        };
    putUser(member.withAttributes(member.getAttributes().withMembership(role.name(), hasOption)));
  }

  void removeMembers(String roleName) {
    for (User member : editor.users.values()) {
      if (member.getAttributes().memberships().containsKey(roleName)) {
        putUser(member.withAttributes(member.getAttributes().withMembership(roleName, null)));
      }
    }
  }
}
