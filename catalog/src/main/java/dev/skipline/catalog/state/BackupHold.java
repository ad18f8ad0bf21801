package dev.skipline.catalog.state;

import com.google.common.collect.Lists;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the files that running backups have yet to copy, while one entry is applied.
 *
 * <p>A backup is an open write of {@link #TABLE_ID}, so it expires with its client's lease. A file
 * of an earlier write that loses its last reference meanwhile gets no tombstone, and joins the
 * {@link RetainedPartSet} instead. Parts share files, so the unit is the file: a retained part of
 * {@link #TABLE_ID} is only a list of files, and its {@code minTime} is an ID above those of the
 * backups that may need them.
 */
public final class BackupHold {
  /** No table has this ID. */
  public static final long TABLE_ID = 0;

  /** These bound the lists that a change of one file's replicas copies. */
  private static final int FILES_PER_PART = 256;

  private static final int DAY_COUNT = 1024;

  private final StateEditor editor;
  private final Map<FileId, StoredFile> heldFiles = new LinkedHashMap<>();
  private final List<Long> backupIds;

  BackupHold(StateEditor editor, CatalogState previous) {
    this.editor = editor;
    backupIds = listBackupIds(previous.openWrites());
  }

  /** Returns the IDs of the running backups, ascending. */
  private static List<Long> listBackupIds(Map<Long, Long> openWrites) {
    return openWrites.entrySet().stream()
        .filter(write -> write.getValue() == TABLE_ID)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether {@code file}, which has lost its last reference, keeps all its replicas. */
  boolean holdFile(StoredFile file) {
    if (backupIds.isEmpty() || file.id().writeId() > backupIds.getLast()) {
      return false;
    }
    heldFiles.put(file.id(), file);
    return true;
  }

  /** Retains the files of this entry, and releases those whose backups have all ended. */
  void updateRetainedParts() {
    List<Part> added = new ArrayList<>();
    for (List<StoredFile> files :
        Lists.partition(List.copyOf(heldFiles.values()), FILES_PER_PART)) {
      added.add(
          new Part(
              Projection.BASE_ID,
              Math.floorMod(files.getFirst().id().hashCode(), DAY_COUNT),
              editor.nextId,
              editor.nextId,
              0,
              0,
              List.of(),
              files.getFirst(),
              files.subList(1, files.size())));
    }
    if (!added.isEmpty()) {
      editor.retained = editor.retained.replaceParts(TABLE_ID, List.of(), added);
    }
    if (!editor.retained.partsByTable().containsKey(TABLE_ID)) {
      return;
    }
    List<Long> remainingIds = listBackupIds(editor.openWrites);
    // A recovery closes all writes without an entry, so an empty list counts as a change.
    if (remainingIds.isEmpty() || !remainingIds.equals(backupIds)) {
      List<Part> released =
          editor.retained.listParts(TABLE_ID).stream()
              .filter(part -> remainingIds.isEmpty() || remainingIds.getFirst() >= part.minTime())
              .toList();
      editor.retained = editor.retained.replaceParts(TABLE_ID, released, List.of());
      for (Part part : released) {
        for (StoredFile file : CatalogState.listFiles(part)) {
          file.replicas().forEach(nodeId -> editor.dropReplica(file, nodeId));
        }
      }
    }
  }
}
