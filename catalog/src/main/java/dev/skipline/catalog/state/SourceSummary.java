package dev.skipline.catalog.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the tables that a load's queries have read, directly or through other copies, held at that
 * time. It outlives those tables. A list is null if it is too long to store or cannot be complete.
 *
 * @param loadKeys the concatenated hashes of the IDs of their loads, and of the digests of their
 *     overwrites
 * @param entries the {@linkplain LoadedFiles entries} of the loads that had rows
 * @param deletedEntries those of all loads with deleted rows; empty if there was no such load
 * @param firstTime the least event time of the load and its sources, in microseconds
 * @param isSelective whether the load may lack all rows of some loads of {@code entries}
 * @param changesTimes whether its rows may have other event times than they had in the sources
 * @param expiredDays the first and the last day of the sources' {@linkplain LoadExpiry expired load
 *     records}; null if there was none, or if an earlier copy of them has the days
 */
public record SourceSummary(
    @Nullable String loadKeys,
    @Nullable String entries,
    @Nullable String deletedEntries,
    @Nullable Long firstTime,
    @Nullable Long lastTime,
    boolean isSelective,
    boolean changesTimes,
    @Nullable List<Integer> expiredDays) {
  public static final SourceSummary UNKNOWN =
      new SourceSummary(null, null, null, null, null, true, false, null);

  /** A merged list may be longer only if one of its inputs is. */
  private static final int MAX_MERGED_LENGTH = 64 << 10;

  /** Returns the summary of two removed copies, whose load keys no longer matter. */
  SourceSummary mergeRemoved(SourceSummary other) {
    return new SourceSummary(
        "",
        mergeEntries(entries, other.entries),
        mergeEntries(deletedEntries, other.deletedEntries),
        Stream.of(firstTime, other.firstTime)
            .filter(Objects::nonNull)
            .min(Long::compare)
            .orElse(null),
        Stream.of(lastTime, other.lastTime)
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElse(null),
        isSelective && other.isSelective,
        changesTimes || other.changesTimes,
        mergeDays(expiredDays, other.expiredDays));
  }

  /** Returns the first and the last day of two such ranges, either of which may be null. */
  public static @Nullable List<Integer> mergeDays(
      @Nullable List<Integer> first, @Nullable List<Integer> second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return List.of(
        Math.min(first.getFirst(), second.getFirst()), Math.max(first.getLast(), second.getLast()));
  }

  private static @Nullable String mergeEntries(@Nullable String first, @Nullable String second) {
    if (first == null || second == null) {
      return null;
    }
    String merged = String.join("", new LinkedHashSet<>(LoadedFiles.splitEntries(first + second)));
    return merged.length() > Math.max(MAX_MERGED_LENGTH, Math.max(first.length(), second.length()))
        ? null
        : merged;
  }

  long countCharacters() {
    return getLength(loadKeys) + getLength(entries) + getLength(deletedEntries);
  }

  private static long getLength(@Nullable String list) {
    return list == null ? 0 : list.length();
  }
}
