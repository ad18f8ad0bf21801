package dev.skipline.broker.pgcatalog;

import static dev.skipline.core.type.DataType.BIGINT;
import static dev.skipline.core.type.DataType.BOOLEAN;
import static dev.skipline.core.type.DataType.TEXT;
import static dev.skipline.core.type.DataType.UNKNOWN;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.skipline.core.schema.User;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerFunction;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's functions that inquire about roles and privileges. */
final class PrivilegeFunctions {
  private final CatalogSession session;

  /** Tests one privilege, in upper case, on the object with {@code objectName}. */
  private interface Inquiry {
    boolean hasPrivilege(User user, String objectName, String privilege);
  }

  PrivilegeFunctions(CatalogSession session) {
    this.session = session;
  }

  @Nullable BrokerFunction findFunction(String name) {
    return switch (name) {
      case "has_table_privilege",
          "has_any_column_privilege",
          "has_schema_privilege",
          "has_database_privilege" ->
          defineInquiry(1, (user, _, privilege) -> hasObjectPrivilege(user, privilege));
      case "has_column_privilege" ->
          defineInquiry(2, (user, _, privilege) -> hasObjectPrivilege(user, privilege));
      // Roles have no members.
      case "pg_has_role" ->
          defineInquiry(
              1,
              (user, role, _) ->
                  user.hasPrivilege(User.Privilege.ADMIN)
                      || user.name().equals(resolveRoleName(role)));
      case "pg_get_userbyid" ->
          BrokerFunction.of(TEXT, arguments -> findRoleName(arguments.getLong(0)), BIGINT);
      case "acldefault" -> BrokerFunction.of(DataType.ofArray(TEXT), _ -> null, TEXT, BIGINT);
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
              String objectName = texts.get(namesUser ? 1 : 0);
              return user != null
                  && Splitter.on(',')
                      .trimResults()
                      .splitToStream(Ascii.toUpperCase(texts.getLast()))
                      .anyMatch(privilege -> inquiry.hasPrivilege(user, objectName, privilege));
            },
            Collections.nCopies(nameCount + 2, UNKNOWN).toArray(DataType[]::new))
        .withRequiredCount(nameCount + 1);
  }

  private static boolean hasObjectPrivilege(User user, String privilege) {
    return switch (privilege) {
      case "SELECT" -> user.hasPrivilege(User.Privilege.READ);
      case "INSERT" -> user.hasPrivilege(User.Privilege.LOAD);
      case "CREATE" -> user.hasPrivilege(User.Privilege.ADMIN);
      case "USAGE", "CONNECT" -> true;
      default -> false;
    };
  }

  private @Nullable User findUser(String oidOrName) {
    return session.getSnapshot().getUsers().get(resolveRoleName(oidOrName));
  }

  private String resolveRoleName(String oidOrName) {
    Long oid = Longs.tryParse(oidOrName);
    return oid == null || session.getSnapshot().getUsers().containsKey(oidOrName)
        ? oidOrName
        : findRoleName(oid);
  }

  private String findRoleName(long oid) {
    return oid == CatalogObjects.OWNER_OID
        ? CatalogObjects.OWNER_NAME
        : session.getSnapshot().getUsers().keySet().stream()
            .filter(name -> CatalogObjects.deriveOid(name) == oid)
            .findFirst()
            .orElse("unknown (OID=" + oid + ")");
  }
}
