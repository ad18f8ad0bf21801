package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.task.Cancellation;
import dev.skipline.sql.AccessStatement;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.RoleName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements about owners, grants and memberships. It resolves names; the catalog checks the
 * rest.
 */
record ChangeAccessTask(AccessStatement statement) implements DefinitionTask {
  /** Bounds the product of a statement's lists. More changes could not fit one catalog entry. */
  private static final int MAX_ENCODED_BYTES = 32 << 20;

  @Override
  public String getCommandTag() {
    return switch (statement) {
      case AccessStatement.GrantOnRelations grant -> getGrantTag(grant.clause().action());
      case AccessStatement.GrantInSchemas grant -> getGrantTag(grant.clause().action());
      case AccessStatement.GrantOnSchemas grant -> getGrantTag(grant.clause().action());
      case AccessStatement.GrantOnDatabase grant -> getGrantTag(grant.clause().action());
      case AccessStatement.GrantRoles grant -> getGrantTag(grant.action()) + " ROLE";
      case AccessStatement.AlterDefaultPrivileges _ -> "ALTER DEFAULT PRIVILEGES";
      case AccessStatement.SetRelationOwner set ->
          "ALTER " + Ascii.toUpperCase(set.kind().getSqlName());
      case AccessStatement.SetSchemaOwner _ -> "ALTER SCHEMA";
      case AccessStatement.ReassignOwned _ -> "REASSIGN OWNED";
      case AccessStatement.DropOwned _ -> "DROP OWNED";
    };
  }

  private static String getGrantTag(AccessChange.Action action) {
    return action.isRevocation() ? "REVOKE" : "GRANT";
  }

  /** The catalog checks grant options, admin options and owners. */
  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    return context.prepareChanges(listChanges(context));
  }

  List<SchemaChange> listChanges(DefinitionContext context) {
    context.checkSupportsNamespaces();
    Stream<? extends AccessChange> changes =
        switch (statement) {
          case AccessStatement.GrantOnRelations(var names, var clause) ->
              names.stream()
                  .distinct()
                  .map(name ->
                      bindGrant(
                          requireNonNull(
                              new RelationFinder(context)
                                  .findRelation(name, null, false, _ -> null)),
                          clause,
                          context));
          case AccessStatement.GrantInSchemas(var names, var clause) -> {
            Set<String> schemaNames = new LinkedHashSet<>(names);
            schemaNames.forEach(name ->
                context
                    .processor()
                    .getRights()
                    .checkSchemaUsage(resolveSchema(name, context).name()));
            yield context
                .processor()
                .getCatalog()
                .streamRelations()
                .filter(relation ->
                    schemaNames.contains(relation.schema())
                        && relation.kind() != RelationKind.INDEX)
                .map(relation -> bindGrant(relation, clause, context));
          }
          case AccessStatement.GrantOnSchemas(var names, var clause) ->
              names.stream()
                  .distinct()
                  .map(name ->
                      new AccessChange.ChangeGrants(
                          resolveSchema(name, context),
                          bindClause(clause, Securable.Kind.SCHEMA, null, context)));
          case AccessStatement.GrantOnDatabase(String name, var clause) -> {
            if (!name.equals(RelationName.DATABASE)) {
              throw SqlException.of(
                  SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist", name);
            }
            yield Stream.of(
                new AccessChange.ChangeGrants(
                    Securable.DATABASE,
                    bindClause(clause, Securable.Kind.DATABASE, null, context)));
          }
          case AccessStatement.AlterDefaultPrivileges alter ->
              alter.roles().stream()
                  .distinct()
                  .flatMap(role -> bindDefaults(alter, context.resolveRoleName(role), context));
          case AccessStatement.GrantRoles(var action, var roles, var members) ->
              roles.stream()
                  .distinct()
                  .flatMap(role ->
                      members.stream()
                          .distinct()
                          .map(member ->
                              new AccessChange.ChangeMembership(
                                  action,
                                  context.resolveRoleName(role),
                                  context.resolveRoleName(member))));
          case AccessStatement.SetRelationOwner set ->
              Stream.ofNullable(
                      new RelationFinder(context)
                          .findRelation(
                              set.name(),
                              set.kind() == RelationKind.TABLE ? null : set.kind(),
                              set.ifExists(),
                              _ -> null))
                  .map(relation ->
                      new AccessChange.SetOwner(
                          getObject(relation), context.resolveRoleName(set.owner())));
          case AccessStatement.SetSchemaOwner(String name, RoleName owner) ->
              Stream.of(
                  new AccessChange.SetOwner(
                      resolveSchema(name, context), context.resolveRoleName(owner)));
          case AccessStatement.ReassignOwned(var roles, RoleName newOwner) ->
              roles.stream()
                  .distinct()
                  .map(role ->
                      new AccessChange.ReassignOwned(
                          context.resolveRoleName(role), context.resolveRoleName(newOwner)));
          case AccessStatement.DropOwned(var roles, boolean cascades) ->
              roles.stream()
                  .distinct()
                  .map(role -> new AccessChange.DropOwned(context.resolveRoleName(role), cascades));
        };
    return collectChanges(changes);
  }

  private static List<SchemaChange> collectChanges(Stream<? extends AccessChange> changes) {
    List<SchemaChange> collected = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    changes.forEachOrdered(change -> {
      Cancellation.checkCurrent();
      SchemaChange.ChangeAccess wrapped = new SchemaChange.ChangeAccess(change);
      if (byteCount.addAndGet(CatalogCodec.encodeRecord(wrapped).length) > MAX_ENCODED_BYTES) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the statement names too many combinations of roles and objects; divide it into smaller ones");
      }
      collected.add(wrapped);
    });
    return collected;
  }

  private static Securable resolveSchema(String name, DefinitionContext context) {
    context.getNamespace().checkSchema(name);
    RelationFinder.checkUserSchema(name);
    RelationFinder.checkPermanent(name, "an owner or grant");
    return Securable.ofSchema(name);
  }

  private static Securable getObject(CatalogRelation relation) {
    RelationFinder.checkPermanent(relation.schema(), "an owner or grant");
    if (relation.kind() == RelationKind.INDEX) {
      throw SqlException.of(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is an index, which has the owner of its table and no grants",
          relation.name());
    }
    return relation.getSecurable();
  }

  private static AccessChange bindGrant(
      CatalogRelation relation, AccessStatement.Clause clause, DefinitionContext context) {
    return new AccessChange.ChangeGrants(
        getObject(relation),
        bindClause(clause, Securable.Kind.RELATION, relation.columns().get(), context));
  }

  private static Stream<AccessChange> bindDefaults(
      AccessStatement.AlterDefaultPrivileges alter, String roleName, DefinitionContext context) {
    AccessChange.GrantClause clause = bindClause(alter.clause(), alter.kind(), null, context);
    if (alter.schemaNames().isEmpty()) {
      return Stream.of(new AccessChange.ChangeDefaultGrants(roleName, alter.kind(), null, clause));
    }
    if (alter.kind() == Securable.Kind.SCHEMA) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION, "cannot use IN SCHEMA with ON SCHEMAS");
    }
    return alter.schemaNames().stream()
        .distinct()
        .map(name ->
            new AccessChange.ChangeDefaultGrants(
                roleName, alter.kind(), resolveSchema(name, context).name(), clause));
  }

  /** {@code columns} is null unless the clause applies to one relation. */
  private static AccessChange.GrantClause bindClause(
      AccessStatement.Clause clause,
      Securable.Kind kind,
      @Nullable List<Column> columns,
      DefinitionContext context) {
    Set<Permission> permissions = new LinkedHashSet<>();
    for (AccessStatement.NamedPrivilege named : clause.privileges()) {
      List<Integer> columnIds = List.of(Permission.WHOLE_OBJECT);
      Set<ObjectPrivilege> valid = kind.getPrivileges();
      if (!named.columnNames().isEmpty()) {
        if (columns == null) {
          throw new SqlException(
              SqlState.INVALID_GRANT_OPERATION,
              "column privileges are only valid for existing relations");
        }
        columnIds =
            Lists.transform(
                named.columnNames(), name -> TableDefinitions.getColumn(columns, name).id());
        valid = ObjectPrivilege.COLUMN_PRIVILEGES;
      }
      if (named.privilege() != null && !valid.contains(named.privilege())) {
        throw SqlException.of(
            SqlState.INVALID_GRANT_OPERATION,
            "invalid privilege type %s; this object has %s",
            named.privilege(),
            valid);
      }
      for (ObjectPrivilege privilege :
          named.privilege() == null ? valid : Set.of(named.privilege())) {
        columnIds.forEach(columnId -> permissions.add(new Permission(privilege, columnId)));
      }
    }
    return new AccessChange.GrantClause(
        clause.action(),
        List.copyOf(permissions),
        clause.privileges().getFirst().privilege() == null,
        clause.grantees().stream().map(context::resolveRoleName).distinct().toList(),
        clause.cascades());
  }
}
