package dev.skipline.core.access;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What distinguishes a role from a plain user.
 *
 * @param inherits whether it has the privileges of its roles without SET ROLE
 * @param memberships by role, whether this member has the admin option
 */
public record RoleAttributes(boolean canLogin, boolean inherits, Map<String, Boolean> memberships) {
  public static final RoleAttributes DEFAULT = new RoleAttributes(true, true, Map.of());

  public RoleAttributes {
    memberships = ImmutableSortedMap.copyOf(memberships);
  }

  /** A null {@code hasAdminOption} ends the membership. */
  public RoleAttributes withMembership(String roleName, @Nullable Boolean hasAdminOption) {
    Map<String, Boolean> changed = new HashMap<>(memberships);
    changed.compute(roleName, (_, _) -> hasAdminOption);
    return new RoleAttributes(canLogin, inherits, changed);
  }
}
