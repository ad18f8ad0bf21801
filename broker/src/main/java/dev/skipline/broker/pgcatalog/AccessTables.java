package dev.skipline.broker.pgcatalog;

import static dev.skipline.broker.pgcatalog.ComputedTable.createRow;
import static dev.skipline.broker.pgcatalog.PgCatalogTables.defineTable;

import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectProperties;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.sql.RelationName;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code pg_catalog} and {@code information_schema} that list roles and grants. */
public final class AccessTables {
  private static final String GRANT_COLUMNS =
      """
      grantor text, grantee text, table_catalog text, table_schema text, table_name text,
      privilege_type text\
      """;

  private AccessTables() {}

  public static List<ComputedTable> listTables() {
    return List.of(
        ComputedTable.define(
            RelationName.CATALOG_SCHEMA,
            "pg_roles",
            """
            oid oid, rolname text, rolsuper bool, rolcanlogin bool, rolconnlimit int = -1,
            rolinherit bool = t, rolcreaterole bool = f, rolcreatedb bool = f,
            rolreplication bool = f, rolvaliduntil timestamptz, rolbypassrls bool = f
            """,
            AccessTables::describeRoles),
        defineTable(
            "pg_user",
            "usename text, usesysid oid, usesuper bool, usecreatedb bool = f",
            catalog ->
                catalog
                    .streamUsers()
                    .filter(user -> user.login() != User.Login.NONE)
                    .map(user ->
                        createRow(
                            user.name(),
                            CatalogObjects.getRoleOid(user.name()),
                            user.hasPrivilege(User.Privilege.ADMIN)))),
        defineTable(
            "pg_auth_members",
            "roleid oid, member oid, grantor oid = 6171, admin_option bool = f",
            catalog ->
                catalog.getUsers().values().stream()
                    .flatMap(user ->
                        user.roles().stream()
                            .map(role ->
                                createRow(
                                    CatalogObjects.getRoleOid(role),
                                    CatalogObjects.getRoleOid(user.name()))))),
        defineTable(
            "pg_default_acl",
            """
            oid oid, defaclnamespace oid, defaclacl text[], defaclrole oid = 6171,
            defaclobjtype text = r
            """,
            catalog ->
                new TreeMap<>(catalog.getAccess().newRelations())
                    .entrySet().stream()
                        .map(schema ->
                            createRow(
                                CatalogObjects.deriveOid("default acl " + schema.getKey()),
                                catalog.getNamespaceOids().get(schema.getKey()),
                                formatGrants(schema.getValue(), null).toList()))),
        defineGrantTable("table_privileges", false),
        defineGrantTable("role_table_grants", false),
        defineGrantTable("column_privileges", true));
  }

  private static Stream<List<@Nullable Object>> describeRoles(CatalogSession session) {
    return Stream.concat(
        Stream.of(
            createRow(CatalogObjects.OWNER_OID, ObjectProperties.ADMINISTRATORS, false, false)),
        session
            .getCatalog()
            .streamUsers()
            .map(user ->
                createRow(
                    CatalogObjects.getRoleOid(user.name()),
                    user.name(),
                    user.hasPrivilege(User.Privilege.ADMIN),
                    user.login() != User.Login.NONE,
                    session
                        .getWorkloadSettings()
                        .getUserProfile(user.name())
                        .getLimit(WorkloadSettings.Limit.CONNECTION_LIMIT))));
  }

  /** Defines a table of the explicit grants on whole relations, or on columns. */
  private static ComputedTable defineGrantTable(String name, boolean listsColumns) {
    return ComputedTable.define(
        "information_schema",
        name,
        GRANT_COLUMNS + (listsColumns ? ", column_name text" : "") + ", is_grantable text = NO",
        session ->
            session
                .getCatalog()
                .streamRelations()
                .flatMap(relation ->
                    relation.properties().grants().entrySet().stream()
                        .flatMap(entry ->
                            entry.getValue().stream()
                                .filter(grant -> (grant.columnName() != null) == listsColumns)
                                .map(grant -> describeGrant(relation, entry.getKey(), grant)))));
  }

  private static List<@Nullable Object> describeGrant(
      CatalogRelation relation, String grantee, Grant grant) {
    List<@Nullable Object> row =
        createRow(
            relation.properties().owner(),
            grantee.equals(ObjectProperties.PUBLIC) ? "PUBLIC" : grantee,
            RelationName.DATABASE,
            relation.schema(),
            relation.name(),
            grant.privilege().name());
    if (grant.columnName() != null) {
      row.add(grant.columnName());
    }
    return row;
  }

  /** Returns the {@code aclitem} array of an object, which is null if it has no grant. */
  static @Nullable List<String> formatAcl(ObjectProperties object, boolean isSchema) {
    List<String> items = formatGrants(object, null).toList();
    return items.isEmpty() && !isSchema
        ? null
        : Stream.concat(Stream.of(formatOwnerItem(object.owner(), isSchema)), items.stream())
            .toList();
  }

  static @Nullable List<String> formatColumnAcl(ObjectProperties relation, String columnName) {
    List<String> items = formatGrants(relation, columnName).toList();
    return items.isEmpty() ? null : items;
  }

  static String formatOwnerItem(String owner, boolean isSchema) {
    return formatItem(
        owner,
        Arrays.stream(Grant.Privilege.values())
            .filter(privilege -> privilege.appliesToSchemas() == isSchema),
        owner);
  }

  private static Stream<String> formatGrants(ObjectProperties object, @Nullable String columnName) {
    return new TreeMap<>(object.grants())
        .entrySet().stream()
            .filter(entry -> !entry.getKey().equals(object.owner()))
            .flatMap(entry -> {
              List<Grant.Privilege> privileges =
                  entry.getValue().stream()
                      .filter(grant -> Objects.equals(grant.columnName(), columnName))
                      .map(Grant::privilege)
                      .sorted()
                      .toList();
              return privileges.isEmpty()
                  ? Stream.empty()
                  : Stream.of(formatItem(entry.getKey(), privileges.stream(), object.owner()));
            });
  }

  private static String formatItem(
      String grantee, Stream<Grant.Privilege> privileges, String grantor) {
    return privileges
        .map(privilege -> String.valueOf(privilege.getCode()))
        .collect(Collectors.joining("", quoteRole(grantee) + "=", "/" + quoteRole(grantor)));
  }

  private static String quoteRole(String name) {
    return name.matches("\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }
}
