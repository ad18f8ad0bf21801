package dev.skipline.catalog.state;

import dev.skipline.core.access.AccessControl;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tables, views and materialized views of a working copy. One entry may change the access of
 * each of them, so it must not search them all for each change.
 */
final class RelationIndex {
  private final Map<String, Table> tables;
  private final Object views;
  private final RetainedPartSet retained;
  private final List<Securable> relations = new ArrayList<>();
  private @Nullable Map<Long, Securable> relationsByKey;
  private @Nullable Set<Long> restorableKeys;
  private @Nullable Map<String, Securable> securablesByName;
  private @Nullable AccessControl indexedControl;
  private Set<String> roleNames = Set.of();

  /** Whether each entry of the access control is that of a live or restorable relation. */
  boolean isAccessPruned;

  RelationIndex(StateEditor editor) {
    tables = editor.tables;
    views = editor.namespace.views();
    retained = editor.retained;
    editor.namespace.views().forEach((name, view) -> relations.add(Securable.ofView(name, view)));
    tables.values().forEach(table -> addRelations(table.schema(), relations));
  }

  /** Adds {@code table} and then its materialized views to {@code result}. */
  private static void addRelations(TableSchema table, List<Securable> result) {
    result.add(Securable.ofTable(table));
    for (Projection projection : table.projections()) {
      if (projection instanceof Projection.Rollup) {
        result.add(Securable.ofProjection(table, projection));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent(StateEditor editor) {
    return tables == editor.tables
        && views == editor.namespace.views()
        && retained == editor.retained;
  }

  /** Returns the views, and then each table with its materialized views. */
  List<Securable> listRelations() {
    return relations;
  }

  boolean isLive(long key) {
    return findRelation(key) != null;
  }

  private @Nullable Securable findRelation(long key) {
    if (relationsByKey == null) {
      relationsByKey = indexByKey(relations);
    }
    return relationsByKey.get(key);
  }

  /** Returns {@code object}, and its materialized views if it is a table. */
  List<Securable> listWithRollups(Securable object) {
    Securable relation = findRelation(object.key());
    Table table = relation == null ? null : tables.get(relation.name());
    if (table == null) {
      return List.of(object);
    }
    List<Securable> result = new ArrayList<>();
    addRelations(table.schema(), result);
    return result;
  }

  boolean isLiveOrRestorable(long key) {
    if (restorableKeys == null) {
      List<Securable> dropped = new ArrayList<>();
      retained.streamDroppedTables().forEach(table -> addRelations(table, dropped));
      restorableKeys = indexByKey(dropped).keySet();
    }
    return isLive(key) || restorableKeys.contains(key);
  }

  /** Returns the relation or index with {@code storedName}, or null. */
  @Nullable Securable findSecurable(String storedName) {
    if (securablesByName == null) {
      securablesByName = new HashMap<>();
      for (Table table : tables.values()) {
        for (Projection projection : table.schema().projections()) {
          securablesByName.putIfAbsent(
              projection.name(), Securable.ofProjection(table.schema(), projection));
        }
      }
      for (Securable relation : relations) {
        securablesByName.putIfAbsent(relation.name(), relation);
      }
    }
    return securablesByName.get(storedName);
  }

  /** Returns whether {@code roleName} is an owner, grantee or grantor in {@code control}. */
  @SuppressWarnings("ReferenceEquality")
  boolean namesRole(AccessControl control, String roleName) {
    if (control != indexedControl) {
      indexedControl = control;
      roleNames = control.collectRoleNames();
    }
    return roleNames.contains(roleName);
  }

  private static Map<Long, Securable> indexByKey(List<Securable> securables) {
    Map<Long, Securable> byKey = HashMap.newHashMap(securables.size());
    securables.forEach(securable -> byKey.put(securable.key(), securable));
    return byKey;
  }
}
