package dev.skipline.ingest.worker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Makes sure that the new files of a commit are still on their replicas. Repair does not know the
 * files of an open write, so a node that has failed or restarted since the uploads is asked for its
 * copies, and missing ones are copied again.
 */
final class ReplicaConfirmer {
  private static final int MAX_CONCURRENT_COPIES = 8;
  private static final long COPY_BYTES_PER_SECOND = 200 << 20;

  private final FileClient client;
  private final CatalogState state;
  private final long uploadPosition;
  private final Set<Integer> failedNodeIds = ConcurrentHashMap.newKeySet();

  /**
   * @param uploadPosition a position that was read before the write's nodes were listed
   */
  ReplicaConfirmer(FileClient client, CatalogState state, long uploadPosition) {
    this.client = client;
    this.state = state;
    this.uploadPosition = uploadPosition;
  }

  /** Returns {@code commit} with replicas that are confirmed at the state's position. */
  Commit confirmReplicas(Commit commit, QueryContext context) {
    List<StoredFile> files =
        commit.listNewFiles().stream()
            .filter(file ->
                file.replicas().size() < state.replicaCount()
                    || !file.replicas().stream()
                        .allMatch(id -> state.keepsUploads(id, uploadPosition)))
            .toList();
    Map<FileId, StoredFile> changedFiles = new ConcurrentHashMap<>();
    if (!files.isEmpty()) {
      Multimap<StorageNodeInfo, StoredFile> filesByNode = ArrayListMultimap.create();
      for (StoredFile file : files) {
        file.replicas().stream()
            .filter(id -> state.keepsUploads(id, state.position()))
            .forEach(id -> filesByNode.put(state.getNode(id), file));
      }
      Map<Integer, Map<FileId, LocalFile>> copiesByNode =
          client.checkFiles(filesByNode, (_, _) -> false);
      Placement placement =
          new Placement(PlacementInput.of(state), ThreadLocalRandom.current().nextLong());
      TaskGroup copies = new TaskGroup(MAX_CONCURRENT_COPIES);
      for (StoredFile file : files) {
        List<Integer> holderIds = FileClient.listHolders(file, copiesByNode);
        if (holderIds.size() < countRequiredReplicas(file)) {
          copies.startTask(
              () -> changedFiles.put(file.id(), replenishFile(file, holderIds, placement)),
              context);
        }
      }
      copies.awaitTasks(context);
    }
    return commit.withConfirmedReplicas(
        part ->
            changedFiles.isEmpty()
                ? part
                : part.mapFiles(file -> changedFiles.getOrDefault(file.id(), file)),
        state.position());
  }

  /** The cluster's replica count may have been raised since the upload. */
  private int countRequiredReplicas(StoredFile file) {
    return Math.max(file.replicas().size(), state.replicaCount());
  }

  private StoredFile replenishFile(StoredFile file, List<Integer> holderIds, Placement placement) {
    List<Integer> replicas = new ArrayList<>(holderIds);
    String reason = "too few storage nodes accept files";
    boolean isDiskFull = false;
    while (replicas.size() < countRequiredReplicas(file)) {
      StorageNodeInfo target =
          holderIds.isEmpty()
              ? null
              : placement.chooseAdditionalReplica(
                  file.byteCount(), replicas, new HashSet<>(failedNodeIds));
      if (target == null) {
        throw SqlException.of(
            isDiskFull ? SqlState.DISK_FULL : SqlState.CLUSTER_UNAVAILABLE,
            "only %d of the storage nodes %s still have the new file %s%s",
            holderIds.size(),
            file.replicas(),
            file.id(),
            holderIds.isEmpty() ? "" : ", and it cannot be copied: " + reason);
      }
      int sourceId = holderIds.get(ThreadLocalRandom.current().nextInt(holderIds.size()));
      try {
        SqlException.joinFuture(
            client.copyFile(
                state.getNode(sourceId).address(), target, file, COPY_BYTES_PER_SECOND));
        replicas.add(target.id());
      } catch (SqlException failure) {
        failedNodeIds.add(target.id());
        reason = failure.getMessage();
        isDiskFull |= failure.getState() == SqlState.DISK_FULL;
      }
    }
    return file.withReplicas(replicas);
  }
}
