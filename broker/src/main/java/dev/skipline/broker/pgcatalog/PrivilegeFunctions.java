package dev.skipline.broker.pgcatalog;

import static dev.skipline.core.type.DataType.BIGINT;
import static dev.skipline.core.type.DataType.BOOLEAN;
import static dev.skipline.core.type.DataType.TEXT;
import static dev.skipline.core.type.DataType.UNKNOWN;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.skipline.core.access.AccessControl;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Rights;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.sql.RelationName;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's functions that inquire about roles and privileges. */
final class PrivilegeFunctions {
  private static final Pattern OPTION_SUFFIX = Pattern.compile(" WITH (GRANT|ADMIN) OPTION$");

  private final CatalogSession session;

  /** Tests one privilege, in upper case. It returns null if an OID denotes no object. */
  private interface Inquiry {
    @Nullable Boolean hasPrivilege(
        Rights rights, List<?> names, String privilege, boolean needsOption);
  }

  PrivilegeFunctions(CatalogSession session) {
    this.session = session;
  }

  @Nullable BrokerFunction findFunction(String name) {
    return switch (name) {
      case "has_table_privilege" -> defineInquiry(1, this::hasTablePrivilege);
      case "has_any_column_privilege" -> defineInquiry(1, this::hasColumnPrivilege);
      case "has_column_privilege" -> defineInquiry(2, this::hasColumnPrivilege);
      case "has_schema_privilege" -> defineInquiry(1, this::hasSchemaPrivilege);
      case "has_database_privilege" -> defineInquiry(1, PrivilegeFunctions::hasDatabasePrivilege);
      case "pg_has_role" -> defineInquiry(1, this::hasRole);
      case "pg_get_userbyid" ->
          BrokerFunction.of(TEXT, arguments -> findRoleName(arguments.getLong(0)), BIGINT);
      case "acldefault" ->
          BrokerFunction.of(DataType.ofArray(TEXT), this::formatDefaultAcl, TEXT, BIGINT);
      default -> null;
    };
  }

  /** The arguments are an optional role, {@code nameCount} names or numbers, and privileges. */
  private BrokerFunction defineInquiry(int nameCount, Inquiry inquiry) {
    return BrokerFunction.of(
            BOOLEAN,
            arguments -> {
              List<@Nullable Object> values = arguments.values();
              int firstName = values.size() - nameCount - 1;
              Rights rights =
                  firstName == 0
                      ? session.getRights()
                      : resolveRights(findRoleName(values.getFirst()));
              boolean isAllowed = false;
              for (String text :
                  Splitter.on(',')
                      .trimResults()
                      .split(Ascii.toUpperCase(String.valueOf(values.getLast())))) {
                String privilege = OPTION_SUFFIX.matcher(text).replaceFirst("");
                Boolean result =
                    inquiry.hasPrivilege(
                        rights,
                        values.subList(firstName, values.size() - 1),
                        privilege,
                        !privilege.equals(text));
                if (result == null) {
                  return null;
                }
                isAllowed |= result;
              }
              return isAllowed;
            },
            Collections.nCopies(nameCount + 2, UNKNOWN).toArray(DataType[]::new))
        .withRequiredCount(nameCount + 1);
  }

  /** PUBLIC and the predefined roles are no stored roles. */
  private Rights resolveRights(String name) {
    Set<User.Privilege> privileges =
        Maps.filterValues(CatalogObjects.PRIVILEGE_ROLES, name::equals).keySet();
    return name.equals("public") || !privileges.isEmpty()
        ? session.getRights().withUser(new User(Grant.PUBLIC, -1, "", privileges))
        : session.getRights().resolveRole(name);
  }

  private static ObjectPrivilege parsePrivilege(String text, Set<ObjectPrivilege> valid) {
    return valid.stream()
        .filter(privilege -> privilege.name().equals(text.equals("TEMP") ? "TEMPORARY" : text))
        .findFirst()
        .orElseThrow(() -> createUnknownPrivilegeError(text));
  }

  private static SqlException createUnknownPrivilegeError(String text) {
    return SqlException.of(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"%s\"", text);
  }

  private static boolean hasPermission(
      Rights rights, Securable object, Permission permission, boolean needsOption) {
    return needsOption
        ? rights.hasGrantOption(rights.getNamespace().access().getAccess(object), permission)
        : rights.hasPermission(object, permission);
  }

  private static boolean hasPermission(
      Rights rights, CatalogRelation relation, Permission permission, boolean needsOption) {
    if (relation.isComputed()) {
      return permission.privilege() == ObjectPrivilege.SELECT && !needsOption;
    }
    return hasPermission(rights, relation.getSecurable(), permission, needsOption);
  }

  private @Nullable CatalogRelation findRelation(Object oidOrName) {
    return session
        .getCatalog()
        .findRelation(new CatalogFunctions(session).resolveOid(oidOrName.toString()));
  }

  private @Nullable Boolean hasTablePrivilege(
      Rights rights, List<?> names, String text, boolean needsOption) {
    CatalogRelation relation = findRelation(names.getFirst());
    Permission permission =
        Permission.of(parsePrivilege(text, Securable.Kind.RELATION.getPrivileges()));
    return relation == null ? null : hasPermission(rights, relation, permission, needsOption);
  }

  /** Tests the column in {@code names}, or without one, every column. */
  private @Nullable Boolean hasColumnPrivilege(
      Rights rights, List<?> names, String text, boolean needsOption) {
    CatalogRelation relation = findRelation(names.getFirst());
    ObjectPrivilege privilege = parsePrivilege(text, ObjectPrivilege.COLUMN_PRIVILEGES);
    if (relation == null) {
      return null;
    }
    List<Column> columns = relation.columns().get();
    if (names.size() > 1 && names.getLast() instanceof Long number) {
      if (number < 1 || number > columns.size()) {
        return null;
      }
      columns = List.of(columns.get(number.intValue() - 1));
    } else if (names.size() > 1) {
      Column column = Column.findByName(columns, names.getLast().toString());
      if (column == null) {
        throw SqlException.of(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of relation \"%s\" does not exist",
            names.getLast(),
            relation.name());
      }
      columns = List.of(column);
    }
    return columns.stream()
        .anyMatch(column ->
            hasPermission(rights, relation, new Permission(privilege, column.id()), needsOption));
  }

  private @Nullable Boolean hasSchemaPrivilege(
      Rights rights, List<?> names, String text, boolean needsOption) {
    String name =
        names.getFirst() instanceof Long oid
            ? session.getCatalog().getSchemaOids().inverse().get(oid)
            : names.getFirst().toString();
    if (name == null) {
      return null;
    }
    session.getSnapshot().getNamespace().checkSchema(name);
    return hasPermission(
        rights,
        Securable.ofSchema(name),
        Permission.of(parsePrivilege(text, Securable.Kind.SCHEMA.getPrivileges())),
        needsOption);
  }

  private static @Nullable Boolean hasDatabasePrivilege(
      Rights rights, List<?> names, String text, boolean needsOption) {
    if (names.getFirst() instanceof String name && !name.equals(RelationName.DATABASE)) {
      throw SqlException.of(SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist", name);
    }
    return (names.getFirst() instanceof Long oid && oid != CatalogObjects.DATABASE_OID)
        ? null
        : hasPermission(
            rights,
            Securable.DATABASE,
            Permission.of(parsePrivilege(text, Securable.Kind.DATABASE.getPrivileges())),
            needsOption);
  }

  private boolean hasRole(Rights rights, List<?> names, String text, boolean needsOption) {
    String name = findRoleName(names.getFirst());
    if (!text.equals("MEMBER") && !text.equals("USAGE")) {
      throw createUnknownPrivilegeError(text);
    }
    Rights role = resolveRights(name);
    if (needsOption) {
      return rights.hasAdminOption(name);
    }
    if (CatalogObjects.PRIVILEGE_ROLES.containsValue(name)) {
      return role.getUser().privileges().stream().allMatch(rights::hasPrivilege);
    }
    return text.equals("MEMBER") ? rights.isMemberOf(name) : rights.inheritsRole(name);
  }

  private String findRoleName(@Nullable Object oidOrName) {
    return oidOrName instanceof Long oid
        ? session
            .getCatalog()
            .getRoleOids()
            .inverse()
            .getOrDefault(oid, "unknown (OID=" + oid + ")")
        : String.valueOf(oidOrName);
  }

  /** Other kinds of objects do not exist here. */
  private @Nullable List<String> formatDefaultAcl(BrokerFunction.Arguments arguments) {
    String owner = findRoleName(arguments.getLong(1));
    return switch (arguments.getText(0)) {
      case "r" -> AclFormatter.formatDefault(Securable.Kind.RELATION, owner);
      case "n" -> AclFormatter.formatDefault(Securable.Kind.SCHEMA, owner);
      case "d" ->
          AclFormatter.formatItems(
              AccessControl.INITIAL.database().withOwner(owner), Permission.WHOLE_OBJECT);
      default -> null;
    };
  }
}
