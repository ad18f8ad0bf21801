package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;

/** Removes an index or a rollup, and releases its files. */
final class DropProjectionEditor {
  private DropProjectionEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.DropProjection change) {
    Table table = editor.getTable(change.tableId());
    int projectionId = change.projectionId();
    TableSchema schema = table.schema();
    List<Projection> projections = new ArrayList<>(schema.projections());
    if (!projections.removeIf(projection -> projection.id() == projectionId)) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT,
          "table \"%s\" has no index or materialized view with ID %d",
          schema.name(),
          projectionId);
    }
    editor.putTable(
        editor
            .releaseParts(table, projectionId)
            .withSchema(TableRules.replaceProjections(schema, schema.epoch() + 1, projections)));
  }
}
