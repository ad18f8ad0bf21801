package dev.skipline.catalog.state;

import org.jspecify.annotations.Nullable;

/**
 * What the tables that a load's queries have read, directly or through other copies, held at its
 * commit. It outlives those tables. A list is null if it is too long to store or cannot be
 * complete.
 *
 * @param loadKeys the concatenated hashes of the IDs of their loads, and of the digests of their
 *     overwrites
 * @param entries the {@linkplain LoadedFiles entries} of all their inputs
 * @param deletedEntries those of the loads with deleted rows; empty if there was no such load
 * @param firstTime the least event time of the load and its sources, in microseconds
 */
public record SourceSummary(
    @Nullable String loadKeys,
    @Nullable String entries,
    @Nullable String deletedEntries,
    @Nullable Long firstTime,
    @Nullable Long lastTime) {
  public static final SourceSummary UNKNOWN = new SourceSummary(null, null, null, null, null);

  long countCharacters() {
    return getLength(loadKeys) + getLength(entries) + getLength(deletedEntries);
  }

  private static long getLength(@Nullable String list) {
    return list == null ? 0 : list.length();
  }
}
