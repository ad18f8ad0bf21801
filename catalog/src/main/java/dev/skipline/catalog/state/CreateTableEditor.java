package dev.skipline.catalog.state;

import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.Map;

/** Adds an empty table with a new ID. */
final class CreateTableEditor {
  private CreateTableEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.CreateTable change) {
    TableSchema table = change.table();
    long id = editor.allocateId();
    TableRules.checkNameIsFree(editor, table.name());
    TableRules.checkColumnNames(table.columns());
    TableRules.checkRetention(table.retentionDays());
    TableSchema schema =
        table.copyWith(copy -> {
          copy.id = id;
          copy.epoch = 1;
          copy.projections.clear();
        });
    editor.putTable(new Table(schema, Map.of()));
    new OwnerEditor(editor).initializeObject(Securable.ofTable(schema));
  }
}
