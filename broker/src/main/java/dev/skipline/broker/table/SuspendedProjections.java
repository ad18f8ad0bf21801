package dev.skipline.broker.table;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.core.schema.LearnedProjection;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The learned projections with which a query has just failed. A broker's queries leave them out for
 * a while, so that they do not all wait for the same unreadable file. Thread-safe.
 */
public final class SuspendedProjections {
  private static final Duration SUSPENSION = Duration.ofSeconds(5);

  private final Set<Integer> ids =
      Collections.newSetFromMap(
          Caffeine.newBuilder().expireAfterWrite(SUSPENSION).<Integer, Boolean>build().asMap());

  void suspendProjections(Set<Integer> projectionIds) {
    ids.addAll(projectionIds);
  }

  List<LearnedProjection> selectUsable(List<LearnedProjection> projections) {
    return ids.isEmpty()
        ? projections
        : projections.stream().filter(learned -> !ids.contains(learned.id())).toList();
  }
}
