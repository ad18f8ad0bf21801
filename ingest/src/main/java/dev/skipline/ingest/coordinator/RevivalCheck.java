package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadExpiry;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.LoadedFiles.Coverage;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.formats.RowExtent;
import dev.skipline.ingest.coordinator.FileMatcher.Match;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import dev.skipline.storage.part.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a retry or a replacement from bringing back removed rows. It applies to a load that has a
 * known ID, replaces loads or overwrites a range; any other load is a deliberate one. The IDs of a
 * table that was copied are known in the copy. Content that cannot be compared counts as the same.
 *
 * <p>A DELETE after the check changes parts that the commit removes, so the committer checks again.
 */
final class RevivalCheck {
  private final LoadContent content;
  private final boolean hasLoadId;
  private final Supplier<FileMatcher> matcher;

  /** {@code hasLoadId} is false if the broker has generated the load's ID. */
  RevivalCheck(LoadContent content, boolean hasLoadId) {
    this.hasLoadId = hasLoadId;
    this.content = content;
    matcher = Suppliers.memoize(content::createMatcher);
  }

  /**
   * Returns {@code commit}, which adds the load, or throws if it may revive rows in {@code state}.
   * The result changes no rows if the load repeats another, whose record may expire before the
   * commit.
   *
   * @param rows those of the load
   * @param replacesLoads whether the client named loads to replace, even if none of them is live
   */
  Commit checkCommit(CatalogState state, Commit commit, RowExtent rows, boolean replacesLoads) {
    Commit.NewLoad load = requireNonNull(commit.load());
    Table table = state.getTable(commit.tableId());
    Map<String, LoadRecord> loads = state.getLoads(commit.tableId());
    LoadRecord original = loads.get(load.loadId());
    if (original != null) {
      if (original.isRepeatedBy(
              load::matchesDigest, load.lastColumnId(), commit.removedLoadIds(), loads)
          && !original.isReloadedBy(load)) {
        return Commit.of(commit.writeId(), table.schema(), List.of(), List.of()).withLoad(load);
      }
      if (original.removed() || !load.matchesDigest(original.digest())) {
        checkRemovedContent(table.schema(), original, load);
      } else {
        content.checkSameColumns(table.schema(), original);
      }
    }
    boolean isReplacement =
        replacesLoads || !commit.removedLoadIds().isEmpty() || commit.overwrite() != null;
    if ((hasLoadId || isReplacement)
        && (original == null || !load.matchesDigest(original.digest()))) {
      checkNotExpired(loads, commit.tableId(), rows, isReplacement);
    }
    List<LoadRecord> candidates =
        original == null ? listComparedLoads(state, commit.tableId()) : List.of();
    List<LoadRecord> copies = SourceSummaries.findCopiesOfLoad(state, candidates, load.loadId());
    if (original != null || isReplacement || !copies.isEmpty()) {
      new DeletedRowCheck(content, matcher.get(), state, commit, DeletedRowCheck.NEW_ID_REMEDY)
          .checkLoads(isReplacement || !copies.isEmpty());
    }
    checkNotCopied(
        table.schema(),
        copies.stream().filter(copy -> !commit.removedLoadIds().contains(copy.loadId())).toList(),
        load.loadId(),
        rows);
    checkUnknownIds(state, commit, SourceSummaries.findCopiesOfUnknownIds(state, candidates), rows);
    if (original != null && original.hasDeletedRows()) {
      // Below that level, the new record would not show that its ID had deleted rows.
      LoadCommitter.checkUpgraded(state, "reusing the ID of a load with deleted rows");
    }
    return commit;
  }

  /**
   * Treats the load as a retry of a load of the sources of {@code copies}, whose IDs are unknown.
   * Their lists of files decide, or else their times.
   */
  private void checkUnknownIds(
      CatalogState state, Commit commit, List<LoadRecord> copies, RowExtent rows) {
    if (copies.isEmpty()) {
      return;
    }
    new DeletedRowCheck(content, matcher.get(), state, commit, PossibleDuplicates.EXPIRY_REMEDY)
        .checkUnknownIds(copies);
    TableSchema schema = state.getTable(commit.tableId()).schema();
    for (LoadRecord copy : copies) {
      String entries = requireNonNull(copy.findSourceSummary()).entries();
      // The purge of a table must not stop the queries that fill its summary tables, nor that of a
      // staging table the loads of its target.
      boolean mayRepeatSource =
          entries != null
              ? !matcher.get().findEntryMatches(copy, entries).isEmpty()
              : content.listSourceTableIds().isEmpty()
                  && SourceLoads.hasOlderSource(copy, schema.id());
      if (mayRepeatSource
          && commit.overwrite() == null
          && !commit.removedLoadIds().contains(copy.loadId())
          && PossibleDuplicates.mayHoldRows(copy, rows, schema, false)) {
        throw SqlException.of(
            SqlState.UNIQUE_VIOLATION,
            "the load may repeat one of a table that was read by the query of load \"%s\", and whose load IDs are no longer known; %s",
            copy.loadId(),
            PossibleDuplicates.EXPIRY_REMEDY);
      }
    }
  }

  /** Returns the loads whose sources may know the ID of the new load. */
  private List<LoadRecord> listComparedLoads(CatalogState state, long tableId) {
    List<Long> sourceIds = content.listSourceTableIds();
    if (!hasLoadId || sourceIds.contains(tableId)) {
      return List.of();
    }
    // Queries may copy the loads of one table in turn, each under its own ID.
    return state.getLoads(tableId).values().stream()
        .filter(load -> sourceIds.isEmpty() || !load.listSourceTableIds().containsAll(sourceIds))
        .toList();
  }

  /** Refuses what may be the content of a load whose record has expired. */
  private void checkNotExpired(
      Map<String, LoadRecord> loads, long tableId, RowExtent rows, boolean isReplacement) {
    List<FileDigest> files = content.listReadFiles();
    if (files.isEmpty() && content.listSourceTableIds().equals(List.of(tableId))) {
      return;
    }
    Stream<@Nullable RowExtent> fileRows =
        isReplacement ? files.stream().map(FileDigest::extent) : Stream.of();
    List<Integer> expiredDays = LoadExpiry.findExpiredDays(loads);
    if (Stream.concat(Stream.of(rows), fileRows)
        .anyMatch(extent -> PossibleDuplicates.hasExpiredMainDay(expiredDays, extent))) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the load has rows of days whose load records have expired, so it may repeat a load whose rows were removed or erased; %s",
          PossibleDuplicates.EXPIRY_REMEDY);
    }
  }

  /**
   * Refuses a late retry of content that was removed or replaced under the ID of {@code original},
   * where its digest differs although the client has sent the same.
   */
  private void checkRemovedContent(TableSchema schema, LoadRecord original, Commit.NewLoad load) {
    LoadedFiles newFiles = load.files();
    LoadedFiles currentFiles = original.files();
    if (newFiles != null && currentFiles != null && newFiles.repeatsSupersededQuery(currentFiles)) {
      throw LoadRecord.createRemovedContentError(original.loadId());
    }
    boolean mayHaveOtherColumns = schema.lastColumnId() != original.lastColumnId();
    if (original.removed()
        && (content.coverage() == Coverage.ALL_FILES
            || (content.hasInsertedRows() && mayHaveUnknownRows(original, mayHaveOtherColumns)))) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load \"%s\" was removed, and these rows cannot be compared with its content, since one of them is the result of a large query or of an earlier release; restore its removal (see system.removals) or use another load ID",
          original.loadId());
    }
    List<Match> matches = matcher.get().findMatches(original);
    Set<FileDigest> directFiles = new HashSet<>();
    Set<FileDigest> knownFiles = new HashSet<>();
    Set<FileDigest> removedFiles = new HashSet<>(content.files());
    for (Match match : matches) {
      knownFiles.add(match.file());
      if (!match.dependsOnColumns()) {
        directFiles.add(match.file());
      }
      if (!match.isSuperseded() && !original.removed()) {
        removedFiles.remove(match.file());
      }
    }
    if (removedFiles.isEmpty() || !knownFiles.containsAll(content.files())) {
      return;
    }
    // A file with other options is a deliberate reload. An INSERT has none.
    if (directFiles.containsAll(content.files())
        ? content.hasInsertedRows() || content.lastListedColumnId() > original.lastColumnId()
        : mayHaveOtherColumns) {
      throw LoadRecord.createRemovedContentError(original.loadId());
    }
  }

  /** Returns whether {@code load} may have the inserted rows although nothing matches them. */
  private static boolean mayHaveUnknownRows(LoadRecord load, boolean mayHaveOtherColumns) {
    LoadOrigin origin = load.origin();
    return switch (load.getCoverage()) {
      case ALL_ROWS -> false;
      case ALL_FILES, EXPIRED -> true;
      // Its digest covers all columns. Releases without an origin had no INSERT.
      case PARTIAL -> mayHaveOtherColumns && origin != null && origin.fileCount() == 0;
    };
  }

  /** Refuses the retry or replacement of a load whose rows one of {@code copies} may hold. */
  private static void checkNotCopied(
      TableSchema schema, List<LoadRecord> copies, String loadId, RowExtent rows) {
    for (LoadRecord copy : copies) {
      if (PossibleDuplicates.mayHoldRows(copy, rows, schema, true)) {
        throw SqlException.of(
            SqlState.UNIQUE_VIOLATION,
            "load ID \"%s\" was used in a table that was read by the query of load \"%s\", so this table may have its rows already; to correct them, overwrite their range under a new load ID, and to add rows, use a new load ID",
            loadId,
            copy.loadId());
      }
    }
  }
}
