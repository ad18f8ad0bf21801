package dev.skipline.ingest.rewrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Makes background work that is polled wait for the reservations that it has first met, but not for
 * later ones, of which a stream of DELETEs has no end. Not thread-safe.
 */
final class ReservationQueue<K> {
  private final Map<K, Set<Long>> awaitedWritesByKey = new HashMap<>();

  /** Returns whether the work {@code key} must wait while {@code writeIds} reserve its days. */
  boolean isBlocked(K key, Set<Long> writeIds) {
    Set<Long> awaited = awaitedWritesByKey.computeIfAbsent(key, _ -> new HashSet<>(writeIds));
    awaited.retainAll(writeIds);
    if (awaited.isEmpty()) {
      awaitedWritesByKey.remove(key);
    }
    return !awaited.isEmpty();
  }

  /** Forgets the work that waits only for writes other than {@code openWriteIds}, after a poll. */
  void removeClosedWrites(Set<Long> openWriteIds) {
    awaitedWritesByKey
        .values()
        .removeIf(awaited -> awaited.stream().noneMatch(openWriteIds::contains));
  }
}
