package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.Erasure;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles.Coverage;
import dev.skipline.catalog.state.OverwriteRules;
import dev.skipline.catalog.state.RangeOverwrite;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.coordinator.FileMatcher.Match;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a retry or a replacement from bringing back removed rows. It applies to a load that has a
 * known ID, replaces loads or overwrites a range; any other load is a deliberate one. Content that
 * cannot be compared counts as the same.
 *
 * <p>A DELETE after the check changes parts that the commit removes, so the committer checks again.
 */
final class RevivalCheck {
  private static final String REMEDY =
      "to load it anyway, drop that load or DELETE the range, load the content under another load"
          + " ID without replacing anything, and repeat the DELETE";

  private final LoadContent content;
  private final Supplier<FileMatcher> matcher;

  RevivalCheck(LoadContent content) {
    this.content = content;
    matcher = Suppliers.memoize(content::createMatcher);
  }

  /**
   * Throws if {@code commit}, which adds the load, may revive rows in {@code state}.
   *
   * @param replacesLoads whether the client named loads to replace, even if none of them is live
   */
  void checkCommit(CatalogState state, Commit commit, boolean replacesLoads) {
    Commit.NewLoad load = requireNonNull(commit.load());
    Table table = state.getTable(commit.tableId());
    Map<String, LoadRecord> loads = state.getLoads(commit.tableId());
    LoadRecord original = loads.get(load.loadId());
    if (original != null) {
      if (original.isRepeatedBy(
              load::matchesDigest, load.lastColumnId(), commit.removedLoadIds(), loads)
          && !original.isReloadedBy(load)) {
        return;
      }
      if (original.removed() || !load.matchesDigest(original.digest())) {
        checkRemovedContent(table.schema(), original);
      } else {
        content.checkSameColumns(table.schema(), original);
      }
    }
    boolean isReplacement =
        replacesLoads || !commit.removedLoadIds().isEmpty() || commit.overwrite() != null;
    if (original != null || isReplacement) {
      checkDeletedRows(state, table, commit, load, isReplacement);
    }
  }

  /**
   * Returns the load records of {@code table} as if its erasures from below {@link
   * LoadRecord#FEATURE_LEVEL} were repeated now, since nothing shows which rows those have seen.
   */
  static List<LoadRecord> listLoads(CatalogState state, Table table) {
    long tableId = table.schema().id();
    long lastErasureId =
        state.erasures().erasures().stream()
            .filter(erasure -> erasure.tableId() == tableId && erasure.isInLoadRecords() == null)
            .mapToLong(Erasure::id)
            .max()
            .orElse(0);
    return state.getLoads(tableId).values().stream()
        .map(load -> load.loadNumber() < lastErasureId ? load.recordErasure(table) : load)
        .toList();
  }

  /**
   * Refuses a late retry of content that was removed or replaced under the ID of {@code original},
   * where its digest differs although the client has sent the same.
   */
  private void checkRemovedContent(TableSchema schema, LoadRecord original) {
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
      case ALL_FILES -> true;
      // Its digest covers all columns. Releases without an origin had no INSERT.
      case PARTIAL -> mayHaveOtherColumns && origin != null && origin.fileCount() == 0;
    };
  }

  private void checkDeletedRows(
      CatalogState state, Table table, Commit commit, Commit.NewLoad load, boolean isReplacement) {
    List<LoadRecord> loads = listLoads(state, table);
    List<LoadRecord> targets =
        loads.stream().filter(other -> isTarget(other, table.schema(), commit, load)).toList();
    List<Match> revivals = new ArrayList<>();
    for (LoadRecord other : isReplacement ? loads : targets) {
      if (other.hasDeletedRows() || other.supersedesDeletedRows()) {
        revivals.addAll(matcher.get().findMatches(other));
      }
    }
    revivals.removeIf(match -> !match.mayHaveDeletedRows());
    List<LoadRecord> unknownLoads =
        new ArrayList<>(
            targets.stream().filter(other -> !canCompare(other, commit, load)).toList());
    // A copy that was dropped or replaced still tells which files have deleted rows.
    Set<LoadRecord> targetSet = Sets.newIdentityHashSet();
    targetSet.addAll(targets);
    List<LoadRecord> comparedLoads =
        loads.stream()
            .filter(other ->
                targetSet.contains(other)
                    || (isReplacement && other.hasDeletedRows() && overlapsTimes(other, load)))
            .toList();
    for (SourceLoads sources : SourceLoads.findSources(state, comparedLoads)) {
      List<LoadRecord> copies =
          sources.copies().stream().filter(LoadRecord::hasDeletedRows).toList();
      for (Match match : sources.findMatches(matcher.get())) {
        if (match.mayHaveDeletedRows()) {
          revivals.add(match);
        } else if (!copies.isEmpty()) {
          revivals.add(new Match(match.file(), copies.getFirst(), false, false));
        }
      }
      if (!sources.isComplete() && content.files().size() > (content.hasInsertedRows() ? 1 : 0)) {
        copies.stream().filter(targetSet::contains).forEach(unknownLoads::add);
      }
    }
    Set<FileDigest> presentFiles = revivals.isEmpty() ? Set.of() : collectPresentFiles(targets);
    for (Match match : revivals) {
      if (!presentFiles.contains(match.file())) {
        throw createRefusal(
            match.load(), "which the content of " + match.file().name() + " would bring back");
      }
    }
    if (!unknownLoads.isEmpty()) {
      throw createRefusal(
          unknownLoads.getFirst(),
          "and the new content cannot be compared with it, since one of them is the result of a"
              + " query or lacks a digest of each file");
    }
  }

  /** A reused staging table is the source of many copies, which only their times tell apart. */
  private static boolean overlapsTimes(LoadRecord other, Commit.NewLoad load) {
    return !isEarlier(other.origin(), load.origin()) && !isEarlier(load.origin(), other.origin());
  }

  private static boolean isEarlier(@Nullable LoadOrigin first, @Nullable LoadOrigin second) {
    Long lastTime = first == null ? null : first.lastTime();
    Long firstTime = second == null ? null : second.firstTime();
    return lastTime != null && firstTime != null && lastTime < firstTime;
  }

  /** Rows that are present do not return, whatever was deleted from another load of their file. */
  private Set<FileDigest> collectPresentFiles(List<LoadRecord> targets) {
    return targets.stream()
        .filter(target -> !target.removed() && !target.hasDeletedRows())
        .flatMap(target -> matcher.get().findMatches(target).stream())
        .filter(match -> !match.isSuperseded())
        .map(Match::file)
        .collect(Collectors.toSet());
  }

  /** Returns whether {@code load} takes the ID of {@code other}, or the place of its rows. */
  private static boolean isTarget(
      LoadRecord other, TableSchema schema, Commit commit, Commit.NewLoad load) {
    RangeOverwrite overwrite = commit.overwrite();
    return other.loadId().equals(load.loadId())
        || commit.removedLoadIds().contains(other.loadId())
        || (overwrite != null
            && !other.removed()
            && OverwriteRules.overlapsTimes(schema, other, overwrite.range()));
  }

  /** Returns whether the lack of a match shows that no deleted row of {@code other} returns. */
  private boolean canCompare(LoadRecord other, Commit commit, Commit.NewLoad load) {
    boolean isComparable = content.isComparable(commit.tableId());
    if (!other.hasDeletedRows()) {
      return isComparable
          || !other.supersedesDeletedRows()
          || !other.loadId().equals(load.loadId());
    }
    // A query of the table itself sees no deleted row.
    if (content.sourceTableIds().equals(List.of(commit.tableId())) && content.files().isEmpty()) {
      return true;
    }
    return isComparable
        && switch (other.getCoverage()) {
          case ALL_ROWS -> true;
          case ALL_FILES -> !content.hasInsertedRows();
          case PARTIAL -> false;
        };
  }

  private static SqlException createRefusal(LoadRecord load, String problem) {
    return SqlException.of(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "%s rows of load \"%s\", %s; %s",
        load.countDeletedRows() > 0
            ? "DELETE has removed " + load.countDeletedRows()
            : "a DELETE or an erasure may have covered",
        load.loadId(),
        problem,
        REMEDY);
  }
}
