package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.FormatMethod;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the preconditions of a {@link Commit} and applies it, reading only the days it touches.
 */
final class CommitEditor {
  private static final int EXACT_EXPIRY_LEVEL = 6;

  private record ProjectionDay(int projectionId, int day) {}

  private record CoveredLoad(int projectionId, int day, long loadNumber) {}

  private final StateEditor editor;
  private final Commit commit;
  private final Table table;
  private final RemovalEditor removals;
  private final OverwriteEditor overwrites;

  CommitEditor(StateEditor editor, Commit commit) {
    this.editor = editor;
    this.commit = commit;
    table = editor.previous.getTable(commit.tableId());
    removals = new RemovalEditor(editor);
    overwrites = new OverwriteEditor(editor, commit, table);
  }

  /** Returns the load version that first held the commit's rows. */
  long applyCommit() {
    TrialLimits.beginCommit(commit);
    editor.openWrites = editor.openWrites.minus(commit.writeId());
    LoadEditor loads = new LoadEditor(editor, commit, table.schema().name());
    Long originalVersion = loads.findOriginalVersion();
    if (originalVersion != null) {
      // Success would repeat the transaction's other changes without the load.
      if (editor.isTransactionStep && commit.load() != null) {
        throw new TransactionConflictException(
            "another transaction has committed the load of write " + commit.writeId());
      }
      loads.recordOutcomes(originalVersion);
      return originalVersion;
    }
    loads.checkOutcomes();
    if (!Objects.equals(editor.previous.openWrites().get(commit.writeId()), commit.tableId())) {
      throw PendingWrite.createClosedError(commit.writeId());
    }
    checkPrecondition(
        table.schema().epoch() == commit.schemaEpoch(),
        "its columns, indexes or materialized views changed during write %d",
        commit.writeId());

    List<Part> namedParts = resolveRemovedParts();
    checkReservations(namedParts);
    checkRowRevisions();
    checkAddedFiles();
    Long removalId = commit.restoredRemovalId();
    Restoration restoration = removalId == null ? null : Restoration.of(editor.previous, removalId);
    DeletionEditor deletion =
        commit.deletion() == null ? null : new DeletionEditor(editor, commit, namedParts);
    List<Part> removed = deletion == null ? namedParts : deletion.removedParts;
    List<Part> added =
        new ArrayList<>(deletion == null ? commit.addedParts() : deletion.addedParts);
    Map<Integer, Set<Long>> restoredLoadsByDay = new TreeMap<>();
    if (restoration != null) {
      checkRestoration(restoration);
      overwrites.checkRestoration(restoration);
      added.addAll(restoration.restoredParts());
      restoration
          .groupSourcesByDay()
          .forEach((day, parts) -> restoredLoadsByDay.put(day, Part.collectLoadNumbers(parts)));
      restoredLoadsByDay.values().forEach(numbers -> numbers.retainAll(restoration.loadNumbers()));
    }
    if (restoration != null && restoration.joinsLiveRows()) {
      // The restored base rows join other rows of their loads and days.
      checkAddedCoverage(
          removed,
          added.stream().filter(part -> part.projectionId() != Projection.BASE_ID).toList());
      checkProjectionsReplaced(restoration.listSources(), removed);
    } else {
      checkAddedCoverage(removed, added);
    }
    Table changed = replaceParts(removed, added);
    checkLearnedParts(changed);
    List<LoadRecord> removedLoads = loads.resolveRemovedLoads();
    Set<Long> removedNumbers = Set.copyOf(listLoadNumbers(removedLoads));

    Set<Integer> revisedDays = new TreeSet<>(restoredLoadsByDay.keySet());
    removedLoads.forEach(load -> revisedDays.addAll(load.listDays(table)));
    boolean dividesLoads =
        commit.retention()
            || commit.discardsLostRows()
            || commit.overwrite() != null
            || deletion != null;
    if (dividesLoads) {
      removed.forEach(part -> revisedDays.add(part.day()));
    }
    Set<Integer> days = new TreeSet<>(revisedDays);
    Stream.concat(removed.stream(), added.stream()).forEach(part -> days.add(part.day()));
    if (commit.readyProjectionId() != null) {
      days.addAll(changed.getParts(Projection.BASE_ID).getPartsByDay().keySet());
    }
    List<Projection> projections = changed.schema().projections();
    for (int day : days) {
      checkBaseRows(changed, day, removedNumbers, restoredLoadsByDay.getOrDefault(day, Set.of()));
      checkProjectionCoverage(changed, projections, day);
    }
    if (dividesLoads && editor.entry.hasRulesVersion(2)) {
      checkProjectionsReplaced(PartSets.selectParts(removed, Projection.BASE_ID), removed);
    }

    editor.putTable(changed);
    if (deletion != null) {
      deletion.applyDeletion(changed, revisedDays);
      return editor.loadVersion;
    }
    editor.incrementRowRevisions(commit.tableId(), revisedDays);
    commit.addedParts().forEach(editor::assignPart);
    if (commit.load() != null
        || restoration != null
        || commit.discardsLostRows()
        || !removedLoads.isEmpty()
        || (commit.retention() && !removed.isEmpty())) {
      editor.loadVersion++;
    }
    List<LoadRecord> restoredLoads =
        restoration == null ? List.of() : restoration.removal().loads();
    loads.recordLoads(removedLoads, restoredLoads);
    loads.recordOutcomes(editor.loadVersion);
    if (restoration != null) {
      overwrites.recordRevertedOverwrites(restoration);
      if (restoration.joinsLiveRows()) {
        overwrites.revertOverwrite(restoration, removed, removedLoads);
        return editor.loadVersion;
      }
      removals.finishRestoration(restoration, commit.retainedParts());
      loads.recordRestoredStrayRows(restoration);
    }
    if (commit.overwrite() != null) {
      overwrites.applyOverwrite(removed, changed, restoration);
    } else if (commit.retention() && !removed.isEmpty()) {
      retainExpiredRows(removed, loads);
    } else if (removedLoads.isEmpty() || loads.isReload()) {
      // A reload has all rows of the incomplete load, so there is nothing to restore.
      removed.forEach(editor::releasePart);
    } else {
      retainLoads(
          removedLoads,
          removed,
          commit.load() == null && restoredLoads.isEmpty()
              ? Removal.Kind.DROP_LOAD
              : Removal.Kind.REPLACEMENT);
    }
    return editor.loadVersion;
  }

  private void checkReservations(List<Part> removed) {
    if (commit.yieldsToReservations() == null) {
      return;
    }
    Set<Integer> days =
        Stream.concat(removed.stream(), commit.addedParts().stream())
            .filter(part -> !table.isLearned(part.projectionId()))
            .map(Part::day)
            .collect(Collectors.toSet());
    if (PendingWrite.collectReservingWrites(editor.previous, commit.tableId(), days).stream()
        .anyMatch(writeId -> writeId != commit.writeId())) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "write %d yields to a transaction that removes or restores rows of its days",
          commit.writeId());
    }
  }

  private void checkRowRevisions() {
    for (int day : commit.collectReadDays()) {
      checkPrecondition(
          commit.rowRevisions().getOrDefault(day, 0L)
              == editor.previous.getRowRevision(commit.tableId(), day),
          "rows of day %d were removed or restored during write %d",
          day,
          commit.writeId());
    }
  }

  private void checkRestoration(Restoration restoration) {
    Removal removal = restoration.removal();
    checkPrecondition(
        removal.schema().id() == commit.tableId()
            && Lists.transform(removal.listSuccessors(editor.previous), LoadRecord::loadId)
                .equals(commit.removedLoadIds()),
        "the loads that replaced removal %d have changed",
        removal.id());
    // A load that was restored meanwhile revives retained parts that the commit derived again.
    checkPrecondition(
        !editor.entry.hasRulesVersion(2)
            || restoration.joinsLiveRows()
            || Collections.disjoint(
                collectCoverage(restoration.restoredParts()), collectCoverage(commit.addedParts())),
        "the restorable parts of removal %d have changed",
        removal.id());
    if (removal.kind() == Removal.Kind.RETENTION) {
      checkPrecondition(
          PartSets.countBaseRows(restoration.mixedParts())
                  == PartSets.countBaseRows(commit.addedParts())
                      + PartSets.countBaseRows(commit.retainedParts())
              && Collections.disjoint(
                  Part.collectLoadNumbers(commit.retainedParts()), restoration.loadNumbers()),
          "the loads of removal %d have changed",
          removal.id());
    }
  }

  /** Stray parts are rewritten: the commit has their kept and their expired rows in new parts. */
  private void retainExpiredRows(List<Part> removed, LoadEditor loads) {
    List<Part> strayParts = removed.stream().filter(Part::isStray).toList();
    checkPrecondition(
        PartSets.countBaseRows(strayParts)
            == PartSets.countBaseRows(commit.addedParts())
                + PartSets.countBaseRows(commit.retainedParts()),
        "some expired rows of write %d would not be retained",
        commit.writeId());
    strayParts.forEach(editor::releasePart);
    commit.retainedParts().forEach(editor::assignPart);
    List<Part> retained = new ArrayList<>(commit.retainedParts());
    removed.stream().filter(part -> !part.isStray()).forEach(retained::add);
    long removalId =
        removals.addRemoval(Removal.Kind.RETENTION, table.schema(), List.of(), retained);
    Map<Long, Commit.LoadRows> rowsByLoad = requireNonNullElse(commit.retainedRows(), Map.of());
    for (Part part : commit.retainedParts()) {
      loads.recordExpiredStrayRows(
          Set.copyOf(part.loadNumbers()),
          removalId,
          loadNumber -> {
            Commit.LoadRows rows = rowsByLoad.get(loadNumber);
            return (int) computeDay(rows == null ? part.maxTime() : rows.maxTime());
          });
    }
  }

  private long computeDay(long time) {
    TypeKind kind =
        table.schema().getColumn(requireNonNull(table.schema().timeColumnId())).type().kind();
    return Math.floorDiv(time, kind == TypeKind.DATE ? 1 : Timestamps.MICROS_PER_DAY);
  }

  /** Retains the rows of {@code loads}, and releases the removed parts that hold other rows too. */
  private void retainLoads(List<LoadRecord> loads, List<Part> removed, Removal.Kind kind) {
    Set<Long> loadNumbers = Set.copyOf(listLoadNumbers(loads));
    List<Part> retained = new ArrayList<>();
    for (Part part : removed) {
      if (loadNumbers.containsAll(part.loadNumbers())) {
        retained.add(part);
      } else {
        editor.releasePart(part);
      }
    }
    commit.retainedParts().forEach(editor::assignPart);
    retained.addAll(commit.retainedParts());
    if (removals.retainsRows()) {
      List<Part> kept =
          commit.addedParts().stream()
              .filter(part -> !part.loadNumbers().contains(commit.writeId()))
              .toList();
      checkPrecondition(
          PartSets.countBaseRows(removed)
              == PartSets.countBaseRows(kept) + PartSets.countBaseRows(retained),
          "some rows of loads %s would not be retained",
          commit.removedLoadIds());
    }
    removals.addRemoval(kind, table.schema(), loads, retained);
  }

  private List<Part> resolveRemovedParts() {
    List<Part> parts = new ArrayList<>();
    for (PartReference reference : new LinkedHashSet<>(commit.removedParts())) {
      Part part = reference.findPart(table);
      checkPrecondition(part != null, "part %s is no longer live", reference.partId());
      parts.add(requireNonNull(part));
    }
    return parts;
  }

  private void checkAddedFiles() {
    Set<FileId> fileIds = new HashSet<>();
    for (StoredFile file : commit.listNewFiles()) {
      if (file.id().writeId() != commit.writeId() || !fileIds.add(file.id())) {
        throw SqlException.of(
            SqlState.INTERNAL_ERROR,
            "file %s is repeated or does not belong to write %d",
            file.id(),
            commit.writeId());
      }
      // The replicas of a staged commit are confirmed, and replenished, at COMMIT.
      if (!editor.isTransactionStep || commit.confirmedPosition() != null) {
        checkReplicas(file);
      }
    }
  }

  private void checkReplicas(StoredFile file) {
    int replicaCount = editor.previous.replicaCount();
    Long confirmedPosition = commit.confirmedPosition();
    long nodeCount = file.replicas().stream().distinct().filter(editor.nodes::containsKey).count();
    checkPrecondition(
        nodeCount >= replicaCount && nodeCount == file.replicas().size(),
        "file %s needs %d distinct registered replicas but has %s",
        file.id(),
        replicaCount,
        file.replicas());
    for (int nodeId : file.replicas()) {
      checkPrecondition(
          confirmedPosition == null || editor.previous.keepsUploads(nodeId, confirmedPosition),
          "storage node %d has failed or restarted since it received file %s",
          nodeId,
          file.id());
    }
  }

  /** Rejects parts that would count rows twice, as two concurrent backfills would. */
  private void checkAddedCoverage(List<Part> removed, List<Part> added) {
    Map<ProjectionDay, Set<Long>> untouchedLoads = new HashMap<>();
    Function<Part, Set<Long>> getUntouchedLoads =
        part ->
            untouchedLoads.computeIfAbsent(
                new ProjectionDay(part.projectionId(), part.day()),
                key -> collectLoadNumbers(table, key.projectionId(), key.day()));
    removed.forEach(part -> part.loadNumbers().forEach(getUntouchedLoads.apply(part)::remove));
    for (Part part : added) {
      int projectionId = part.projectionId();
      checkPrecondition(acceptsParts(projectionId), "projection %d does not exist", projectionId);
      checkPrecondition(
          Collections.disjoint(getUntouchedLoads.apply(part), part.loadNumbers()),
          "projection %d already covers a load of part %s",
          projectionId,
          part.getId());
    }
  }

  private boolean acceptsParts(int projectionId) {
    LearnedProjection learned = table.findLearnedProjection(projectionId);
    return learned == null
        ? table.schema().collectProjectionIds().contains(projectionId)
        : new LearningEditor(editor).acceptsParts(learned);
  }

  /** Learned parts may cover any loads, but only those that their day has. */
  private void checkLearnedParts(Table changed) {
    for (Part part : commit.addedParts()) {
      checkPrecondition(
          !table.isLearned(part.projectionId())
              || collectLoadNumbers(changed, Projection.BASE_ID, part.day())
                  .containsAll(part.loadNumbers()),
          "part %s has a load that day %d lacks",
          part.getId(),
          part.day());
    }
  }

  private static Set<CoveredLoad> collectCoverage(List<Part> parts) {
    return parts.stream()
        .flatMap(part ->
            part.loadNumbers().stream()
                .map(load -> new CoveredLoad(part.projectionId(), part.day(), load)))
        .collect(Collectors.toSet());
  }

  /**
   * Coverage by load does not show that a load lost only some rows of a day. Every projection part
   * with that load must be replaced, including one that a backfill added after the commit's plan.
   */
  private void checkProjectionsReplaced(List<Part> changedBaseParts, List<Part> removed) {
    Set<CoveredLoad> removedCoverage = collectCoverage(removed);
    for (Part base : changedBaseParts) {
      for (Projection projection : table.schema().projections()) {
        checkPrecondition(
            base.loadNumbers().stream()
                .filter(collectLoadNumbers(table, projection.id(), base.day())::contains)
                .allMatch(load ->
                    removedCoverage.contains(new CoveredLoad(projection.id(), base.day(), load))),
            "\"%s\" would keep rows that write %d removes from day %d",
            projection.name(),
            commit.writeId(),
            base.day());
      }
    }
  }

  private Table replaceParts(List<Part> removed, List<Part> added) {
    Integer readyId = commit.readyProjectionId();
    return new Table(
        readyId == null ? table.schema() : SchemaEditor.markReady(table.schema(), readyId),
        PartSets.replaceParts(table.partsByProjection(), removed, added),
        table.learnedProjections());
  }

  /** Checks that the base rows of {@code day} change only as the commit declares. */
  private void checkBaseRows(
      Table changed, int day, Set<Long> removedLoads, Set<Long> restoredLoads) {
    if (commit.retention()) {
      checkExpired(day);
      commit.retainedParts().forEach(part -> checkExpired(computeDay(part.maxTime())));
      return;
    }
    Set<Long> expected = collectLoadNumbers(table, Projection.BASE_ID, day);
    Set<Long> actual = collectLoadNumbers(changed, Projection.BASE_ID, day);
    expected.removeAll(removedLoads);
    expected.addAll(restoredLoads);
    if (commit.load() != null) {
      actual.remove(commit.writeId());
    }
    if (commit.discardsLostRows() || commit.overwrite() != null || commit.deletion() != null) {
      checkPrecondition(
          expected.containsAll(actual),
          "day %d would hold loads %s beyond %s",
          day,
          actual,
          expected);
      return;
    }
    checkPrecondition(
        actual.equals(expected), "day %d would hold loads %s instead of %s", day, actual, expected);
    if (commit.load() == null && removedLoads.isEmpty() && restoredLoads.isEmpty()) {
      checkPrecondition(
          countBaseRows(table, day) == countBaseRows(changed, day),
          "a rewrite would change the row count of day %d",
          day);
    }
  }

  private void checkExpired(long day) {
    int retentionDays = table.schema().retentionDays();
    long today = TimeUnit.MILLISECONDS.toDays(editor.entry.timeMillis());
    // Members of an earlier release also accept the first kept day.
    long firstKeptDay =
        today - retentionDays + (editor.previous.featureLevel() >= EXACT_EXPIRY_LEVEL ? 0 : 1);
    checkPrecondition(
        retentionDays > 0 && day != Part.NO_DAY && day < firstKeptDay,
        "day %d is within the retention of %d days",
        day,
        retentionDays);
  }

  private void checkProjectionCoverage(Table changed, List<Projection> projections, int day) {
    Set<Long> base = collectLoadNumbers(changed, Projection.BASE_ID, day);
    for (Projection projection : projections) {
      Set<Long> covered = collectLoadNumbers(changed, projection.id(), day);
      boolean allowsGaps =
          projection instanceof Projection.Rollup && editor.entry.hasRulesVersion(1);
      checkPrecondition(
          (projection.ready() && !allowsGaps) ? base.equals(covered) : base.containsAll(covered),
          "\"%s\" would cover loads %s of day %d, which holds loads %s",
          projection.name(),
          covered,
          day,
          base);
    }
  }

  private static List<Long> listLoadNumbers(List<LoadRecord> loads) {
    return loads.stream().map(LoadRecord::loadNumber).toList();
  }

  private static List<Part> getDayParts(Table table, int projectionId, int day) {
    return table.getParts(projectionId).getDayParts(day);
  }

  private static Set<Long> collectLoadNumbers(Table table, int projectionId, int day) {
    return Part.collectLoadNumbers(getDayParts(table, projectionId, day));
  }

  private static long countBaseRows(Table table, int day) {
    return PartSets.countBaseRows(getDayParts(table, Projection.BASE_ID, day));
  }

  @FormatMethod
  private void checkPrecondition(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw new StaleCommitException(
          "could not commit to table \"%s\": %s"
              .formatted(table.schema().name(), String.format(Locale.ROOT, format, arguments)));
    }
  }
}
