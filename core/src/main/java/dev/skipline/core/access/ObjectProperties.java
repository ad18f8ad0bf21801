package dev.skipline.core.access;

import dev.skipline.core.schema.User;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The owner, grants and comments of a schema or relation.
 *
 * @param grants by grantee; no set is empty
 * @param comments by column name, and that of the object under {@link #OBJECT_COMMENT_KEY}. A table
 *     has its comments in its schema instead.
 */
public record ObjectProperties(
    String owner, Map<String, Set<Grant>> grants, Map<String, String> comments) {
  /** The role that owns what administrators create, so that it outlasts any one of them. */
  public static final String ADMINISTRATORS = "pg_database_owner";

  /** The grantee that stands for every role. No role can have this name. */
  public static final String PUBLIC = "";

  public static final String OBJECT_COMMENT_KEY = "";

  public static final ObjectProperties DEFAULT =
      new ObjectProperties(ADMINISTRATORS, Map.of(), Map.of());

  /** {@code user} must have its inherited roles, as for {@link #allowsAccess}. */
  public boolean isOwnedBy(User user) {
    return user.hasPrivilege(User.Privilege.ADMIN)
        || (user.isMemberOf(owner) && !owner.equals(ADMINISTRATORS));
  }

  /** Whether {@code user} owns the object or has exactly {@code grant}. */
  public boolean allowsAccess(User user, Grant grant) {
    return isOwnedBy(user)
        || isGranted(PUBLIC, grant)
        || isGranted(user.name(), grant)
        || user.roles().stream().anyMatch(role -> isGranted(role, grant));
  }

  private boolean isGranted(String grantee, Grant grant) {
    return grants.getOrDefault(grantee, Set.of()).contains(grant);
  }

  public ObjectProperties withOwner(String newOwner) {
    return new ObjectProperties(newOwner, grants, comments);
  }

  public ObjectProperties withComment(String key, @Nullable String comment) {
    Map<String, String> changed = new HashMap<>(comments);
    changed.compute(key, (_, _) -> comment);
    return new ObjectProperties(owner, grants, Map.copyOf(changed));
  }

  public ObjectProperties addGrants(String grantee, Collection<Grant> added) {
    Set<Grant> changed = new HashSet<>(grants.getOrDefault(grantee, Set.of()));
    changed.addAll(added);
    return withGrants(grantee, changed);
  }

  /** As in PostgreSQL, revoking a privilege on the object revokes it on every column too. */
  public ObjectProperties removeGrants(String grantee, Collection<Grant> removed) {
    Set<Grant> changed = new HashSet<>(grants.getOrDefault(grantee, Set.of()));
    changed.removeIf(
        grant -> removed.contains(grant) || removed.contains(Grant.of(grant.privilege())));
    return withGrants(grantee, changed);
  }

  public ObjectProperties withGrants(String grantee, Set<Grant> granted) {
    Map<String, Set<Grant>> changed = new HashMap<>(grants);
    changed.compute(grantee, (_, _) -> granted.isEmpty() ? null : Set.copyOf(granted));
    return new ObjectProperties(owner, Map.copyOf(changed), comments);
  }

  /** Moves column grants to the names that {@code renamer} gives, or drops them for null. */
  public ObjectProperties renameColumns(Function<String, @Nullable String> renamer) {
    Map<String, Set<Grant>> changed = new HashMap<>();
    grants.forEach((grantee, granted) -> {
      Set<Grant> renamed = new HashSet<>();
      for (Grant grant : granted) {
        String name = grant.columnName() == null ? null : renamer.apply(grant.columnName());
        if (name != null || grant.columnName() == null) {
          renamed.add(new Grant(grant.privilege(), name));
        }
      }
      if (!renamed.isEmpty()) {
        changed.put(grantee, Set.copyOf(renamed));
      }
    });
    return new ObjectProperties(owner, Map.copyOf(changed), comments);
  }
}
