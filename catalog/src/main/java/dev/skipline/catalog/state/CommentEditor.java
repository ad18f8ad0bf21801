package dev.skipline.catalog.state;

import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.View;
import dev.skipline.storage.part.Table;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sets and removes comments. */
final class CommentEditor {
  private CommentEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.CommentOnSchema change) {
    editor.namespace.checkSchema(change.name());
    editor.namespace =
        editor.namespace.copyWith(
            copy -> copy.schemaComments.compute(change.name(), (_, _) -> change.comment()));
  }

  /** Also forgets the comments of the relations that can no longer be restored. */
  static void applyChange(StateEditor editor, SchemaChange.CommentOnRelation change) {
    long key = getCommentKey(editor, change.name());
    Map<Integer, String> comments = new TreeMap<>(editor.namespace.getComments(key));
    comments.compute(change.columnId(), (_, _) -> change.comment());
    Set<Long> usedKeys = new HashSet<>();
    editor.namespace.views().values().forEach(view -> usedKeys.add(view.id()));
    Stream.concat(
            editor.tables.values().stream().map(Table::schema),
            editor.retained.streamDroppedTables())
        .forEach(schema -> {
          usedKeys.add(schema.id());
          schema
              .projections()
              .forEach(projection -> usedKeys.add(Namespace.getCommentKey(projection)));
        });
    editor.namespace =
        editor.namespace.copyWith(copy -> {
          copy.relationComments.keySet().retainAll(usedKeys);
          copy.relationComments.compute(key, (_, _) -> comments.isEmpty() ? null : comments);
        });
  }

  private static long getCommentKey(StateEditor editor, String name) {
    Table table = editor.tables.get(name);
    if (table != null) {
      return table.schema().id();
    }
    View view = editor.namespace.views().get(name);
    if (view != null) {
      return view.id();
    }
    TableRules.OwnedProjection owned = TableRules.findProjection(editor, name);
    if (owned == null) {
      throw TableRules.createUndefinedRelationError(name);
    }
    return Namespace.getCommentKey(owned.projection());
  }
}
