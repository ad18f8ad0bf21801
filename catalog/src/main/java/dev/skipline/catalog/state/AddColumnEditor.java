package dev.skipline.catalog.state;

import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;

/** Appends a column with a new ID, and begins a new schema epoch. */
final class AddColumnEditor {
  private AddColumnEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.AddColumn change) {
    Table table = editor.getTable(change.tableId());
    Column column =
        new Column(
            table.schema().lastColumnId() + 1,
            change.name(),
            change.type(),
            change.fractionDigits(),
            null);
    TableSchema changed =
        table
            .schema()
            .copyWith(copy -> {
              copy.epoch++;
              copy.columns.add(column);
            });
    TableRules.checkColumnNames(changed.columns());
    editor.putTable(table.withSchema(changed));
  }
}
