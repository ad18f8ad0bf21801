package dev.skipline.catalog.state;

import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.Table;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Drops schemas. With CASCADE, each of their tables becomes a removal. */
final class DropSchemasEditor {
  /** See {@link Namespace#droppedSchemas}. */
  private static final int RECENT_SCHEMA_COUNT = 100;

  private DropSchemasEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.DropSchemas change) {
    Namespace namespace = editor.namespace;
    Set<String> names = new LinkedHashSet<>(change.names());
    if (names.isEmpty() && namespace.droppedSchemas().size() <= RECENT_SCHEMA_COUNT) {
      return;
    }
    names.forEach(namespace::checkSchema);
    List<String> relationNames =
        CreateSchemaEditor.streamLiveNames(editor)
            .filter(name -> names.contains(namespace.getSchemaName(name)))
            .toList();
    if (!change.cascades() && !relationNames.isEmpty()) {
      String name = relationNames.getFirst();
      throw TableRules.createDependencyError(
          "schema \"" + namespace.getSchemaName(name) + "\"", "relation", name);
    }
    new ViewGraph(editor).dropViews(relationNames);
    for (String name : relationNames) {
      Table table = editor.tables.get(name);
      if (table != null) {
        long tableId = table.schema().id();
        DropViewsEditor.applyChange(editor, new SchemaChange.DropDependentViews(tableId, null));
        DropTableEditor.applyChange(editor, new SchemaChange.DropTable(tableId));
      }
    }
    // These are the rollups of tables in other schemas.
    for (String name : relationNames) {
      if (TableRules.findProjection(editor, name)
          instanceof TableRules.OwnedProjection(Table table, Projection projection)) {
        DropProjectionEditor.applyChange(
            editor, new SchemaChange.DropProjection(table.schema().id(), projection.id()));
      }
    }
    Set<String> restorableSchemas =
        CreateSchemaEditor.streamRestorableNames(editor)
            .map(namespace::getSchemaName)
            .collect(Collectors.toSet());
    editor.namespace =
        editor.namespace.copyWith(copy -> {
          change.names().forEach(copy.schemas::remove);
          change.names().forEach(copy.schemaIds::remove);
          change.names().forEach(copy.schemaComments::remove);
          copy.droppedSchemas
              .subList(0, Math.max(0, copy.droppedSchemas.size() - RECENT_SCHEMA_COUNT))
              .retainAll(restorableSchemas);
          copy.droppedSchemas.addAll(change.names());
        });
    editor.namespace = editor.namespace.withAccess(editor.namespace.access().withoutSchemas(names));
  }
}
