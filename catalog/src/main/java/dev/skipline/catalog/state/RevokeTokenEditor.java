package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;

/** Adds an HTTP token to those that its user has revoked. */
final class RevokeTokenEditor {
  private RevokeTokenEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.RevokeToken change) {
    RoleEditor roles = new RoleEditor(editor);
    roles.putUser(roles.getUser(change.userName()).withRevokedToken(change.token()));
  }
}
