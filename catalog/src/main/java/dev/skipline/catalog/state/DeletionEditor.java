package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Applies the {@link Commit.Deletion} of a commit. Its new parts take over files of the removed
 * ones, so that each file still belongs to exactly one part.
 */
final class DeletionEditor {
  /** The commit's added parts, with the current replicas of the files that they take over. */
  final List<Part> addedParts;

  private final List<Part> retainedParts;
  private final List<Part> removedParts;
  private final StateEditor editor;
  private final Commit commit;
  private final Commit.Deletion deletion;

  /** The files of {@link #removedParts} that no new part takes over. */
  private final Map<FileId, StoredFile> releasedFiles = new HashMap<>();

  DeletionEditor(StateEditor editor, Commit commit, List<Part> removedParts) {
    this.editor = editor;
    this.commit = commit;
    this.removedParts = removedParts;
    deletion = requireNonNull(commit.deletion());
    removedParts.forEach(
        part -> CatalogState.listFiles(part).forEach(file -> releasedFiles.put(file.id(), file)));
    addedParts = commit.addedParts().stream().map(part -> part.mapFiles(this::takeFile)).toList();
    retainedParts =
        commit.retainedParts().stream().map(part -> part.mapFiles(this::takeFile)).toList();
    checkPrecondition(
        PartSets.countBaseRows(removedParts) - PartSets.countBaseRows(addedParts)
                == deletion.countRows()
            && PartSets.countBaseRows(retainedParts)
                == (deletion.retainsRows() ? deletion.countRows() : 0),
        "its parts do not match the number of deleted rows");
  }

  /** Repair may have moved {@code file} since the writer read its part. */
  private StoredFile takeFile(StoredFile file) {
    StoredFile current =
        file.id().writeId() == commit.writeId() ? file : releasedFiles.remove(file.id());
    checkPrecondition(current != null, "a file is repeated or belongs to no removed part");
    return requireNonNull(current);
  }

  /** Accounts for the files, and records the removal, once {@code changed} is the stored table. */
  void applyDeletion(Table changed) {
    editor.loadVersion++;
    commit
        .listNewFiles()
        .forEach(file -> file.replicas().forEach(nodeId -> editor.assignReplica(file, nodeId)));
    removedParts.forEach(this::releaseFiles);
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
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "could not commit the DELETE of write %d: %s",
          commit.writeId(),
          problem);
    }
  }
}
