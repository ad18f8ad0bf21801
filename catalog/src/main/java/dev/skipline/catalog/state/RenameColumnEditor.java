package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.View;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.stream.Stream;

/** Renames a column of a table or view. Views and projections refer to its ID. */
final class RenameColumnEditor {
  private RenameColumnEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.RenameColumn change) {
    Table table = editor.tables.get(change.relationName());
    if (table != null) {
      List<Column> columns = renameColumn(table.schema().columns(), change);
      ColumnRules.changeColumns(editor, table.schema().id(), copy -> copy.columns = columns);
      return;
    }
    View view = editor.namespace.views().get(change.relationName());
    if (view == null) {
      throw TableRules.createUndefinedRelationError(change.relationName());
    }
    View renamed = view.withRenamedColumns(renameColumn(view.columns(), change));
    editor.namespace =
        editor.namespace.copyWith(copy -> copy.views.put(change.relationName(), renamed));
  }

  private static List<Column> renameColumn(List<Column> columns, SchemaChange.RenameColumn change) {
    Column column = Column.findByName(columns, change.name());
    if (column == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist", change.name());
    }
    Column renamed = column.withName(change.newName());
    TableRules.checkColumnNames(Stream.concat(columns.stream(), Stream.of(renamed)).toList());
    return columns.stream().map(each -> each.id() == column.id() ? renamed : each).toList();
  }
}
