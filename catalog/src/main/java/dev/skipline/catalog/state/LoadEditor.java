package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/** Checks the load IDs of a {@link Commit} and updates its table's load records. */
final class LoadEditor {
  private final StateEditor editor;
  private final Commit commit;
  private final String tableName;
  private PSortedMap<String, LoadRecord> loads;

  LoadEditor(StateEditor editor, Commit commit, String tableName) {
    this.editor = editor;
    this.commit = commit;
    this.tableName = tableName;
    loads = editor.previous.getLoads(commit.tableId());
  }

  /** Returns the load version of the commit that this one repeats, as after a lost reply. */
  @Nullable Long findOriginalVersion() {
    Commit.NewLoad load = commit.load();
    if (load == null) {
      boolean repeatsRemoval =
          commit.restoredRemovalId() == null
              && !commit.removedLoadIds().isEmpty()
              && commit.removedLoadIds().stream()
                  .map(loads::get)
                  .allMatch(removed -> removed != null && removed.removed());
      return repeatsRemoval ? editor.loadVersion : null;
    }
    if (load.uniqueFile() != null) {
      load.uniqueFile().checkNotLoaded(load, loads);
    }
    LoadRecord original = loads.get(load.loadId());
    if (original == null || original.loadNumber() != commit.writeId()) {
      checkNoNewerDuplicate(load);
    }
    if (isReload() && !commit.removedLoadIds().equals(List.of(load.loadId()))) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE, "load \"%s\" has lost rows meanwhile", load.loadId());
    }
    return original != null
            && original.isRepeatedBy(
                load::matchesDigest, load.lastColumnId(), commit.removedLoadIds(), loads)
            && !isReload()
        ? original.loadVersion()
        : null;
  }

  /** Throws if the writer of {@code load} has not seen a load of the same content or files. */
  private void checkNoNewerDuplicate(Commit.NewLoad load) {
    Long checkedVersion = load.checkedVersion();
    if (checkedVersion == null) {
      return;
    }
    Set<String> keys = LoadedFiles.collectKeys(load.files());
    for (LoadRecord other : loads.values()) {
      if (Math.max(other.loadVersion(), other.restoreVersion()) > checkedVersion
          && (load.matchesDigest(other.digest())
              || !Collections.disjoint(keys, LoadedFiles.collectKeys(other.files())))) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "load \"%s\" has committed a file of load \"%s\" meanwhile",
            other.loadId(),
            load.loadId());
      }
    }
  }

  /** Throws if the commit's write, or one whose rows it includes, has failed. */
  void checkOutcomes() {
    CommandResult outcome = editor.previous.findOutcome(commit.writeId());
    if (outcome != null) {
      var _ = outcome.getValueOrThrow();
    }
    Commit.NewLoad load = commit.load();
    if (load != null && !load.memberWriteIds().stream().allMatch(editor.previous::isCommittable)) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "load \"%s\" failed on another connection", load.loadId());
    }
  }

  /** Records that {@code loadVersion} holds the rows of the load's other writes. */
  void recordOutcomes(long loadVersion) {
    Commit.NewLoad load = commit.load();
    if (load != null) {
      PendingWrite.setOutcomes(
          editor, new CatalogCommand.SetOutcomes(load.memberWriteIds(), loadVersion, null, ""));
    }
  }

  /**
   * Fails the writes that began to remove {@code load} before it was removed and restored. It
   * stands in for {@link Commit#snapshotVersion} below {@link RowConflicts#FEATURE_LEVEL}.
   */
  private void failDelayedRemovals(LoadRecord load) {
    List<Long> writeIds =
        List.copyOf(
            Maps.filterValues(
                    editor.pendingWrites,
                    write -> write.reservedLoadNumbers().contains(load.loadNumber()))
                .keySet());
    PendingWrite.setOutcomes(
        editor,
        new CatalogCommand.SetOutcomes(
            writeIds,
            0,
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "load \"%s\" was removed and restored after this statement began"
                .formatted(load.loadId())));
  }

  /** Returns whether the commit replaces an incomplete load with the same content. */
  boolean isReload() {
    Commit.NewLoad load = commit.load();
    LoadRecord original =
        load == null ? null : editor.previous.getLoads(commit.tableId()).get(load.loadId());
    return load != null && original != null && original.isReloadedBy(load);
  }

  static void markIncomplete(StateEditor editor, CatalogCommand.MarkIncomplete command) {
    long tableId = editor.previous.getTable(command.tableId()).schema().id();
    updateLoads(editor, tableId, command.loadNumbers(), LoadRecord::markIncomplete);
  }

  /** Records that retention took stray rows from some loads, each up to its last day. */
  void recordExpiredStrayRows(Set<Long> loadNumbers, long removalId, LongToIntFunction getLastDay) {
    updateLoads(
        editor,
        commit.tableId(),
        loadNumbers,
        load -> {
          Map<Long, Integer> lastDays =
              new TreeMap<>(Map.of(removalId, getLastDay.applyAsInt(load.loadNumber())));
          load.expiredStrayDays()
              .forEach((id, day) ->
                  lastDays.merge(
                      editor.retained.removals().containsKey(id) ? id : 0, day, Math::max));
          return load.withExpiredStrayDays(lastDays);
        });
  }

  void recordRestoredStrayRows(Restoration restoration) {
    updateLoads(
        editor,
        commit.tableId(),
        restoration.loadNumbers(),
        load -> {
          Map<Long, Integer> lastDays = new TreeMap<>(load.expiredStrayDays());
          return lastDays.remove(restoration.removal().id()) == null
              ? load
              : load.withExpiredStrayDays(lastDays);
        });
  }

  static void updateLoads(
      StateEditor editor, long tableId, Set<Long> loadNumbers, UnaryOperator<LoadRecord> update) {
    PSortedMap<String, LoadRecord> loads =
        editor.loads.getOrDefault(tableId, editor.previous.getLoads(tableId));
    for (LoadRecord load : loads.values()) {
      if (loadNumbers.contains(load.loadNumber())) {
        loads = loads.plus(load.loadId(), update.apply(load));
      }
    }
    editor.loads = editor.loads.minus(tableId).plus(tableId, loads);
  }

  List<LoadRecord> resolveRemovedLoads() {
    List<LoadRecord> removedLoads = new ArrayList<>();
    for (String loadId : new LinkedHashSet<>(commit.removedLoadIds())) {
      LoadRecord load = loads.get(loadId);
      if (load == null || load.removed()) {
        throw SqlException.of(
            SqlState.UNDEFINED_OBJECT, "table \"%s\" has no load \"%s\"", tableName, loadId);
      }
      removedLoads.add(load);
    }
    Long snapshotVersion = commit.snapshotVersion();
    if (snapshotVersion != null) {
      Set<String> loadIds = Set.copyOf(commit.removedLoadIds());
      RowConflicts.checkNoNewRows(
          editor.previous,
          commit.tableId(),
          snapshotVersion,
          load -> loadIds.contains(load.loadId()));
    }
    return removedLoads;
  }

  void recordLoads(List<LoadRecord> removedLoads, List<LoadRecord> restoredLoads) {
    removedLoads.forEach(load -> loads = loads.plus(load.loadId(), load.markRemoved()));
    if (!restoredLoads.isEmpty()) {
      restoreLoads(restoredLoads);
    }
    Commit.NewLoad load = commit.load();
    if (load != null) {
      removedLoads.forEach(replaced -> checkNoRevival(load, replaced));
      putLoad(createRecord(load, removedLoads));
    }
    editor.loads = editor.loads.minus(commit.tableId()).plus(commit.tableId(), loads);
  }

  /**
   * Throws if {@code load} has an input of {@code replaced}, and rows of that were deleted. The
   * writer applies the whole rule; this catches an erasure since, which may have changed no part.
   */
  private static void checkNoRevival(Commit.NewLoad load, LoadRecord replaced) {
    if (replaced.hasDeletedRows()
        && (load.matchesDigest(replaced.digest())
            || !Collections.disjoint(
                LoadedFiles.collectKeys(load.files()),
                LoadedFiles.collectKeys(replaced.files())))) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "DELETE has removed %s rows of load \"%s\", which the same content would bring back; restore those removals first, or drop the load, load the content under another load ID and repeat the DELETE",
          replaced.countDeletedRows() > 0 ? replaced.countDeletedRows() : "any matching lost",
          replaced.loadId());
    }
  }

  /** A dropped load that returns beside a live relative gets new roots for those they share. */
  private void restoreLoads(List<LoadRecord> restoredLoads) {
    Set<Long> liveRoots =
        LoadRecord.collectRoots(loads.values().stream().filter(load -> !load.removed()).toList());
    for (LoadRecord load : restoredLoads) {
      List<Long> roots = new ArrayList<>();
      for (long root : load.listRoots()) {
        roots.add(liveRoots.contains(root) ? editor.nextId++ : root);
      }
      putLoad(load.markRestored(editor.loadVersion, List.copyOf(roots)));
      if (editor.previous.featureLevel() < RowConflicts.FEATURE_LEVEL) {
        failDelayedRemovals(load);
      }
    }
  }

  private void putLoad(LoadRecord load) {
    LoadRecord previous = loads.get(load.loadId());
    if (previous != null && !previous.removed()) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load ID \"%s\" of table \"%s\" now belongs to another load; drop that load first",
          load.loadId(),
          tableName);
    }
    boolean supersedes = previous != null && editor.entry.hasRulesVersion(1);
    loads =
        loads.plus(
            load.loadId(), supersedes ? supersedeLoad(load, requireNonNull(previous)) : load);
  }

  private LoadRecord supersedeLoad(LoadRecord load, LoadRecord previous) {
    LoadRecord successor = load.supersedeLoad(previous);
    boolean supersedesDeletedRows =
        previous.supersedesDeletedRows()
            || (previous.hasDeletedRows() && previous.loadNumber() != load.loadNumber());
    return supersedesDeletedRows && editor.previous.featureLevel() >= LoadRecord.FEATURE_LEVEL
        ? successor.withOverwrites(successor.getOverwrites().recordSupersededDeletion())
        : successor;
  }

  private LoadRecord createRecord(Commit.NewLoad load, List<LoadRecord> removedLoads) {
    List<LoadRecord> replacedLoads =
        editor.previous.featureLevel() >= LoadRecord.FEATURE_LEVEL
            ? OverwriteRules.addMissedOverwrites(editor.previous, commit.tableId(), removedLoads)
            : removedLoads;
    List<Part> parts =
        commit.addedParts().stream()
            .filter(part -> part.loadNumbers().contains(commit.writeId()))
            .toList();
    OverwriteRules.checkReplacement(
        editor.previous.getTable(commit.tableId()).schema(),
        replacedLoads,
        PartSets.selectParts(parts, Projection.BASE_ID));
    return new LoadRecord(
            load.loadId(),
            commit.writeId(),
            load.digest(),
            editor.loadVersion,
            PartSets.countBaseRows(parts),
            CatalogState.countBytes(parts),
            editor.entry.timeMillis(),
            parts.stream().map(Part::day).distinct().sorted().toList(),
            false,
            load.lastColumnId(),
            List.of(),
            false,
            load.uniqueFile() == null ? null : load.uniqueFile().digest(),
            load.origin(),
            0,
            null,
            editor.entry.hasRulesVersion(1)
                ? List.copyOf(LoadRecord.collectRoots(replacedLoads))
                : List.of(),
            Map.of(),
            load.files(),
            null)
        .withOverwrites(OverwriteHistory.inheritFrom(replacedLoads));
  }
}
