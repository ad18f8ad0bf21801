package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest load that was committed or restored under a load ID.
 *
 * @param loadNumber the ID of the write that committed it, which its rows carry
 * @param digest identifies the content, so that a retry can be told from a reused load ID
 * @param loadVersion the first version that held its rows
 * @param days the event days that it had rows in when it was committed; see {@link #listDays}
 * @param removed whether a later commit removed or replaced it
 * @param lastColumnId the last column of the table under which the content was read; 0 if unknown
 * @param supersededDigests the digests of the other loads that have had this ID; see also {@link
 *     #qualifyDigest}
 * @param incomplete whether a file with its rows was lost; the same content then replaces it
 * @param fileDigest the digest of a load that is a {@link UniqueFile}
 * @param origin null if an earlier release committed it
 * @param restoreVersion the load version of its latest restore; 0 if none is recorded
 * @param legacyDigest the digest that an earlier release stored under this ID, if this load has
 *     superseded it
 * @param rootNumbers identify the original loads that it stands in for, directly or through other
 *     replacements; empty if it is an original. No two live loads of a table share a root.
 * @param expiredStrayDays by the ID of a retention's removal, an upper bound of the event days of
 *     the stray rows that it took from this load. Removals that no longer exist may have the ID 0.
 *     So has an expired day to which a restore has returned only some of the load's rows.
 * @param files null if none of its inputs has an entry, as below {@link LoadedFiles#FEATURE_LEVEL}
 * @param overwrites null if no range overwrite or DELETE concerns it
 */
public record LoadRecord(
    String loadId,
    long loadNumber,
    String digest,
    long loadVersion,
    long rowCount,
    long byteCount,
    long commitTimeMillis,
    List<Integer> days,
    boolean removed,
    int lastColumnId,
    List<String> supersededDigests,
    boolean incomplete,
    @Nullable String fileDigest,
    @Nullable LoadOrigin origin,
    long restoreVersion,
    @Nullable String legacyDigest,
    List<Long> rootNumbers,
    Map<Long, Integer> expiredStrayDays,
    @Nullable LoadedFiles files,
    @Nullable OverwriteHistory overwrites) {
  /**
   * The feature level from which a record has its {@link LoadedFiles.Coverage}, and shows every
   * erasure, overwrite and expiry that concerns its rows.
   */
  public static final int FEATURE_LEVEL = 6;

  public LoadRecord {
    rootNumbers = requireNonNullElse(rootNumbers, List.of());
    expiredStrayDays = requireNonNullElse(expiredStrayDays, Map.of());
    supersededDigests = requireNonNullElse(supersededDigests, List.of());
  }

  /**
   * Returns whether a load with this record's ID repeats it, or false if it is a new load. Throws
   * UNIQUE_VIOLATION if it is neither.
   *
   * @param matchesDigest whether a digest is that of the load's content
   * @param loads the table's loads by ID
   */
  public boolean isRepeatedBy(
      Predicate<String> matchesDigest,
      int currentLastColumnId,
      List<String> replacedLoadIds,
      Map<String, LoadRecord> loads) {
    boolean hasSameContent = matchesDigest.test(digest);
    // The same input gives other rows once the table has more of its columns. A
    // retry that names other loads too must not remove them again.
    boolean fillsNewColumns =
        replacedLoadIds.equals(List.of(loadId)) && currentLastColumnId > lastColumnId;
    boolean wasRemoved =
        hasSameContent
            ? removed
                || (fillsNewColumns
                    && supersededDigests.contains(qualifyDigest(currentLastColumnId)))
            : supersededDigests.stream().anyMatch(matchesDigest);
    if (wasRemoved) {
      throw createRemovedContentError(loadId);
    }
    boolean replacesItself = replacedLoadIds.contains(loadId);
    if (!hasSameContent && !removed && !replacesItself) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load ID \"%s\" was already used with different content",
          loadId);
    }
    if (!hasSameContent || fillsNewColumns) {
      return false;
    }
    for (String replacedId : replacedLoadIds) {
      LoadRecord replaced = loads.get(replacedId);
      if (!replacedId.equals(loadId) && (replaced == null || !replaced.removed())) {
        throw SqlException.of(
            SqlState.UNIQUE_VIOLATION,
            "load \"%s\" was already committed without replacing load \"%s\"",
            loadId,
            replacedId);
      }
    }
    return !incomplete;
  }

  /** Success would acknowledge invisible rows, and loading again would undo the removal. */
  public static SqlException createRemovedContentError(String loadId) {
    return SqlException.of(
        SqlState.UNIQUE_VIOLATION,
        "load \"%s\" was removed or replaced after it had this content; to get the content back,"
            + " restore its removal (see system.removals) or load it under another load ID (--load-id)",
        loadId);
  }

  /**
   * Returns the days of {@code table} that may hold its rows. Retention and restores move stray
   * rows from one stray day to another.
   */
  public Set<Integer> listDays(Table table) {
    Set<Integer> allDays = new TreeSet<>(days);
    if (allDays.contains(Part.STRAY_DAY)) {
      allDays.addAll(table.getParts(Projection.BASE_ID).getStrayDays().keySet());
    }
    return allDays;
  }

  /** Returns whether retention has taken some of its rows of {@code firstDay} or a later day. */
  public boolean lacksRows(Table table, long firstDay) {
    return expiredStrayDays.values().stream().anyMatch(day -> day >= firstDay)
        || days.stream().anyMatch(day -> day >= firstDay && lacksDay(table, day));
  }

  /** Returns whether {@code day} has none of its rows, and no DELETE or overwrite took the last. */
  boolean lacksDay(Table table, int day) {
    List<Part> parts = table.getParts(Projection.BASE_ID).getDayParts(day);
    // An erasure asks this for every load, and a merged part has thousands. The linear search keeps
    // the result of earlier releases independent of the order of a stored list.
    return !Part.isStrayDay(day)
        && !getOverwrites().emptiedDays().contains(day)
        && parts.stream()
            .noneMatch(part -> Collections.binarySearch(part.loadNumbers(), loadNumber) >= 0)
        && parts.stream().noneMatch(part -> part.loadNumbers().contains(loadNumber));
  }

  /**
   * Returns whether {@code load}, which has this record's ID, restores its lost or expired rows.
   */
  public boolean isReloadedBy(Commit.NewLoad load) {
    return (incomplete || load.reloadsExpiredRows()) && !removed && load.matchesDigest(digest);
  }

  /** Returns the digest that an earlier release stored under this ID, if any. */
  public @Nullable String findLegacyDigest() {
    return origin == null ? digest : legacyDigest;
  }

  public OverwriteHistory getOverwrites() {
    return requireNonNullElse(overwrites, OverwriteHistory.EMPTY);
  }

  /** Returns whether a range overwrite has removed some of its rows. */
  public boolean hasOverwrittenRows() {
    return !getOverwrites().removedBy().isEmpty();
  }

  /** Returns how many of its rows DELETE has removed and no restore has brought back. */
  public long countDeletedRows() {
    return getOverwrites().deletedRowCounts().values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns whether its content may have rows that a DELETE or an erasure has removed. */
  public boolean hasDeletedRows() {
    return !getOverwrites().deletedRowCounts().isEmpty();
  }

  /** Returns whether that may apply to the content of an earlier load with its ID. */
  public boolean supersedesDeletedRows() {
    return getOverwrites().supersedesDeletedRows() != null;
  }

  /** Returns which of its rows {@link #files} identifies. */
  public LoadedFiles.Coverage getCoverage() {
    if (files != null && files.coverage() != null) {
      return files.coverage();
    }
    boolean hasAllEntries =
        files != null && origin != null && files.countEntries() >= Math.max(1, origin.fileCount());
    return hasAllEntries || (rowCount == 0 && !hasOverwrittenRows())
        ? LoadedFiles.Coverage.ALL_ROWS
        : LoadedFiles.Coverage.PARTIAL;
  }

  /** Returns the tables from which its queries may have copied rows. */
  public List<Long> listSourceTableIds() {
    return files == null ? List.of() : requireNonNullElse(files.sourceTableIds(), List.of());
  }

  /** Returns null unless its queries have read tables. */
  public @Nullable SourceSummary findSourceSummary() {
    return files == null || files.sourceTableIds() == null
        ? null
        : requireNonNullElse(files.sourceSummary(), SourceSummary.UNKNOWN);
  }

  /**
   * Returns the earlier loads with its ID that have read tables, as one removed load without own
   * entries; null if there is none.
   */
  public @Nullable LoadRecord describeSupersededCopies() {
    LoadedFiles.Copies copies = files == null ? null : files.supersededCopies();
    if (copies == null) {
      return null;
    }
    SourceSummary summary = copies.summary();
    return new LoadRecord(
        loadId,
        0,
        LoadDigests.sumDigests(List.of()),
        loadVersion,
        Long.MAX_VALUE,
        0,
        commitTimeMillis,
        List.of(),
        true,
        0,
        List.of(),
        false,
        null,
        new LoadOrigin(null, summary.firstTime(), summary.lastTime(), 0, ""),
        0,
        null,
        List.of(),
        Map.of(),
        LoadedFiles.of(List.of(), LoadedFiles.Coverage.ALL_FILES, copies.sourceTableIds(), null)
            .withQueries(summary, null),
        supersedesDeletedRows()
            ? OverwriteHistory.EMPTY.recordDeletion(0, 0, List.of(), Set.of())
            : null);
  }

  /** Returns this record after an erasure that may have covered an earlier load with its ID. */
  public LoadRecord recordSupersededErasure() {
    return supersededDigests.isEmpty()
        ? this
        : withOverwrites(getOverwrites().recordSupersededDeletion());
  }

  /**
   * Returns this record after an erasure in {@code table}. Its condition sees only present rows, so
   * any other row of this ID counts as deleted.
   */
  public LoadRecord recordErasure(Table table) {
    OverwriteHistory history = getOverwrites();
    if (!supersededDigests.isEmpty()) {
      history = history.recordSupersededDeletion();
    }
    if (!history.deletedRowCounts().containsKey(0L)
        && (removed || incomplete || hasOverwrittenRows() || lacksRows(table, Long.MIN_VALUE))) {
      history = history.recordDeletion(0, 0, List.of(), history.deletedRowCounts().keySet());
    }
    return history.equals(getOverwrites()) ? this : withOverwrites(history);
  }

  LoadRecord withOverwrites(OverwriteHistory history) {
    return new LoadRecord(
        loadId,
        loadNumber,
        digest,
        loadVersion,
        rowCount,
        byteCount,
        commitTimeMillis,
        days,
        removed,
        lastColumnId,
        supersededDigests,
        incomplete,
        fileDigest,
        origin,
        restoreVersion,
        legacyDigest,
        rootNumbers,
        expiredStrayDays,
        files,
        history.equals(OverwriteHistory.EMPTY) ? null : history);
  }

  /** Returns this record without the entries and names of its files. */
  LoadRecord discardFiles() {
    return new LoadRecord(
        loadId,
        loadNumber,
        digest,
        loadVersion,
        rowCount,
        byteCount,
        commitTimeMillis,
        days,
        removed,
        lastColumnId,
        supersededDigests,
        incomplete,
        fileDigest,
        origin == null ? null : origin.discardFileNames(),
        restoreVersion,
        legacyDigest,
        rootNumbers,
        expiredStrayDays,
        LoadedFiles.of(
            List.of(),
            LoadedFiles.Coverage.EXPIRED,
            List.of(),
            files == null ? null : files.mappingDigest()),
        overwrites);
  }

  public boolean hasExpiredFiles() {
    return getCoverage() == LoadedFiles.Coverage.EXPIRED;
  }

  List<Long> listRoots() {
    return rootNumbers.isEmpty() ? List.of(loadNumber) : rootNumbers;
  }

  static Set<Long> collectRoots(List<LoadRecord> loads) {
    Set<Long> roots = new TreeSet<>();
    loads.forEach(load -> roots.addAll(load.listRoots()));
    return roots;
  }

  LoadRecord markIncomplete() {
    return copyWith(
        removed,
        supersededDigests,
        true,
        restoreVersion,
        legacyDigest,
        rootNumbers,
        expiredStrayDays,
        files);
  }

  LoadRecord markRestored(long version, List<Long> roots) {
    return copyWith(
        removed,
        supersededDigests,
        incomplete,
        version,
        legacyDigest,
        roots,
        expiredStrayDays,
        files);
  }

  LoadRecord markRemoved() {
    return copyWith(
        true,
        supersededDigests,
        incomplete,
        restoreVersion,
        legacyDigest,
        rootNumbers,
        expiredStrayDays,
        files);
  }

  LoadRecord withExpiredStrayDays(Map<Long, Integer> lastDays) {
    return copyWith(
        removed,
        supersededDigests,
        incomplete,
        restoreVersion,
        legacyDigest,
        rootNumbers,
        lastDays,
        files);
  }

  /** See {@link LoadedFiles#replaceTableId}. */
  LoadRecord replaceTableId(long oldTableId, long newTableId) {
    return copyWith(
        removed,
        supersededDigests,
        incomplete,
        restoreVersion,
        legacyDigest,
        rootNumbers,
        expiredStrayDays,
        files == null ? null : files.replaceTableId(oldTableId, newTableId));
  }

  /** Returns this load as the successor of {@code previous}, whose late retries it must refuse. */
  LoadRecord supersedeLoad(LoadRecord previous) {
    Set<String> digests = new LinkedHashSet<>(previous.supersededDigests);
    digests.add(previous.digest);
    digests.remove(digest);
    if (previous.digest.equals(digest) && previous.lastColumnId > lastColumnId) {
      digests.add(qualifyDigest(previous.lastColumnId));
    }
    return copyWith(
        false,
        List.copyOf(digests),
        incomplete,
        restoreVersion,
        previous.findLegacyDigest(),
        rootNumbers,
        expiredStrayDays,
        LoadedFiles.supersedeFiles(files, previous.files));
  }

  /** Returns the copy for a removal. Its restore takes the rest from the ID's current record. */
  LoadRecord withoutSupersededContent() {
    return supersededDigests.isEmpty() && (files == null || files.supersededEntries().isEmpty())
        ? this
        : copyWith(
            removed,
            List.of(),
            incomplete,
            restoreVersion,
            legacyDigest,
            rootNumbers,
            expiredStrayDays,
            files == null ? null : files.withoutSupersededEntries());
  }

  /** Identifies this content as read under the columns up to {@code readLastColumnId}. */
  private String qualifyDigest(int readLastColumnId) {
    return LoadDigests.computeContentDigest(digest) + "@" + readLastColumnId;
  }

  private LoadRecord copyWith(
      boolean removed,
      List<String> supersededDigests,
      boolean incomplete,
      long restoreVersion,
      @Nullable String legacyDigest,
      List<Long> rootNumbers,
      Map<Long, Integer> expiredStrayDays,
      @Nullable LoadedFiles files) {
    return new LoadRecord(
        loadId,
        loadNumber,
        digest,
        loadVersion,
        rowCount,
        byteCount,
        commitTimeMillis,
        days,
        removed,
        lastColumnId,
        supersededDigests,
        incomplete,
        fileDigest,
        origin,
        restoreVersion,
        legacyDigest,
        rootNumbers,
        expiredStrayDays,
        files,
        overwrites);
  }
}
