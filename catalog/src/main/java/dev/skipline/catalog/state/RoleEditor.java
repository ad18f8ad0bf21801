package dev.skipline.catalog.state;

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
    if (editor.users.values().stream().noneMatch(user -> user.hasPrivilege(User.Privilege.ADMIN))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "at least one user must keep the ADMIN privilege");
    }
  }
}
