package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.ReplicationStatus;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.raft.LeaderTerm;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.NodeFiles;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps every file at its replica count and the nodes evenly filled. One task checks inventories,
 * plans and commits, so a copy is never mistaken for an orphan.
 */
final class ReplicaMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaMaintainer.class);
  private static final long IDLE_PLAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A plan reads the whole catalog; the next waits this multiple of the time that it took. */
  private static final int BUSY_BACKOFF = 8;

  private static final int IDLE_BACKOFF = 100;

  private static final long REBALANCE_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MANY_FILES_PER_NODE = 8;
  private static final int NODES_PER_REBALANCE_COPY = 10;
  private static final int MIN_REBALANCE_COPIES = 4;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final LeaderTerm term;
  private final RpcClient rpc;
  private final FailureDetector detector;
  private final LongSupplier getDeletablePosition;
  private final InventoryTracker inventories;
  private final CopyScheduler copies;
  private final HotFiles hotFiles = new HotFiles(System.nanoTime());
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  /** For each draining node, a write ID from which on no write places files on it. */
  private final Map<Integer, Long> drainWriteIds = new HashMap<>();

  /** When rebalancing may begin for each node whose bytes are far from the mean. */
  private final Map<Integer, Long> rebalanceDueNanos = new HashMap<>();

  private @Nullable ClusterView plannedView;
  private @Nullable RepairPlan plan;
  private boolean planOutdated;
  private boolean planHadTasks;
  private long planEndNanos = System.nanoTime();
  private long planCpuNanos;
  private volatile ReplicationStatus status;

  /** The state for which {@link #status} was counted. Written after it, and read before it. */
  private volatile @Nullable CatalogState countedState;

  /**
   * @param getDeletablePosition gives the position up to which nodes may have executed tombstones
   */
  ReplicaMaintainer(
      LeaderTerm term, RpcClient rpc, FailureDetector detector, LongSupplier getDeletablePosition) {
    this.getDeletablePosition = getDeletablePosition;
    this.term = term;
    this.rpc = rpc;
    this.detector = detector;
    inventories = new InventoryTracker(term, rpc, detector, getDeletablePosition);
    copies = new CopyScheduler(term, rpc, inventories);
    status = new ReplicationStatus(0, 0, 0, 1, 0, 0, false);
  }

  /**
   * Counts a node as unverified from the change that outdates the counts, not from the next step.
   */
  ReplicationStatus getStatus() {
    CatalogState state = term.getState();
    int changedCount = countChangedNodes(state);
    int unverifiedCount = Math.max(inventories.countUnverifiedNodes(state), changedCount);
    ReplicationStatus last = status;
    return new ReplicationStatus(
        last.fileCount(),
        last.underReplicatedFileCount(),
        last.unavailableFileCount(),
        Math.max(unverifiedCount, last.unverifiedNodeCount()),
        last.runningCopyCount(),
        last.copiedBytes(),
        last.areCountsCurrent() && changedCount == 0 && inventories.areLiveNodesVerified(state));
  }

  private int countChangedNodes(CatalogState state) {
    CatalogState counted = countedState;
    if (counted == null || counted.replicaCount() != state.replicaCount()) {
      return state.nodes().size();
    }
    return (int)
        state.nodes().values().stream()
            .filter(node ->
                counted.nodes().containsKey(node.id())
                    && counted.getNode(node.id()).isLive() != node.isLive())
            .count();
  }

  /** Returns when no copy is queued or running. */
  void maintainReplicas() throws InterruptedException {
    do {
      runStep();
    } while (copies.getPendingCount() > 0);
  }

  private void runStep() throws InterruptedException {
    CatalogState state = term.getState();
    status = getStatus();
    ClusterView view =
        new ClusterView(
            state,
            nodeId -> detector.getTotalSilence(state, nodeId),
            inventories.getLostFilesByNode(),
            inventories.getReadOnlyFilesByNode());
    if (inventories.checkDueNodes(view, status.fileCount(), copies::isReceiving)) {
      planOutdated = true;
      countedState = null;
    }
    planOutdated |=
        plannedView != null && plannedView.getState().replicaCount() != state.replicaCount();
    planOutdated |=
        hotFiles.updateCounts(
            detector.listRecentHeartbeats(), state.replicaCount(), System.nanoTime());
    planOutdated |= plannedView == null || !view.hasSameNodes(plannedView);
    if (plan == null || isPlanDue()) {
      plan = createPlan(view);
    }
    if (!planOutdated) {
      status =
          new ReplicationStatus(
              plan.fileCount,
              plan.underReplicatedFileCount,
              plan.unavailableFileCount,
              inventories.countUnverifiedNodes(state),
              copies.getPendingCount(),
              copies.getCopiedBytes(),
              inventories.areLiveNodesVerified(state));
      countedState = state;
      acceptNewDisks(view, plan);
    }
    copies.recordHeartbeats(detector.listRecentHeartbeats());
    copies.runBatch(view);
    removeDrainedNodes(term.getState());
  }

  private void acceptNewDisks(ClusterView view, RepairPlan currentPlan) {
    CatalogState state = view.getState();
    List<Integer> nodeIds =
        NewDiskPolicy.listAcceptedNodes(
            view,
            currentPlan.unavailableNodeIds,
            (nodeId, otherId) ->
                inventories.isVerified(state, otherId)
                    && inventories.isVerified(state, nodeId)
                    && detector.wasHeardSince(state, nodeId, otherId));
    if (!nodeIds.isEmpty()) {
      LOGGER.warn("Accepting the empty disks of storage nodes {}", nodeIds);
      term.commitCommand(new CatalogCommand.AcceptDisks(nodeIds, state.position()));
    }
  }

  private boolean isPlanDue() {
    long elapsedNanos = System.nanoTime() - planEndNanos;
    if (planOutdated || (planHadTasks && copies.isQueueEmpty())) {
      return elapsedNanos > BUSY_BACKOFF * planCpuNanos;
    }
    return elapsedNanos > Math.max(IDLE_PLAN_INTERVAL_NANOS, IDLE_BACKOFF * planCpuNanos);
  }

  private RepairPlan createPlan(ClusterView view) {
    long startCpuNanos = threads.getCurrentThreadCpuTime();
    int replicaCount = view.getState().replicaCount();
    RepairPlan repair =
        new RepairPlan(
            view,
            getDeletablePosition.getAsLong(),
            file -> hotFiles.getExtraReplicaCount(file, replicaCount));
    List<ReplicaTask> tasks = repair.getTasks();
    // Rebalancing during an outage would be undone when the nodes return.
    if (tasks.isEmpty() && repair.underReplicatedFileCount == repair.unavailableFileCount) {
      tasks = planRebalance(view, repair.fileCount);
      copies.replaceQueue(
          tasks,
          Math.max(
              MIN_REBALANCE_COPIES, view.getState().nodes().size() / NODES_PER_REBALANCE_COPY));
    } else {
      copies.replaceQueue(tasks, Integer.MAX_VALUE);
    }
    plannedView = view;
    planOutdated = false;
    planHadTasks = !tasks.isEmpty();
    planCpuNanos = threads.getCurrentThreadCpuTime() - startCpuNanos;
    planEndNanos = System.nanoTime();
    return repair;
  }

  /** Loads and compaction cause passing imbalances, so only a new node is corrected at once. */
  private List<ReplicaTask> planRebalance(ClusterView view, long fileCount) {
    CatalogState state = view.getState();
    long now = System.nanoTime();
    RebalancePlan rebalance =
        new RebalancePlan(view, nodeId -> now - rebalanceDueNanos.getOrDefault(nodeId, now) > 0);
    rebalanceDueNanos.keySet().retainAll(rebalance.getOutlierIds());
    double meanBytes =
        state.nodeFiles().values().stream().mapToLong(NodeFiles::storedBytes).average().orElse(0);
    boolean hasManyFiles = fileCount >= (long) MANY_FILES_PER_NODE * state.nodes().size();
    for (int nodeId : rebalance.getOutlierIds()) {
      boolean isNew = hasManyFiles && state.getNodeFiles(nodeId).storedBytes() < meanBytes / 4;
      rebalanceDueNanos.putIfAbsent(nodeId, isNew ? now : now + REBALANCE_DELAY_NANOS);
    }
    return rebalance.getTasks();
  }

  /**
   * A live node stays until it has executed its tombstones, since leased queries may still read it,
   * and until the files that it kept instead are checked.
   */
  private void removeDrainedNodes(CatalogState state) {
    drainWriteIds
        .keySet()
        .removeIf(
            nodeId -> !state.nodes().containsKey(nodeId) || !state.getNode(nodeId).draining());
    for (StorageNodeInfo node : state.nodes().values()) {
      if (node.draining()) {
        NodeFiles files = state.getNodeFiles(node.id());
        long drainWriteId = drainWriteIds.computeIfAbsent(node.id(), _ -> state.nextId());
        if (files.storedBytes() == 0
            && (!node.isLive()
                || (files.tombstones().isEmpty()
                    && inventories.isVerified(state, node.id())
                    && (state.openWrites().lowerKey(drainWriteId) == null
                        || isUnusedByWrites(state, node))))) {
          LOGGER.info("Removing drained storage node {}", node.id());
          term.commitCommand(new CatalogCommand.RemoveNode(node.id()));
        }
      }
    }
  }

  /** Returns whether {@code node} reports neither a session nor a file of an open write. */
  private boolean isUnusedByWrites(CatalogState state, StorageNodeInfo node) {
    try {
      return rpc
              .callBlocking(
                  node.address(), DrainProtocol.LIST_SESSIONS, Empty.INSTANCE, CALL_TIMEOUT)
              .writeIds()
              .stream()
              .noneMatch(state.openWrites()::containsKey)
          && rpc
              .callBlocking(node.address(), FileProtocol.GET_INVENTORY, node.id(), CALL_TIMEOUT)
              .files()
              .stream()
              .noneMatch(file -> state.openWrites().containsKey(file.writeId()));
    } catch (SqlException _) {
      return false;
    }
  }
}
