package dev.skipline.catalog.state;

import com.google.common.collect.Maps;
import dev.skipline.core.access.AccessCatalog;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.ObjectProperties;
import dev.skipline.core.access.Securable;
import dev.skipline.core.access.ViewDefinition;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates and applies the changes of schemas, views, owners and grants. */
final class AccessEditor {
  private final StateEditor editor;

  AccessEditor(StateEditor editor) {
    this.editor = editor;
  }

  void applyChange(AccessChange change) {
    switch (change) {
      case AccessChange.CreateSchema create -> createSchema(create);
      case AccessChange.DropSchema(String name) -> dropSchema(name);
      case AccessChange.DefineView define -> defineView(define);
      case AccessChange.DropView(String name) -> {
        getView(name);
        putView(name, null);
        putProperties(Securable.ofRelation(name), null);
      }
      case AccessChange.MoveRelation move -> moveRelation(move);
      case AccessChange.CheckOwner(Securable object, String owner) -> {
        if (!editor.access.getProperties(object).owner().equals(owner)) {
          throw SqlException.of(
              SqlState.SERIALIZATION_FAILURE, "the owner of %s was changed concurrently", object);
        }
      }
      case AccessChange.SetOwner(Securable object, String owner) -> {
        checkOwnerExists(owner);
        updateProperties(object, properties -> properties.withOwner(owner));
      }
      case AccessChange.ReassignObjects(var owners, String newOwner) -> {
        checkOwnerExists(newOwner);
        updateAllProperties((_, properties) ->
            owners.contains(properties.owner()) ? properties.withOwner(newOwner) : properties);
      }
      case AccessChange.ChangeGrants grants -> changeGrants(grants);
      case AccessChange.SetComment set ->
          updateProperties(
              set.object(), properties -> properties.withComment(set.key(), set.comment()));
      case AccessChange.ChangeMembership membership ->
          new RoleEditor(editor).changeMembership(membership);
      case AccessChange.SetLogin set -> new RoleEditor(editor).setLogin(set);
      case AccessChange.SetLdapGroup set -> new RoleEditor(editor).setLdapGroup(set);
    }
  }

  private void createSchema(AccessChange.CreateSchema create) {
    String name = create.name();
    if (editor.access.schemas().containsKey(name) || AccessCatalog.SYSTEM_SCHEMAS.contains(name)) {
      throw SqlException.of(SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists", name);
    }
    for (String relation : listRelationNames()) {
      if (relation.startsWith(name + ".")) {
        throw SqlException.of(
            SqlState.DUPLICATE_SCHEMA,
            "schema \"%s\" conflicts with the name of relation \"%s\"; rename that first",
            name,
            relation);
      }
    }
    checkOwnerExists(create.owner());
    putProperties(Securable.ofSchema(name), ObjectProperties.DEFAULT.withOwner(create.owner()));
  }

  private void dropSchema(String name) {
    checkExists(Securable.ofSchema(name));
    for (String relation : listRelationNames()) {
      if (editor.access.getSchemaName(relation).equals(name)) {
        throw SqlException.of(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop schema \"%s\" because it holds relation \"%s\"; use CASCADE to drop that too",
            name,
            relation);
      }
    }
    putProperties(Securable.ofSchema(name), null);
    putProperties(new Securable(Securable.Kind.NEW_RELATIONS, name), null);
  }

  private void defineView(AccessChange.DefineView define) {
    String name = define.name();
    if (define.replaces()) {
      List<Column> columns = getView(name).columns();
      if (!define.view().columns().containsAll(columns)) {
        throw SqlException.of(
            SqlState.INVALID_TABLE_DEFINITION,
            "a replacement of view \"%s\" must begin with its %d columns, under the same names and types",
            name,
            columns.size());
      }
    } else {
      new SchemaEditor(editor).checkNameIsFree(name);
      addDefaultGrants(name);
    }
    putView(name, define.view());
    if (readsView(define.view(), name, new HashSet<>())) {
      throw SqlException.of(SqlState.INVALID_RECURSION, "view \"%s\" would read itself", name);
    }
  }

  private boolean readsView(ViewDefinition view, String name, Set<String> visited) {
    return view.references().values().stream()
        .map(ViewDefinition.Reference::storedName)
        .anyMatch(source ->
            source.equals(name)
                || (editor.access.views().containsKey(source)
                    && visited.add(source)
                    && readsView(getView(source), name, visited)));
  }

  /** As in PostgreSQL, the indexes of a table move with it, and its materialized views stay. */
  private void moveRelation(AccessChange.MoveRelation move) {
    String name = move.name();
    checkExists(Securable.ofRelation(name));
    checkExists(Securable.ofSchema(move.schema()));
    String newName = AccessCatalog.createStoredName(move.schema(), move.localName());
    Map<String, String> newNames = new TreeMap<>(Map.of(name, newName));
    Table table = editor.tables.get(name);
    if (table != null) {
      table.schema().projections().stream()
          .filter(Projection.Index.class::isInstance)
          .map(Projection::name)
          .forEach(index ->
              newNames.put(
                  index,
                  AccessCatalog.createStoredName(
                      move.schema(), editor.access.getLocalName(index))));
    }
    newNames.values().forEach(new SchemaEditor(editor)::checkNameIsFree);
    if (editor.access.views().containsKey(name)) {
      putView(newName, getView(name));
      putView(name, null);
      followRename(name, newName);
    }
    for (Table each : editor.tables.values()) {
      TableSchema renamed =
          each.schema()
              .copyWith(copy -> {
                copy.name = newNames.getOrDefault(copy.name, copy.name);
                copy.projections.replaceAll(projection ->
                    projection.copyWith(
                        projection.id(),
                        newNames.getOrDefault(projection.name(), projection.name()),
                        projection.ready()));
              });
      if (!renamed.equals(each.schema())) {
        editor.tables = editor.tables.minus(each.schema().name());
        editor.putTable(each.withSchema(renamed));
      }
    }
  }

  private void changeGrants(AccessChange.ChangeGrants change) {
    for (String grantee : change.grantees()) {
      if (!grantee.equals(ObjectProperties.PUBLIC)) {
        new RoleEditor(editor).getUser(grantee);
      }
      updateProperties(
          change.object(),
          properties ->
              change.revokes()
                  ? properties.removeGrants(grantee, change.grants())
                  : properties.addGrants(grantee, change.grants()));
    }
  }

  /** Removes the grants of a role that is being dropped, or throws if it owns an object. */
  void dropRole(String name) {
    updateAllProperties((object, properties) -> {
      if (properties.owner().equals(name) && !name.equals(ObjectProperties.ADMINISTRATORS)) {
        throw SqlException.of(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "role \"%s\" owns %s; run REASSIGN OWNED first",
            name,
            object);
      }
      return properties.withGrants(name, Set.of());
    });
  }

  /**
   * Makes grants and views follow the tables and materialized views that the entry has created,
   * renamed, altered or dropped. Throws if a view has lost something that it reads.
   */
  void followRelations() {
    if (editor.access.relations().isEmpty()
        && editor.access.newRelations().isEmpty()
        && editor.access.views().isEmpty()) {
      return;
    }
    Map<Identity, StoredRelation> current = indexRelations(editor.tables);
    indexRelations(editor.previous.tables())
        .forEach((identity, before) -> {
          StoredRelation after = current.remove(identity);
          if (after == null) {
            putProperties(Securable.ofRelation(before.name), null);
          } else if (!after.equals(before)) {
            followChange(before, after);
          }
        });
    current.values().forEach(created -> addDefaultGrants(created.name));
    Set<String> relationNames = listRelationNames();
    new TreeMap<>(editor.access.views())
        .forEach((name, view) ->
            new TreeMap<>(view.references())
                .values()
                .forEach(reference -> checkReference(name, reference, relationNames)));
  }

  /** What a table or materialized view keeps when it is renamed. */
  private record Identity(long tableId, int projectionId) {}

  private record StoredRelation(String name, List<Column> columns) {}

  private static Map<Identity, StoredRelation> indexRelations(Map<String, Table> tables) {
    Map<Identity, StoredRelation> relations = new HashMap<>();
    for (Table table : tables.values()) {
      TableSchema schema = table.schema();
      relations.put(
          new Identity(schema.id(), Projection.BASE_ID),
          new StoredRelation(schema.name(), schema.columns()));
      schema.projections().stream()
          .filter(Projection.Rollup.class::isInstance)
          .forEach(rollup ->
              relations.put(
                  new Identity(schema.id(), rollup.id()),
                  new StoredRelation(rollup.name(), List.of())));
    }
    return relations;
  }

  private void followChange(StoredRelation before, StoredRelation after) {
    if (!after.name.equals(before.name)) {
      followRename(before.name, after.name);
    }
    if (!after.columns.equals(before.columns)) {
      Map<Integer, Column> columnsById = Maps.uniqueIndex(after.columns, Column::id);
      Map<String, String> newNames = new HashMap<>();
      // A converted column has a new ID and its old name.
      after.columns.forEach(column -> newNames.put(column.name(), column.name()));
      for (Column column : before.columns) {
        Column kept = columnsById.get(column.id());
        if (kept != null) {
          newNames.put(column.name(), kept.name());
        }
      }
      updateProperties(
          Securable.ofRelation(after.name), properties -> properties.renameColumns(newNames::get));
    }
  }

  private void followRename(String name, String newName) {
    putProperties(Securable.ofRelation(newName), editor.access.relations().get(name));
    putProperties(Securable.ofRelation(name), null);
    Maps.filterValues(editor.access.views(), view -> view.readsRelation(name))
        .forEach((viewName, view) ->
            putView(
                viewName,
                view.withReferences(
                    Maps.transformValues(
                        view.references(),
                        reference ->
                            reference.storedName().equals(name)
                                ? new ViewDefinition.Reference(
                                    newName, reference.columns(), reference.offsets())
                                : reference))));
  }

  private void addDefaultGrants(String storedName) {
    Securable relation = Securable.ofRelation(storedName);
    editor
        .access
        .newRelations()
        .getOrDefault(editor.access.getSchemaName(storedName), ObjectProperties.DEFAULT)
        .grants()
        .forEach((grantee, grants) ->
            putProperties(
                relation, editor.access.getProperties(relation).addGrants(grantee, grants)));
  }

  private void checkReference(
      String viewName, ViewDefinition.Reference reference, Set<String> relationNames) {
    String source = reference.storedName();
    if (!relationNames.contains(source)
        && !AccessCatalog.SYSTEM_SCHEMAS.contains(editor.access.getSchemaName(source))) {
      throw SqlException.of(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "view \"%s\" depends on relation \"%s\"; drop the view first, or use DROP ... CASCADE",
          viewName,
          source);
    }
    Table table = editor.tables.get(source);
    if (table == null) {
      return;
    }
    Set<Column> columns = new HashSet<>(table.schema().columns());
    for (Column column : reference.columns()) {
      if (!columns.contains(column)) {
        throw SqlException.of(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "view \"%s\" depends on column \"%s\" of table \"%s\"; drop or replace the view first",
            viewName,
            column.name(),
            source);
      }
    }
  }

  /** Returns the names in order, so that every member reports the same one in an error. */
  private Set<String> listRelationNames() {
    Set<String> names = new TreeSet<>(editor.tables.keySet());
    names.addAll(editor.access.views().keySet());
    editor.tables.values().stream()
        .flatMap(table -> table.schema().projections().stream())
        .forEach(projection -> names.add(projection.name()));
    return names;
  }

  private ViewDefinition getView(String name) {
    ViewDefinition view = editor.access.views().get(name);
    if (view == null) {
      throw SqlException.of(SqlState.UNDEFINED_TABLE, "view \"%s\" does not exist", name);
    }
    return view;
  }

  private void checkOwnerExists(String owner) {
    if (!owner.equals(ObjectProperties.ADMINISTRATORS)) {
      new RoleEditor(editor).getUser(owner);
    }
  }

  private void checkExists(Securable object) {
    boolean isRelation = object.kind() == Securable.Kind.RELATION;
    if (!(isRelation ? listRelationNames() : editor.access.schemas().keySet())
        .contains(object.name())) {
      throw SqlException.of(
          isRelation ? SqlState.UNDEFINED_TABLE : SqlState.INVALID_SCHEMA_NAME,
          "%s does not exist",
          object);
    }
  }

  private void updateProperties(Securable object, UnaryOperator<ObjectProperties> update) {
    checkExists(object);
    putProperties(object, update.apply(editor.access.getProperties(object)));
  }

  private void updateAllProperties(
      BiFunction<Securable, ObjectProperties, ObjectProperties> update) {
    List<Map<String, ObjectProperties>> updated =
        Stream.of(Securable.Kind.SCHEMA, Securable.Kind.NEW_RELATIONS, Securable.Kind.RELATION)
            .map(kind -> {
              Map<String, ObjectProperties> objects = new TreeMap<>(editor.access.getObjects(kind));
              objects.replaceAll(
                  (name, properties) -> update.apply(new Securable(kind, name), properties));
              return Map.copyOf(objects);
            })
            .toList();
    editor.access =
        new AccessCatalog(updated.get(0), updated.get(1), updated.get(2), editor.access.views());
  }

  private void putProperties(Securable object, @Nullable ObjectProperties properties) {
    AccessCatalog access = editor.access;
    Securable.Kind kind = object.kind();
    boolean isImplied =
        kind != Securable.Kind.SCHEMA && ObjectProperties.DEFAULT.equals(properties);
    Map<String, ObjectProperties> changed =
        putEntry(access.getObjects(kind), object.name(), isImplied ? null : properties);
    editor.access =
        new AccessCatalog(
            kind == Securable.Kind.SCHEMA ? changed : access.schemas(),
            kind == Securable.Kind.NEW_RELATIONS ? changed : access.newRelations(),
            kind == Securable.Kind.RELATION ? changed : access.relations(),
            access.views());
  }

  private void putView(String name, @Nullable ViewDefinition view) {
    AccessCatalog access = editor.access;
    editor.access =
        new AccessCatalog(
            access.schemas(),
            access.newRelations(),
            access.relations(),
            putEntry(access.views(), name, view));
  }

  /** Returns a copy of {@code map} with {@code value}, or without {@code key} if that is null. */
  private static <V> Map<String, V> putEntry(Map<String, V> map, String key, @Nullable V value) {
    Map<String, V> changed = new HashMap<>(map);
    changed.compute(key, (_, _) -> value);
    return Map.copyOf(changed);
  }
}
