package dev.skipline.sql;

import dev.skipline.core.access.AccessChange;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.WorkloadSettings.Owner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Parses the statements about users and workload groups, each after the kind of its object. */
final class UserParser {

  private final TokenStream tokens;

  UserParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  /** Parses the rest of CREATE USER if {@code isUser}, and otherwise of CREATE ROLE. */
  SqlStatement parseCreateUser(boolean isUser) {
    String name = tokens.readIdentifier();
    List<AccessStatement.GrantRoles> memberships = new ArrayList<>();
    SqlStatement.UserOptions options =
        parseUserOptions(isUser, () -> acceptMembership(RoleName.of(name), memberships));
    return new SqlStatement.CreateUser(name, options, memberships);
  }

  private boolean acceptMembership(RoleName created, List<AccessStatement.GrantRoles> memberships) {
    AccessParser access = new AccessParser(tokens);
    if (tokens.accept("in", "role") || tokens.accept("in", "group")) {
      return memberships.add(
          new AccessStatement.GrantRoles(
              AccessChange.Action.GRANT, access.parseRoleNames(), List.of(created)));
    }
    AccessChange.Action action =
        tokens.isAt("admin") ? AccessChange.Action.GRANT_WITH_OPTION : AccessChange.Action.GRANT;
    return tokens.acceptAny("role", "user", "admin")
        && memberships.add(
            new AccessStatement.GrantRoles(action, List.of(created), access.parseRoleNames()));
  }

  SqlStatement parseAlterUser() {
    if (tokens.accept("all")) {
      return parseDefault(Owner.ALL_USERS, "");
    }
    String name = tokens.accept("current_user") ? null : tokens.readIdentifier();
    if (tokens.isAt("set") || tokens.isAt("reset")) {
      return parseDefault(Owner.USER, name);
    }
    SqlStatement.UserOptions options = parseUserOptions(null, () -> false);
    if (options.password() == null && !options.needsAdministrator()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "PASSWORD 'text', another option, SET or RESET is required");
    }
    return new SqlStatement.AlterUser(name, options);
  }

  SqlStatement parseCreateGroup() {
    return new SqlStatement.DefineWorkloadGroup(
        tokens.readIdentifier(),
        true,
        tokens.accept("with") ? OptionParser.parseOptions(tokens) : Map.of());
  }

  SqlStatement parseAlterGroup() {
    String name = tokens.readIdentifier();
    return tokens.accept("with")
        ? new SqlStatement.DefineWorkloadGroup(name, false, OptionParser.parseOptions(tokens))
        : parseDefault(Owner.GROUP, name);
  }

  SqlStatement parseDropGroup() {
    return new SqlStatement.DropWorkloadGroup(
        tokens.accept("if", "exists"), tokens.readIdentifier());
  }

  private SqlStatement parseDefault(Owner owner, @Nullable String name) {
    if (tokens.accept("reset")) {
      String setting = tokens.accept("all") ? null : OptionParser.parseSettingName(tokens);
      return new SqlStatement.AlterDefault(owner, name, setting, null);
    }
    tokens.expect("set");
    SqlStatement.SetSetting set = OptionParser.parseAssignment(tokens, false);
    return new SqlStatement.AlterDefault(owner, name, set.name(), set.value());
  }

  private SqlStatement.UserOptions parseUserOptions(
      @Nullable Boolean defaultCanLogin, BooleanSupplier acceptsOtherOption) {
    Map<String, Boolean> flags = new HashMap<>();
    String password = null;
    String connectionLimit = null;
    String groupName = null;
    tokens.accept("with");
    while (tokens.isAt(Token.Kind.WORD)) {
      if (password == null
          && (tokens.accept("password") || tokens.accept("encrypted", "password"))) {
        password = tokens.readString();
      } else if (connectionLimit == null && tokens.accept("connection", "limit")) {
        connectionLimit = OptionParser.parseValue(tokens);
      } else if (groupName == null && tokens.accept("workload", "group")) {
        groupName = tokens.accept("default") ? "" : tokens.readIdentifier();
      } else if (!acceptFlag(flags)
          && !tokens.acceptAny("nocreatedb", "nocreaterole", "noreplication", "nobypassrls")
          && !acceptsOtherOption.getAsBoolean()) {
        throw tokens.createUnsupportedError("user option ");
      }
    }
    return new SqlStatement.UserOptions(
        password,
        connectionLimit,
        groupName,
        flags.containsKey("login") ? flags.get("login") : defaultCanLogin,
        flags.get("inherit"),
        flags.get("superuser"));
  }

  private boolean acceptFlag(Map<String, Boolean> flags) {
    for (String name : List.of("login", "inherit", "superuser")) {
      boolean isSet = tokens.isAt(name);
      if (tokens.acceptAny(name, "no" + name)) {
        if (flags.put(name, isSet) != null) {
          throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
        }
        return true;
      }
    }
    return false;
  }
}
