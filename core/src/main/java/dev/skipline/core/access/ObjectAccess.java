package dev.skipline.core.access;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The owner and grants of one object. As in PostgreSQL, the owner's own privileges are grants.
 *
 * @param grants by grantee, so that a check costs the same for any number of other grantees
 */
public record ObjectAccess(String owner, Map<String, List<Grant>> grants) {
  private static final Comparator<Grant> ORDER =
      Comparator.comparing(Grant::grantee)
          .thenComparing(Grant::grantor)
          .thenComparingInt(grant -> grant.permission().columnId())
          .thenComparing(grant -> grant.permission().privilege());

  /** Merges the {@code grants} that differ only in their grant option. */
  public static ObjectAccess of(String owner, Stream<Grant> grants) {
    Map<Grant, Grant> merged = new TreeMap<>(ORDER);
    grants.forEach(grant ->
        merged.merge(grant, grant, (first, second) -> first.isGrantable() ? first : second));
    return new ObjectAccess(
        owner,
        merged.values().stream()
            .collect(
                Collectors.groupingBy(
                    Grant::grantee, LinkedHashMap::new, Collectors.toUnmodifiableList())));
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

  public ObjectAccess addGrants(Stream<Grant> added) {
    return of(owner, Stream.concat(streamGrants(), added));
  }

  public ObjectAccess removeGrants(Predicate<Grant> isRemoved) {
    return of(owner, streamGrants().filter(isRemoved.negate()));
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
