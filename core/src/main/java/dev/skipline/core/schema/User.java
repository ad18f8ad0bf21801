package dev.skipline.core.schema;

import dev.skipline.core.access.RoleAttributes;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A role, which is a user if it can log in.
 *
 * @param id distinguishes the user from dropped users of the same name; 0 for the first
 *     administrator and for users that were stored without an ID
 * @param verifier PostgreSQL's {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}
 * @param revokedTokens null until the first logout
 * @param attributes null for {@link RoleAttributes#DEFAULT}, which earlier releases can read
 */
public record User(
    String name,
    long id,
    String verifier,
    Set<Privilege> privileges,
    @Nullable RevokedTokens revokedTokens,
    @Nullable RoleAttributes attributes) {
  /** A cluster-wide right. ADMIN implies the others. */
  public enum Privilege {
    @Tag(1)
    READ,
    @Tag(2)
    LOAD,
    @Tag(3)
    ADMIN
  }

  public User(String name, long id, String verifier, Set<Privilege> privileges) {
    this(name, id, verifier, privileges, null, null);
  }

  public RoleAttributes getAttributes() {
    return Objects.requireNonNullElse(attributes, RoleAttributes.DEFAULT);
  }

  public User withAttributes(RoleAttributes changed) {
    return new User(
        name,
        id,
        verifier,
        privileges,
        revokedTokens,
        changed.equals(RoleAttributes.DEFAULT) ? null : changed);
  }

  public boolean hasRevokedToken(RevokedTokens.TokenId token) {
    return revokedTokens != null && revokedTokens.containsToken(token);
  }

  public User withRevokedToken(RevokedTokens.TokenId token) {
    RevokedTokens previous = Objects.requireNonNullElse(revokedTokens, RevokedTokens.NONE);
    return new User(name, id, verifier, privileges, previous.addToken(token), attributes);
  }

  /** Ignores what the user inherits; see {@link Rights}. */
  public boolean hasPrivilege(Privilege privilege) {
    return privileges.contains(privilege) || privileges.contains(Privilege.ADMIN);
  }

  /** Throws INSUFFICIENT_PRIVILEGE unless the user has {@code privilege}. */
  public void checkPrivilege(Privilege privilege) {
    if (!hasPrivilege(privilege)) {
      throw SqlException.of(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: user \"%s\" lacks the %s privilege",
          name,
          privilege);
    }
  }

  /** Returns whether {@code other} is this user, possibly with another password or privileges. */
  public boolean hasSameIdentity(User other) {
    return id == other.id && name.equals(other.name);
  }

  /** Omits the verifier, which must stay out of logs. */
  @Override
  public String toString() {
    return name;
  }
}
