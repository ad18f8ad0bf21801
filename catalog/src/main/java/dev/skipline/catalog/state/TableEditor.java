package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates and applies a change to the name, columns, sort order or comments of one table. */
final class TableEditor {
  private final StateEditor editor;
  private final TableSchema schema;
  private Table table;

  TableEditor(StateEditor editor, SchemaChange.OfTable change) {
    this.editor = editor;
    table = editor.getTable(change.tableId());
    schema = table.schema();
  }

  void renameTable(String name) {
    checkNoView(_ -> true, "rename table \"" + schema.name() + "\"");
    editor.tables = editor.tables.minus(schema.name());
    putSchema(copy -> copy.name = name);
  }

  void checkNextColumnId(long columnId) {
    if (columnId != schema.lastColumnId() + 1L) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "a column was added to table \"%s\" or converted concurrently",
          schema.name());
    }
  }

  void addColumn(SchemaChange.AddColumn change) {
    Column column =
        new Column(
            schema.lastColumnId() + 1, change.name(), change.type(), change.fractionDigits());
    if (change.isNotNull() && table.getParts(Projection.BASE_ID).getRowCount() > 0) {
      throw SqlException.of(
          SqlState.NOT_NULL_VIOLATION,
          "column \"%s\" of relation \"%s\" contains null values",
          column.name(),
          schema.name());
    }
    putSchema(copy -> {
      copy.epoch++;
      copy.columns.add(column);
      if (change.isNotNull()) {
        copy.notNullColumnIds.add(column.id());
      }
    });
  }

  void renameColumn(int columnId, String name) {
    Column column = getColumn(columnId);
    checkNoView(view -> readsColumn(view, columnId), "rename column \"" + column.name() + "\"");
    replaceColumn(column, new Column(columnId, name, column.type(), column.fractionDigits()));
  }

  void dropColumn(int columnId) {
    Column column = getColumn(columnId);
    checkNoView(view -> readsColumn(view, columnId), "drop column \"" + column.name() + "\"");
    if (schema.listLocatorColumnIds().contains(columnId) || schema.columns().size() == 1) {
      throw SqlException.of(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop column \"%s\": it is the time column, in cluster_by or the only column",
          column.name());
    }

    List<Projection> indexes =
        schema.projections().stream().filter(index -> readsColumn(index, columnId)).toList();
    indexes.forEach(index -> table = editor.releaseParts(table, index.id()));
    putSchema(copy -> {
      copy.epoch++;
      copy.columns.remove(column);
      copy.projections.removeAll(indexes);
      copy.notNullColumnIds.removeAll(List.of(columnId));
      copy.comments.remove(columnId);
    });
  }

  void widenColumn(int columnId, DataType type, @Nullable Integer fractionDigits) {
    Column column = getColumn(columnId);
    if (!SchemaChange.WidenColumn.isWidening(column.type(), type)) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "the type of column \"%s\" was changed concurrently",
          column.name());
    }
    checkNoView(
        view -> readsColumn(view, columnId), "alter the type of column \"" + column.name() + "\"");

    replaceColumn(column, new Column(columnId, column.name(), type, fractionDigits));
  }

  void replaceStoredColumn(SchemaChange.ReplaceColumn change) {
    int columnId = change.columnId();
    Column column = getColumn(columnId);
    checkNoView(
        view -> readsColumn(view, columnId), "alter the type of column \"" + column.name() + "\"");
    if (Objects.equals(schema.timeColumnId(), columnId)) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter the type of the time column \"%s\"",
          column.name());
    }
    if (!editor.retained.listParts(schema.id()).isEmpty()) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the removed rows of table \"%s\" could no longer be restored; purge them first (see system.removals)",
          schema.name());
    }
    Predicate<Projection> storesColumn =
        projection ->
            projection instanceof Projection.Index index
                ? schema.collectStoredColumnIds(index).contains(columnId)
                : readsColumn(projection, columnId);
    if (table.getParts(Projection.BASE_ID).getRowCount() != change.rowCount()
        || schema.projections().stream().anyMatch(storesColumn)) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "the rows or indexes of table \"%s\" changed while column \"%s\" was converted",
          schema.name(),
          column.name());
    }

    int newId = schema.lastColumnId() + 1;
    UnaryOperator<Integer> mapId = id -> id == columnId ? newId : id;
    putSchema(copy -> {
      copy.epoch++;
      copy.columns.set(
          copy.columns.indexOf(column), new Column(newId, column.name(), change.type()));
      copy.clusterColumnIds = copy.clusterColumnIds.stream().map(mapId).toList();
      copy.notNullColumnIds.replaceAll(mapId);
      copy.comments.compute(newId, (_, _) -> schema.comments().get(columnId));
      copy.comments.remove(columnId);
    });
    editor.loadVersion = editor.previous.loadVersion() + 1;
  }

  void dropNotNull(int columnId) {
    putSchema(copy -> copy.notNullColumnIds.removeAll(List.of(columnId)));
  }

  void setClusterColumns(List<Integer> columnIds) {
    columnIds.forEach(this::getColumn);
    if (schema.projections().stream().anyMatch(Projection.Index.class::isInstance)) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "an index of table \"%s\" was created concurrently",
          schema.name());
    }

    putSchema(copy -> {
      copy.epoch++;
      copy.clusterColumnIds = columnIds;
    });
  }

  void setComment(int key, @Nullable String comment) {
    if (key != TableSchema.TABLE_COMMENT_KEY) {
      getColumn(key);
    }
    putSchema(copy -> copy.comments.compute(key, (_, _) -> comment));
  }

  /** Rejects a projection that was bound before one of its columns was dropped or widened. */
  static void checkColumnsExist(TableSchema schema, Projection projection) {
    boolean isCurrent =
        switch (projection) {
          case Projection.Index index ->
              Stream.concat(index.keyColumnIds().stream(), index.includedColumnIds().stream())
                  .allMatch(id ->
                      id > schema.lastColumnId()
                          || schema.columns().stream().anyMatch(column -> column.id() == id));
          case Projection.Rollup rollup ->
              streamColumns(rollup)
                  .allMatch(reference ->
                      reference.column() == Column.LOAD_NUMBER.id()
                          || reference.column() > schema.lastColumnId()
                          || schema.columns().stream()
                              .anyMatch(column ->
                                  column.id() == reference.column()
                                      && column.type().kind() == reference.type().kind()));
        };
    if (!isCurrent) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "a column of table \"%s\" was dropped or changed concurrently",
          schema.name());
    }
  }

  private static boolean readsColumn(Projection projection, int columnId) {
    return switch (projection) {
      case Projection.Index index ->
          index.keyColumnIds().contains(columnId) || index.includedColumnIds().contains(columnId);
      case Projection.Rollup rollup ->
          streamColumns(rollup).anyMatch(reference -> reference.column() == columnId);
    };
  }

  private static Stream<Expression.ColumnReference> streamColumns(Projection.Rollup rollup) {
    return Stream.concat(
            rollup.keys().stream(),
            rollup.aggregates().stream()
                .flatMap(call ->
                    Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter()))))
        .flatMap(expression -> Expressions.collectColumns(expression).stream());
  }

  /** A materialized view is bound from its text, which names the table and its columns. */
  private void checkNoView(Predicate<Projection> isDependent, String action) {
    for (Projection projection : schema.projections()) {
      if (projection instanceof Projection.Rollup && isDependent.test(projection)) {
        throw SqlException.of(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot %s because materialized view \"%s\" depends on it; drop the view first",
            action,
            projection.name());
      }
    }
  }

  private Column getColumn(int columnId) {
    return schema.columns().stream()
        .filter(column -> column.id() == columnId)
        .findFirst()
        .orElseThrow(() ->
            SqlException.of(
                SqlState.UNDEFINED_COLUMN,
                "column with ID %d of table \"%s\" was dropped",
                columnId,
                schema.name()));
  }

  private void replaceColumn(Column column, Column replacement) {
    putSchema(copy -> {
      copy.epoch++;
      copy.columns.set(copy.columns.indexOf(column), replacement);
    });
  }

  private void putSchema(Consumer<TableSchema.Copy> change) {
    TableSchema changed = schema.copyWith(change);
    SchemaEditor.checkColumnNames(changed.columns());
    editor.putTable(table.withSchema(changed));
  }
}
