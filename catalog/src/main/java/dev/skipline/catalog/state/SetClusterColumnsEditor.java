package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import java.util.List;

/**
 * Changes the sort order of new base parts. No read relies on the order, so compaction sorts the
 * existing parts later. An index that lacks a new cluster column is replaced by an empty one, which
 * the leader builds.
 */
final class SetClusterColumnsEditor {
  private SetClusterColumnsEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.SetClusterColumns change) {
    TableSchema schema = editor.getTable(change.tableId()).schema();
    List<Integer> columnIds = change.columnIds();
    columnIds.forEach(columnId -> ColumnRules.getColumn(schema, columnId));
    if (columnIds.equals(schema.clusterColumnIds())) {
      return;
    }
    ColumnRules.changeColumns(
        editor,
        schema.id(),
        copy -> {
          copy.clusterColumnIds = columnIds;
          copy.history = requireNonNull(copy.history).withFirstClusteredWriteId(editor.nextId);
        });
    for (Projection projection : schema.projections()) {
      if (projection instanceof Projection.Index index
          && !schema.collectStoredColumnIds(index).containsAll(columnIds)) {
        new SchemaEditor(editor)
            .applyChange(
                SchemaChange.ChangeAll.replaceProjection(
                    schema.id(), index, index, editor.namespace));
      }
    }
  }
}
