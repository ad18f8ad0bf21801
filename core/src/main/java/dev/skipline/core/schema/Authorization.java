package dev.skipline.core.schema;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Rights;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The user on whose behalf a change commits.
 *
 * @param privilege the cluster-wide privilege that the change needs, if any
 * @param roleName that of SET ROLE. Like {@code requirements}, it needs {@link
 *     AccessControl#FEATURE_LEVEL}.
 */
public record Authorization(
    String userName,
    long userId,
    User.@Nullable Privilege privilege,
    @Nullable String roleName,
    @Nullable List<Requirement> requirements) {
  public static Authorization of(User user, User.@Nullable Privilege privilege) {
    return new Authorization(user.name(), user.id(), privilege, null, null);
  }

  public List<Requirement> listRequirements() {
    return requireNonNullElse(requirements, List.of());
  }

  public Authorization withRequirement(Requirement requirement) {
    return new Authorization(
        userName,
        userId,
        privilege,
        roleName,
        Stream.concat(listRequirements().stream(), Stream.of(requirement)).distinct().toList());
  }

  /** Returns the rights of the acting role, or throws unless they allow the change. */
  public Rights checkRights(Map<String, User> users, Namespace namespace) {
    Rights login = new Rights(checkUser(users), users, namespace);
    Rights rights = roleName == null ? login : login.switchRole(roleName);
    if (privilege != null) {
      rights.checkPrivilege(privilege);
    }
    listRequirements().forEach(rights::checkRequirement);
    return rights;
  }

  /** Returns the user, or throws unless it is among {@code users}. */
  public User checkUser(Map<String, User> users) {
    User user = users.get(userName);
    if (user == null || user.id() != userId) {
      throw SqlException.of(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" was dropped after this session logged in",
          userName);
    }

    return user;
  }
}
