package dev.skipline.catalog.state;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * An unfinished restore from a backup. Its write outlasts its client, so that another can resume
 * it.
 *
 * @param key identifies the backup and what is restored of it
 * @param firstProjectionId the first of its reserved projection IDs
 * @param pieces the staged catalog
 */
public record PendingRestore(
    String key,
    boolean isWholeCatalog,
    int firstProjectionId,
    List<CatalogCommand.StageRestore> pieces) {
  /** How long its write stays open without a client. */
  public static final Duration LEASE_DURATION = Duration.ofHours(6);

  /** Returns the unfinished restores of {@code state} by write ID. */
  public static SortedMap<Long, PendingRestore> collectRestores(CatalogState state) {
    SortedMap<Long, PendingRestore> restores = new TreeMap<>();
    state
        .pendingWrites()
        .forEach((writeId, write) -> {
          if (write.restore() != null) {
            restores.put(writeId, write.restore());
          }
        });
    return restores;
  }
}
