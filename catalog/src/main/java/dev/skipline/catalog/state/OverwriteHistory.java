package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The range overwrites and deletions that concern one load; see journal/range-overwrite.md. A
 * replacement inherits the overwrites of the loads that it replaces.
 *
 * @param applied the overwrites whose new rows the load holds
 * @param removedBy the overwrites that have removed rows of the load, or whose range may have rows
 *     that it lacks
 * @param reverted the first versions of the overwrites, now removed, into whose range older rows of
 *     the load may have returned
 * @param emptiedDays the days in which an overwrite or a DELETE left the load no row
 * @param deletedRowCounts the rows that DELETE has removed from the load, by the ID of their
 *     removal. Removals that no longer exist may have the ID 0. So has an erasure whose condition
 *     has not seen all rows of the load, with the count 0.
 * @param supersedesDeletedRows true if that applied to an earlier load with the same ID; else null
 * @param overwrittenRowCounts the rows that overwrites have removed from the load, by their {@link
 *     Overwrite#loadVersion}; null if no overwrite has counted them
 */
public record OverwriteHistory(
    List<Overwrite> applied,
    List<Overwrite> removedBy,
    List<Long> reverted,
    List<Integer> emptiedDays,
    Map<Long, Long> deletedRowCounts,
    @Nullable Boolean supersedesDeletedRows,
    @Nullable Map<Long, Long> overwrittenRowCounts) {
  static final OverwriteHistory EMPTY =
      new OverwriteHistory(List.of(), List.of(), List.of(), List.of(), Map.of(), null, null);

  /**
   * A committed overwrite.
   *
   * @param firstVersion the load version of its first commit; a restore may repeat it
   * @param loadVersion that of its latest commit, and thus of its {@link Removal}
   */
  public record Overwrite(
      TimeRange range, long firstVersion, long loadVersion, long removedRowCount) {}

  public OverwriteHistory {
    applied = requireNonNullElse(applied, List.of());
    removedBy = requireNonNullElse(removedBy, List.of());
    reverted = requireNonNullElse(reverted, List.of());
    emptiedDays = requireNonNullElse(emptiedDays, List.of());
    deletedRowCounts = requireNonNullElse(deletedRowCounts, Map.of());
  }

  static OverwriteHistory inheritFrom(Collection<LoadRecord> loads) {
    return new OverwriteHistory(
        collectOverwrites(loads, OverwriteHistory::applied),
        collectOverwrites(loads, OverwriteHistory::removedBy),
        collectOverwrites(loads, OverwriteHistory::reverted),
        List.of(),
        Map.of(),
        null,
        null);
  }

  static <T> List<T> collectOverwrites(
      Collection<LoadRecord> loads, Function<OverwriteHistory, List<T>> getList) {
    return loads.stream()
        .flatMap(load -> getList.apply(load.getOverwrites()).stream())
        .distinct()
        .toList();
  }

  /** Returns this history with {@code overwrite} in place of the {@code repeated} ones. */
  OverwriteHistory addApplied(Overwrite overwrite, List<Overwrite> repeated) {
    return new OverwriteHistory(
        addAll(removeAll(applied, repeated), List.of(overwrite)),
        removedBy,
        reverted,
        emptiedDays,
        deletedRowCounts,
        supersedesDeletedRows,
        overwrittenRowCounts);
  }

  OverwriteHistory removeReverted(long firstVersion) {
    return new OverwriteHistory(
        applied,
        removedBy,
        removeAll(reverted, List.of(firstVersion)),
        emptiedDays,
        deletedRowCounts,
        supersedesDeletedRows,
        overwrittenRowCounts);
  }

  OverwriteHistory addReverted(List<Long> firstVersions) {
    return new OverwriteHistory(
        applied,
        removedBy,
        addAll(reverted, firstVersions),
        emptiedDays,
        deletedRowCounts,
        supersedesDeletedRows,
        overwrittenRowCounts);
  }

  /** {@code rowCount} is null if the overwrite has not counted the rows of each load. */
  OverwriteHistory recordRemoval(Overwrite overwrite, List<Integer> days, @Nullable Long rowCount) {
    return new OverwriteHistory(
        applied,
        addAll(removedBy, List.of(overwrite)),
        reverted,
        addAll(emptiedDays, days),
        deletedRowCounts,
        supersedesDeletedRows,
        withOverwrittenRowCount(overwrite.loadVersion(), rowCount));
  }

  /** A null {@code rowCount} removes the entry. */
  private @Nullable Map<Long, Long> withOverwrittenRowCount(
      long loadVersion, @Nullable Long rowCount) {
    Map<Long, Long> rowCounts = new TreeMap<>(requireNonNullElse(overwrittenRowCounts, Map.of()));
    rowCounts.compute(loadVersion, (_, _) -> rowCount);
    return rowCounts.isEmpty() ? null : rowCounts;
  }

  /**
   * Returns the rows that overwrites have removed from a load of {@code loadVersion}, or null if
   * one has not counted them.
   */
  public @Nullable Long countOverwrittenRows(long loadVersion) {
    Map<Long, Long> rowCounts = requireNonNullElse(overwrittenRowCounts, Map.of());
    // The load has never had the rows of the earlier overwrites that it inherits.
    return removedBy.stream()
            .map(Overwrite::loadVersion)
            .allMatch(version -> version < loadVersion || rowCounts.containsKey(version))
        ? rowCounts.values().stream().mapToLong(Long::longValue).sum()
        : null;
  }

  OverwriteHistory recordSupersededDeletion() {
    return new OverwriteHistory(
        applied, removedBy, reverted, emptiedDays, deletedRowCounts, true, overwrittenRowCounts);
  }

  OverwriteHistory recordDeletion(
      long removalId, long rowCount, List<Integer> days, Set<Long> existingRemovalIds) {
    Map<Long, Long> rowCounts = new TreeMap<>(Map.of(removalId, rowCount));
    deletedRowCounts.forEach(
        (id, count) -> rowCounts.merge(existingRemovalIds.contains(id) ? id : 0, count, Long::sum));
    return new OverwriteHistory(
        applied,
        removedBy,
        reverted,
        addAll(emptiedDays, days),
        rowCounts,
        supersedesDeletedRows,
        overwrittenRowCounts);
  }

  /**
   * Records the restore of the {@code removal} of an overwrite or DELETE, with rows of {@code
   * days}.
   */
  OverwriteHistory recordRestoration(Removal removal, Collection<Integer> days) {
    Map<Long, Long> rowCounts = new TreeMap<>(deletedRowCounts);
    rowCounts.remove(removal.id());
    List<Overwrite> restored =
        removedBy.stream()
            .filter(overwrite -> overwrite.loadVersion() == removal.loadVersion())
            .toList();
    return new OverwriteHistory(
        applied,
        removeAll(removedBy, restored),
        addAll(reverted, restored.stream().map(Overwrite::firstVersion).toList()),
        removeAll(emptiedDays, days),
        rowCounts,
        supersedesDeletedRows,
        restored.isEmpty()
            ? overwrittenRowCounts
            : withOverwrittenRowCount(removal.loadVersion(), null));
  }

  private static <T> List<T> addAll(List<T> list, List<T> added) {
    return Stream.concat(list.stream(), added.stream()).distinct().toList();
  }

  private static <T> List<T> removeAll(List<T> list, Collection<T> removed) {
    return list.stream().filter(element -> !removed.contains(element)).toList();
  }
}
