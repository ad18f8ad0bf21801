package dev.skipline.sql;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings.Owner;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses the statements about users and workload groups, each after the kind of its object. */
final class UserParser {
  /** They hold for every role. */
  private static final String[] IMPLIED_OPTIONS = {
    "inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls"
  };

  private final TokenStream tokens;

  UserParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  /** A user can log in unless it says otherwise, and a role cannot. */
  SqlStatement parseCreateUser(boolean isUser) {
    String name = tokens.readIdentifier();
    SqlStatement.UserOptions options = parseUserOptions();
    User.Login login =
        requireNonNullElse(options.login(), isUser ? User.Login.PASSWORD : User.Login.NONE);
    if (login == User.Login.PASSWORD && options.password() == null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "PASSWORD 'text' or USING LDAP is required");
    }
    return new SqlStatement.CreateUser(name, login, options);
  }

  SqlStatement parseAlterUser() {
    if (tokens.accept("all")) {
      return parseDefault(Owner.ALL_USERS, "");
    }
    String name = tokens.accept("current_user") ? null : tokens.readIdentifier();
    if (tokens.isAt("set") || tokens.isAt("reset")) {
      return parseDefault(Owner.USER, name);
    }
    SqlStatement.UserOptions options = parseUserOptions();
    if (options.password() == null && !options.needsAdministrator()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "PASSWORD 'text', LOGIN, NOLOGIN, USING LDAP, LDAP GROUP, CONNECTION LIMIT, WORKLOAD GROUP, SET or RESET is required");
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

  private SqlStatement.UserOptions parseUserOptions() {
    String password = null;
    String connectionLimit = null;
    String groupName = null;
    User.Login login = null;
    String ldapGroup = null;
    List<String> roles = List.of();
    tokens.accept("with");
    while (tokens.isAt(Token.Kind.WORD)) {
      if (password == null
          && (tokens.accept("password") || tokens.accept("encrypted", "password"))) {
        password = tokens.readString();
      } else if (connectionLimit == null && tokens.accept("connection", "limit")) {
        connectionLimit = OptionParser.parseValue(tokens);
      } else if (groupName == null && tokens.accept("workload", "group")) {
        groupName = tokens.accept("default") ? "" : tokens.readIdentifier();
      } else if (tokens.accept("using", "ldap")) {
        login = User.Login.LDAP;
      } else if (tokens.accept("login")) {
        login = login == User.Login.LDAP ? login : User.Login.PASSWORD;
      } else if (tokens.accept("nologin")) {
        login = User.Login.NONE;
      } else if (ldapGroup == null && tokens.accept("ldap", "group")) {
        ldapGroup = tokens.accept("null") ? "" : tokens.readString();
      } else if (roles.isEmpty() && tokens.accept("in", "role")) {
        roles = tokens.readList(tokens::readIdentifier);
      } else if (!tokens.acceptAny(IMPLIED_OPTIONS)) {
        throw tokens.createUnsupportedError("user option ");
      }
    }
    return new SqlStatement.UserOptions(
        password, connectionLimit, groupName, login, ldapGroup, roles);
  }
}
