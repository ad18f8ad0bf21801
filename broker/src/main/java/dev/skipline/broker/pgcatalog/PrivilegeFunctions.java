package dev.skipline.broker.pgcatalog;

import static dev.skipline.core.type.DataType.BIGINT;
import static dev.skipline.core.type.DataType.BOOLEAN;
import static dev.skipline.core.type.DataType.TEXT;
import static dev.skipline.core.type.DataType.UNKNOWN;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.skipline.core.access.AccessCatalog;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectProperties;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.sql.RelationName;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's functions that inquire about roles and privileges. */
final class PrivilegeFunctions {
  private final CatalogSession session;
  private final Function<String, @Nullable CatalogRelation> relationFinder;

  /** Tests one privilege, in upper case, on the object that {@code names} denote. */
  private interface Inquiry {
    boolean hasPrivilege(User user, List<String> names, String privilege);
  }

  /** {@code relationFinder} takes an OID or a name. */
  PrivilegeFunctions(
      CatalogSession session, Function<String, @Nullable CatalogRelation> relationFinder) {
    this.session = session;
    this.relationFinder = relationFinder;
  }

  @Nullable BrokerFunction findFunction(String name) {
    return switch (name) {
      case "has_table_privilege" ->
          defineInquiry(
              1, (user, names, privilege) -> hasRelationPrivilege(user, names, privilege, false));
      case "has_any_column_privilege" ->
          defineInquiry(
              1, (user, names, privilege) -> hasRelationPrivilege(user, names, privilege, true));
      case "has_column_privilege" ->
          defineInquiry(
              2, (user, names, privilege) -> hasRelationPrivilege(user, names, privilege, false));
      case "has_schema_privilege" -> defineInquiry(1, this::hasSchemaPrivilege);
      case "has_database_privilege" ->
          defineInquiry(
              1,
              (user, _, privilege) ->
                  Set.of("CONNECT", "TEMP", "TEMPORARY").contains(privilege)
                      || (privilege.equals("CREATE") && user.hasPrivilege(User.Privilege.ADMIN)));
      case "pg_has_role" ->
          defineInquiry(
              1,
              (user, names, _) -> {
                String role = resolveRoleName(names.getFirst());
                return user.hasPrivilege(User.Privilege.ADMIN) || user.isMemberOf(role);
              });
      case "pg_get_userbyid" ->
          BrokerFunction.of(TEXT, arguments -> findRoleName(arguments.getLong(0)), BIGINT);
      case "acldefault" ->
          BrokerFunction.of(
              DataType.ofArray(TEXT),
              arguments ->
                  Set.of("r", "n").contains(arguments.getText(0))
                      ? List.of(
                          AccessTables.formatOwnerItem(
                              findRoleName(arguments.getLong(1)), arguments.getText(0).equals("n")))
                      : null,
              TEXT,
              BIGINT);
      default -> null;
    };
  }

  /** The arguments are an optional role, {@code nameCount} names or OIDs, and privileges. */
  private BrokerFunction defineInquiry(int nameCount, Inquiry inquiry) {
    return BrokerFunction.of(
            BOOLEAN,
            arguments -> {
              List<String> texts = arguments.values().stream().map(String::valueOf).toList();
              boolean namesUser = texts.size() > nameCount + 1;
              User user = namesUser ? findUser(texts.getFirst()) : session.getUser();
              List<String> names = texts.subList(namesUser ? 1 : 0, texts.size() - 1);
              return user != null
                  && Splitter.on(',')
                      .trimResults()
                      .splitToStream(Ascii.toUpperCase(texts.getLast()))
                      .anyMatch(privilege -> inquiry.hasPrivilege(user, names, privilege));
            },
            Collections.nCopies(nameCount + 2, UNKNOWN).toArray(DataType[]::new))
        .withRequiredCount(nameCount + 1);
  }

  private boolean hasRelationPrivilege(
      User user, List<String> names, String privilegeName, boolean acceptsAnyColumn) {
    CatalogRelation relation = relationFinder.apply(names.getFirst());
    Grant.Privilege privilege = Enums.getIfPresent(Grant.Privilege.class, privilegeName).orNull();
    if (relation == null || privilege == null || privilege.appliesToSchemas()) {
      return false;
    }
    if (AccessCatalog.SYSTEM_SCHEMAS.contains(relation.schema())) {
      return privilege == Grant.Privilege.SELECT;
    }
    AccessCatalog access = session.getSnapshot().getAccess();
    return relation.properties().isOwnedBy(user)
        || (acceptsAnyColumn
            ? access.hasAnyColumnPrivilege(user, relation.getStoredName(), privilege)
            : access.hasRelationPrivilege(
                user,
                relation.getStoredName(),
                new Grant(
                    privilege,
                    names.size() == 1 ? null : resolveColumnName(relation, names.getLast()))));
  }

  private static String resolveColumnName(CatalogRelation relation, String numberOrName) {
    List<Column> columns = relation.columns().get();
    Integer number = Ints.tryParse(numberOrName);
    return number != null && number >= 1 && number <= columns.size()
        ? columns.get(number - 1).name()
        : numberOrName;
  }

  private boolean hasSchemaPrivilege(User user, List<String> names, String privilegeName) {
    Long oid = Longs.tryParse(names.getFirst());
    String schema =
        oid == null ? names.getFirst() : session.getCatalog().getNamespaceOids().inverse().get(oid);
    Grant.Privilege privilege = Enums.getIfPresent(Grant.Privilege.class, privilegeName).orNull();
    return privilege != null
        && privilege.appliesToSchemas()
        && session.getCatalog().getNamespaceOids().containsKey(schema)
        && (RelationName.TEMPORARY_SCHEMA.equals(schema)
            || session
                .getSnapshot()
                .getAccess()
                .hasSchemaPrivilege(user, Objects.requireNonNull(schema), privilege));
  }

  private @Nullable User findUser(String oidOrName) {
    var users = session.getSnapshot().getUsers();
    User user = users.get(resolveRoleName(oidOrName));
    return user == null ? null : user.inheritRoles(users);
  }

  private String resolveRoleName(String oidOrName) {
    Long oid = Longs.tryParse(oidOrName);
    return oid == null || session.getSnapshot().getUsers().containsKey(oidOrName)
        ? oidOrName
        : findRoleName(oid);
  }

  private String findRoleName(long oid) {
    return oid == CatalogObjects.OWNER_OID
        ? ObjectProperties.ADMINISTRATORS
        : session.getSnapshot().getUsers().keySet().stream()
            .filter(name -> CatalogObjects.getRoleOid(name) == oid)
            .findFirst()
            .orElse("unknown (OID=" + oid + ")");
  }
}
