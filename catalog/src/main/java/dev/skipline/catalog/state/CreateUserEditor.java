package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;

/** Adds a user. */
final class CreateUserEditor {
  private CreateUserEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.CreateUser change) {
    User user = change.user();
    if (editor.users.containsKey(user.name())) {
      throw SqlException.of(SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists", user.name());
    }
    new RoleEditor(editor).putUser(user);
  }
}
