package dev.skipline.core.schema;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The user on whose behalf a change commits.
 *
 * @param privilege null if the user only has to exist
 */
public record Authorization(String userName, long userId, User.@Nullable Privilege privilege) {
  public static Authorization of(User user, User.@Nullable Privilege privilege) {
    return new Authorization(user.name(), user.id(), privilege);
  }

  /** Returns the user, or throws unless it is among {@code users} and has the privilege. */
  public User checkUser(Map<String, User> users) {
    User user = users.get(userName);
    if (user == null || user.id() != userId) {
      throw SqlException.of(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" was dropped after this session logged in",
          userName);
    }
    if (privilege != null) {
      user.checkPrivilege(privilege);
    }
    return user;
  }
}
