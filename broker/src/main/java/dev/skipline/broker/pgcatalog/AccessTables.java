package dev.skipline.broker.pgcatalog;

import static dev.skipline.broker.pgcatalog.ComputedTable.createRow;
import static dev.skipline.broker.pgcatalog.PgCatalogTables.defineTable;

import com.google.common.collect.Maps;
import dev.skipline.core.access.DefaultAccess;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code pg_catalog} and {@code information_schema} that list roles and grants. */
final class AccessTables {
  private static final String INFORMATION_SCHEMA = "information_schema";

  private AccessTables() {}

  static List<ComputedTable> listTables() {
    return List.of(
        ComputedTable.define(
            RelationName.CATALOG_SCHEMA,
            "pg_roles",
            """
            oid oid, rolname name, rolsuper bool, rolcanlogin bool, rolconnlimit int = -1,
            rolinherit bool = t, rolcreaterole bool = f, rolcreatedb bool = f,
            rolreplication bool = f, rolvaliduntil timestamptz, rolbypassrls bool = f
            """,
            session ->
                session.getCatalog().getRoleOids().entrySet().stream()
                    .map(role -> describeRole(role.getKey(), role.getValue(), session))),
        defineTable(
            "pg_user",
            "usename name, usesysid oid, usesuper bool, usecreatedb bool = f",
            catalog ->
                catalog
                    .streamUsers()
                    .filter(user -> user.getAttributes().canLogin())
                    .map(user ->
                        createRow(
                            user.name(),
                            catalog.getRoleOids().get(user.name()),
                            user.hasPrivilege(User.Privilege.ADMIN)))),
        defineTable(
            "pg_auth_members",
            "roleid oid, member oid, admin_option bool, grantor oid = 6171",
            catalog ->
                catalog
                    .streamUsers()
                    .flatMap(user ->
                        listMemberships(user).entrySet().stream()
                            .map(role ->
                                createRow(
                                    catalog.getRoleOids().get(role.getKey()),
                                    catalog.getRoleOids().get(user.name()),
                                    role.getValue())))),
        defineTable(
            "pg_default_acl",
            "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype text, defaclacl text[]",
            catalog ->
                catalog.getAccessControl().defaults().stream()
                    .map(entry -> describeDefault(entry, catalog))),
        ComputedTable.define(
            INFORMATION_SCHEMA,
            "enabled_roles",
            "role_name name",
            session ->
                session.getCatalog().getRoleOids().keySet().stream()
                    .filter(session.getRights()::inheritsRole)
                    .map(name -> createRow(name))),
        ComputedTable.define(
            INFORMATION_SCHEMA,
            "applicable_roles",
            "grantee name, role_name name, is_grantable text",
            session ->
                session
                    .getCatalog()
                    .streamUsers()
                    .filter(user -> session.getRights().inheritsRole(user.name()))
                    .flatMap(user ->
                        listMemberships(user).entrySet().stream()
                            .map(role ->
                                createRow(
                                    user.name(), role.getKey(), formatFlag(role.getValue()))))),
        defineGrantTable("table_privileges", false, true),
        defineGrantTable("role_table_grants", false, false),
        defineGrantTable("column_privileges", true, true),
        defineGrantTable("role_column_grants", true, false));
  }

  private static List<@Nullable Object> describeRole(
      String name, long oid, CatalogSession session) {
    User user = session.getSnapshot().getUsers().get(name);
    return user == null
        ? createRow(oid, name, false, false)
        : createRow(
            oid,
            name,
            user.hasPrivilege(User.Privilege.ADMIN),
            user.getAttributes().canLogin(),
            session
                .getWorkloadSettings()
                .getUserProfile(name)
                .getLimit(WorkloadSettings.Limit.CONNECTION_LIMIT),
            user.getAttributes().inherits());
  }

  /** Returns the admin option by role, including the predefined roles of READ and LOAD. */
  private static Map<String, Boolean> listMemberships(User user) {
    Map<String, Boolean> memberships = new TreeMap<>(user.getAttributes().memberships());
    Maps.filterKeys(CatalogObjects.PRIVILEGE_ROLES, user.privileges()::contains)
        .values()
        .forEach(name -> memberships.put(name, false));
    return memberships;
  }

  private static List<@Nullable Object> describeDefault(
      DefaultAccess entry, CatalogObjects catalog) {
    String owner = entry.access().owner();
    return createRow(
        CatalogObjects.deriveOid(entry.kind() + " " + entry.schemaName() + "." + owner),
        catalog.getRoleOids().get(owner),
        catalog.getSchemaOids().getOrDefault(entry.schemaName(), 0L),
        entry.kind() == Securable.Kind.SCHEMA ? "n" : "r",
        AclFormatter.formatItems(entry.access(), Permission.WHOLE_OBJECT));
  }

  /** As in PostgreSQL, a role sees the grants to and from the roles that it inherits. */
  private static ComputedTable defineGrantTable(
      String name, boolean listsColumns, boolean listsPublic) {
    return ComputedTable.define(
        INFORMATION_SCHEMA,
        name,
        "grantor name, grantee name, table_catalog name, table_schema name, table_name name, "
            + (listsColumns
                ? "column_name name, privilege_type text, is_grantable text"
                : "privilege_type text, is_grantable text, with_hierarchy text"),
        session -> {
          CatalogObjects catalog = session.getCatalog();
          Rights rights = session.getRights();
          return Stream.of(RelationKind.TABLE, RelationKind.VIEW)
              .flatMap(catalog::streamRelations)
              .filter(relation -> !relation.isComputed())
              .flatMap(relation ->
                  catalog
                      .getAccess(relation)
                      .streamGrants()
                      .filter(grant ->
                          rights.inheritsRole(grant.grantor())
                              || (grant.grantee().equals(Grant.PUBLIC)
                                  ? listsPublic
                                  : rights.inheritsRole(grant.grantee())))
                      .flatMap(grant -> describeGrant(relation, grant, listsColumns, catalog)))
              .distinct();
        });
  }

  private static Stream<List<@Nullable Object>> describeGrant(
      CatalogRelation relation, Grant grant, boolean listsColumns, CatalogObjects catalog) {
    boolean isPublic = grant.grantee().equals(Grant.PUBLIC);
    List<@Nullable Object> prefix =
        createRow(
            grant.grantor(),
            isPublic ? "PUBLIC" : grant.grantee(),
            RelationName.DATABASE,
            relation.schema(),
            relation.name());
    ObjectPrivilege privilege = grant.permission().privilege();
    String isGrantable =
        formatFlag(
            grant.isGrantable()
                || (!isPublic
                    && catalog
                        .resolveRights(grant.grantee())
                        .inheritsRole(catalog.getAccess(relation).owner())));
    Stream<List<@Nullable Object>> suffixes =
        listsColumns
            ? relation.columns().get().stream()
                .filter(column ->
                    ObjectPrivilege.COLUMN_PRIVILEGES.contains(privilege)
                        && grant
                            .permission()
                            .includesPermission(new Permission(privilege, column.id())))
                .map(column -> createRow(column.name(), privilege.name(), isGrantable))
            : Stream.of(
                    createRow(
                        privilege.name(),
                        isGrantable,
                        formatFlag(privilege == ObjectPrivilege.SELECT)))
                .filter(_ -> grant.permission().columnId() == Permission.WHOLE_OBJECT);
    return suffixes.map(suffix -> PlanExpressions.concatenate(prefix, suffix));
  }

  private static String formatFlag(boolean isSet) {
    return isSet ? "YES" : "NO";
  }
}
