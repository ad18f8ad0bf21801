package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;

/** Ends the grace period of a removal. */
final class PurgeRemovalEditor {
  private PurgeRemovalEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.PurgeRemoval change) {
    new RemovalEditor(editor)
        .purgeRemoval(editor.previous.retained().getRemoval(change.removalId()).id());
  }
}
