package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;

/** Removes a user with its limits and session defaults. */
final class DropUserEditor {
  private DropUserEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.DropUser change) {
    RoleEditor roles = new RoleEditor(editor);
    editor.users = editor.users.minus(roles.getUser(change.name()).name());
    roles.checkAdministratorRemains();
    new WorkloadEditor(editor).removeUser(change.name());
  }
}
