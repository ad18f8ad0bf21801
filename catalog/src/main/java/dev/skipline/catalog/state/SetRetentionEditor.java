package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;

/** Sets the retention of a table. */
final class SetRetentionEditor {
  private SetRetentionEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.SetRetention change) {
    Table table = editor.getTable(change.tableId());
    int retentionDays = change.retentionDays();
    TableRules.checkRetention(retentionDays);
    TableSchema changed = table.schema().copyWith(copy -> copy.retentionDays = retentionDays);
    editor.putTable(table.withSchema(changed));
  }
}
