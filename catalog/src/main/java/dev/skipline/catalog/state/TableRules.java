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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The checks and updates that the editors of tables and projections share. */
final class TableRules {
  private TableRules() {}

  /** A projection and the table that has it. */
  record OwnedProjection(Table table, Projection projection) {}

  static @Nullable OwnedProjection findProjection(StateEditor editor, String name) {
    for (Table table : editor.tables.values()) {
      for (Projection projection : table.schema().projections()) {
        if (projection.name().equals(name)) {
          return new OwnedProjection(table, projection);
        }
      }
    }
    return null;
  }

  /** Returns the stored names of a table and its projections. */
  static List<String> listRelationNames(TableSchema schema) {
    return Stream.concat(
            Stream.of(schema.name()), schema.projections().stream().map(Projection::name))
        .toList();
  }

  static boolean hasRelation(StateEditor editor, String name) {
    return editor.tables.containsKey(name)
        || editor.namespace.views().containsKey(name)
        || findProjection(editor, name) != null;
  }

  /** Relations of all kinds share the names of their schema, as in PostgreSQL. */
  static void checkNameIsFree(StateEditor editor, String name) {
    editor.namespace.checkSchema(editor.namespace.getSchemaName(name));
    if (hasRelation(editor, name)) {
      throw SqlException.of(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
    }
  }

  static SqlException createUndefinedRelationError(String name) {
    return SqlException.of(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist", name);
  }

  static SqlException createDependencyError(
      String droppedObject, String dependentKind, String dependentName) {
    return SqlException.of(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot drop %s because %s \"%s\" depends on it; use CASCADE to drop the dependent objects too",
        droppedObject,
        dependentKind,
        dependentName);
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
