package dev.skipline.broker.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.access.AccessCatalog;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectProperties;
import dev.skipline.core.access.Securable;
import dev.skipline.core.access.ViewDefinition;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.planner.binder.ViewBinder;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import dev.skipline.sql.SqlStatement.ChangeGrants;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves one statement about schemas, views, owners or grants into catalog changes. */
final class AccessDefinitions {
  private final QueryProcessor processor;
  private final StatementAuthorizer authorizer;
  private final Rights rights;
  private final AccessCatalog access;
  private final Set<SchemaChange> changes = new LinkedHashSet<>();
  private final Set<String> droppedNames = new HashSet<>();

  AccessDefinitions(RunningStatement statement, QueryProcessor processor) {
    this.processor = processor;
    authorizer = new StatementAuthorizer(statement, processor);
    rights = statement.getRights();
    access = rights.access();
  }

  /** Returns what the other methods have collected, in order. */
  Collection<SchemaChange> listChanges() {
    return changes;
  }

  /** Returns the command tag. */
  String resolveDefinition(SqlStatement.AccessDefinition definition) {
    return switch (definition) {
      case SqlStatement.CreateSchema create -> {
        createSchema(create);
        yield "CREATE SCHEMA";
      }
      case SqlStatement.DropSchemas drop -> {
        dropSchemas(drop);
        yield "DROP SCHEMA";
      }
      case SqlStatement.SetSchemaOwner(String name, String owner) -> {
        addChange(new AccessChange.SetOwner(resolveOwnedSchema(name), resolveOwner(owner)));
        yield "ALTER SCHEMA";
      }
      case SqlStatement.CommentOnSchema(String name, String text) -> {
        addChange(
            new AccessChange.SetComment(
                resolveOwnedSchema(name), ObjectProperties.OBJECT_COMMENT_KEY, text));
        yield "COMMENT";
      }
      case SqlStatement.CreateView create -> {
        createView(create);
        yield "CREATE VIEW";
      }
      case SqlStatement.MoveRelation move -> {
        moveRelation(move);
        yield "ALTER TABLE";
      }
      case SqlStatement.SetRelationOwner set -> {
        setOwner(set);
        yield "ALTER TABLE";
      }
      case SqlStatement.ReassignOwned(var oldOwners, String owner) -> {
        oldOwners.forEach(name -> RoleDefinitions.resolveUser(name, rights.users()));
        addChange(new AccessChange.ReassignObjects(oldOwners, resolveOwner(owner)));
        yield "REASSIGN OWNED";
      }
      case ChangeGrants grants -> {
        changeGrants(grants);
        yield grants.scope() == ChangeGrants.Scope.NEW_RELATIONS
            ? "ALTER DEFAULT PRIVILEGES"
            : grants.revokes() ? "REVOKE" : "GRANT";
      }
      case SqlStatement.ChangeMembership(var roles, var members, boolean revokes) -> {
        for (String role : roles) {
          members.forEach(
              member -> addChange(new AccessChange.ChangeMembership(role, member, revokes)));
        }
        yield revokes ? "REVOKE ROLE" : "GRANT ROLE";
      }
    };
  }

  /** Returns {@code creation}, followed by the change that gives the relation to its creator. */
  static SchemaChange addOwner(SchemaChange creation, RelationName name, Rights rights) {
    return rights.isAdministrator() || name.isTemporary()
        ? creation
        : new SchemaChange.ChangeAll(
            List.of(
                creation,
                new SchemaChange.ChangeAccess(
                    new AccessChange.SetOwner(
                        Securable.ofRelation(name.toStoredName()), rights.getNewOwner()))));
  }

  private void createSchema(SqlStatement.CreateSchema create) {
    String name = create.name();
    if (name.startsWith("pg_") || name.contains(".")) {
      throw SqlException.of(
          SqlState.RESERVED_NAME, "schema name \"%s\" begins with pg_ or has a dot", name);
    }
    if (!(create.ifNotExists() && access.schemas().containsKey(name))) {
      addChange(
          new AccessChange.CreateSchema(
              name, requireNonNullElse(create.owner(), rights.getNewOwner())));
    }
  }

  private void dropSchemas(SqlStatement.DropSchemas drop) {
    List<String> names =
        drop.names().stream()
            .filter(name -> !drop.ifExists() || access.schemas().containsKey(name))
            .toList();
    names.forEach(this::resolveOwnedSchema);
    if (drop.cascades()) {
      dropRelations(
          processor
              .getCatalog()
              .streamRelations()
              .filter(relation -> names.contains(relation.schema()))
              .toList(),
          true);
    }
    names.forEach(name -> addChange(new AccessChange.DropSchema(name)));
  }

  /**
   * Drops each view before what it reads, as a transaction checks each step by itself.
   *
   * @param cascades whether the views that read {@code relations} are dropped too
   */
  void dropRelations(List<CatalogRelation> relations, boolean cascades) {
    Set<String> listedNames = new HashSet<>();
    for (CatalogRelation relation : relations) {
      listedNames.add(relation.getStoredName());
      if (relation.view() != null) {
        addOwnerCheck(relation.getOwnedObject());
      }
    }
    for (CatalogRelation relation : relations) {
      // A table takes its indexes and materialized views with it.
      if (relation.projection() == null
          || !listedNames.contains(relation.getTableSchema().name())) {
        dropRelation(relation, cascades ? null : listedNames);
      }
    }
  }

  /** {@code droppableNames} is null if any view may be dropped. */
  private void dropRelation(CatalogRelation relation, @Nullable Set<String> droppableNames) {
    if (!droppedNames.add(relation.getStoredName())) {
      return;
    }
    List<String> names = new ArrayList<>(List.of(relation.getStoredName()));
    if (relation.kind() == RelationKind.TABLE) {
      relation.getTableSchema().projections().forEach(projection -> names.add(projection.name()));
    }
    processor
        .getCatalog()
        .streamRelations()
        .filter(other ->
            other.view() != null
                && names.stream().anyMatch(other.view()::readsRelation)
                && (droppableNames == null || droppableNames.contains(other.getStoredName())))
        .forEach(view -> dropRelation(view, droppableNames));
    if (relation.view() != null) {
      addChange(new AccessChange.DropView(relation.getStoredName()));
    } else {
      long tableId = relation.getTableSchema().id();
      changes.add(
          relation.projection() == null
              ? new SchemaChange.DropTable(tableId)
              : new SchemaChange.DropProjection(tableId, relation.projection().id()));
    }
  }

  private void createView(SqlStatement.CreateView create) {
    if (create.name().isTemporary()) {
      throw SqlErrors.createUnsupportedError("a temporary view");
    }
    RelationName name = TableDefinitions.resolveNewName(create.name(), processor);
    String storedName = name.toStoredName();
    Securable object = Securable.ofRelation(storedName);
    boolean replaces = create.replaces() && access.views().containsKey(storedName);
    if (replaces) {
      checkOwner(object);
    }
    ViewDefinition view =
        ViewBinder.bindDefinition(
            create.queryText(),
            create.columnNames(),
            usesInvokerRights(create.options()),
            processor);
    addChange(new AccessChange.DefineView(storedName, view, replaces));
    if (!replaces) {
      addChange(new AccessChange.SetOwner(object, rights.getNewOwner()));
    }
  }

  /** Every other view is a security barrier, whatever its option says. */
  private static boolean usesInvokerRights(Map<String, String> options) {
    options.forEach((name, value) -> {
      if (!name.equals("security_barrier") && !name.equals("security_invoker")) {
        throw SqlErrors.createUnsupportedError("view option \"" + name + "\"");
      }
      var _ = SettingValues.parseBooleanOption(name, value);
    });
    return SettingValues.parseBooleanOption(
        "security_invoker", options.getOrDefault("security_invoker", "off"));
  }

  void moveRelation(SqlStatement.MoveRelation move) {
    CatalogRelation relation = resolveOwnedRelation(move.name(), move.ifExists());
    if (relation == null) {
      return;
    }
    RelationName newName =
        TableDefinitions.resolveNewName(
            new RelationName(
                requireNonNullElse(move.newSchema(), relation.schema()),
                requireNonNullElse(move.newName(), relation.name())),
            processor);
    if (newName.isTemporary()) {
      throw SqlErrors.createUnsupportedError("moving a relation to the schema pg_temp");
    }
    if (move.newName() != null && relation.kind() == RelationKind.TABLE) {
      throw SqlException.of(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a view", move.name());
    }
    authorizer.checkCreation(newName);
    if (move.newName() != null || !newName.equals(relation.getFullName())) {
      addChange(
          new AccessChange.MoveRelation(
              relation.getStoredName(), requireNonNull(newName.schema()), newName.name()));
    }
  }

  private void setOwner(SqlStatement.SetRelationOwner set) {
    CatalogRelation relation = resolveOwnedRelation(set.name(), set.ifExists());
    String owner = resolveOwner(set.owner());
    if (relation == null || relation.properties().owner().equals(owner)) {
      return;
    }
    if (relation.projection() != null) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE, "\"%s\" always has the owner of its table", set.name());
    }
    addChange(new AccessChange.SetOwner(relation.getOwnedObject(), owner));
  }

  /** A view runs with its owner's rights, so nobody may give one to a role that has more. */
  private String resolveOwner(@Nullable String name) {
    String owner = requireNonNullElse(name, rights.user().name());
    if (!rights.isAdministrator()
        && (!rights.user().isMemberOf(owner) || owner.equals(ObjectProperties.ADMINISTRATORS))) {
      throw Rights.createDenial("to give an object to role \"%s\": it needs membership", owner);
    }
    return owner;
  }

  /** Sets the comment on a view, a materialized view or one of their columns. */
  void setComment(SqlStatement.Comment comment) {
    CatalogRelation relation = requireNonNull(resolveOwnedRelation(comment.table(), false));
    if (comment.columnName() != null) {
      TableDefinitions.resolveColumns(relation.columns().get(), List.of(comment.columnName()));
    }
    addChange(
        new AccessChange.SetComment(
            Securable.ofRelation(relation.getStoredName()),
            requireNonNullElse(comment.columnName(), ObjectProperties.OBJECT_COMMENT_KEY),
            comment.text()));
  }

  private void changeGrants(ChangeGrants statement) {
    ChangeGrants.Scope scope = statement.scope();
    for (Grant grant : statement.grants()) {
      if (grant.privilege().appliesToSchemas() != (scope == ChangeGrants.Scope.SCHEMAS)
          || (grant.columnName() != null
              && !(grant.privilege().appliesToColumns()
                  && scope == ChangeGrants.Scope.RELATIONS))) {
        throw SqlException.of(
            SqlState.INVALID_GRANT_OPERATION,
            "privilege %s%s does not apply to this kind of object",
            grant.privilege(),
            grant.columnName() == null ? "" : " on a column");
      }
    }
    List<RelationName> relationNames = new ArrayList<>(statement.relations());
    List<Securable> objects = new ArrayList<>();
    for (String schema : statement.schemas()) {
      TableDefinitions.checkStoredSchema(schema, access);
      if (scope == ChangeGrants.Scope.RELATIONS_IN_SCHEMAS) {
        processor
            .getCatalog()
            .streamRelations()
            .filter(each -> each.schema().equals(schema) && each.kind() != RelationKind.INDEX)
            .forEach(relation -> relationNames.add(relation.getFullName()));
      } else {
        objects.add(
            scope == ChangeGrants.Scope.SCHEMAS
                ? resolveOwnedSchema(schema)
                : new Securable(Securable.Kind.NEW_RELATIONS, schema));
      }
    }
    List<String> columnNames =
        statement.grants().stream()
            .<String>mapMulti((grant, names) -> {
              if (grant.columnName() != null) {
                names.accept(grant.columnName());
              }
            })
            .distinct()
            .toList();
    for (RelationName name : relationNames) {
      CatalogRelation relation = requireNonNull(resolveOwnedRelation(name, false));
      TableDefinitions.resolveColumns(relation.columns().get(), columnNames);
      objects.add(Securable.ofRelation(relation.getStoredName()));
    }
    for (Securable object : objects) {
      addChange(
          new AccessChange.ChangeGrants(
              object, statement.grantees(), statement.grants(), statement.revokes()));
    }
  }

  /** Returns a stored table, view or materialized view; null only if it {@code mayBeAbsent}. */
  private @Nullable CatalogRelation resolveOwnedRelation(RelationName name, boolean mayBeAbsent) {
    processor.checkSchemaUsage(name);
    CatalogRelation relation = processor.getCatalog().findRelation(name);
    if (relation == null) {
      if (mayBeAbsent) {
        return null;
      }
      throw SqlErrors.createUndefinedRelationError(name);
    }
    if (relation.kind() == RelationKind.INDEX || !access.schemas().containsKey(relation.schema())) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is an index, a system table or a temporary table",
          name);
    }
    checkOwner(relation.getOwnedObject());
    return relation;
  }

  private Securable resolveOwnedSchema(String name) {
    TableDefinitions.checkStoredSchema(name, access);
    checkOwner(Securable.ofSchema(name));
    return Securable.ofSchema(name);
  }

  private void checkOwner(Securable object) {
    authorizer.checkOwner(object);
    addOwnerCheck(object);
  }

  /** Changes name their objects, and a name may pass to another owner's object before COMMIT. */
  private void addOwnerCheck(Securable object) {
    if (!rights.isAdministrator()) {
      addChange(new AccessChange.CheckOwner(object, access.getProperties(object).owner()));
    }
  }

  private void addChange(AccessChange change) {
    changes.add(new SchemaChange.ChangeAccess(change));
  }
}
