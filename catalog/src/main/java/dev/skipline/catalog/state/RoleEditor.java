package dev.skipline.catalog.state;

import com.google.common.collect.Sets;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** Validates and applies the changes of users, roles and memberships. */
final class RoleEditor {
  private final StateEditor editor;

  RoleEditor(StateEditor editor) {
    this.editor = editor;
  }

  void createUser(User user) {
    if (editor.users.containsKey(user.name())) {
      throw SqlException.of(SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists", user.name());
    }
    putUser(user);
  }

  void alterUser(SchemaChange.AlterUser change) {
    User user = getUser(change.name());
    if (change.userId() != null && change.userId() != user.id()) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT, "role \"%s\" was concurrently dropped", user.name());
    }
    Set<User.Privilege> privileges = new HashSet<>(user.privileges());
    privileges.addAll(change.granted());
    privileges.removeAll(change.revoked());
    putUser(
        user.withCredentials(
            Objects.requireNonNullElse(change.verifier(), user.verifier()), privileges));
    checkAdministratorRemains();
  }

  void dropUser(String name) {
    editor.users = editor.users.minus(getUser(name).name());
    checkAdministratorRemains();
    editor.users.values().stream()
        .filter(member -> member.roles().contains(name))
        .forEach(member -> removeRole(member, name));
    new AccessEditor(editor).dropRole(name);
    new WorkloadEditor(editor).dropUser(name);
  }

  void changeMembership(AccessChange.ChangeMembership change) {
    User role = getUser(change.role());
    User member = getUser(change.member());
    if (change.revokes()) {
      removeRole(member, role.name());
    } else if (role.inheritRoles(editor.users).isMemberOf(member.name())) {
      throw SqlException.of(
          SqlState.INVALID_GRANT_OPERATION,
          "role \"%s\" is a member of role \"%s\"",
          role.name(),
          member.name());
    } else {
      putUser(member.withRoles(Sets.union(member.roles(), Set.of(role.name()))));
    }
  }

  private void removeRole(User member, String role) {
    putUser(member.withRoles(Sets.difference(member.roles(), Set.of(role))));
  }

  void setLogin(AccessChange.SetLogin change) {
    User user = getUser(change.role());
    putUser(user.withLogin(change.login(), user.ldapGroup()));
    checkAdministratorRemains();
  }

  void setLdapGroup(AccessChange.SetLdapGroup change) {
    User role = getUser(change.role());
    putUser(role.withLogin(role.login(), change.groupName()));
  }

  /** Returns the role, or throws UNDEFINED_OBJECT. */
  User getUser(String name) {
    User user = editor.users.get(name);
    if (user == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return user;
  }

  private void putUser(User user) {
    editor.users = editor.users.plus(user.name(), user);
  }

  /** That user needs no LDAP server and no other role. */
  private void checkAdministratorRemains() {
    if (editor.users.values().stream()
        .noneMatch(user ->
            user.hasPrivilege(User.Privilege.ADMIN) && user.login() == User.Login.PASSWORD)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "at least one user must keep the ADMIN privilege and log in with a password");
    }
  }
}
