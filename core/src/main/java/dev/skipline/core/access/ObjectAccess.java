package dev.skipline.core.access;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The owner and grants of one object. As in PostgreSQL, the owner's own privileges are grants.
 *
 * @param grants by grantee, so that a check costs the same for any number of other grantees
 */
public record ObjectAccess(String owner, Map<String, List<Grant>> grants) {
  /** The order of one grantee's grants. Those that compare equal differ at most in their option. */
  private static final Comparator<Grant> ORDER =
      Comparator.comparing(Grant::grantor)
          .thenComparingInt(grant -> grant.permission().columnId())
          .thenComparing(grant -> grant.permission().privilege());

  /** Merges the {@code grants} that differ only in their grant option. */
  public static ObjectAccess of(String owner, Stream<Grant> grants) {
    return new ObjectAccess(owner, Map.of()).addGrants(grants);
  }

  /** Returns the access of a new object, on which only {@code owner} has privileges. */
  public static ObjectAccess createDefault(Securable.Kind kind, String owner) {
    return of(
        owner,
        kind.getPrivileges().stream()
            .map(privilege -> new Grant(owner, owner, Permission.of(privilege), false)));
  }

  public Stream<Grant> streamGrants() {
    return grants.values().stream().flatMap(List::stream);
  }

  public List<Grant> getGrants(String grantee) {
    return grants.getOrDefault(grantee, List.of());
  }

  public long countGrants() {
    return grants.values().stream().mapToLong(List::size).sum();
  }

  /** Returns whether {@code roleName} is the grantee or the grantor of a grant. */
  public boolean hasGrantNaming(String roleName) {
    for (List<Grant> granteeGrants : grants.values()) {
      for (Grant grant : granteeGrants) {
        if (grant.namesRole(roleName)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Sorts only the grants of the grantees of {@code added}, and shares the other lists. */
  public ObjectAccess addGrants(Stream<Grant> added) {
    Map<String, List<Grant>> changed = new HashMap<>();
    added.forEach(grant ->
        changed
            .computeIfAbsent(grant.grantee(), grantee -> new ArrayList<>(getGrants(grantee)))
            .add(grant));
    if (changed.isEmpty()) {
      return this;
    }
    changed.replaceAll((_, granteeGrants) -> mergeGrants(granteeGrants));
    grants.forEach(changed::putIfAbsent);
    Map<String, List<Grant>> sorted = LinkedHashMap.newLinkedHashMap(changed.size());
    changed.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(entry -> sorted.put(entry.getKey(), entry.getValue()));
    return new ObjectAccess(owner, sorted);
  }

  private static List<Grant> mergeGrants(List<Grant> granteeGrants) {
    granteeGrants.sort(ORDER);
    List<Grant> merged = new ArrayList<>(granteeGrants.size());
    for (Grant grant : granteeGrants) {
      if (merged.isEmpty() || ORDER.compare(merged.getLast(), grant) != 0) {
        merged.add(grant);
      } else if (grant.isGrantable()) {
        merged.set(merged.size() - 1, grant);
      }
    }
    return List.copyOf(merged);
  }

  public ObjectAccess removeGrants(Predicate<Grant> isRemoved) {
    Map<String, List<Grant>> remaining = new LinkedHashMap<>();
    grants.forEach((grantee, granteeGrants) -> {
      List<Grant> kept = new ArrayList<>(granteeGrants);
      boolean isChanged = kept.removeIf(isRemoved);
      if (!kept.isEmpty()) {
        remaining.put(grantee, isChanged ? List.copyOf(kept) : granteeGrants);
      }
    });
    return new ObjectAccess(owner, remaining);
  }

  /** The new owner takes over the grants to and from the old one. */
  public ObjectAccess withOwner(String newOwner) {
    UnaryOperator<String> rename = name -> name.equals(owner) ? newOwner : name;
    return of(
        newOwner,
        streamGrants()
            .map(grant ->
                new Grant(
                    rename.apply(grant.grantee()),
                    rename.apply(grant.grantor()),
                    grant.permission(),
                    grant.isGrantable())));
  }
}
