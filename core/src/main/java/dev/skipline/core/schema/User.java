package dev.skipline.core.schema;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A role, which is a user if it can log in.
 *
 * @param id distinguishes the user from dropped users of the same name; 0 for the first
 *     administrator and for users that were stored without an ID
 * @param verifier PostgreSQL's {@code SCRAM-SHA-256$iterations:salt$storedKey:serverKey}; that of a
 *     random password if the role has none
 * @param roles those of which it is a member
 * @param ldapGroup the distinguished name of the group whose members get this role when they log in
 */
public record User(
    String name,
    long id,
    String verifier,
    Set<Privilege> privileges,
    Set<String> roles,
    Login login,
    @Nullable String ldapGroup) {
  /** How a role proves its identity. */
  public enum Login {
    PASSWORD,
    LDAP,
    NONE
  }

  public User {
    roles = requireNonNullElse(roles, Set.of());
    login = requireNonNullElse(login, Login.PASSWORD);
  }

  public User(String name, long id, String verifier, Set<Privilege> privileges) {
    this(name, id, verifier, privileges, Set.of(), Login.PASSWORD, null);
  }

  /** A cluster-wide right. ADMIN implies the others. */
  public enum Privilege {
    READ,
    LOAD,
    ADMIN
  }

  public boolean hasPrivilege(Privilege privilege) {
    return privileges.contains(privilege) || privileges.contains(Privilege.ADMIN);
  }

  /** Whether this is {@code role} or has it among its {@link #roles}. */
  public boolean isMemberOf(String role) {
    return name.equals(role) || roles.contains(role);
  }

  /** Returns this user with the privileges and roles of all its direct and indirect roles. */
  public User inheritRoles(Map<String, User> users) {
    if (roles.isEmpty()) {
      return this;
    }
    Set<Privilege> allPrivileges = new HashSet<>(privileges);
    Set<String> allRoles = new HashSet<>(roles);
    for (Deque<String> pending = new ArrayDeque<>(roles); !pending.isEmpty(); ) {
      User role = users.get(pending.remove());
      if (role != null) {
        allPrivileges.addAll(role.privileges);
        role.roles.stream().filter(allRoles::add).forEach(pending::add);
      }
    }
    return new User(name, id, verifier, allPrivileges, allRoles, login, ldapGroup);
  }

  public User withCredentials(String newVerifier, Set<Privilege> newPrivileges) {
    return new User(name, id, newVerifier, Set.copyOf(newPrivileges), roles, login, ldapGroup);
  }

  public User withRoles(Set<String> newRoles) {
    return new User(name, id, verifier, privileges, Set.copyOf(newRoles), login, ldapGroup);
  }

  public User withLogin(Login newLogin, @Nullable String newLdapGroup) {
    return new User(name, id, verifier, privileges, roles, newLogin, newLdapGroup);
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
