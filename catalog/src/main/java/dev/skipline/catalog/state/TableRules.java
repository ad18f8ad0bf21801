package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The checks and updates that the editors of tables and projections share. */
final class TableRules {
  private TableRules() {}

  /** Tables, indexes and materialized views share one namespace, as in PostgreSQL. */
  static void checkNameIsFree(StateEditor editor, String name) {
    if (editor.tables.containsKey(name)
        || editor.tables.values().stream()
            .flatMap(table -> table.schema().projections().stream())
            .anyMatch(projection -> projection.name().equals(name))) {
      throw SqlException.of(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
    }
  }

  static void checkColumnNames(List<Column> columns) {
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw SqlException.of(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" already exists", column.name());
      }
    }
  }

  static void checkRetention(int retentionDays) {
    if (retentionDays < 0) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE, "retention of %d days is negative", retentionDays);
    }
  }

  /** Records that all rows of {@code table} leave or return. An entry makes at most one version. */
  static void reviseRows(StateEditor editor, Table table) {
    PartSet base = table.getParts(Projection.BASE_ID);
    editor.incrementRowRevisions(table.schema().id(), base.getPartsByDay().keySet());
    if (base.getRowCount() > 0) {
      editor.loadVersion = editor.previous.loadVersion() + 1;
    }
  }

  static TableSchema replaceProjections(
      TableSchema schema, long epoch, List<Projection> projections) {
    return schema.copyWith(copy -> {
      copy.epoch = epoch;
      copy.projections = projections;
    });
  }
}
