package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** Changes a user's password and privileges. */
final class AlterUserEditor {
  private AlterUserEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.AlterUser change) {
    RoleEditor roles = new RoleEditor(editor);
    User user = roles.getUser(change.name());
    if (change.userId() != null && change.userId() != user.id()) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT, "role \"%s\" was concurrently dropped", user.name());
    }
    Set<User.Privilege> privileges = new HashSet<>(user.privileges());
    privileges.addAll(change.granted());
    privileges.removeAll(change.revoked());
    roles.putUser(
        new User(
            user.name(),
            user.id(),
            Objects.requireNonNullElse(change.verifier(), user.verifier()),
            Set.copyOf(privileges),
            user.revokedTokens(),
            user.attributes()));
    roles.checkAdministratorRemains();
  }
}
