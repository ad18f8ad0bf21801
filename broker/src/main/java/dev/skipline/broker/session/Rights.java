package dev.skipline.broker.session;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.access.AccessCatalog;
import dev.skipline.core.access.ObjectProperties;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.planner.database.Snapshot;
import java.util.Map;
import java.util.Set;

/**
 * What a session may do in one catalog state. Both users have their inherited roles.
 *
 * @param user the role of SET ROLE, or else {@code loginUser}
 */
record Rights(User loginUser, User user, Map<String, User> users, AccessCatalog access) {
  static final String NO_ROLE = "none";

  private static final User ADMINISTRATORS =
      new User(ObjectProperties.ADMINISTRATORS, -1, "", Set.of(User.Privilege.ADMIN));

  /** Throws if the session's user was dropped, or may not take {@code roleName}. */
  static Rights of(SqlSession session, String roleName, Snapshot snapshot) {
    Map<String, User> users = snapshot.getUsers();
    User stored = session.isWarmUp() ? session.loginUser : users.get(session.loginUser.name());
    if (stored == null || !stored.hasSameIdentity(session.loginUser)) {
      throw SqlException.of(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" was dropped after this session logged in",
          session.loginUser.name());
    }
    User loginUser = stored.inheritRoles(users);
    if (roleName.equals(NO_ROLE)) {
      return new Rights(loginUser, loginUser, users, snapshot.getAccess());
    }
    User role = users.get(roleName);
    if (role == null
        || !(loginUser.isMemberOf(roleName) || loginUser.hasPrivilege(User.Privilege.ADMIN))) {
      throw createDenial("to set role \"%s\"", roleName);
    }
    return new Rights(loginUser, role.inheritRoles(users), users, snapshot.getAccess());
  }

  boolean isAdministrator() {
    return user.hasPrivilege(User.Privilege.ADMIN);
  }

  void checkAdministrator() {
    if (!isAdministrator()) {
      throw SqlException.of(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: user \"%s\" lacks the ADMIN privilege",
          user.name());
    }
  }

  /** Returns the owner of {@code object}, with its inherited roles. */
  User getOwner(Securable object) {
    String name = access.getProperties(object).owner();
    return name.equals(ADMINISTRATORS.name())
        ? ADMINISTRATORS
        : requireNonNull(users.get(name)).inheritRoles(users);
  }

  /** Returns the owner of what the session creates. */
  String getNewOwner() {
    return isAdministrator() ? ADMINISTRATORS.name() : user.name();
  }

  static SqlException createDenial(String format, Object name) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied " + format.formatted(name));
  }
}
