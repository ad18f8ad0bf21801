package dev.skipline.catalog.files;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A file of which no replica has confirmed an undamaged copy.
 *
 * @param isLost whether no copy can return: each replica either lacks the file on an accepted disk
 *     that is in service, or is draining while it is down or its drive has failed. Otherwise the
 *     file is only unreachable.
 */
public record MissingFile(Part part, StoredFile file, boolean isLost) {
  private static final int PARTS_PER_BATCH = 4096;

  /**
   * Returns whether the file has rows that cannot be derived from other files, or says which of
   * them are deleted.
   */
  public boolean holdsBaseRows() {
    return part.projectionId() == Projection.BASE_ID && !file.id().equals(part.manifest().id());
  }

  /**
   * Asks the replicas of the files of {@code parts}. The caller must hold a lease on {@code state}.
   */
  public static List<MissingFile> findMissingFiles(
      FileClient client, CatalogState state, Iterable<Part> parts) {
    List<MissingFile> missingFiles = new ArrayList<>();
    Set<Integer> silentNodeIds = new HashSet<>();
    Set<Integer> failedDriveNodeIds = new HashSet<>();
    for (List<Part> batch : Iterables.partition(parts, PARTS_PER_BATCH)) {
      List<StoredFile> files = new ArrayList<>();
      batch.forEach(part -> files.addAll(CatalogState.listFiles(part)));
      // Most files need only their first replica.
      for (int index = 0; ; index++) {
        Multimap<StorageNodeInfo, StoredFile> filesByNode = ArrayListMultimap.create();
        boolean hasReplicas = false;
        for (StoredFile file : files) {
          if (index < file.replicas().size()) {
            hasReplicas = true;
            StorageNodeInfo node = state.getNode(file.replicas().get(index));
            if (node.isLive() && !silentNodeIds.contains(node.id())) {
              filesByNode.put(node, file);
            }
          }
        }
        if (!hasReplicas) {
          break;
        }
        Map<Integer, FileProtocol.CheckResult> results =
            client.fetchCheckResults(filesByNode, (_, _) -> false);
        failedDriveNodeIds.addAll(
            Maps.filterValues(results, FileProtocol.CheckResult::hasDriveFailed).keySet());
        Map<Integer, Map<FileId, LocalFile>> copiesByNode = FileClient.indexCopies(results);
        filesByNode.keySet().stream()
            .map(StorageNodeInfo::id)
            .filter(nodeId -> !copiesByNode.containsKey(nodeId))
            .forEach(silentNodeIds::add);
        files.removeIf(file -> !FileClient.listHolders(file, copiesByNode).isEmpty());
      }
      Set<StoredFile> unconfirmedFiles = Set.copyOf(files);
      for (Part part : batch) {
        for (StoredFile file : CatalogState.listFiles(part)) {
          if (unconfirmedFiles.contains(file)) {
            boolean isLost =
                file.replicas().stream()
                    .map(state::getNode)
                    .allMatch(node -> isConclusive(node, silentNodeIds, failedDriveNodeIds));
            missingFiles.add(new MissingFile(part, file, isLost));
          }
        }
      }
    }
    return missingFiles;
  }

  private static boolean isConclusive(
      StorageNodeInfo node, Set<Integer> silentNodeIds, Set<Integer> failedDriveNodeIds) {
    return (node.isLive() && !failedDriveNodeIds.contains(node.id()))
        ? !node.hasNewDisk() && !silentNodeIds.contains(node.id())
        : node.draining();
  }
}
