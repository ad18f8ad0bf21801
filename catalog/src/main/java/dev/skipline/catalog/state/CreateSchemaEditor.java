package dev.skipline.catalog.state;

import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.SchemaChange;
import java.util.Optional;
import java.util.stream.Stream;

/** Adds an empty schema. */
final class CreateSchemaEditor {
  private CreateSchemaEditor() {}

  static void applyChange(StateEditor editor, SchemaChange.CreateSchema change) {
    String name = change.name();
    Namespace namespace = editor.namespace;
    if (namespace.hasSchema(name)) {
      if (change.ifNotExists()) {
        return;
      }
      throw SqlException.of(SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists", name);
    }
    Optional<String> conflict =
        Stream.concat(streamLiveNames(editor), streamRestorableNames(editor))
            .filter(stored -> stored.startsWith(name + "."))
            .findFirst();
    if (conflict.isPresent() && !namespace.droppedSchemas().contains(name)) {
      throw SqlException.of(
          SqlState.DUPLICATE_SCHEMA,
          "the name of relation \"%s\" in schema public would denote one in schema \"%s\"; rename it, or purge it if it was dropped",
          conflict.get(),
          name);
    }
    editor.namespace =
        namespace.copyWith(copy -> {
          copy.schemas.add(name);
          copy.droppedSchemas.remove(name);
          if (editor.previous.featureLevel() >= ResolvedNames.FEATURE_LEVEL) {
            copy.schemaIds.put(name, editor.allocateId());
          }
        });
    new OwnerEditor(editor).initializeObject(Securable.ofSchema(name));
  }

  static Stream<String> streamLiveNames(StateEditor editor) {
    return Stream.concat(
        editor.tables.values().stream()
            .flatMap(table -> TableRules.listRelationNames(table.schema()).stream()),
        editor.namespace.views().keySet().stream());
  }

  static Stream<String> streamRestorableNames(StateEditor editor) {
    return editor
        .retained
        .streamDroppedTables()
        .flatMap(schema -> TableRules.listRelationNames(schema).stream());
  }
}
