package dev.skipline.catalog.state;

import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;

/** Adds an index or a rollup, which is ready at once only on an empty table. */
final class CreateProjectionEditor {
  private CreateProjectionEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.CreateProjection change) {
    Table table = editor.getTable(change.tableId());
    Projection projection = change.projection();
    int id = editor.allocateProjectionId();
    TableRules.checkNameIsFree(editor, projection.name());
    TableSchema schema = table.schema();
    ColumnRules.checkProjection(schema, projection);
    boolean ready = table.getParts(Projection.BASE_ID).getPartsByDay().isEmpty();
    List<Projection> projections = new ArrayList<>(schema.projections());
    projections.add(projection.copyWith(id, projection.name(), ready));
    editor.putTable(
        table.withSchema(TableRules.replaceProjections(schema, schema.epoch() + 1, projections)));
    if (projection instanceof Projection.Rollup) {
      new OwnerEditor(editor).initializeRollup(schema, projections.getLast());
    }
  }
}
