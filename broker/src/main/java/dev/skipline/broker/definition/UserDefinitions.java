package dev.skipline.broker.definition;

import dev.skipline.core.access.AccessChange;
import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings.Limit;
import dev.skipline.core.schema.WorkloadSettings.Owner;
import dev.skipline.sql.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves the users and options that statements about users name. */
final class UserDefinitions {
  private UserDefinitions() {}

  /** Whether {@code name} means the session's own user, as null does. */
  static boolean isCurrentUser(@Nullable String name, String userName) {
    return name == null || name.equals(userName);
  }

  static List<User> resolveUsers(
      List<String> names, boolean skipsMissing, DefinitionContext context) {
    return names.stream()
        .distinct()
        .filter(
            name -> !skipsMissing || context.processor().getSnapshot().getUsers().containsKey(name))
        .map(name -> resolveUser(name, context))
        .toList();
  }

  static User resolveUser(String name, DefinitionContext context) {
    User user = context.processor().getSnapshot().getUsers().get(name);
    if (user == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return user;
  }

  /** As in PostgreSQL, a client may send the verifier instead of the password; psql does. */
  static String createVerifier(String password) {
    return (password.startsWith("SCRAM-SHA-256$")
            ? ScramVerifier.parseUntrusted(password)
            : ScramVerifier.create(password))
        .format();
  }

  /** Returns {@code change}, followed by the changes for all {@code options} but the password. */
  static List<SchemaChange> addOptionChanges(
      SchemaChange change, User user, SqlStatement.UserOptions options, DefinitionContext context) {
    String userName = user.name();
    List<SchemaChange> changes = new ArrayList<>(List.of(change));
    if (options.isAdministrator() != null) {
      Set<User.Privilege> admin = Set.of(User.Privilege.ADMIN);
      changes.add(
          new SchemaChange.AlterUser(
              userName,
              user.id(),
              null,
              options.isAdministrator() ? admin : Set.of(),
              options.isAdministrator() ? Set.of() : admin));
    }
    // Until an upgrade ends, every role has LOGIN and INHERIT.
    if (Boolean.FALSE.equals(options.canLogin()) || Boolean.FALSE.equals(options.inherits())) {
      context.checkSupportsNamespaces();
    }
    if (context.supportsNamespaces()
        && (options.canLogin() != null || options.inherits() != null)) {
      changes.add(
          new SchemaChange.ChangeAccess(
              new AccessChange.AlterRole(userName, options.canLogin(), options.inherits())));
    }
    if (options.connectionLimit() != null) {
      Map<Limit, Long> limits =
          Map.of(Limit.CONNECTION_LIMIT, WorkloadDefinitions.parseLimit(options.connectionLimit()));
      changes.add(new SchemaChange.AlterProfile(Owner.USER, userName, limits, Map.of(), List.of()));
    }
    String groupName = options.groupName();
    if (groupName != null) {
      changes.add(
          new SchemaChange.SetWorkloadGroup(userName, groupName.isEmpty() ? null : groupName));
    }
    return changes;
  }
}
