package dev.skipline.core.access;

import dev.skipline.core.schema.User;
import java.util.List;

/**
 * What a change needs: all {@code permissions}, which have one privilege, or without any,
 * ownership.
 */
public record Requirement(Securable object, List<Permission> permissions) {
  public static Requirement of(Securable object, ObjectPrivilege privilege) {
    return new Requirement(object, List.of(Permission.of(privilege)));
  }

  public static Requirement ofOwnership(Securable object) {
    return new Requirement(object, List.of());
  }

  /** Returns the cluster-wide privilege that meets it without any grant. */
  public User.Privilege getClusterPrivilege() {
    if (object.isTemporary()) {
      return User.Privilege.READ;
    }
    return switch (permissions.isEmpty() ? null : permissions.getFirst().privilege()) {
      case SELECT, TEMPORARY -> User.Privilege.READ;
      case INSERT -> User.Privilege.LOAD;
      case null, default -> User.Privilege.ADMIN;
    };
  }
}
