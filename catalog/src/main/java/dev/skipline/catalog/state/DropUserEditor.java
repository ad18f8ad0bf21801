package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;

/** Removes a user with its memberships, limits and session defaults. */
final class DropUserEditor {
  private DropUserEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.DropUser change) {
    RoleEditor roles = new RoleEditor(editor);
    new OwnerEditor(editor).releaseRole(roles.getUser(change.name()).name());
    roles.removeMembers(change.name());
    editor.users = editor.users.minus(change.name());
    roles.checkAdministratorRemains();
    new WorkloadEditor(editor).removeUser(change.name());
  }
}
