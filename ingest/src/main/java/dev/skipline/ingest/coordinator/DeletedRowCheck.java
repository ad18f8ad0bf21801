package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.LoadedFiles.Coverage;
import dev.skipline.catalog.state.OverwriteRules;
import dev.skipline.catalog.state.RangeOverwrite;
import dev.skipline.catalog.state.SourceSummary;
import dev.skipline.catalog.state.UnrecordedErasures;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.coordinator.FileMatcher.Match;
import dev.skipline.ingest.worker.WriteProtocol.FileDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The part of {@link RevivalCheck} that concerns deleted rows, for one commit and state. */
final class DeletedRowCheck {
  static final String NEW_ID_REMEDY =
      "to load it anyway, drop that load or DELETE the range, load the content under another load"
          + " ID without replacing anything, and repeat the DELETE";

  private final LoadContent content;
  private final FileMatcher matcher;
  private final CatalogState state;
  private final Commit commit;
  private final String remedy;
  private final Commit.NewLoad load;
  private final TableSchema schema;
  private final List<LoadRecord> loads;

  /** The loads whose ID, or the place of whose rows, the new load takes. */
  private final Set<LoadRecord> targets = Sets.newIdentityHashSet();

  /** Rows that are present do not return, whatever was deleted from another load of their file. */
  private final Set<FileDigest> presentFiles;

  DeletedRowCheck(
      LoadContent content, FileMatcher matcher, CatalogState state, Commit commit, String remedy) {
    this.remedy = remedy;
    this.content = content;
    this.matcher = matcher;
    this.state = state;
    this.commit = commit;
    load = requireNonNull(commit.load());
    schema = state.getTable(commit.tableId()).schema();
    loads = UnrecordedErasures.listLoads(state, state.getTable(commit.tableId()));
    loads.stream().filter(this::isTarget).forEach(targets::add);
    presentFiles =
        targets.stream()
            .filter(target -> !target.removed() && !target.hasDeletedRows())
            .flatMap(target -> matcher.findMatches(target).stream())
            .filter(match -> !match.isSuperseded())
            .map(Match::file)
            .collect(Collectors.toSet());
  }

  /**
   * Throws if the new load may bring back a deleted row.
   *
   * @param comparesAllLoads whether the loads that are no targets count too
   */
  void checkLoads(boolean comparesAllLoads) {
    List<LoadRecord> compared =
        loads.stream().filter(other -> comparesAllLoads || targets.contains(other)).toList();
    List<LoadRecord> unknownLoads = new ArrayList<>();
    Set<String> stagedKeys = collectStagedKeys();
    for (LoadRecord other : compared) {
      if (other.hasDeletedRows() || other.supersedesDeletedRows()) {
        matcher.findMatches(other).stream()
            .filter(Match::mayHaveDeletedRows)
            .forEach(match -> checkPresent(match.file(), other));
        checkStagedFiles(stagedKeys, other);
      }
      if (targets.contains(other) ? !canCompare(other) : mayOverwriteWithFileOf(other)) {
        unknownLoads.add(other);
      }
    }
    unknownLoads.addAll(checkCopies(SourceLoads.addSupersededCopies(compared)));
    checkComparable(unknownLoads);
  }

  /** Throws if the new load, as a retry in a source of {@code copies}, may revive a row. */
  void checkUnknownIds(List<LoadRecord> copies) {
    checkComparable(
        checkCopies(copies).stream()
            .filter(copy -> SourceLoads.hasOlderSource(copy, schema.id()))
            .toList());
  }

  private void checkComparable(List<LoadRecord> unknownLoads) {
    if (!unknownLoads.isEmpty()) {
      throw createRefusal(
          unknownLoads.getFirst(),
          "and the new content cannot be compared with it, since one of them is the result of a"
              + " query or lacks a digest of each file");
    }
  }

  /** Returns the keys of the absent files that the new load has read whole from other tables. */
  private Set<String> collectStagedKeys() {
    LoadedFiles files = load.files();
    SourceSummary summary = files == null ? null : files.sourceSummary();
    if (summary == null
        || summary.isSelective()
        || summary.deletedEntries() == null
        || content.listSourceTableIds().contains(commit.tableId())) {
      return Set.of();
    }
    Set<String> keys = collectKeys(summary.entries());
    // A copy of this table lacks the deleted rows too.
    keys.removeAll(collectKeys(summary.deletedEntries()));
    for (LoadRecord target : targets) {
      LoadedFiles present = target.removed() || target.hasDeletedRows() ? null : target.files();
      if (present != null) {
        SourceSummary sources = present.sourceSummary();
        keys.removeAll(collectKeys(present.entries()));
        keys.removeAll(collectKeys(sources == null ? null : sources.entries()));
      }
    }
    return keys;
  }

  private static Set<String> collectKeys(@Nullable String entries) {
    return LoadedFiles.splitEntries(requireNonNullElse(entries, "")).stream()
        .map(LoadedFiles::getKey)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void checkStagedFiles(Set<String> stagedKeys, LoadRecord other) {
    LoadedFiles files = other.files();
    if (files == null || stagedKeys.isEmpty()) {
      return;
    }
    String entries =
        (other.hasDeletedRows() ? files.entries() : "")
            + (other.supersedesDeletedRows() ? files.supersededEntries() : "");
    if (!Collections.disjoint(stagedKeys, collectKeys(entries))) {
      throw createRefusal(other, "which a file of a table that the query reads would bring back");
    }
  }

  /** Compares the files of the tables that were copied, and returns the copies that prevent it. */
  private List<LoadRecord> checkCopies(List<LoadRecord> compared) {
    List<LoadRecord> unlistedCopies = new ArrayList<>();
    for (LoadRecord copy : compared) {
      SourceSummary summary = copy.findSourceSummary();
      if (summary == null || copy.rowCount() == 0) {
        continue;
      }
      String entries = mayLackRowsOfAnyFile(copy) ? summary.entries() : summary.deletedEntries();
      if (entries == null) {
        unlistedCopies.add(copy);
      } else {
        matcher.findEntryMatches(copy, entries).forEach(match -> checkPresent(match.file(), copy));
      }
    }
    List<LoadRecord> unknownCopies = new ArrayList<>();
    for (SourceLoads sources : SourceLoads.findSources(state, unlistedCopies)) {
      List<LoadRecord> changedCopies =
          sources.copies().stream().filter(this::mayLackRowsOfAnyFile).toList();
      for (Match match : sources.findMatches(matcher)) {
        if (match.mayHaveDeletedRows()) {
          checkPresent(match.file(), match.load());
        } else if (!changedCopies.isEmpty()) {
          checkPresent(match.file(), changedCopies.getFirst());
        }
      }
      boolean isComplete = sources.isComplete();
      boolean listsDeletedFiles =
          sources.hasAllTables() && sources.sources().stream().noneMatch(this::hidesDeletedFiles);
      sources.copies().stream()
          .filter(copy -> !(mayLackRowsOfAnyFile(copy) ? isComplete : listsDeletedFiles))
          .filter(this::mayHaveSourceFile)
          .forEach(unknownCopies::add);
    }
    return unknownCopies;
  }

  /** If the sources have other loads than the copied ones, only the times tell them apart. */
  private boolean mayLackRowsOfAnyFile(LoadRecord copy) {
    SourceSummary summary = requireNonNull(copy.findSourceSummary());
    boolean listsCopiedFiles = summary.entries() != null && !summary.isSelective();
    return copy.hasDeletedRows()
        && (listsCopiedFiles || targets.contains(copy) || overlapsTimes(copy));
  }

  private boolean hidesDeletedFiles(LoadRecord source) {
    return source.hasDeletedRows()
        && (source.getCoverage() == Coverage.PARTIAL || source.findSourceSummary() != null)
        && overlapsTimes(source);
  }

  /** Returns whether a new file may be one of the unknown files of the sources of {@code copy}. */
  private boolean mayHaveSourceFile(LoadRecord copy) {
    boolean isOverwrite = commit.overwrite() != null;
    boolean comparesTimes = !targets.contains(copy) || (isOverwrite && !copy.hasDeletedRows());
    return content.listReadFiles().stream()
        .anyMatch(file ->
            !comparesTimes
                || (!presentFiles.contains(file)
                    && PossibleDuplicates.mayBeInSources(
                        file.extent(), copy, schema, isOverwrite)));
  }

  /** A removed or expired load is no target of an overwrite, and may lack the matching entries. */
  private boolean mayOverwriteWithFileOf(LoadRecord other) {
    return commit.overwrite() != null
        && other.hasDeletedRows()
        && (other.hasExpiredFiles() || (other.removed() && other.getCoverage() == Coverage.PARTIAL))
        && content.listReadFiles().stream()
            .anyMatch(file ->
                !presentFiles.contains(file)
                    && PossibleDuplicates.hasMainDay(other, file.extent()));
  }

  private void checkPresent(FileDigest file, LoadRecord holder) {
    if (!presentFiles.contains(file)) {
      throw createRefusal(holder, "which the content of " + file.name() + " would bring back");
    }
  }

  /** The times of a copy that has changed them rule out no file of its sources. */
  private boolean overlapsTimes(LoadRecord other) {
    SourceSummary summary = other.findSourceSummary();
    return (summary != null && summary.changesTimes())
        || (!isEarlier(other.origin(), load.origin()) && !isEarlier(load.origin(), other.origin()));
  }

  private static boolean isEarlier(@Nullable LoadOrigin first, @Nullable LoadOrigin second) {
    Long lastTime = first == null ? null : first.lastTime();
    Long firstTime = second == null ? null : second.firstTime();
    return lastTime != null && firstTime != null && lastTime < firstTime;
  }

  private boolean isTarget(LoadRecord other) {
    RangeOverwrite overwrite = commit.overwrite();
    return other.loadId().equals(load.loadId())
        || commit.removedLoadIds().contains(other.loadId())
        || (overwrite != null
            && !other.removed()
            && !other.hasExpiredFiles()
            && OverwriteRules.overlapsTimes(schema, other, overwrite.range()));
  }

  /** Returns whether the lack of a match shows that no deleted row of {@code other} returns. */
  private boolean canCompare(LoadRecord other) {
    boolean isComparable = content.isComparable(commit.tableId());
    if (!other.hasDeletedRows()) {
      return isComparable
          || !other.supersedesDeletedRows()
          || !other.loadId().equals(load.loadId());
    }
    // A query of the table itself sees no deleted row.
    if (content.listSourceTableIds().equals(List.of(commit.tableId()))
        && content.files().isEmpty()) {
      return true;
    }
    return isComparable
        && switch (other.getCoverage()) {
          case ALL_ROWS -> true;
          case ALL_FILES -> !content.hasInsertedRows();
          case PARTIAL, EXPIRED -> false;
        };
  }

  private SqlException createRefusal(LoadRecord load, String problem) {
    String subject =
        load.countDeletedRows() > 0
            ? "DELETE has removed " + load.countDeletedRows() + " rows of"
            : load.hasDeletedRows() || load.findSourceSummary() == null
                ? "a DELETE or an erasure may have covered rows of"
                : "a DELETE or an erasure may have covered rows of a table that was read by";
    return SqlException.of(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "%s load \"%s\", %s; %s",
        subject,
        load.loadId(),
        problem,
        remedy);
  }
}
