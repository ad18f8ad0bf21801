package dev.skipline.catalog.maintenance;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.raft.LeaderTerm;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.ReplicaChange;
import dev.skipline.core.error.SqlException;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs replica tasks between many pairs of nodes at once, a bounded number per node, and commits
 * the finished ones in batches. Confined to the maintenance task.
 */
final class CopyScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyScheduler.class);

  /** The rates of one copy between busy nodes and between idle ones. The disks may lower both. */
  private static final long MIN_BYTES_PER_SECOND = 12 << 20;

  private static final long MAX_BYTES_PER_SECOND = 200 << 20;

  /** The CPU use from which a node counts as busy. */
  private static final double BUSY_UTILIZATION = 0.7;

  private static final int COPIES_PER_NODE = 4;
  private static final Duration BATCH_DURATION = Duration.ofMillis(500);

  /** A task without a target only verifies its source, which is then also {@code targetId}. */
  private record Copy(ReplicaTask task, int sourceId, int targetId, long plannedPosition) {}

  private record Completion(Copy copy, @Nullable Throwable failure) {}

  private final LeaderTerm term;
  private final FileClient files;
  private final InventoryTracker inventories;
  private final Map<FileId, Copy> runningCopies = new HashMap<>();
  private final Multiset<Integer> busyNodes = HashMultiset.create();
  private final BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();
  private final Map<Long, List<ReplicaChange>> changesByPlannedPosition = new HashMap<>();
  private final List<ReplicaTask> queuedTasks = new ArrayList<>();
  private final Map<Integer, Double> utilizations = new HashMap<>();
  private int maxRunningCount;
  private long copiedBytes;

  CopyScheduler(LeaderTerm term, RpcClient rpc, InventoryTracker inventories) {
    this.term = term;
    this.inventories = inventories;
    files = new FileClient(rpc);
  }

  void replaceQueue(List<ReplicaTask> tasks, int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
    queuedTasks.clear();
    tasks.stream()
        .filter(task -> !runningCopies.containsKey(task.getFile().id()))
        .forEach(queuedTasks::add);
  }

  void recordHeartbeats(Collection<Heartbeat> heartbeats) {
    utilizations.clear();
    heartbeats.forEach(
        heartbeat -> utilizations.put(heartbeat.nodeId(), HotFiles.getUtilization(heartbeat)));
  }

  /** Returns the bytes per second of a copy whose busier node has this CPU use. */
  private static long computeRate(double utilization) {
    double idleShare = Math.max(0, 1 - utilization / BUSY_UTILIZATION);
    return MIN_BYTES_PER_SECOND
        + (long) (idleShare * (MAX_BYTES_PER_SECOND - MIN_BYTES_PER_SECOND));
  }

  boolean isQueueEmpty() {
    return queuedTasks.isEmpty();
  }

  int getPendingCount() {
    return queuedTasks.size() + runningCopies.size();
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  boolean isReceiving(int nodeId) {
    return runningCopies.values().stream().anyMatch(copy -> copy.targetId() == nodeId);
  }

  /** Starts tasks as nodes become free for a short while, then commits those that have finished. */
  void runBatch(ClusterView view) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + BATCH_DURATION.toNanos();
    do {
      queuedTasks.removeIf(task -> tryStart(task, view));
      Completion completion =
          runningCopies.isEmpty()
              ? null
              : completions.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      for (; completion != null; completion = completions.poll()) {
        finishCopy(completion);
      }
    } while (getPendingCount() > 0 && System.nanoTime() - deadlineNanos < 0);
    try {
      changesByPlannedPosition.forEach(this::commitChanges);
    } finally {
      changesByPlannedPosition.clear();
    }
  }

  /** Names each file's current part, which the catalog requires until an upgrade is finalized. */
  private void commitChanges(long plannedPosition, List<ReplicaChange> changes) {
    CatalogState state = term.getState();
    term.commitCommand(
        new CatalogCommand.ChangeReplicas(
            plannedPosition,
            changes.stream()
                .map(change -> change.resolvePart(state))
                .filter(Objects::nonNull)
                .toList()));
  }

  /** Returns false if the task has to wait for a free node. */
  private boolean tryStart(ReplicaTask task, ClusterView view) {
    CatalogState state = view.getState();
    Integer targetId = task.targetId();
    if (runningCopies.size() >= maxRunningCount || (targetId != null && !isFree(targetId))) {
      return false;
    }
    List<Integer> sourceIds =
        task.sourceIds().stream()
            .filter(id -> isFree(id) && (targetId != null || !id.equals(task.droppedId())))
            .toList();
    if (sourceIds.isEmpty()) {
      return false;
    }
    StoredFile file = task.getFile();
    // Each replica of a released file has a tombstone, which also covers a rebuilt copy.
    if (task.toChange().resolvePart(state) == null
        || (targetId != null
            && view.isTombstoned(file.id(), targetId)
            && !(task.liveFile().isReleased(state) && file.replicas().contains(targetId)))) {
      return true;
    }
    int sourceId = sourceIds.get(ThreadLocalRandom.current().nextInt(sourceIds.size()));
    Copy copy =
        new Copy(task, sourceId, Objects.requireNonNullElse(targetId, sourceId), state.position());
    // Either call leaves a replica that has just been verified, so the drop keeps the file
    // readable.
    CompletableFuture<?> call =
        targetId == null
            ? files.verifyFile(state.getNode(sourceId), file)
            : files.copyFile(
                state.getNode(sourceId).address(),
                state.getNode(targetId),
                file,
                computeRate(
                    Math.max(
                        utilizations.getOrDefault(sourceId, 1.0),
                        utilizations.getOrDefault(targetId, 1.0))));
    var _ = call.whenComplete((_, failure) -> completions.add(new Completion(copy, failure)));
    runningCopies.put(file.id(), copy);
    busyNodes.addAll(List.of(copy.sourceId(), copy.targetId()));
    return true;
  }

  private boolean isFree(int nodeId) {
    return busyNodes.count(nodeId) < COPIES_PER_NODE;
  }

  private void finishCopy(Completion completion) {
    Copy copy = completion.copy();
    StoredFile file = copy.task().getFile();
    runningCopies.remove(file.id());
    busyNodes.remove(copy.sourceId());
    busyNodes.remove(copy.targetId());
    Throwable failure = completion.failure();
    if (copy.task().targetId() == null) {
      if (failure == null) {
        recordChange(copy.task(), copy.plannedPosition());
      } else {
        LOGGER.info(
            "Cannot verify file {} on node {}: {}",
            file.id(),
            copy.sourceId(),
            SqlException.from(failure).getMessage());
      }
      return;
    }
    if (failure != null) {
      LOGGER.info(
          "Cannot copy file {} from node {} to node {}: {}",
          file.id(),
          copy.sourceId(),
          copy.targetId(),
          SqlException.from(failure).getMessage());
      // The target's other tasks would probably fail too. The next plan has them again.
      queuedTasks.removeIf(task -> Objects.equals(task.targetId(), copy.targetId()));
      return;
    }
    copiedBytes += file.byteCount();
    inventories.markIntact(file.id(), copy.targetId());
    recordChange(copy.task(), copy.plannedPosition());
  }

  private void recordChange(ReplicaTask task, long plannedPosition) {
    ReplicaChange change = task.toChange();
    if (!change.replicas().equals(change.expectedReplicas())) {
      changesByPlannedPosition.computeIfAbsent(plannedPosition, _ -> new ArrayList<>()).add(change);
    }
  }
}
