package dev.skipline.broker.session;

import com.google.common.base.Strings;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.ObjectProperties;
import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.sql.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.jspecify.annotations.Nullable;

/** Resolves the statements that create and alter users and roles. */
public final class RoleDefinitions {
  private static final Set<String> RESERVED_NAMES =
      Set.of("public", Rights.NO_ROLE, ObjectProperties.ADMINISTRATORS);

  private RoleDefinitions() {}

  /** Returns a role with a new ID; a null {@code password} stands for one that nobody knows. */
  public static User createUser(String name, User.Login login, @Nullable String password) {
    if (RESERVED_NAMES.contains(name)) {
      throw SqlException.of(SqlState.RESERVED_NAME, "role name \"%s\" is reserved", name);
    }
    return new User(
        name,
        ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE),
        createVerifier(password),
        Set.of(),
        Set.of(),
        login,
        null);
  }

  static List<SchemaChange> bindCreateUser(SqlStatement.CreateUser create) {
    checkPasswordIsUsed(create.name(), create.login(), create.options());
    List<SchemaChange> changes = new ArrayList<>();
    changes.add(
        new SchemaChange.CreateUser(
            createUser(create.name(), create.login(), create.options().password())));
    addOptions(create.name(), create.options(), changes);
    return changes;
  }

  static List<SchemaChange> bindAlterUser(User user, SqlStatement.UserOptions options) {
    User.Login login = options.login() == null ? user.login() : options.login();
    checkPasswordIsUsed(user.name(), login, options);
    // The verifier also signs HTTP tokens, so a new one ends those of the old password.
    boolean dropsPassword = login == User.Login.LDAP && user.login() != login;
    List<SchemaChange> changes = new ArrayList<>();
    changes.add(
        new SchemaChange.AlterUser(
            user.name(),
            user.id(),
            options.password() != null || dropsPassword ? createVerifier(options.password()) : null,
            Set.of(),
            Set.of()));
    if (options.login() != null) {
      changes.add(new SchemaChange.ChangeAccess(new AccessChange.SetLogin(user.name(), login)));
    }
    addOptions(user.name(), options, changes);
    return changes;
  }

  private static void checkPasswordIsUsed(
      String name, User.Login login, SqlStatement.UserOptions options) {
    if (login == User.Login.LDAP && options.password() != null) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "user \"%s\" logs in through LDAP and cannot have a password",
          name);
    }
  }

  private static void addOptions(
      String name, SqlStatement.UserOptions options, List<SchemaChange> changes) {
    if (options.ldapGroup() != null) {
      checkDistinguishedName(options.ldapGroup());
      changes.add(
          new SchemaChange.ChangeAccess(
              new AccessChange.SetLdapGroup(name, Strings.emptyToNull(options.ldapGroup()))));
    }
    for (String role : options.roles()) {
      changes.add(
          new SchemaChange.ChangeAccess(new AccessChange.ChangeMembership(role, name, false)));
    }
    changes.addAll(WorkloadDefinitions.bindUserOptions(name, options));
  }

  private static void checkDistinguishedName(String name) {
    try {
      var _ = new LdapName(name).size();
    } catch (InvalidNameException | IllegalArgumentException _) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "LDAP GROUP must be a distinguished name, such as 'cn=analysts,dc=example,dc=com', not \"%s\"",
          name);
    }
  }

  static List<User> resolveUsers(
      List<String> names, boolean skipsMissing, Map<String, User> users) {
    return names.stream()
        .distinct()
        .filter(name -> !skipsMissing || users.containsKey(name))
        .map(name -> resolveUser(name, users))
        .toList();
  }

  static User resolveUser(String name, Map<String, User> users) {
    User user = users.get(name);
    if (user == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return user;
  }

  /** As in PostgreSQL, a client may send the verifier instead of the password; psql does. */
  private static String createVerifier(@Nullable String password) {
    if (password == null) {
      return ScramVerifier.create(UUID.randomUUID().toString()).format();
    }
    return (password.startsWith("SCRAM-SHA-256$")
            ? ScramVerifier.parseUntrusted(password)
            : ScramVerifier.create(password))
        .format();
  }
}
