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
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file of which no replica has confirmed an undamaged copy.
 *
 * @param isLost whether no copy can return: each replica either lacks the file on an accepted disk
 *     that is in service, or is draining while it is down or its drive has failed. Otherwise the
 *     file is only unreachable.
 */
public record MissingFile(Part part, StoredFile file, boolean isLost) {
  private static final int PARTS_PER_BATCH = 4096;

  /** The time after which a file's other replicas are asked instead of a silent one. */
  private static final Duration FAILOVER_TIMEOUT = Duration.ofMillis(1500);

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
    ReplicaCheck quickCheck = new ReplicaCheck(client, state, FAILOVER_TIMEOUT);
    ReplicaCheck fullCheck = new ReplicaCheck(client, state, null);
    for (List<Part> batch : Iterables.partition(parts, PARTS_PER_BATCH)) {
      List<StoredFile> files = new ArrayList<>();
      batch.forEach(part -> files.addAll(CatalogState.listFiles(part)));
      quickCheck.removeConfirmedFiles(files);
      fullCheck.removeConfirmedFiles(files);
      Set<StoredFile> unconfirmedFiles = Set.copyOf(files);
      for (Part part : batch) {
        for (StoredFile file : CatalogState.listFiles(part)) {
          if (unconfirmedFiles.contains(file)) {
            boolean isLost = file.replicas().stream().allMatch(fullCheck::isConclusive);
            missingFiles.add(new MissingFile(part, file, isLost));
          }
        }
      }
    }
    return missingFiles;
  }

  /** Asks replicas in turn, and no longer those nodes that have failed to answer. */
  private static final class ReplicaCheck {
    private final FileClient client;
    private final CatalogState state;
    private final @Nullable Duration timeout;
    private final Set<Integer> silentNodeIds = new HashSet<>();
    private final Set<Integer> failedDriveNodeIds = new HashSet<>();

    ReplicaCheck(FileClient client, CatalogState state, @Nullable Duration timeout) {
      this.client = client;
      this.state = state;
      this.timeout = timeout;
    }

    /** Most files need only their first replica. */
    void removeConfirmedFiles(List<StoredFile> files) {
      for (int index = 0; ; index++) {
        Multimap<StorageNodeInfo, StoredFile> filesByNode = ArrayListMultimap.create();
        boolean hasReplicas = false;
        for (StoredFile file : files) {
          if (index < file.replicas().size()) {
            hasReplicas = true;
            StorageNodeInfo node = state.nodes().get(file.replicas().get(index));
            if (node != null && node.isLive() && !silentNodeIds.contains(node.id())) {
              filesByNode.put(node, file);
            }
          }
        }
        if (!hasReplicas) {
          return;
        }
        Map<Integer, FileProtocol.CheckResult> results =
            client.fetchCheckResults(filesByNode, (_, _) -> false, timeout);
        failedDriveNodeIds.addAll(
            Maps.filterValues(results, FileProtocol.CheckResult::hasDriveFailed).keySet());
        Map<Integer, Map<FileId, LocalFile>> copiesByNode = FileClient.indexCopies(results);
        filesByNode.keySet().stream()
            .map(StorageNodeInfo::id)
            .filter(nodeId -> !copiesByNode.containsKey(nodeId))
            .forEach(silentNodeIds::add);
        files.removeIf(file -> !FileClient.listHolders(file, copiesByNode).isEmpty());
      }
    }

    /** Returns whether a copy that the node has not confirmed cannot return. */
    boolean isConclusive(int nodeId) {
      StorageNodeInfo node = state.nodes().get(nodeId);
      if (node == null) {
        return true;
      }
      return (node.isLive() && !failedDriveNodeIds.contains(nodeId))
          ? !node.hasNewDisk() && !silentNodeIds.contains(nodeId)
          : node.draining();
    }
  }
}
