package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.List;
import java.util.NavigableMap;

/**
 * Says that a load is one file, which no other load whose ID starts with {@code idPrefix} may hold.
 * Commits use it only below {@link LoadedFiles#FEATURE_LEVEL}.
 *
 * @param digest identifies the file whatever the options of its load
 * @param loadDigests the digests that a load of this file with the same options may have
 */
public record UniqueFile(String idPrefix, String digest, List<String> loadDigests) {
  /** Returns whether {@code load} has {@code idPrefix} and was read from this file. */
  private boolean matchesLoad(LoadRecord load) {
    // A load without a file digest is recognized if it had the same options.
    return load.loadId().startsWith(idPrefix)
        && (digest.equals(load.fileDigest()) || loadDigests.contains(load.digest()));
  }

  /**
   * Throws DUPLICATE_FILE if another of {@code loads} holds the rows of {@code load}, and
   * UNIQUE_VIOLATION if one held them until they were removed or lost.
   */
  void checkNotLoaded(Commit.NewLoad load, NavigableMap<String, LoadRecord> loads) {
    LoadRecord ownRecord = loads.get(load.loadId());
    if (ownRecord != null && !ownRecord.removed()) {
      return;
    }
    LoadRecord formerHolder = null;
    for (LoadRecord other : loads.tailMap(idPrefix, true).values()) {
      if (!other.loadId().startsWith(idPrefix)) {
        break;
      }
      boolean isSameFile = matchesLoad(other);
      if (isSameFile && !other.removed() && !other.incomplete()) {
        throw SqlException.of(
            SqlState.DUPLICATE_FILE, "the content is already loaded as \"%s\"", other.loadId());
      }
      boolean wasSameFile =
          isSameFile || other.supersededDigests().stream().anyMatch(loadDigests::contains);
      if (wasSameFile && !other.loadId().equals(load.loadId())) {
        formerHolder = other;
      }
    }
    if (formerHolder != null) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load \"%s\" has the content of load \"%s\", %s",
          load.loadId(),
          formerHolder.loadId(),
          formerHolder.incomplete() && !formerHolder.removed()
              ? "which has lost rows; load the file under that ID"
              : "which was removed or replaced; restore that load, or use another --load-id");
    }
  }
}
