package dev.skipline.catalog.state;

import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.View;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.PostgresType;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Set;

/** Adds a view, or replaces one with a definition that begins with the same columns. */
final class DefineViewEditor {
  private DefineViewEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.DefineView change) {
    String name = change.name();
    View view = change.view();
    ViewGraph graph = new ViewGraph(editor);
    View replaced = change.replaces() ? editor.namespace.views().get(name) : null;
    if (replaced == null) {
      TableRules.checkNameIsFree(editor, name);
    } else {
      editor.getActor().checkRequirement(Requirement.ofOwnership(Securable.ofView(name, replaced)));
      checkReplacement(replaced.columns(), view.columns());
      if (graph.collectDependents(List.of(name)).stream().anyMatch(view::readsRelation)) {
        throw SqlException.of(
            SqlState.INVALID_OBJECT_DEFINITION, "view \"%s\" would read itself", name);
      }
    }
    for (View.Source source : view.sources()) {
      if (!source.isSystemRelation() && !isCurrent(editor, source)) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "relation \"%s\" was changed while view \"%s\" was defined",
            source.name(),
            name);
      }
    }
    long id = replaced == null ? editor.allocateId() : replaced.id();
    editor.namespace = editor.namespace.copyWith(copy -> copy.views.put(name, view.withId(id)));
    graph.checkDepth();
    if (replaced == null) {
      new OwnerEditor(editor).initializeObject(Securable.ofView(name, view.withId(id)));
    }
  }

  private static boolean isCurrent(StateEditor editor, View.Source source) {
    Table table = editor.tables.get(source.name());
    View view = editor.namespace.views().get(source.name());
    if (table != null) {
      return Set.copyOf(table.schema().columns()).containsAll(source.columns());
    }
    return view != null
        ? Set.copyOf(view.columns()).containsAll(source.columns())
        : TableRules.findProjection(editor, source.name())
            instanceof TableRules.OwnedProjection(_, Projection.Rollup _);
  }

  private static void checkReplacement(List<Column> columns, List<Column> newColumns) {
    if (newColumns.size() < columns.size()) {
      throw new SqlException(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      Column newColumn = newColumns.get(index);
      if (!column.name().equals(newColumn.name())) {
        throw SqlException.of(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change name of view column \"%s\" to \"%s\"; use ALTER VIEW ... RENAME COLUMN",
            column.name(),
            newColumn.name());
      }
      if (!isSameType(column.type(), newColumn.type())) {
        throw SqlException.of(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change data type of view column \"%s\" from %s to %s",
            column.name(),
            column.type(),
            newColumn.type());
      }
    }
  }

  /** The binder infers a precision for numeric expressions, to which PostgreSQL gives none. */
  private static boolean isSameType(DataType type, DataType other) {
    return PostgresType.getOid(type) == PostgresType.getOid(other)
        && (type.kind().isNumeric()
            || PostgresType.getModifier(type) == PostgresType.getModifier(other));
  }
}
