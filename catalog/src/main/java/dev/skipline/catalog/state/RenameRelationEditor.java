package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.View;
import dev.skipline.storage.part.Table;
import java.util.Collections;

/** Changes the stored name of a relation. Parts and loads refer to its ID. */
final class RenameRelationEditor {
  private RenameRelationEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.RenameRelation change) {
    String name = change.name();
    String newName = change.newName();
    TableRules.checkNameIsFree(editor, newName);
    Table table = editor.tables.get(name);
    View view = editor.namespace.views().get(name);
    if (table != null) {
      renameTable(editor, table, newName);
    } else if (view != null) {
      editor.namespace =
          editor.namespace.copyWith(copy -> {
            copy.views.remove(name);
            copy.views.put(newName, view);
          });
    } else {
      renameProjection(editor, name, newName);
    }
    new ViewGraph(editor).renameSources(name, newName);
  }

  private static void renameTable(StateEditor editor, Table table, String newName) {
    editor.tables = editor.tables.minus(table.schema().name());
    editor.putTable(
        table.withSchema(
            table
                .schema()
                .copyWith(copy -> {
                  copy.name = newName;
                  // A transaction that has used the old name must not commit.
                  copy.epoch++;
                })));
    Namespace namespace = editor.namespace;
    for (Projection projection : table.schema().projections()) {
      String movedName =
          Namespace.createStoredName(
              namespace.getSchemaName(newName), namespace.getLocalName(projection.name()));
      if (projection instanceof Projection.Index && !movedName.equals(projection.name())) {
        if (!namespace.getSchemaName(movedName).equals(namespace.getSchemaName(newName))) {
          throw SqlException.of(
              SqlState.RESERVED_NAME,
              "index name \"%s\" begins with the name of a schema and a dot; rename the index first",
              movedName);
        }
        applyChange(editor, new SchemaChange.RenameRelation(projection.name(), movedName));
      }
    }
  }

  private static void renameProjection(StateEditor editor, String name, String newName) {
    if (!(TableRules.findProjection(editor, name)
        instanceof TableRules.OwnedProjection(Table table, Projection projection))) {
      throw TableRules.createUndefinedRelationError(name);
    }
    Projection renamed = projection.copyWith(projection.id(), newName, projection.ready());
    editor.putTable(
        table.withSchema(
            table
                .schema()
                .copyWith(copy -> Collections.replaceAll(copy.projections, projection, renamed))));
  }
}
