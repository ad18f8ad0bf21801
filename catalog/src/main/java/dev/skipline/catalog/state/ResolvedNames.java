package dev.skipline.catalog.state;

import com.google.common.base.Ascii;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.View;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a schema change affected in the snapshot of its statement. The change fails with
 * SERIALIZATION_FAILURE if it would affect others. {@link NameCollector} creates this precondition.
 *
 * @param droppedIds the tables and views that it may drop; null if it identifies each of them
 */
public record ResolvedNames(List<Binding> bindings, @Nullable Set<Long> droppedIds) {
  /** The protocol version that adds this record and the IDs of schemas. */
  public static final int FEATURE_LEVEL = 6;

  /** The set of objects in which a name is unique. */
  public enum Kind {
    @Tag(1)
    RELATION,
    @Tag(2)
    SCHEMA,
    @Tag(3)
    ROLE
  }

  /**
   * A name and the ID of its object.
   *
   * @param columnName if not null, the object is this column of the table or view {@code name}
   * @param id null if the name denotes no object
   */
  public record Binding(Kind kind, String name, @Nullable String columnName, @Nullable Long id) {
    static Binding resolveName(
        CatalogState state, Kind kind, String name, @Nullable String columnName) {
      Long id =
          switch (kind) {
            case RELATION ->
                columnName == null
                    ? findRelationKey(state, name)
                    : findColumnId(state, name, columnName);
            case SCHEMA -> state.namespace().findSchemaId(name);
            case ROLE -> Optional.ofNullable(state.users().get(name)).map(User::id).orElse(null);
          };
      return new Binding(kind, name, columnName, id);
    }

    private void checkUnchanged(CatalogState state) {
      if (!Objects.equals(id, resolveName(state, kind, name, columnName).id)) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "%s%s \"%s\" was created, renamed or dropped after the statement resolved its name",
            columnName == null ? "" : "column \"" + columnName + "\" of ",
            Ascii.toLowerCase(kind.name()),
            name);
      }
    }
  }

  private static @Nullable Long findRelationKey(CatalogState state, String name) {
    Table table = state.tables().get(name);
    if (table != null) {
      return table.schema().id();
    }
    View view = state.namespace().views().get(name);
    if (view != null) {
      return view.id();
    }
    return state.tables().values().stream()
        .flatMap(owner -> owner.schema().projections().stream())
        .filter(projection -> projection.name().equals(name))
        .map(Namespace::getCommentKey)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Long findColumnId(CatalogState state, String name, String columnName) {
    Table table = state.tables().get(name);
    View view = state.namespace().views().get(name);
    List<Column> columns =
        table != null ? table.schema().columns() : view != null ? view.columns() : List.of();
    Column column = Column.findByName(columns, columnName);
    return column == null ? null : Long.valueOf(column.id());
  }

  /** Returns the stored names, by ID, of the tables and views that {@code editor} has dropped. */
  static Map<Long, String> collectDroppedRelations(StateEditor editor) {
    Map<Long, String> dropped = new TreeMap<>();
    editor.previous.tables().forEach((name, table) -> dropped.put(table.schema().id(), name));
    editor.previous.namespace().views().forEach((name, view) -> dropped.put(view.id(), name));
    editor.tables.values().forEach(table -> dropped.remove(table.schema().id()));
    editor.namespace.views().values().forEach(view -> dropped.remove(view.id()));
    return dropped;
  }

  /** Applies {@code command}, or throws if it fails its precondition. */
  static void applyChange(StateEditor editor, CatalogCommand.ChangeSchema command) {
    ResolvedNames names = command.names();
    try {
      new SchemaEditor(editor).applyChange(command.change());
    } catch (SqlException rejection) {
      // A repetition of the transaction would not overcome a missing privilege.
      if (names != null && rejection.getState() != SqlState.INSUFFICIENT_PRIVILEGE) {
        names.checkBindings(editor.previous);
      }
      throw rejection;
    }
    if (names != null) {
      names.checkBindings(editor.previous);
      names.checkDroppedRelations(editor);
    }
  }

  private void checkBindings(CatalogState state) {
    bindings.forEach(binding -> binding.checkUnchanged(state));
  }

  private void checkDroppedRelations(StateEditor editor) {
    if (droppedIds == null) {
      return;
    }
    for (Map.Entry<Long, String> dropped : collectDroppedRelations(editor).entrySet()) {
      if (!droppedIds.contains(dropped.getKey())) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "the statement would also drop relation \"%s\", which was created or changed after it began",
            dropped.getValue());
      }
    }
  }
}
