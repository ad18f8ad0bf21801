package dev.skipline.sql;

import com.google.common.base.Ascii;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings.Owner;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements about users and workload groups, each after the kind of its object. */
final class UserParser {

  private final TokenStream tokens;

  UserParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  SqlStatement parseCreateUser() {
    String name = tokens.readIdentifier();
    SqlStatement.UserOptions options = parseUserOptions();
    if (options.password() == null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "PASSWORD 'text' is required");
    }
    return new SqlStatement.CreateUser(name, options);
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
          "PASSWORD 'text', CONNECTION LIMIT, WORKLOAD GROUP, SET or RESET is required");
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
    tokens.accept("with");
    while (tokens.isAt(Token.Kind.WORD)) {
      if (password == null
          && (tokens.accept("password") || tokens.accept("encrypted", "password"))) {
        password = tokens.readString();
      } else if (connectionLimit == null && tokens.accept("connection", "limit")) {
        connectionLimit = OptionParser.parseValue(tokens);
      } else if (groupName == null && tokens.accept("workload", "group")) {
        groupName = tokens.accept("default") ? "" : tokens.readIdentifier();
      } else if (!tokens.accept("login")) {
        throw tokens.createUnsupportedError("user option ");
      }
    }
    return new SqlStatement.UserOptions(password, connectionLimit, groupName);
  }

  /** Parses what follows GRANT, or REVOKE if it {@code revokes}. */
  SqlStatement parseGrant(boolean revokes) {
    Set<User.Privilege> privileges = EnumSet.noneOf(User.Privilege.class);
    do {
      String name = tokens.peekSymbol(0);
      if (!tokens.acceptAny("read", "load", "admin") || tokens.isAt("on")) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the privileges are READ, LOAD and ADMIN and apply to all tables, as in GRANT READ TO name");
      }
      privileges.add(User.Privilege.valueOf(Ascii.toUpperCase(name)));
    } while (tokens.accept(","));
    tokens.expect(revokes ? "from" : "to");
    return new SqlStatement.AlterPrivileges(
        tokens.readList(tokens::readIdentifier),
        revokes ? Set.of() : privileges,
        revokes ? privileges : Set.of());
  }
}
