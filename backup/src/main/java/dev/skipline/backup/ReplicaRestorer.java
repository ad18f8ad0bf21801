package dev.skipline.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.skipline.backup.transfer.FileMover;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.BucketPlacement;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Gives the files of a restore their replicas. Repair does not know the files of an open write, so
 * this class replaces the copies on nodes that fail. All maps have the file IDs of the backup.
 */
final class ReplicaRestorer {
  private final ClusterAccess cluster;
  private final FileMover mover;
  private final TransferRounds rounds;
  private final Map<FileId, RestoredFile> files;
  private final long startPosition;
  private final boolean isBackground;

  /** The nodes that have ever acknowledged a file. */
  private final Map<FileId, List<Integer>> receiversByFile = new ConcurrentHashMap<>();

  private final Set<Integer> failedNodeIds = ConcurrentHashMap.newKeySet();

  ReplicaRestorer(
      ClusterAccess cluster,
      FileMover mover,
      TransferRounds rounds,
      Map<FileId, RestoredFile> files,
      long startPosition,
      boolean isBackground) {
    this.cluster = cluster;
    this.mover = mover;
    this.rounds = rounds;
    this.files = files;
    this.startPosition = startPosition;
    this.isBackground = isBackground;
  }

  /**
   * Adopts the copies that an interrupted restore has left, and returns the size of their files.
   */
  long adoptCopies(CatalogState state) {
    Map<FileId, FileId> originalIds = new HashMap<>();
    files.forEach((id, file) -> originalIds.put(file.file().id(), id));
    Map<StorageNodeInfo, CompletableFuture<FileProtocol.Inventory>> calls = new HashMap<>();
    for (StorageNodeInfo node : state.nodes().values()) {
      if (node.isLive()) {
        calls.put(
            node,
            cluster
                .rpc()
                .call(
                    node.address(),
                    FileProtocol.GET_INVENTORY,
                    node.id(),
                    BackupPolicy.INVENTORY_TIMEOUT));
      }
    }
    Multimap<StorageNodeInfo, StoredFile> listedCopies = ArrayListMultimap.create();
    calls.forEach((node, call) -> {
      for (FileId id :
          call.thenApply(FileProtocol.Inventory::files).exceptionally(_ -> List.of()).join()) {
        FileId originalId = originalIds.get(id);
        if (originalId != null) {
          listedCopies.put(node, getFile(originalId).toStoredFile(List.of()));
        }
      }
    });
    new FileClient(cluster.rpc())
        .checkFiles(listedCopies, (_, _) -> false)
        .forEach((nodeId, copies) ->
            copies.forEach((id, copy) -> {
              FileId originalId = requireNonNull(originalIds.get(id));
              if (copy.equals(getFile(originalId).file())) {
                addReceivers(originalId, List.of(nodeId));
              }
            }));
    return receiversByFile.keySet().stream().mapToLong(id -> getFile(id).file().byteCount()).sum();
  }

  /** Returns, for every file, nodes that have it at the position of {@code state} or later. */
  Map<FileId, List<Integer>> confirmHolders(CatalogState state) {
    Multimap<StorageNodeInfo, StoredFile> doubtfulCopies = ArrayListMultimap.create();
    receiversByFile.forEach((id, nodeIds) -> {
      for (int nodeId : nodeIds) {
        if (!state.keepsUploads(nodeId, startPosition)
            && state.keepsUploads(nodeId, state.position())) {
          doubtfulCopies.put(state.getNode(nodeId), getFile(id).toStoredFile(List.of()));
        }
      }
    });
    Map<Integer, Map<FileId, LocalFile>> copiesByNode =
        new FileClient(cluster.rpc()).checkFiles(doubtfulCopies, (_, _) -> false);
    Map<FileId, List<Integer>> holdersByFile = new LinkedHashMap<>();
    files.forEach((id, file) ->
        holdersByFile.put(
            id,
            receiversByFile.getOrDefault(id, List.of()).stream()
                .filter(nodeId ->
                    state.keepsUploads(nodeId, startPosition)
                        || file.file()
                            .equals(
                                copiesByNode.getOrDefault(nodeId, Map.of()).get(file.file().id())))
                .limit(state.replicaCount())
                .toList()));
    return holdersByFile;
  }

  /** Runs a round for the files with too few holders, and returns how many then have enough. */
  int copyFiles(CatalogState state, long writeId, Map<FileId, List<Integer>> holdersByFile) {
    PlacementInput input = PlacementInput.of(state);
    input.checkWritable(Set.of());
    long otherNodeCount =
        input.listWritableNodes().stream()
            .filter(node -> !failedNodeIds.contains(node.id()))
            .count();
    Set<Integer> excludedIds =
        otherNodeCount >= state.replicaCount() ? new HashSet<>(failedNodeIds) : Set.of();
    failedNodeIds.clear();
    Placement placement = new Placement(input, ThreadLocalRandom.current().nextLong());
    BucketPlacement buckets = new BucketPlacement(input);
    Map<FileId, List<StorageNodeInfo>> targetsByFile = new HashMap<>();
    Multimap<StorageNodeInfo, FileId> filesByNode = ArrayListMultimap.create();
    holdersByFile.forEach((id, holderIds) -> {
      RestoredFile file = getFile(id);
      List<StorageNodeInfo> nodes =
          new ArrayList<>(holderIds.stream().map(state::getNode).toList());
      if (nodes.isEmpty() && file.bucket() == null) {
        nodes.addAll(placement.chooseReplicas(file.file().byteCount(), excludedIds));
      }
      while (nodes.size() < state.replicaCount()) {
        nodes.add(
            requireNonNull(
                file.bucket() != null
                    ? buckets.chooseAdditionalReplica(file.bucket(), nodes, excludedIds)
                    : placement.chooseAdditionalReplica(
                        file.file().byteCount(),
                        nodes.stream().map(StorageNodeInfo::id).toList(),
                        excludedIds)));
      }
      List<StorageNodeInfo> targets = List.copyOf(nodes.subList(holderIds.size(), nodes.size()));
      targetsByFile.put(id, targets);
      targets.forEach(node -> filesByNode.put(node, id));
    });
    AtomicInteger completeCount = new AtomicInteger();
    rounds.runRound(
        filesByNode,
        (node, id) -> {
          if (!cluster.catalog().getCachedState().openWrites().containsKey(writeId)) {
            rounds.abortJob(RestoreJob.createClosedError(writeId));
          } else if (copyFile(node, id, requireNonNull(targetsByFile.get(id)))) {
            completeCount.incrementAndGet();
          }
        });
    return completeCount.get();
  }

  /** Returns whether all targets have stored the file, and throws if none has. */
  private boolean copyFile(StorageNodeInfo node, FileId id, List<StorageNodeInfo> targets) {
    RestoredFile file = getFile(id);
    List<StorageNodeInfo> liveTargets =
        targets.stream().filter(target -> target.equals(node) || mover.isLive(target)).toList();
    Map<Integer, String> failuresByNode;
    try {
      failuresByNode =
          mover
              .downloadFile(node, file.key(), file.file(), liveTargets, isBackground)
              .failuresByNode();
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.DATA_CORRUPTED) {
        rounds.abortJob(failure);
      }
      failedNodeIds.add(node.id());
      throw failure;
    }
    failedNodeIds.addAll(failuresByNode.keySet());
    failuresByNode.forEach(
        (nodeId, message) -> rounds.recordFailure("storage node " + nodeId + ": " + message));
    List<Integer> receiverIds =
        liveTargets.stream()
            .map(StorageNodeInfo::id)
            .filter(nodeId -> !failuresByNode.containsKey(nodeId))
            .toList();
    if (receiverIds.isEmpty()) {
      throw new SqlException(SqlState.IO_ERROR, requireNonNull(failuresByNode.get(node.id())));
    }
    addReceivers(id, receiverIds);
    return receiverIds.size() == targets.size();
  }

  private void addReceivers(FileId id, List<Integer> nodeIds) {
    if (!receiversByFile.containsKey(id)) {
      cluster.listener().addTransferredBytes(getFile(id).file().byteCount());
    }
    receiversByFile.merge(
        id,
        nodeIds,
        (earlier, later) -> Stream.concat(earlier.stream(), later.stream()).distinct().toList());
  }

  private RestoredFile getFile(FileId id) {
    return requireNonNull(files.get(id));
  }
}
