package dev.skipline.catalog.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.skipline.catalog.NodeMetrics;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.files.FileProtocol.Inventory;
import dev.skipline.catalog.raft.LeaderTerm;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.NodeFiles;
import dev.skipline.catalog.state.ReplicaChange;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.FileId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the files on each storage node with those that the catalog assigns to it: after the node
 * has restarted, returned or found damage, and periodically. Confined to the maintenance task.
 */
final class InventoryTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(InventoryTracker.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_NODES_PER_ROUND = 64;
  private static final int MIN_PERIOD_SECONDS = 10;

  /** The rates at which periodic checks may proceed, which bound their cost on the leader. */
  private static final int FILES_PER_SECOND = 2000;

  private static final int NODES_PER_SECOND = 5;

  private record Check(
      long lossPosition,
      int damagedFileCount,
      long keptFileCount,
      boolean isDrained,
      long timeNanos) {}

  private final LeaderTerm term;
  private final RpcClient rpc;
  private final FailureDetector detector;
  private final LongSupplier getDeletablePosition;
  private final Map<Integer, Check> checks = new ConcurrentHashMap<>();
  private final Map<Integer, Set<FileId>> lostFilesByNode = new HashMap<>();
  private final Map<Integer, Set<FileId>> readOnlyFilesByNode = new HashMap<>();

  InventoryTracker(
      LeaderTerm term, RpcClient rpc, FailureDetector detector, LongSupplier getDeletablePosition) {
    this.getDeletablePosition = getDeletablePosition;
    this.term = term;
    this.rpc = rpc;
    this.detector = detector;
  }

  Map<Integer, Set<FileId>> getLostFilesByNode() {
    return lostFilesByNode;
  }

  Map<Integer, Set<FileId>> getReadOnlyFilesByNode() {
    return readOnlyFilesByNode;
  }

  void markIntact(FileId fileId, int nodeId) {
    for (Map<Integer, Set<FileId>> filesByNode : List.of(lostFilesByNode, readOnlyFilesByNode)) {
      filesByNode.computeIfPresent(
          nodeId, (_, files) -> files.remove(fileId) && files.isEmpty() ? null : files);
    }
  }

  /** May be called from any thread. */
  int countUnverifiedNodes(CatalogState state) {
    return (int)
        state.nodes().values().stream()
            .filter(node -> node.isLive() && (node.hasNewDisk() || !isVerified(state, node.id())))
            .count();
  }

  boolean areLiveNodesVerified(CatalogState state) {
    return state.nodes().values().stream()
        .allMatch(node -> !node.isLive() || isVerified(state, node.id()));
  }

  /** Returns whether the node was checked after its last restart, damage or kept file. */
  boolean isVerified(CatalogState state, int nodeId) {
    return findValidCheck(state, nodeId) != null;
  }

  /**
   * Checks the nodes that are due, and returns whether replicas were lost or found.
   *
   * @param isReceiving whether a node is the target of a copy, which would look like an orphan
   */
  boolean checkDueNodes(ClusterView view, long fileCount, IntPredicate isReceiving) {
    CatalogState state = view.getState();
    checks
        .keySet()
        .removeIf(nodeId -> !state.nodes().containsKey(nodeId) || !state.getNode(nodeId).isLive());
    List<StorageNodeInfo> dueNodes = listDueNodes(state, fileCount);
    Map<Integer, Long> keptFileCounts = new HashMap<>();
    dueNodes.forEach(node -> keptFileCounts.put(node.id(), detector.getKeptFileCount(node.id())));
    Map<Integer, Inventory> inventories = fetchInventories(dueNodes);
    if (inventories.isEmpty()) {
      return false;
    }
    // The state was read before the inventories, so every file that it assigns had been stored.
    Map<Integer, List<LiveFile>> assignedFiles =
        LiveFile.groupByNode(state, inventories.keySet(), _ -> true);
    // The position is read after the inventories, so no node had deleted any of these files.
    SetMultimap<Integer, FileId> releasedFiles = HashMultimap.create();
    LiveFile.forEachReleasedFile(
        state,
        getDeletablePosition.getAsLong(),
        file ->
            file.file().replicas().stream()
                .filter(inventories::containsKey)
                .forEach(nodeId -> releasedFiles.put(nodeId, file.file().id())));
    boolean changed = false;
    Map<Integer, List<FileId>> orphansByNode = new HashMap<>();
    for (Inventory inventory : inventories.values()) {
      int nodeId = inventory.nodeId();
      Set<FileId> assigned =
          requireNonNull(assignedFiles.get(nodeId)).stream()
              .map(file -> file.file().id())
              .collect(Collectors.toSet());
      changed |= recordLostFiles(inventory, Sets.union(assigned, releasedFiles.get(nodeId)));
      changed |= recordReadOnlyFiles(inventory);
      checks.put(
          nodeId,
          new Check(
              state.getNodeFiles(nodeId).lastLossPosition(),
              inventory.damagedFiles().size(),
              requireNonNull(keptFileCounts.get(nodeId)),
              isDrained(state, nodeId),
              System.nanoTime()));
      List<FileId> orphans =
          inventory.files().stream()
              .filter(id -> !assigned.contains(id) && !view.isTombstoned(id, nodeId))
              .toList();
      if (!orphans.isEmpty() && !isReceiving.test(nodeId)) {
        orphansByNode.put(nodeId, orphans);
      }
    }
    return resolveOrphans(view, orphansByNode, inventories) || changed;
  }

  /**
   * Makes unassigned copies of under-replicated files replicas, and tombstones the other files of
   * closed writes. Returns whether it added a replica.
   */
  private boolean resolveOrphans(
      ClusterView view,
      Map<Integer, List<FileId>> orphansByNode,
      Map<Integer, Inventory> inventories) {
    CatalogState state = view.getState();
    SetMultimap<FileId, Integer> nodesByOrphan = HashMultimap.create();
    orphansByNode.forEach((nodeId, orphans) -> {
      orphans.forEach(id -> nodesByOrphan.put(id, nodeId));
      requireNonNull(inventories.get(nodeId))
          .damagedFiles()
          .forEach(id -> nodesByOrphan.remove(id, nodeId));
    });
    nodesByOrphan.keySet().removeIf(id -> state.openWrites().containsKey(id.writeId()));
    List<ReplicaChange> changes = new ArrayList<>();
    for (LiveFile file : LiveFile.findFiles(state, nodesByOrphan.keySet())) {
      if (view.listIntactReplicas(file.file()).size() < state.replicaCount()) {
        int nodeId = nodesByOrphan.get(file.file().id()).iterator().next();
        changes.add(new ReplicaTask(file, List.of(nodeId), nodeId, null).toChange());
        // The node's other orphans are tombstoned after its next check.
        orphansByNode.remove(nodeId);
      }
    }
    if (!changes.isEmpty()) {
      LOGGER.info("Found unassigned copies of {} under-replicated files", changes.size());
      term.commitCommand(new CatalogCommand.ChangeReplicas(state.position(), changes));
    }
    orphansByNode.forEach((nodeId, orphans) -> {
      List<FileId> closedFiles =
          orphans.stream().filter(id -> state.isWriteClosed(id.writeId())).toList();
      if (!closedFiles.isEmpty()) {
        term.commitCommand(
            new CatalogCommand.TombstoneOrphans(state.position(), nodeId, closedFiles));
      }
    });
    return !changes.isEmpty();
  }

  private @Nullable Check findValidCheck(CatalogState state, int nodeId) {
    Check check = checks.get(nodeId);
    NodeMetrics metrics = detector.findMetrics(nodeId);
    boolean valid =
        check != null
            && check.lossPosition() == state.getNodeFiles(nodeId).lastLossPosition()
            && check.keptFileCount() == detector.getKeptFileCount(nodeId)
            && check.isDrained() == isDrained(state, nodeId)
            && (metrics == null || metrics.damagedFileCount() == check.damagedFileCount());
    return valid ? check : null;
  }

  /** An earlier check may have skipped a kept file whose tombstone was not cleared yet. */
  private static boolean isDrained(CatalogState state, int nodeId) {
    NodeFiles files = state.getNodeFiles(nodeId);
    return state.getNode(nodeId).draining()
        && files.storedBytes() == 0
        && files.tombstones().isEmpty();
  }

  private List<StorageNodeInfo> listDueNodes(CatalogState state, long fileCount) {
    long periodNanos =
        TimeUnit.SECONDS.toNanos(
            Math.max(
                MIN_PERIOD_SECONDS,
                fileCount / FILES_PER_SECOND + state.nodes().size() / NODES_PER_SECOND));
    List<StorageNodeInfo> nodes = new ArrayList<>(state.nodes().values());
    nodes.removeIf(node -> !node.isLive());
    Collections.shuffle(nodes);
    Map<Integer, Long> ageNanos = new HashMap<>();
    for (StorageNodeInfo node : nodes) {
      Check check = findValidCheck(state, node.id());
      ageNanos.put(
          node.id(), check == null ? Long.MAX_VALUE : System.nanoTime() - check.timeNanos());
    }
    if (ageNanos.values().stream().noneMatch(age -> age > periodNanos)) {
      return List.of();
    }
    // A round reads the whole catalog, so it includes the nodes that would soon be due.
    ToLongFunction<StorageNodeInfo> getAge = node -> requireNonNull(ageNanos.get(node.id()));
    return nodes.stream()
        .filter(node -> getAge.applyAsLong(node) > periodNanos / 2)
        .sorted(Comparator.comparingLong(getAge).reversed())
        .limit(MAX_NODES_PER_ROUND)
        .toList();
  }

  private Map<Integer, Inventory> fetchInventories(List<StorageNodeInfo> nodes) {
    Map<Integer, Inventory> inventories = new HashMap<>();
    List<CompletableFuture<Inventory>> calls =
        nodes.stream()
            .map(node ->
                rpc.call(node.address(), FileProtocol.GET_INVENTORY, node.id(), CALL_TIMEOUT))
            .toList();
    for (CompletableFuture<Inventory> call : calls) {
      try {
        Inventory inventory = call.join();
        inventories.put(inventory.nodeId(), inventory);
      } catch (CompletionException failure) {
        LOGGER.debug("Cannot fetch an inventory", failure);
      }
    }
    return inventories;
  }

  private boolean recordReadOnlyFiles(Inventory inventory) {
    Set<FileId> files = new HashSet<>(inventory.readOnlyFiles());
    Set<FileId> previous =
        files.isEmpty()
            ? readOnlyFilesByNode.remove(inventory.nodeId())
            : readOnlyFilesByNode.put(inventory.nodeId(), files);
    return !files.equals(Objects.requireNonNullElse(previous, Set.of()));
  }

  private boolean recordLostFiles(Inventory inventory, Set<FileId> assigned) {
    Set<FileId> lost = new HashSet<>(assigned);
    inventory.files().forEach(lost::remove);
    inventory.damagedFiles().stream().filter(assigned::contains).forEach(lost::add);
    Set<FileId> previous =
        lost.isEmpty()
            ? lostFilesByNode.remove(inventory.nodeId())
            : lostFilesByNode.put(inventory.nodeId(), lost);
    if (previous == null && !lost.isEmpty()) {
      LOGGER.warn(
          "Storage node {} has lost {} of its {} files",
          inventory.nodeId(),
          lost.size(),
          assigned.size());
    }
    return !lost.equals(Objects.requireNonNullElse(previous, Set.of()));
  }
}
