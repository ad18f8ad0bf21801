package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.AccessControl;
import dev.skipline.core.access.DefaultAccess;
import dev.skipline.core.access.ObjectAccess;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Gives objects their owners and first grants, and finds the objects that depend on a role. */
record OwnerEditor(StateEditor editor) {
  ObjectAccess getAccess(Securable object) {
    return editor.namespace.access().getAccess(object);
  }

  void putAccess(Securable object, ObjectAccess access) {
    if (!access.equals(getAccess(object))) {
      RelationIndex index = editor.getRelationIndex();
      AccessControl control = editor.namespace.access();
      if (!index.isAccessPruned) {
        control =
            control.updateRelations((key, entry) -> index.isLiveOrRestorable(key) ? entry : null);
      }
      index.isAccessPruned =
          object.kind() != Securable.Kind.RELATION || index.isLiveOrRestorable(object.key());
      putControl(control.withAccess(object, access));
    }
  }

  void putDefaults(Stream<DefaultAccess> defaults) {
    AccessControl control = editor.namespace.access();
    List<DefaultAccess> changed = defaults.filter(entry -> !entry.isBuiltIn()).toList();
    if (!changed.equals(control.defaults())) {
      putControl(control.withDefaults(changed));
    }
  }

  private void putControl(AccessControl control) {
    editor.namespace = editor.namespace.withAccess(control);
  }

  private List<Securable> listObjects() {
    List<Securable> objects = new ArrayList<>(editor.getRelationIndex().listRelations());
    editor.namespace.schemas().forEach(name -> objects.add(Securable.ofSchema(name)));
    objects.add(Securable.ofSchema(Namespace.PUBLIC_SCHEMA));
    objects.add(Securable.DATABASE);
    return objects;
  }

  private List<Securable> listOwnedObjects(String roleName) {
    return listObjects().stream()
        .filter(object -> getAccess(object).owner().equals(roleName))
        .toList();
  }

  void checkExists(Securable object) {
    if (object.kind() == Securable.Kind.SCHEMA) {
      editor.namespace.checkSchema(object.name());
    } else if (object.kind() == Securable.Kind.RELATION
        && !editor.getRelationIndex().isLive(object.key())) {
      throw TableRules.createUndefinedRelationError(object.name());
    }
  }

  /**
   * Some changes name their relation, and the name may have passed to another since the statement.
   */
  void checkNamedRelation(Requirement requirement, Rights rights) {
    String name = requirement.object().name();
    if (requirement.permissions().isEmpty()
        && requirement.object().kind() == Securable.Kind.RELATION) {
      Securable named =
          requireNonNullElse(editor.getRelationIndex().findSecurable(name), requirement.object());
      rights.checkRequirement(Requirement.ofOwnership(named));
    }
  }

  /** Gives a new schema, table or view to the acting role. */
  void initializeObject(Securable object) {
    if (!object.isTemporary()) {
      initializeObject(object, editor.getActor().getCreatorName());
    }
  }

  private void initializeObject(Securable object, String owner) {
    AccessControl control = editor.namespace.access();
    ObjectAccess access = control.getDefaultAccess(object.kind(), null, owner);
    if (object.kind() != Securable.Kind.SCHEMA) {
      access =
          access.addGrants(
              control
                  .getDefaultAccess(
                      object.kind(), editor.namespace.getSchemaName(object.name()), owner)
                  .streamGrants());
    }
    TrialLimits.chargeGrants(access.countGrants());
    putAccess(object, access);
  }

  /** A materialized view has the owner of its table. One that is rebuilt keeps its grants. */
  void initializeRollup(TableSchema table, Projection rollup) {
    Securable object = Securable.ofProjection(table, rollup);
    Table previous = editor.previous.findTable(table.id());
    for (Projection replaced :
        previous == null ? List.<Projection>of() : previous.schema().projections()) {
      if (replaced instanceof Projection.Rollup && replaced.name().equals(rollup.name())) {
        putAccess(
            object,
            editor
                .previous
                .namespace()
                .access()
                .getAccess(Securable.ofProjection(table, replaced)));
        return;
      }
    }
    initializeObject(object, getAccess(Securable.ofTable(table)).owner());
  }

  void initializeSchema(AccessChange.InitializeSchema change) {
    checkNewOwner(change.owner());
    // CREATE SCHEMA IF NOT EXISTS must not take over an existing schema.
    if (!editor.previous.namespace().hasSchema(change.name())) {
      initializeObject(Securable.ofSchema(change.name()), change.owner());
    }
  }

  void copySchemaAccess(AccessChange.CopySchemaAccess change) {
    putAccess(Securable.ofSchema(change.newName()), getAccess(Securable.ofSchema(change.name())));
    putDefaults(
        editor.namespace.access().defaults().stream()
            .map(entry ->
                change.name().equals(entry.schemaName())
                    ? new DefaultAccess(entry.kind(), change.newName(), entry.access())
                    : entry));
  }

  private Rights checkNewOwner(String name) {
    Rights owner = editor.getActor().resolveRole(name);
    editor.getActor().checkMembership(name);
    return owner;
  }

  void setOwner(Securable object, String owner) {
    checkExists(object);
    Rights actor = editor.getActor();
    boolean isUnchanged = getAccess(object).owner().equals(owner);
    if (!isUnchanged || object.kind() == Securable.Kind.RELATION) {
      actor.checkRequirement(Requirement.ofOwnership(object));
    }
    if (isUnchanged) {
      return;
    }
    Rights newOwner = checkNewOwner(owner);
    if (object.kind() == Securable.Kind.SCHEMA) {
      actor.checkRequirement(Requirement.of(Securable.DATABASE, ObjectPrivilege.CREATE));
    } else if (object.key() < 0) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "materialized view \"%s\" has the owner of its table",
          object.name());
    } else if (!actor.isAdministrator()) {
      newOwner.checkRequirement(
          Requirement.of(
              Securable.ofSchema(editor.namespace.getSchemaName(object.name())),
              ObjectPrivilege.CREATE));
    }
    for (Securable each : editor.getRelationIndex().listWithRollups(object)) {
      TrialLimits.checkTime();
      putAccess(each, getAccess(each).withOwner(owner));
    }
  }

  private void checkActsFor(String roleName) {
    Rights actor = editor.getActor();
    actor.resolveRole(roleName);
    if (!actor.inheritsRole(roleName)) {
      throw SqlException.of(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: role \"%s\" does not have the privileges of role \"%s\"",
          actor.getUser().name(),
          roleName);
    }
  }

  private List<Securable> listDisposableObjects(String roleName) {
    checkActsFor(roleName);
    if (roleName.equals(AccessControl.ADMINISTRATORS)) {
      throw SqlException.of(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "the objects of role \"%s\" are required by the database system",
          roleName);
    }
    return listOwnedObjects(roleName);
  }

  void reassignOwned(AccessChange.ReassignOwned change) {
    List<Securable> objects = listDisposableObjects(change.roleName());
    checkActsFor(change.newOwner());
    // A materialized view follows its table, which is listed first.
    objects.forEach(object -> setOwner(object, change.newOwner()));
  }

  /** Drops the objects and default privileges of a role, and revokes the grants to and from it. */
  void dropOwned(AccessChange.DropOwned change) {
    String roleName = change.roleName();
    List<Securable> objects = listDisposableObjects(roleName);
    List<String> viewNames = new ArrayList<>();
    List<SchemaChange> drops = new ArrayList<>();
    List<String> schemaNames = new ArrayList<>();
    for (Securable object : objects) {
      if (object.kind() == Securable.Kind.SCHEMA) {
        schemaNames.add(object.name());
      } else if (editor.namespace.views().containsKey(object.name())) {
        viewNames.add(object.name());
      } else if (editor.tables.containsKey(object.name())) {
        if (change.cascades()) {
          drops.add(new SchemaChange.DropDependentViews(object.key(), null));
        }
        drops.add(new SchemaChange.DropTable(object.key()));
      }
    }
    if (schemaNames.contains(Namespace.PUBLIC_SCHEMA)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "dropping the schema public is not supported; change its owner first");
    }
    drops.addFirst(new SchemaChange.DropViews(viewNames, change.cascades()));
    drops.add(new SchemaChange.DropSchemas(schemaNames, change.cascades()));
    new SchemaEditor(editor).applyChange(new SchemaChange.ChangeAll(drops));
    for (Securable object : listObjects()) {
      ObjectAccess access = getAccess(object);
      if (access.hasGrantNaming(roleName)) {
        editor.getActor().checkRequirement(Requirement.ofOwnership(object));
        putAccess(
            object,
            GrantEditor.revokeGrants(
                editor.getActor(), access, grant -> grant.namesRole(roleName), false, true));
      }
    }
    putDefaults(
        editor.namespace.access().defaults().stream()
            .filter(entry -> !entry.access().owner().equals(roleName))
            .map(entry ->
                new DefaultAccess(
                    entry.kind(),
                    entry.schemaName(),
                    entry.access().removeGrants(grant -> grant.namesRole(roleName)))));
  }

  /**
   * Throws if an object depends on the role. Restorable tables forget it, so a later role of its
   * name gets nothing.
   */
  void releaseRole(String roleName) {
    if (roleName.equals(AccessControl.ADMINISTRATORS)
        || !editor.getRelationIndex().namesRole(editor.namespace.access(), roleName)) {
      return;
    }
    Predicate<ObjectAccess> namesRole =
        access -> access.owner().equals(roleName) || access.hasGrantNaming(roleName);
    AccessControl control = editor.namespace.access();
    Optional<String> dependent =
        Stream.concat(
                listObjects().stream()
                    .filter(object -> namesRole.test(getAccess(object)))
                    .map(Securable::toString),
                control.defaults().stream()
                    .filter(entry -> namesRole.test(entry.access()))
                    .map(_ -> "a default privilege"))
            .findFirst();
    if (dependent.isPresent()) {
      throw SqlException.of(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "role \"%s\" cannot be dropped because %s depends on it; run REASSIGN OWNED and DROP OWNED first",
          roleName,
          dependent.get());
    }
    putControl(
        control.updateRelations((_, access) ->
            !namesRole.test(access)
                ? access
                : access.owner().equals(roleName)
                    ? access.withOwner(AccessControl.ADMINISTRATORS)
                    : GrantEditor.revokeGrants(
                        editor.getActor(),
                        access,
                        grant -> grant.namesRole(roleName),
                        false,
                        true)));
  }
}
