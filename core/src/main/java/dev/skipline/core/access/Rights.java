package dev.skipline.core.access;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.User;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one role may do in one catalog state. A role inherits grants, ownership, READ and LOAD. Like
 * PostgreSQL's SUPERUSER, ADMIN is not inherited.
 */
public final class Rights {
  private static final User ADMINISTRATORS =
      new User(AccessControl.ADMINISTRATORS, -1, "", Set.of(User.Privilege.ADMIN));

  private final User user;
  private final Map<String, User> users;
  private final Namespace namespace;
  private final Map<Long, User> temporaryOwners;

  /** The role itself and those whose privileges it inherits, nearest first. */
  private final List<User> inheritedRoles;

  private final Set<User.Privilege> privileges = EnumSet.noneOf(User.Privilege.class);

  public Rights(User user, Map<String, User> users, Namespace namespace) {
    this(user, users, namespace, Map.of());
  }

  /** {@code temporaryOwners}, by table ID, are known only to the session of those tables. */
  public Rights(
      User user, Map<String, User> users, Namespace namespace, Map<Long, User> temporaryOwners) {
    this.temporaryOwners = temporaryOwners;
    this.user = user;
    this.users = users;
    this.namespace = namespace;
    inheritedRoles = collectRoles(true);
    inheritedRoles.forEach(role -> privileges.addAll(role.privileges()));
    privileges.remove(User.Privilege.ADMIN);
    privileges.addAll(user.privileges());
  }

  public static Rights ofAdministrators(Map<String, User> users, Namespace namespace) {
    return new Rights(ADMINISTRATORS, users, namespace);
  }

  /** Returns the rights of {@code role} in the same state and session. */
  public Rights withUser(User role) {
    return new Rights(role, users, namespace, temporaryOwners);
  }

  private List<User> collectRoles(boolean needsInheritance) {
    List<User> roles = new ArrayList<>(List.of(user));
    Set<String> names = new HashSet<>();
    for (int index = 0; index < roles.size(); index++) {
      RoleAttributes attributes = roles.get(index).getAttributes();
      if (attributes.inherits() || !needsInheritance) {
        for (String name : attributes.memberships().keySet()) {
          if (names.add(name)) {
            roles.add(requireNonNull(users.get(name)));
          }
        }
      }
    }
    return roles;
  }

  public User getUser() {
    return user;
  }

  public Namespace getNamespace() {
    return namespace;
  }

  /** Returns the names of the role and of those whose privileges it inherits, nearest first. */
  public List<String> listInheritedRoles() {
    return Lists.transform(inheritedRoles, User::name);
  }

  /** Returns the rights of another role, or throws UNDEFINED_OBJECT. */
  public Rights resolveRole(String name) {
    return name.equals(AccessControl.ADMINISTRATORS) ? withUser(ADMINISTRATORS) : resolveUser(name);
  }

  /** Like {@link #resolveRole}, for a stored role. */
  public Rights resolveUser(String name) {
    User role = users.get(name);
    if (role == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return withUser(role);
  }

  public Rights resolveOwner(Securable object) {
    return resolveRole(namespace.access().getAccess(object).owner());
  }

  /** Returns the rights after SET ROLE, or throws if that is not allowed. */
  public Rights switchRole(String name) {
    User role = users.get(name);
    if (role == null) {
      throw SqlException.of(SqlState.INVALID_PARAMETER_VALUE, "role \"%s\" does not exist", name);
    }
    checkMembership(name);
    return withUser(role);
  }

  /** Returns the owner of the objects that this role creates. */
  public String getCreatorName() {
    if (isAdministrator()) {
      return AccessControl.ADMINISTRATORS;
    }
    checkMembership(user.name());
    return user.name();
  }

  public boolean isAdministrator() {
    return privileges.contains(User.Privilege.ADMIN);
  }

  public boolean hasPrivilege(User.Privilege privilege) {
    return privileges.contains(privilege) || isAdministrator();
  }

  public void checkPrivilege(User.Privilege privilege) {
    if (!hasPrivilege(privilege)) {
      user.checkPrivilege(privilege);
    }
  }

  /** Whether this role is {@code roleName}, or a direct or indirect member, or an administrator. */
  public boolean isMemberOf(String roleName) {
    return isAdministrator() || containsRole(collectRoles(false), roleName);
  }

  /** Like {@link #isMemberOf}, but only through roles that inherit. */
  public boolean inheritsRole(String roleName) {
    return isAdministrator() || containsRole(inheritedRoles, roleName);
  }

  /** An earlier release may have a user with the name of {@link #ADMINISTRATORS}. */
  private static boolean containsRole(List<User> roles, String name) {
    return !name.equals(AccessControl.ADMINISTRATORS)
        && roles.stream().anyMatch(role -> role.name().equals(name));
  }

  /** Returns the role itself and every role of which it is a direct or indirect member. */
  public List<User> listMemberships() {
    return collectRoles(false);
  }

  public boolean hasAdminOption(String roleName) {
    return isAdministrator()
        || listMemberships().stream()
            .anyMatch(role -> role.getAttributes().memberships().getOrDefault(roleName, false));
  }

  public void checkMembership(String roleName) {
    if (!isMemberOf(roleName)) {
      throw SqlException.of(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: role \"%s\" is not a member of role \"%s\"",
          user.name(),
          roleName);
    }
  }

  public boolean isOwner(Securable object) {
    if (!object.isTemporary()) {
      return inheritsRole(namespace.access().getAccess(object).owner());
    }
    User owner = temporaryOwners.get(object.key());
    return hasPrivilege(Securable.DATABASE, ObjectPrivilege.TEMPORARY)
        && (owner == null
            || isAdministrator()
            || inheritedRoles.stream().anyMatch(owner::hasSameIdentity));
  }

  /** Returns the name of the role that created a temporary table of this session. */
  public String getTemporaryOwnerName(Securable table) {
    return temporaryOwners.getOrDefault(table.key(), user).name();
  }

  public boolean hasPrivilege(Securable object, ObjectPrivilege privilege) {
    return hasPermission(object, Permission.of(privilege));
  }

  public boolean hasPermission(Securable object, Permission permission) {
    boolean isImplied =
        switch (permission.privilege()) {
          case SELECT, TEMPORARY -> hasPrivilege(User.Privilege.READ);
          case INSERT -> hasPrivilege(User.Privilege.LOAD);
          case USAGE -> !privileges.isEmpty();
          default -> isAdministrator();
        };
    if (object.isTemporary()) {
      return isImplied || isOwner(object);
    }
    return isImplied
        || hasGrant(
            namespace.access().getAccess(object),
            grant -> grant.permission().includesPermission(permission));
  }

  /** Whether the role can name {@code relation} in a query and select all its columns. */
  public boolean canReadAll(Securable relation) {
    return hasPrivilege(User.Privilege.READ)
        || (hasPrivilege(relation, ObjectPrivilege.SELECT)
            && canUseSchema(namespace.getSchemaName(relation.name())));
  }

  public boolean canUseSchema(String name) {
    return hasPrivilege(Securable.ofSchema(name), ObjectPrivilege.USAGE);
  }

  /**
   * Checks the schema of a qualified name. The search path has only schemas that the role can use.
   */
  public void checkSchemaUsage(@Nullable String name) {
    if (name != null
        && !canUseSchema(name)
        && (namespace.hasSchema(name) || namespace.droppedSchemas().contains(name))) {
      throw createDenial(Securable.ofSchema(name), ObjectPrivilege.USAGE);
    }
  }

  /** Whether the role has {@code privilege} on the relation or on one of its {@code columns}. */
  public boolean hasAnyColumnPrivilege(
      Securable relation, ObjectPrivilege privilege, List<Column> columns) {
    return hasPrivilege(relation, privilege)
        || hasGrant(
            namespace.access().getAccess(relation),
            grant ->
                grant.permission().privilege() == privilege
                    && Column.findById(columns, grant.permission().columnId()) != null);
  }

  public boolean hasGrantOption(ObjectAccess access, Permission permission) {
    return inheritsRole(access.owner())
        || hasGrant(
            access,
            grant -> grant.isGrantable() && grant.permission().includesPermission(permission));
  }

  private boolean hasGrant(ObjectAccess access, Predicate<Grant> matcher) {
    for (User role : inheritedRoles) {
      if (!role.name().equals(AccessControl.ADMINISTRATORS)) {
        for (Grant grant : access.getGrants(role.name())) {
          if (matcher.test(grant)) {
            return true;
          }
        }
      }
    }
    return access.getGrants(Grant.PUBLIC).stream().anyMatch(matcher);
  }

  /** Throws INSUFFICIENT_PRIVILEGE unless the role meets {@code requirement}. */
  public void checkRequirement(Requirement requirement) {
    Securable object = requirement.object();
    if (requirement.permissions().isEmpty() && !isOwner(object)) {
      throw SqlException.of(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s: role \"%s\" is not its owner and lacks the ADMIN privilege",
          object,
          user.name());
    }
    for (Permission permission : requirement.permissions()) {
      if (!hasPermission(object, permission)) {
        throw createDenial(object, permission.privilege());
      }
    }
  }

  public SqlException createDenial(Securable object, ObjectPrivilege privilege) {
    return SqlException.of(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied for %s: role \"%s\" has no %s privilege on it and lacks the %s privilege",
        object,
        user.name(),
        privilege,
        Requirement.of(object, privilege).getClusterPrivilege());
  }
}
