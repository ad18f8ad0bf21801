package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.state.OverwriteHistory.Overwrite;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies the part of a {@link Commit} that overwrites a range or restores overwritten rows. */
final class OverwriteEditor {
  private final StateEditor editor;
  private final Commit commit;
  private final Table table;
  private final RemovalEditor removals;

  OverwriteEditor(StateEditor editor, Commit commit, Table table) {
    this.editor = editor;
    this.commit = commit;
    this.table = table;
    removals = new RemovalEditor(editor);
  }

  /** Checks the overwrite of the commit, and moves the rows in its range to a new removal. */
  void applyOverwrite(List<Part> removed, Table changed, @Nullable Restoration restoration) {
    RangeOverwrite request = requireNonNull(commit.overwrite());
    TimeRange range = request.range();
    OverwriteRules.Repetition repetition =
        restoration == null
            ? null
            : OverwriteRules.findRepetition(editor.previous, restoration.removal());
    checkRangeRemoved(range, removed, repetition);
    List<Part> retained = new ArrayList<>(commit.retainedParts());
    commit.retainedParts().forEach(editor::assignPart);
    for (Part part : removed) {
      if (part.projectionId() == Projection.BASE_ID
          && range.containsPart(part)
          && (repetition == null || repetition.loadNumbers().containsAll(part.loadNumbers()))) {
        retained.add(part);
      } else {
        editor.releasePart(part);
      }
    }
    List<Part> kept =
        commit.addedParts().stream()
            .filter(part -> !part.loadNumbers().contains(commit.writeId()))
            .toList();
    checkRowCount(removed, kept, retained);

    Overwrite overwrite =
        new Overwrite(
            range,
            repetition == null ? editor.loadVersion : repetition.overwrite().firstVersion(),
            editor.loadVersion,
            PartSets.countBaseRows(retained));
    Map<Long, Set<Integer>> daysByLoad = groupDaysByLoad(retained);
    for (LoadRecord load : editor.previous.getLoads(commit.tableId()).values()) {
      if (daysByLoad.containsKey(load.loadNumber())
          && RowConflicts.hasNewRows(
              commit.tableId(), load, request.snapshotVersion(), editor.previous)) {
        throw RangeOverwrite.createConflictError(load.loadId());
      }
      if (OverwriteRules.mayLackRows(table, load, range)
          && (repetition == null || repetition.loadNumbers().contains(load.loadNumber()))) {
        daysByLoad.putIfAbsent(load.loadNumber(), Set.of());
      }
    }
    LoadEditor.updateLoads(
        editor,
        commit.tableId(),
        daysByLoad.keySet(),
        load ->
            load.withOverwrites(
                load.getOverwrites()
                    .recordRemoval(
                        overwrite,
                        requireNonNull(daysByLoad.get(load.loadNumber())).stream()
                            .filter(day -> !hasRows(changed, day, load.loadNumber()))
                            .toList(),
                        countRetainedRows(load))));
    if (repetition == null) {
      updateHistories(
          Set.of(commit.writeId()), history -> history.addApplied(overwrite, List.of()));
    } else {
      List<Overwrite> repeated = List.of(repetition.overwrite());
      updateHistories(
          repetition.loadNumbers(), history -> history.removeReverted(overwrite.firstVersion()));
      updateHistories(
          requireNonNull(restoration).loadNumbers(),
          history ->
              history.applied().containsAll(repeated)
                  ? history.addApplied(overwrite, repeated)
                  : history);
    }
    removals.addRemoval(Removal.Kind.OVERWRITE, table.schema(), List.of(), retained);
  }

  private @Nullable Long countRetainedRows(LoadRecord load) {
    Map<Long, Commit.LoadRows> rowsByLoad = commit.retainedRows();
    if (rowsByLoad == null) {
      return null;
    }
    Commit.LoadRows rows = rowsByLoad.get(load.loadNumber());
    return rows == null ? 0 : rows.rowCount();
  }

  /** Fails if a part with rows to overwrite was added after the commit's plan. */
  private void checkRangeRemoved(
      TimeRange range, List<Part> removed, OverwriteRules.@Nullable Repetition repetition) {
    Set<Part> removedSet = Set.copyOf(removed);
    checkPrecondition(
        table
            .getParts(Projection.BASE_ID)
            .streamParts()
            .filter(range::overlapsPart)
            .filter(part ->
                repetition == null
                    || !Collections.disjoint(part.loadNumbers(), repetition.loadNumbers()))
            .allMatch(removedSet::contains),
        "the range has gained a part");
  }

  /** Throws if an overwrite forbids {@code restoration}, or the commit does not repeat one. */
  void checkRestoration(Restoration restoration) {
    OverwriteRules.checkRestoration(editor.previous, restoration);
    OverwriteRules.Repetition repetition =
        OverwriteRules.findRepetition(editor.previous, restoration.removal());
    RangeOverwrite request = commit.overwrite();
    checkPrecondition(
        Objects.equals(
            repetition == null ? null : repetition.overwrite().range(),
            request == null ? null : request.range()),
        "the restored rows of an overwrite have changed");
  }

  /** Marks the restored loads, so that a removed overwrite that returns removes their rows. */
  void recordRevertedOverwrites(Restoration restoration) {
    List<LoadRecord> removedLoads =
        new ArrayList<>(restoration.removal().listSuccessors(editor.previous));
    for (Removal other : editor.previous.retained().removals().values()) {
      if (other.schema().id() == commit.tableId() && other.id() != restoration.removal().id()) {
        removedLoads.addAll(other.loads());
      }
    }
    List<Long> reverted =
        OverwriteHistory.collectOverwrites(removedLoads, OverwriteHistory::applied).stream()
            .filter(overwrite -> OverwriteRules.supersedesRows(overwrite, restoration))
            .map(Overwrite::firstVersion)
            .toList();
    if (!reverted.isEmpty()) {
      updateHistories(
          Part.collectLoadNumbers(restoration.listSources()).stream()
              .filter(restoration.loadNumbers()::contains)
              .collect(Collectors.toSet()),
          history -> history.addReverted(reverted));
    }
  }

  /**
   * Ends the removal of an overwrite or DELETE, and moves the rows of {@code successors} to a new
   * one.
   */
  void revertOverwrite(Restoration restoration, List<Part> removed, List<LoadRecord> successors) {
    Set<Long> successorNumbers = new TreeSet<>();
    successors.forEach(load -> successorNumbers.add(load.loadNumber()));
    List<Part> successorParts = new ArrayList<>();
    List<Part> remainingParts = new ArrayList<>();
    for (Part part : commit.retainedParts()) {
      (successorNumbers.containsAll(part.loadNumbers()) ? successorParts : remainingParts)
          .add(part);
    }
    checkPrecondition(
        Collections.disjoint(Part.collectLoadNumbers(remainingParts), restoration.loadNumbers()),
        "the loads of the removal have changed");
    removals.finishRestoration(restoration, remainingParts);
    successorParts.forEach(editor::assignPart);
    for (Part part : removed) {
      if (successorNumbers.containsAll(part.loadNumbers())) {
        successorParts.add(part);
      } else {
        editor.releasePart(part);
      }
    }
    List<Part> sources = new ArrayList<>(removed);
    sources.addAll(restoration.mixedParts());
    remainingParts.addAll(successorParts);
    checkRowCount(sources, commit.addedParts(), remainingParts);
    if (!successors.isEmpty()) {
      removals.addRemoval(Removal.Kind.DROP_LOAD, table.schema(), successors, successorParts);
    }

    if (editor.previous.featureLevel() >= LoadRecord.FEATURE_LEVEL) {
      Map<Long, Integer> expiredDays = OverwriteRules.findExpiredDays(editor.previous, restoration);
      LoadEditor.updateLoads(
          editor,
          commit.tableId(),
          expiredDays.keySet(),
          load -> {
            Map<Long, Integer> lastDays = new TreeMap<>(load.expiredStrayDays());
            lastDays.merge(0L, requireNonNull(expiredDays.get(load.loadNumber())), Math::max);
            return load.withExpiredStrayDays(lastDays);
          });
    }
    Map<Long, Set<Integer>> daysByLoad = groupDaysByLoad(restoration.listSources());
    LoadEditor.updateLoads(
        editor,
        commit.tableId(),
        restoration.loadNumbers(),
        load ->
            load.withOverwrites(
                load.getOverwrites()
                    .recordRestoration(
                        restoration.removal(),
                        daysByLoad.getOrDefault(load.loadNumber(), Set.of()))));
  }

  private void updateHistories(Set<Long> loadNumbers, UnaryOperator<OverwriteHistory> update) {
    LoadEditor.updateLoads(
        editor,
        commit.tableId(),
        loadNumbers,
        load -> load.withOverwrites(update.apply(load.getOverwrites())));
  }

  private static boolean hasRows(Table table, int day, long loadNumber) {
    return table.getParts(Projection.BASE_ID).getDayParts(day).stream()
        .anyMatch(part -> part.loadNumbers().contains(loadNumber));
  }

  static Map<Long, Set<Integer>> groupDaysByLoad(List<Part> parts) {
    Map<Long, Set<Integer>> daysByLoad = new HashMap<>();
    for (Part part : parts) {
      part.loadNumbers()
          .forEach(load -> daysByLoad.computeIfAbsent(load, _ -> new TreeSet<>()).add(part.day()));
    }
    return daysByLoad;
  }

  private void checkRowCount(List<Part> sources, List<Part> live, List<Part> retained) {
    checkPrecondition(
        PartSets.countBaseRows(sources)
            == PartSets.countBaseRows(live) + PartSets.countBaseRows(retained),
        "some rows would be neither live nor retained");
  }

  private void checkPrecondition(boolean holds, String problem) {
    if (!holds) {
      throw new StaleCommitException(
          "could not commit write %s to table \"%s\": %s"
              .formatted(commit.writeId(), table.schema().name(), problem));
    }
  }
}
