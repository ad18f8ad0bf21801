package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import java.util.List;
import java.util.Objects;

/**
 * Moves a column to a removal, and drops the indexes that have it. Its values stay in the files.
 */
final class DropColumnEditor {
  private DropColumnEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.DropColumn change) {
    TableSchema schema = editor.getTable(change.tableId()).schema();
    Column column = ColumnRules.getColumn(schema, change.columnId());
    String description = "column \"" + column.name() + "\" of table \"" + schema.name() + "\"";
    checkDroppable(schema, column, description);
    ViewGraph views = new ViewGraph(editor);
    views.dropDependents(
        views.selectViews(view -> view.readsColumn(schema.name(), column.id())),
        change.cascades(),
        description);
    for (Projection projection : ColumnRules.listDependentProjections(schema, column.id())) {
      if (projection instanceof Projection.Rollup && !change.cascades()) {
        throw TableRules.createDependencyError(description, "materialized view", projection.name());
      }
      views.dropViews(views.listReaders(List.of(projection.name())));
      DropProjectionEditor.applyChange(
          editor, new SchemaChange.DropProjection(schema.id(), projection.id()));
    }
    long removalId =
        schema.isTemporary()
            ? 0
            : new RemovalEditor(editor)
                .addRemoval(Removal.Kind.DROP_COLUMN, schema, List.of(), List.of());
    ColumnRules.changeColumns(
        editor,
        schema.id(),
        copy -> {
          copy.columns.remove(column);
          if (removalId != 0) {
            copy.history =
                requireNonNull(copy.history).withDroppedColumn(removalId, column.allowNulls());
          }
        });
  }

  private static void checkDroppable(TableSchema schema, Column column, String description) {
    String reason = null;
    if (Objects.equals(schema.timeColumnId(), column.id())) {
      reason = "it is the time_column";
    } else if (schema.clusterColumnIds().contains(column.id())) {
      reason = "it is in cluster_by; change that first";
    } else if (schema.columns().size() == 1) {
      reason = "it is the only column";
    }
    if (reason != null) {
      throw SqlException.of(
          SqlState.INVALID_TABLE_DEFINITION, "cannot drop %s because %s", description, reason);
    }
  }
}
