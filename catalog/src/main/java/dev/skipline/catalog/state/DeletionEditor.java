package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Applies the {@link Commit.Deletion} of a commit. Its new parts take over files of the removed
 * ones, so that each file still belongs to exactly one part.
 */
final class DeletionEditor {
  /** The commit's accepted parts, with the current replicas of the files that they take over. */
  final List<Part> addedParts = new ArrayList<>();

  /** The parts that the commit names, and the learned parts that it makes outdated. */
  final List<Part> removedParts;

  private final List<Part> retainedParts;
  private final List<Part> rejectedParts = new ArrayList<>();
  private final StateEditor editor;
  private final Commit commit;
  private final Commit.Deletion deletion;
  private final Table table;
  private final boolean replacesLearnedParts;

  /** {@link #removedParts} by the ID of their manifests. */
  private final Map<FileId, Part> removedPartsByManifest = new HashMap<>();

  /** The manifests and vectors of {@link #removedParts} that no new part takes over. */
  private final Map<FileId, StoredFile> releasedFiles = new HashMap<>();

  DeletionEditor(StateEditor editor, Commit commit, List<Part> namedParts) {
    this.editor = editor;
    this.commit = commit;
    deletion = requireNonNull(commit.deletion());
    table = editor.previous.getTable(commit.tableId());
    replacesLearnedParts = editor.previous.featureLevel() >= Commit.Deletion.LEARNED_PARTS_LEVEL;
    removedParts = new ArrayList<>(namedParts);
    if (replacesLearnedParts) {
      removedParts.addAll(PartSets.listDependentLearnedParts(table, namedParts));
    }
    for (Part part : removedParts) {
      removedPartsByManifest.put(part.manifest().id(), part);
      listMetadataFiles(part).forEach(file -> releasedFiles.put(file.id(), file));
    }
    Set<Integer> declaredIds = table.schema().collectProjectionIds();
    for (Part part : commit.addedParts()) {
      if (!replacesLearnedParts
          || declaredIds.contains(part.projectionId())
          || acceptsLearnedPart(part)) {
        addedParts.add(takeFiles(part));
      } else {
        rejectedParts.add(part);
      }
    }
    retainedParts = commit.retainedParts().stream().map(this::takeFiles).toList();
    checkPrecondition(
        PartSets.countBaseRows(removedParts) - PartSets.countBaseRows(addedParts)
                == deletion.countRows()
            && PartSets.countBaseRows(retainedParts)
                == (deletion.retainsRows() ? deletion.countRows() : 0),
        "its parts do not match the number of deleted rows");
  }

  private static List<StoredFile> listMetadataFiles(Part part) {
    Part.Deletions deletions = part.deletions();
    return deletions == null
        ? List.of(part.manifest())
        : List.of(part.manifest(), deletions.file());
  }

  /**
   * Returns whether {@code part} still fits its projection, which may have been dropped, merged or
   * rebuilt since the writer read it. The row revision of its day shows that its rows are right.
   */
  private boolean acceptsLearnedPart(Part part) {
    LearnedProjection learned = table.findLearnedProjection(part.projectionId());
    return learned != null
        && new LearningEditor(editor).acceptsParts(learned)
        && listMetadataFiles(part).stream()
            .allMatch(file -> isNewFile(file) || releasedFiles.containsKey(file.id()))
        && table.getParts(learned.id()).getDayParts(part.day()).stream()
            .allMatch(live ->
                removedPartsByManifest.containsKey(live.manifest().id())
                    || Collections.disjoint(live.loadNumbers(), part.loadNumbers()));
  }

  private boolean isNewFile(StoredFile file) {
    return file.id().writeId() == commit.writeId();
  }

  /** A part takes over a manifest with all its segments, whose list it shares. */
  private Part takeFiles(Part part) {
    Part predecessor = removedPartsByManifest.get(part.manifest().id());
    if (predecessor == null) {
      return part.mapFiles(this::takeFile);
    }
    checkPrecondition(
        part.segments().isEmpty()
            || Lists.transform(part.segments(), StoredFile::id)
                .equals(Lists.transform(predecessor.segments(), StoredFile::id)),
        "a part has other segments than the removed part with its manifest");
    return part.withLayout(List.of(), null)
        .mapFiles(this::takeFile)
        .withLayout(predecessor.segments(), predecessor.buckets());
  }

  /** Repair may have moved {@code file} since the writer read its part. */
  private StoredFile takeFile(StoredFile file) {
    StoredFile current = isNewFile(file) ? file : releasedFiles.remove(file.id());
    checkPrecondition(current != null, "a file is repeated or belongs to no removed part");
    return requireNonNull(current);
  }

  /** Accounts for the files, and records the removal, once {@code changed} is the stored table. */
  void applyDeletion(Table changed, Set<Integer> revisedDays) {
    if (replacesLearnedParts) {
      editor.incrementRevisionCounters(commit.tableId(), revisedDays);
    } else {
      editor.incrementRowRevisions(commit.tableId(), revisedDays);
    }
    editor.loadVersion++;
    commit
        .listNewFiles()
        .forEach(file -> file.replicas().forEach(nodeId -> editor.assignReplica(file, nodeId)));
    removedParts.forEach(this::releaseFiles);
    rejectedParts.stream()
        .flatMap(part -> CatalogState.listFiles(part).stream())
        .filter(this::isNewFile)
        .forEach(file -> file.replicas().forEach(nodeId -> editor.releaseReplica(file, nodeId)));
    long removalId =
        deletion.retainsRows()
            ? new RemovalEditor(editor)
                .addRemoval(Removal.Kind.DELETE, changed.schema(), List.of(), retainedParts)
            : 0;
    List<Part> removedBaseParts = PartSets.selectParts(removedParts, Projection.BASE_ID);
    Map<Long, Set<Integer>> oldDays = OverwriteEditor.groupDaysByLoad(removedBaseParts);
    Map<Long, Set<Integer>> newDays =
        OverwriteEditor.groupDaysByLoad(
            removedBaseParts.stream()
                .map(Part::day)
                .distinct()
                .flatMap(day -> changed.getParts(Projection.BASE_ID).getDayParts(day).stream())
                .toList());
    LoadEditor.updateLoads(
        editor,
        commit.tableId(),
        deletion.rowCountsByLoad().keySet(),
        load -> {
          long number = load.loadNumber();
          List<Integer> emptiedDays =
              oldDays.getOrDefault(number, Set.of()).stream()
                  .filter(day -> !newDays.getOrDefault(number, Set.of()).contains(day))
                  .toList();
          return load.withOverwrites(
              load.getOverwrites()
                  .recordDeletion(
                      removalId,
                      requireNonNull(deletion.rowCountsByLoad().get(number)),
                      emptiedDays,
                      editor.retained.removals().keySet()));
        });
  }

  private void releaseFiles(Part part) {
    Part.Deletions deletions = part.deletions();
    if (releasedFiles.containsKey(part.manifest().id())) {
      editor.releasePart(part);
    } else if (deletions != null && releasedFiles.containsKey(deletions.file().id())) {
      // A running backup may need the superseded vector, and holds only parts.
      editor.releasePart(
          new Part(
              part.projectionId(),
              part.day(),
              part.minTime(),
              part.maxTime(),
              0,
              0,
              List.of(),
              deletions.file(),
              List.of()));
    }
  }

  private void checkPrecondition(boolean holds, String problem) {
    if (!holds) {
      throw new StaleCommitException(
          "could not commit the DELETE of write %s: %s".formatted(commit.writeId(), problem));
    }
  }
}
