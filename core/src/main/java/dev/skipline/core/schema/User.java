package dev.skipline.core.schema;

import java.util.Set;

/**
 * A login.
 *
 * @param verifier PostgreSQL's {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}
 */
public record User(String name, String verifier, Set<Privilege> privileges) {
  /** A cluster-wide right. ADMIN implies the others. */
  public enum Privilege {
    READ,
    LOAD,
    ADMIN
  }

  public boolean hasPrivilege(Privilege privilege) {
    return privileges.contains(privilege) || privileges.contains(Privilege.ADMIN);
  }

  /** Omits the verifier, which must stay out of logs. */
  @Override
  public String toString() {
    return name;
  }
}
