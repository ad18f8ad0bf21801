package dev.skipline.catalog.state;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;

/** Returns a dropped column to its position. It is NULL in the rows that were loaded meanwhile. */
final class RestoreColumnEditor {
  private RestoreColumnEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.RestoreColumn change) {
    Removal removal = editor.retained.getRemoval(change.removalId());
    long tableId = removal.schema().id();
    Column column =
        editor.getTable(tableId).schema().getHistory().droppedColumnsByRemoval().get(removal.id());
    checkArgument(column != null, "removal %s is no column", removal.id());
    editor.retained = editor.retained.deleteRemoval(removal);
    ColumnRules.releaseDroppedColumns(editor, tableId);
    ColumnRules.changeColumns(editor, tableId, copy -> copy.insertColumn(column));
  }
}
