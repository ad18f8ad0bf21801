package dev.skipline.sql;

import com.google.common.base.Ascii;
import dev.skipline.core.access.AccessChange.Action;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.User;
import dev.skipline.sql.AccessStatement.Clause;
import dev.skipline.sql.AccessStatement.NamedPrivilege;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses the statements about owners, grants and memberships, each after its leading words. */
final class AccessParser {
  private static final Map<String, User.Privilege> CLUSTER_PRIVILEGES =
      Map.of(
          "read",
          User.Privilege.READ,
          "load",
          User.Privilege.LOAD,
          "admin",
          User.Privilege.ADMIN,
          "pg_read_all_data",
          User.Privilege.READ,
          "pg_load_all_data",
          User.Privilege.LOAD);

  private final TokenStream tokens;

  AccessParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  RoleName parseRoleName() {
    if (tokens.accept("session_user")) {
      return new RoleName(null, true);
    }
    return tokens.acceptAny("current_user", "current_role")
        ? RoleName.CURRENT
        : RoleName.of(tokens.readIdentifier());
  }

  List<RoleName> parseRoleNames() {
    return tokens.readList(this::parseRoleName);
  }

  SqlStatement parseReassign() {
    tokens.expect("owned");
    tokens.expect("by");
    List<RoleName> roles = parseRoleNames();
    tokens.expect("to");
    return new SqlStatement.ChangeAccess(new AccessStatement.ReassignOwned(roles, parseRoleName()));
  }

  SqlStatement parseDropOwned() {
    return new SqlStatement.ChangeAccess(
        new AccessStatement.DropOwned(parseRoleNames(), parseCascade()));
  }

  private boolean parseCascade() {
    return !tokens.accept("restrict") && tokens.accept("cascade");
  }

  SqlStatement parseDefaultPrivileges() {
    List<RoleName> roles = List.of(RoleName.CURRENT);
    List<String> schemaNames = List.of();
    while (!tokens.isAt("grant") && !tokens.isAt("revoke")) {
      if (tokens.accept("for", "role") || tokens.accept("for", "user")) {
        roles = parseRoleNames();
      } else if (tokens.accept("in", "schema")) {
        schemaNames = tokens.readList(tokens::readIdentifier);
      } else {
        throw tokens.createSyntaxError();
      }
    }
    Action action = parseAction(tokens.readLabel().equals("revoke"), "grant");
    List<NamedPrivilege> privileges = parsePrivileges();
    Securable.Kind kind = tokens.isAt("schemas") ? Securable.Kind.SCHEMA : Securable.Kind.RELATION;
    if (!tokens.acceptAny("tables", "schemas")) {
      throw tokens.createUnsupportedError("a default privilege on ");
    }
    return new SqlStatement.ChangeAccess(
        new AccessStatement.AlterDefaultPrivileges(
            roles, schemaNames, kind, parseClause(action, privileges)));
  }

  /** Parses what follows GRANT, or REVOKE if it {@code revokes}. */
  SqlStatement parseGrant(boolean revokes) {
    if (namesObjects()) {
      return new SqlStatement.ChangeAccess(parseObjectGrant(parseAction(revokes, "grant")));
    }
    Action action = parseAction(revokes, "admin");
    if (action != Action.REVOKE_OPTION && CLUSTER_PRIVILEGES.containsKey(tokens.peekSymbol(0))) {
      return parseClusterGrant(revokes);
    }
    List<RoleName> roles = parseRoleNames();
    tokens.expect(revokes ? "from" : "to");
    List<RoleName> members = parseRoleNames();
    if (revokes) {
      // As in PostgreSQL 15, no membership depends on another.
      var _ = parseCascade();
    } else if (tokens.accept("with", "admin", "option")) {
      action = Action.GRANT_WITH_OPTION;
    }
    return new SqlStatement.ChangeAccess(new AccessStatement.GrantRoles(action, roles, members));
  }

  private Action parseAction(boolean revokes, String optionName) {
    if (!revokes) {
      return Action.GRANT;
    }
    return tokens.accept(optionName, "option", "for") ? Action.REVOKE_OPTION : Action.REVOKE;
  }

  /** Whether ON comes before the grantees. */
  private boolean namesObjects() {
    int offset = 0;
    while (tokens.peekToken(offset).kind() != Token.Kind.END
        && !Set.of("on", "to", "from", ";").contains(tokens.peekSymbol(offset))) {
      offset++;
    }
    return tokens.peekSymbol(offset).equals("on");
  }

  private SqlStatement parseClusterGrant(boolean revokes) {
    Set<User.Privilege> privileges = EnumSet.noneOf(User.Privilege.class);
    do {
      User.Privilege privilege = CLUSTER_PRIVILEGES.get(tokens.peekSymbol(0));
      if (privilege == null) {
        throw SqlErrors.createUnsupportedError("a role in one list with READ, LOAD or ADMIN");
      }
      tokens.readToken();
      privileges.add(privilege);
    } while (tokens.accept(","));
    tokens.expect(revokes ? "from" : "to");
    return new SqlStatement.AlterPrivileges(
        tokens.readList(tokens::readIdentifier),
        revokes ? Set.of() : privileges,
        revokes ? privileges : Set.of());
  }

  private AccessStatement parseObjectGrant(Action action) {
    List<NamedPrivilege> privileges = parsePrivileges();
    if (tokens.accept("all", "tables", "in", "schema")) {
      return new AccessStatement.GrantInSchemas(
          tokens.readList(tokens::readIdentifier), parseClause(action, privileges));
    }
    if (tokens.accept("table") || Set.of(",", ".", "to", "from").contains(tokens.peekSymbol(1))) {
      return new AccessStatement.GrantOnRelations(
          tokens.readList(tokens::readRelationName), parseClause(action, privileges));
    }
    if (tokens.accept("schema")) {
      return new AccessStatement.GrantOnSchemas(
          tokens.readList(tokens::readIdentifier), parseClause(action, privileges));
    }
    if (tokens.accept("database")) {
      return new AccessStatement.GrantOnDatabase(
          tokens.readIdentifier(), parseClause(action, privileges));
    }
    throw tokens.createUnsupportedError("a privilege on ");
  }

  /** Parses the privileges and the ON after them. */
  private List<NamedPrivilege> parsePrivileges() {
    List<NamedPrivilege> privileges =
        tokens.accept("all", "privileges") || tokens.accept("all")
            ? List.of(new NamedPrivilege(null, tokens.readOptionalColumnList()))
            : tokens.readList(
                () -> new NamedPrivilege(parsePrivilege(), tokens.readOptionalColumnList()));
    tokens.expect("on");
    return privileges;
  }

  private ObjectPrivilege parsePrivilege() {
    if (tokens.accept("temp")) {
      return ObjectPrivilege.TEMPORARY;
    }
    for (ObjectPrivilege privilege : ObjectPrivilege.values()) {
      if (tokens.accept(Ascii.toLowerCase(privilege.name()))) {
        return privilege;
      }
    }
    throw tokens.createUnsupportedError("the object privilege ");
  }

  private Clause parseClause(Action action, List<NamedPrivilege> privileges) {
    tokens.expect(action.isRevocation() ? "from" : "to");
    List<RoleName> grantees =
        tokens.readList(() -> {
          tokens.accept("group");
          return tokens.accept("public") ? RoleName.of(Grant.PUBLIC) : parseRoleName();
        });
    boolean hasOption = !action.isRevocation() && tokens.accept("with", "grant", "option");
    if (tokens.isAt("granted")) {
      throw SqlErrors.createUnsupportedError("GRANTED BY");
    }
    return new Clause(
        hasOption ? Action.GRANT_WITH_OPTION : action,
        privileges,
        grantees,
        action.isRevocation() && parseCascade());
  }
}
