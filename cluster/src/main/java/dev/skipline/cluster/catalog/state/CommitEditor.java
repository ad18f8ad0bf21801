package dev.skipline.cluster.catalog.state;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.FormatMethod;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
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
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the preconditions of a {@link Commit} and applies it, reading only the days it touches.
 */
final class CommitEditor {
  private record ProjectionDay(int projectionId, int day) {}

  private final StateEditor editor;
  private final Commit commit;
  private final Table table;

  CommitEditor(StateEditor editor, Commit commit) {
    this.editor = editor;
    this.commit = commit;
    table = editor.previous.getTable(commit.tableId());
  }

  /** Returns the load version that first held the commit's rows. */
  long applyCommit() {
    editor.openWrites = editor.openWrites.minus(commit.writeId());
    LoadRecord original = findOriginalLoad();
    if (original != null) {
      return original.loadVersion();
    }
    if (repeatsRemoval()) {
      return editor.loadVersion;
    }
    checkPrecondition(
        Objects.equals(editor.previous.openWrites().get(commit.writeId()), commit.tableId()),
        "write %d has expired, aborted or already committed",
        commit.writeId());
    checkPrecondition(
        table.schema().epoch() == commit.schemaEpoch(),
        "its columns, indexes or materialized views changed during write %d",
        commit.writeId());

    List<Part> removed = resolveRemovedParts();
    checkAddedFiles();
    checkAddedCoverage(removed);
    Table changed = replaceParts(removed);
    Set<Integer> days = new TreeSet<>();
    removed.forEach(part -> days.add(part.day()));
    commit.addedParts().forEach(part -> days.add(part.day()));
    LoadRecord removedLoad = findRemovedLoad();
    if (removedLoad != null) {
      days.addAll(removedLoad.days());
    }
    if (commit.readyProjectionId() != null) {
      days.addAll(changed.getParts(Projection.BASE_ID).getPartsByDay().keySet());
    }
    for (int day : days) {
      checkBaseRows(changed, day, removedLoad);
      checkProjectionCoverage(changed, day);
    }

    editor.putTable(changed);
    removed.forEach(editor::releasePart);
    for (Part part : commit.addedParts()) {
      for (StoredFile file : CatalogState.listFiles(part)) {
        file.replicas().forEach(nodeId -> editor.assignReplica(file, nodeId));
      }
    }
    if (commit.load() != null
        || removedLoad != null
        || (commit.retention() && !removed.isEmpty())) {
      editor.loadVersion++;
    }
    recordLoads(removedLoad);
    return editor.loadVersion;
  }

  /** Returns the committed load that this commit repeats, if any. */
  private @Nullable LoadRecord findOriginalLoad() {
    Commit.NewLoad load = commit.load();
    if (load == null) {
      return null;
    }
    LoadRecord original = editor.previous.getLoads(commit.tableId()).get(load.loadId());
    if (original == null) {
      return null;
    }
    if (original.digest().equals(load.digest())) {
      if (original.removed()) {
        // Success would acknowledge invisible rows, and loading again would undo the removal.
        throw SqlException.of(
            SqlState.UNIQUE_VIOLATION,
            "load \"%s\" was removed; use another load ID to load the same content again",
            load.loadId());
      }
      String replacedId = commit.removedLoadId();
      if (replacedId != null && !replacedId.equals(load.loadId())) {
        LoadRecord replaced = editor.previous.getLoads(commit.tableId()).get(replacedId);
        if (replaced == null || !replaced.removed()) {
          throw SqlException.of(
              SqlState.UNIQUE_VIOLATION,
              "load \"%s\" was already committed without replacing load \"%s\"",
              load.loadId(),
              replacedId);
        }
      }
      return original;
    }
    if (original.removed() || load.loadId().equals(commit.removedLoadId())) {
      return null;
    }
    throw SqlException.of(
        SqlState.UNIQUE_VIOLATION,
        "load ID \"%s\" was already used with different content",
        load.loadId());
  }

  /** Whether the commit only removes a load that is already removed, as after a lost reply. */
  private boolean repeatsRemoval() {
    String loadId = commit.removedLoadId();
    LoadRecord load =
        loadId == null ? null : editor.previous.getLoads(commit.tableId()).get(loadId);
    return commit.load() == null && load != null && load.removed();
  }

  private @Nullable LoadRecord findRemovedLoad() {
    String loadId = commit.removedLoadId();
    if (loadId == null) {
      return null;
    }
    LoadRecord load = editor.previous.getLoads(commit.tableId()).get(loadId);
    if (load == null || load.removed()) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT,
          "table \"%s\" has no load \"%s\"",
          table.schema().name(),
          loadId);
    }
    return load;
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
    int replicaCount = editor.previous.replicaCount();
    for (Part part : commit.addedParts()) {
      for (StoredFile file : CatalogState.listFiles(part)) {
        checkPrecondition(
            file.id().writeId() == commit.writeId() && fileIds.add(file.id()),
            "file %s is repeated or does not belong to write %d",
            file.id(),
            commit.writeId());
        long nodeCount =
            file.replicas().stream().distinct().filter(editor.nodes::containsKey).count();
        checkPrecondition(
            nodeCount >= replicaCount && nodeCount == file.replicas().size(),
            "file %s needs %d distinct registered replicas but has %s",
            file.id(),
            replicaCount,
            file.replicas());
      }
    }
  }

  /** Rejects parts that would count rows twice, as two concurrent backfills would. */
  private void checkAddedCoverage(List<Part> removed) {
    Map<ProjectionDay, Set<Long>> untouchedLoads = new HashMap<>();
    Function<Part, Set<Long>> getUntouchedLoads =
        part ->
            untouchedLoads.computeIfAbsent(
                new ProjectionDay(part.projectionId(), part.day()),
                key -> collectLoadNumbers(table, key.projectionId(), key.day()));
    removed.forEach(part -> part.loadNumbers().forEach(getUntouchedLoads.apply(part)::remove));
    for (Part part : commit.addedParts()) {
      int projectionId = part.projectionId();
      checkPrecondition(
          projectionId == Projection.BASE_ID
              || table.schema().projections().stream()
                  .anyMatch(other -> other.id() == projectionId),
          "projection %d does not exist",
          projectionId);
      checkPrecondition(
          Collections.disjoint(getUntouchedLoads.apply(part), part.loadNumbers()),
          "projection %d already covers a load of part %s",
          projectionId,
          part.getId());
    }
  }

  private Table replaceParts(List<Part> removed) {
    Map<Integer, PartSet> parts = new HashMap<>(table.partsByProjection());
    Stream.concat(removed.stream(), commit.addedParts().stream())
        .map(Part::projectionId)
        .distinct()
        .forEach(id ->
            parts.put(
                id,
                table
                    .getParts(id)
                    .replaceParts(selectParts(removed, id), selectParts(commit.addedParts(), id))));
    Integer readyId = commit.readyProjectionId();
    return new Table(
        readyId == null ? table.schema() : SchemaEditor.markReady(table.schema(), readyId),
        Map.copyOf(parts));
  }

  /** Checks that the base rows of {@code day} change only as the commit declares. */
  private void checkBaseRows(Table changed, int day, @Nullable LoadRecord removedLoad) {
    if (commit.retention()) {
      int retentionDays = table.schema().retentionDays();
      long today = TimeUnit.MILLISECONDS.toDays(editor.entry.timeMillis());
      checkPrecondition(
          retentionDays > 0 && day != Part.NO_DAY && day <= today - retentionDays,
          "day %d is within the retention of %d days",
          day,
          retentionDays);
      return;
    }
    Set<Long> expected = collectLoadNumbers(table, Projection.BASE_ID, day);
    Set<Long> actual = collectLoadNumbers(changed, Projection.BASE_ID, day);
    if (removedLoad != null) {
      expected.remove(removedLoad.loadNumber());
    }
    if (commit.load() != null) {
      actual.remove(commit.writeId());
    }
    checkPrecondition(
        actual.equals(expected), "day %d would hold loads %s instead of %s", day, actual, expected);
    if (commit.load() == null && removedLoad == null) {
      checkPrecondition(
          countBaseRows(table, day) == countBaseRows(changed, day),
          "a rewrite would change the row count of day %d",
          day);
    }
  }

  private void checkProjectionCoverage(Table changed, int day) {
    Set<Long> base = collectLoadNumbers(changed, Projection.BASE_ID, day);
    for (Projection projection : changed.schema().projections()) {
      Set<Long> covered = collectLoadNumbers(changed, projection.id(), day);
      checkPrecondition(
          projection.ready() ? base.equals(covered) : base.containsAll(covered),
          "\"%s\" would cover loads %s of day %d, which holds loads %s",
          projection.name(),
          covered,
          day,
          base);
    }
  }

  private void recordLoads(@Nullable LoadRecord removedLoad) {
    var loads = editor.previous.getLoads(commit.tableId());
    if (removedLoad != null) {
      loads = loads.plus(removedLoad.loadId(), removedLoad.markRemoved());
    }
    Commit.NewLoad load = commit.load();
    if (load != null) {
      List<Part> parts =
          commit.addedParts().stream()
              .filter(part -> part.loadNumbers().contains(commit.writeId()))
              .toList();
      long rowCount =
          selectParts(parts, Projection.BASE_ID).stream().mapToLong(Part::rowCount).sum();
      long byteCount =
          parts.stream()
              .flatMap(part -> CatalogState.listFiles(part).stream())
              .mapToLong(StoredFile::byteCount)
              .sum();
      List<Integer> days = parts.stream().map(Part::day).distinct().sorted().toList();
      loads =
          loads.plus(
              load.loadId(),
              new LoadRecord(
                  load.loadId(),
                  commit.writeId(),
                  load.digest(),
                  editor.loadVersion,
                  rowCount,
                  byteCount,
                  editor.entry.timeMillis(),
                  days,
                  false));
    }
    editor.loads = editor.loads.minus(commit.tableId()).plus(commit.tableId(), loads);
  }

  private static List<Part> selectParts(List<Part> parts, int projectionId) {
    return parts.stream().filter(part -> part.projectionId() == projectionId).toList();
  }

  private static List<Part> getDayParts(Table table, int projectionId, int day) {
    return table.getParts(projectionId).getPartsByDay().getOrDefault(day, List.of());
  }

  private static Set<Long> collectLoadNumbers(Table table, int projectionId, int day) {
    Set<Long> loadNumbers = new TreeSet<>();
    getDayParts(table, projectionId, day).forEach(part -> loadNumbers.addAll(part.loadNumbers()));
    return loadNumbers;
  }

  private static long countBaseRows(Table table, int day) {
    return getDayParts(table, Projection.BASE_ID, day).stream().mapToLong(Part::rowCount).sum();
  }

  @FormatMethod
  private void checkPrecondition(boolean holds, String format, Object... arguments) {
    if (!holds) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "could not commit to table \"%s\": %s",
          table.schema().name(),
          String.format(Locale.ROOT, format, arguments));
    }
  }
}
