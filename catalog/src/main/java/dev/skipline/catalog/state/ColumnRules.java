package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.ColumnHistory;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The checks and updates that the editors of a table's columns share. */
final class ColumnRules {
  private ColumnRules() {}

  /** Returns the column, or throws UNDEFINED_COLUMN. */
  static Column getColumn(TableSchema schema, int columnId) {
    Column column = Column.findById(schema.columns(), columnId);
    if (column == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_COLUMN,
          "column with ID %d of table \"%s\" was dropped",
          columnId,
          schema.name());
    }
    return column;
  }

  /** Returns the projections whose definitions name the column. */
  static List<Projection> listDependentProjections(TableSchema schema, int columnId) {
    return schema.projections().stream()
        .filter(projection -> projection.collectColumnIds().contains(columnId))
        .toList();
  }

  /** Applies {@code change} in a new epoch. The rollups keep the names that their text uses. */
  static void changeColumns(StateEditor editor, long tableId, Consumer<TableSchema.Copy> change) {
    Table table = editor.getTable(tableId);
    TableSchema schema = table.schema();
    TableSchema changed =
        schema.copyWith(copy -> {
          copy.epoch++;
          copy.history = schema.getHistory().withLastColumnId(schema.lastColumnId() + 1);
          copy.projections.replaceAll(projection ->
              projection instanceof Projection.Rollup rollup
                  ? rollup.recordSourceColumns(schema.columns())
                  : projection);
          change.accept(copy);
        });
    TableRules.checkColumnNames(changed.columns());
    editor.putTable(table.withSchema(changed));
  }

  static void replaceColumn(StateEditor editor, long tableId, Column replacement) {
    changeColumns(
        editor,
        tableId,
        copy ->
            copy.columns.replaceAll(
                column -> column.id() == replacement.id() ? replacement : column));
  }

  /** Refuses a projection that was bound before one of its columns was dropped or widened. */
  static void checkProjection(TableSchema schema, Projection projection) {
    if (schema.history() == null) {
      return;
    }
    List<Column> boundColumns =
        projection instanceof Projection.Rollup rollup
            ? requireNonNullElse(rollup.sourceColumns(), schema.columns())
            : schema.columns();
    for (int columnId : new TreeSet<>(projection.collectColumnIds())) {
      Column column = getColumn(schema, columnId);
      Column bound = Column.findById(boundColumns, columnId);
      if (bound == null || !bound.type().equals(column.type())) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "the type of column \"%s\" was changed concurrently",
            column.name());
      }
    }
  }

  /** Lets rewrites discard the values of the dropped columns whose removals have ended. */
  static void releaseDroppedColumns(StateEditor editor, long tableId) {
    Table table = CatalogState.findTable(editor.tables, tableId);
    ColumnHistory history = table == null ? null : table.schema().history();
    if (table != null && history != null) {
      Set<Long> removalIds = editor.retained.removals().keySet();
      editor.putTable(
          table.withSchema(
              table.schema().copyWith(copy -> copy.history = history.retainRemovals(removalIds))));
    }
  }
}
