package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;

/** Sets the grace period of later removals. */
final class SetGracePeriodEditor {
  private SetGracePeriodEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.SetGracePeriod change) {
    editor.retained = editor.retained.withGracePeriod(change.gracePeriodMillis());
  }
}
