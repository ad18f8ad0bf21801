package dev.skipline.catalog.state;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;
import org.pcollections.PSortedMap;

/** Moves the live loads of a table to a removal. */
final class TruncateTableEditor {
  private TruncateTableEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.TruncateTable change) {
    Table table = editor.getTable(change.tableId());
    if (!table.schema().isTemporary()) {
      RowConflicts.checkNoNewRows(
          editor.previous, change.tableId(), change.loadVersion(), _ -> true);
    }
    PSortedMap<String, LoadRecord> loads = editor.previous.getLoads(change.tableId());
    List<LoadRecord> liveLoads = loads.values().stream().filter(load -> !load.removed()).toList();
    editor.putTable(table.withParts(Map.of()));
    if (liveLoads.isEmpty()) {
      return;
    }
    for (LoadRecord load : liveLoads) {
      loads = loads.plus(load.loadId(), load.markRemoved());
    }
    editor.loads = editor.loads.minus(change.tableId()).plus(change.tableId(), loads);
    TableRules.reviseRows(editor, table);
    new RemovalEditor(editor)
        .addRemoval(
            Removal.Kind.TRUNCATE,
            table.schema(),
            liveLoads,
            PartSets.listParts(table.partsByProjection()));
  }
}
