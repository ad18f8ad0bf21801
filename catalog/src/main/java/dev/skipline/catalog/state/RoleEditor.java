package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** Validates and applies the changes of users. */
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
        new User(
            user.name(),
            user.id(),
            Objects.requireNonNullElse(change.verifier(), user.verifier()),
            Set.copyOf(privileges)));
    checkAdministratorRemains();
  }

  void dropUser(String name) {
    editor.users = editor.users.minus(getUser(name).name());
    checkAdministratorRemains();
    new WorkloadEditor(editor).dropUser(name);
  }

  /** Returns the role, or throws UNDEFINED_OBJECT. */
  private User getUser(String name) {
    User user = editor.users.get(name);
    if (user == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return user;
  }

  private void putUser(User user) {
    editor.users = editor.users.plus(user.name(), user);
  }

  private void checkAdministratorRemains() {
    if (editor.users.values().stream().noneMatch(user -> user.hasPrivilege(User.Privilege.ADMIN))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "at least one user must keep the ADMIN privilege");
    }
  }
}
