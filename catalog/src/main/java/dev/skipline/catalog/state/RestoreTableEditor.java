package dev.skipline.catalog.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;
import org.pcollections.TreePMap;

/**
 * Restores a dropped table and its loads from their removal, and its schema if that was dropped.
 */
final class RestoreTableEditor {
  private RestoreTableEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.RestoreTable change) {
    Removal removal = editor.retained.getRemoval(change.removalId());
    checkArgument(
        removal.kind() == Removal.Kind.DROP_TABLE, "removal %s is no table", removal.id());
    TableSchema schema = removal.schema();
    for (String name : TableRules.listRelationNames(schema)) {
      CreateSchemaEditor.applyChange(
          editor, new SchemaChange.CreateSchema(editor.namespace.getSchemaName(name), true));
      TableRules.checkNameIsFree(editor, name);
    }
    Table table =
        new Table(
            schema, PartSets.replaceParts(Map.of(), List.of(), editor.retained.listParts(removal)));
    editor.retained = editor.retained.deleteRemoval(removal);
    editor.putTable(table);
    ColumnRules.releaseDroppedColumns(editor, schema.id());
    editor.loads =
        editor.loads.plus(
            schema.id(), TreePMap.from(Maps.uniqueIndex(removal.loads(), LoadRecord::loadId)));
    TableRules.reviseRows(editor, table);
  }
}
