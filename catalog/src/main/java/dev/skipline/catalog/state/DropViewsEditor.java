package dev.skipline.catalog.state;

import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import java.util.List;

/** Drops views by name, or because they read a relation that is about to be dropped. */
final class DropViewsEditor {
  private DropViewsEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.DropViews change) {
    ViewGraph graph = new ViewGraph(editor);
    for (String name : change.names()) {
      if (!editor.namespace.views().containsKey(name)) {
        throw TableRules.createUndefinedRelationError(name);
      }
    }
    graph.dropDependents(
        graph.listReaders(change.names()),
        change.cascades(),
        "view \"" + String.join("\", \"", change.names()) + "\"");
    graph.dropViews(change.names());
  }

  static void applyChange(StateEditor editor, SchemaChange.DropDependentViews change) {
    TableSchema schema = editor.getTable(change.tableId()).schema();
    Integer projectionId = change.projectionId();
    List<String> names =
        projectionId == null
            ? TableRules.listRelationNames(schema)
            : schema.projections().stream()
                .filter(projection -> projection.id() == projectionId)
                .map(Projection::name)
                .toList();
    ViewGraph graph = new ViewGraph(editor);
    graph.dropViews(graph.listReaders(names));
  }
}
