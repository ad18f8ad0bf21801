package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.List;

/** Moves a table and its loads to a removal. */
final class DropTableEditor {
  private DropTableEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.DropTable change) {
    TrialLimits.checkTime();
    Table table = editor.getTable(change.tableId());
    TableSchema schema = table.schema();
    ViewGraph views = new ViewGraph(editor);
    views.dropDependents(
        views.listReaders(TableRules.listRelationNames(schema)),
        false,
        "table \"" + schema.name() + "\"");
    editor.tables = editor.tables.minus(schema.name());
    editor.loads = editor.loads.minus(schema.id());
    TableRules.reviseRows(editor, table);
    new RemovalEditor(editor)
        .addRemoval(
            Removal.Kind.DROP_TABLE,
            schema,
            List.copyOf(editor.previous.getLoads(schema.id()).values()),
            PartSets.listParts(table.partsByProjection()));
  }
}
