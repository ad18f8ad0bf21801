package dev.skipline.catalog.state;

import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies the results of repair, rebalancing and inventory reconciliation. */
final class ReplicaEditor {
  private final StateEditor editor;
  private final Map<Integer, Set<FileId>> tombstonedFiles = new HashMap<>();

  ReplicaEditor(StateEditor editor) {
    this.editor = editor;
  }

  int changeReplicas(CatalogCommand.ChangeReplicas command) {
    Set<FileId> changedFiles = new HashSet<>();
    for (ReplicaChange planned : command.changes()) {
      ReplicaChange change =
          editor.previous.featureLevel() >= ReplicaChange.FEATURE_LEVEL
              ? planned.resolvePart(editor.previous)
              : planned;
      if (change != null
          && !changedFiles.contains(change.fileId())
          && applyChange(change, command.plannedPosition())) {
        changedFiles.add(change.fileId());
      }
    }
    return changedFiles.size();
  }

  private boolean applyChange(ReplicaChange change, long plannedPosition) {
    Part releasedPart = editor.released.findPart(change.part().partId());
    Part part =
        releasedPart != null ? releasedPart : editor.findPart(change.tableId(), change.part());
    if (part == null) {
      return false;
    }
    List<StoredFile> files = CatalogState.listFiles(part);
    int fileIndex = files.stream().map(StoredFile::id).toList().indexOf(change.fileId());
    if (fileIndex < 0 || !isApplicable(change, files.get(fileIndex), plannedPosition)) {
      return false;
    }
    StoredFile file = files.get(fileIndex);
    Part changed =
        part.mapFiles(
            other -> other.id().equals(file.id()) ? file.withReplicas(change.replicas()) : other);
    List<Integer> addedIds =
        change.replicas().stream().filter(nodeId -> !file.replicas().contains(nodeId)).toList();
    if (releasedPart != null) {
      // A dropped replica has its tombstone already.
      addedIds.forEach(nodeId -> editor.tombstoneFile(file.id(), nodeId));
      editor.released = editor.released.updatePart(changed);
    } else {
      addedIds.forEach(nodeId -> editor.assignReplica(file, nodeId));
      for (int nodeId : file.replicas()) {
        if (!change.replicas().contains(nodeId)) {
          editor.releaseReplica(file, nodeId);
        }
      }
      editor.updatePart(change.tableId(), changed);
    }
    addedIds.forEach(nodeId ->
        editor.updateNodeFiles(nodeId, nodeFiles -> nodeFiles.recordCopy(editor.position)));
    return true;
  }

  private boolean isApplicable(ReplicaChange change, StoredFile file, long plannedPosition) {
    List<Integer> replicas = change.replicas();
    return file.replicas().equals(change.expectedReplicas())
        && Set.copyOf(replicas).size() == replicas.size()
        && replicas.size() >= Math.min(editor.previous.replicaCount(), file.replicas().size())
        && replicas.stream()
            .allMatch(nodeId ->
                file.replicas().contains(nodeId)
                    || isCopyIntact(file.id(), nodeId, plannedPosition));
  }

  /** Returns whether no restart or tombstone can have removed a copy begun after the position. */
  private boolean isCopyIntact(FileId fileId, int nodeId, long plannedPosition) {
    NodeFiles files = editor.previous.getNodeFiles(nodeId);
    return editor.nodes.containsKey(nodeId)
        && files.lastLossPosition() <= plannedPosition
        && !tombstonedFiles
            .computeIfAbsent(nodeId, _ -> files.collectTombstonedFiles())
            .contains(fileId);
  }

  /** A node executes a tombstone only when no statement reads a state from before it. */
  void clearTombstones(CatalogCommand.ClearTombstones command) {
    command
        .positionsByNode()
        .forEach((nodeId, through) ->
            editor.updateNodeFiles(nodeId, files -> files.clearTombstones(through)));
    editor.released =
        editor.released.removePartsThrough(
            command.positionsByNode().values().stream().reduce(0L, Math::max));
  }

  void tombstoneOrphans(CatalogCommand.TombstoneOrphans command) {
    int nodeId = command.nodeId();
    if (editor.previous.getNodeFiles(nodeId).lastCopyPosition() > command.plannedPosition()) {
      return; // One of the files may have been assigned to the node meanwhile.
    }
    for (FileId fileId : command.files()) {
      if (editor.previous.isWriteClosed(fileId.writeId())) {
        editor.tombstoneFile(fileId, nodeId);
      }
    }
    editor.updateNodeFiles(nodeId, files -> files.recordLoss(editor.position));
  }
}
