package dev.skipline.catalog.maintenance;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.placement.SpaceLimits;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Moves replicas from the fullest nodes to the emptiest, within their {@link SpaceLimits}. Recent
 * files are moved to level recent bytes and then older files to level total bytes, so a new node
 * gets its share of both.
 *
 * <p>A source gives up files in the order of their replica sets. Each pair of nodes thus creates a
 * few new copysets, not one per file. The segments of an index move only with their buckets.
 */
final class RebalancePlan {
  /** The deviation from its target at which a node takes part. */
  private static final double TOLERANCE = 0.07;

  private static final long MIN_DEVIATION_BYTES = 64 << 10;

  /** Recent bytes may deviate by this many files, since every load and every day shifts them. */
  private static final int RECENT_TOLERANCE_FILES = 3;

  private final ClusterView view;
  private final IntPredicate isPersistent;
  private final Set<Integer> outlierIds = new HashSet<>();
  private final CatalogState state;
  private final List<StorageNodeInfo> nodes;
  private final SpaceLimits limits;
  private final long[] storedBytes;
  private final long[] recentBytes;
  private final Map<FileId, ReplicaTask> tasks = new LinkedHashMap<>();

  /** Corrects only the outliers for which {@code isPersistent} holds. */
  RebalancePlan(ClusterView view, IntPredicate isPersistent) {
    this.view = view;
    this.isPersistent = isPersistent;
    state = view.getState();
    PlacementInput usages = PlacementInput.of(state);
    nodes = usages.listWritableNodes();
    storedBytes = new long[state.nextNodeId()];
    recentBytes = new long[state.nextNodeId()];
    long recentFileCount = 0;
    for (PlacementInput.NodeUsage usage : usages.nodes()) {
      recentFileCount += usage.recentFileCount();
      storedBytes[usage.node().id()] = usage.storedBytes();
      recentBytes[usage.node().id()] = usage.recentBytes();
    }
    limits = new SpaceLimits(usages);
    for (ReplicaTask move : BucketMovePlan.planMoves(view, usages)) {
      if (hasRoom(state.getNode(requireNonNull(move.targetId())), move.getFile())) {
        addMove(move);
      }
    }
    long meanRecentFileBytes = Arrays.stream(recentBytes).sum() / Math.max(1, recentFileCount);
    // With one replica per zone no file can change zones, so each zone has its own mean.
    var zones = nodes.stream().collect(Collectors.groupingBy(StorageNodeInfo::zone)).values();
    for (List<StorageNodeInfo> group :
        zones.size() == state.replicaCount() ? zones : List.of(nodes)) {
      levelBytes(group, recentBytes, true, RECENT_TOLERANCE_FILES * meanRecentFileBytes);
      levelBytes(group, storedBytes, false, 0);
    }
  }

  List<ReplicaTask> getTasks() {
    return List.copyOf(tasks.values());
  }

  Set<Integer> getOutlierIds() {
    return outlierIds;
  }

  private void levelBytes(
      List<StorageNodeInfo> group, long[] bytes, boolean recent, long minTolerance) {
    double level =
        limits.computeLevel(group, group.stream().mapToDouble(node -> bytes[node.id()]).sum());
    ToDoubleFunction<StorageNodeInfo> getTarget =
        node -> Math.min(level, limits.getRebalanceLimit(node));
    ToDoubleFunction<StorageNodeInfo> getExcess =
        node -> bytes[node.id()] - getTarget.applyAsDouble(node);
    double minDeviation = (double) Math.max(MIN_DEVIATION_BYTES, minTolerance);
    Set<StorageNodeInfo> outliers =
        group.stream()
            .filter(node ->
                Math.abs(getExcess.applyAsDouble(node))
                    > Math.max(minDeviation, TOLERANCE * getTarget.applyAsDouble(node)))
            .collect(Collectors.toCollection(HashSet::new));
    outliers.forEach(node -> outlierIds.add(node.id()));
    outliers.removeIf(node -> !isPersistent.test(node.id()));
    if (outliers.isEmpty()) {
      return;
    }
    Comparator<StorageNodeInfo> byBytes = Comparator.comparingDouble(getExcess);
    List<StorageNodeInfo> sources =
        group.stream()
            .filter(node -> getExcess.applyAsDouble(node) > 0)
            .sorted(byBytes.reversed())
            .toList();
    Set<FileId> mergingPartIds =
        state.tables().values().stream()
            .flatMap(CompactionPolicy::streamPendingMerges)
            .flatMap(List::stream)
            .map(Part::getId)
            .collect(Collectors.toSet());
    Map<Integer, List<LiveFile>> filesBySource =
        LiveFile.groupByNode(
            state,
            sources.stream().map(StorageNodeInfo::id).toList(),
            file ->
                file.recent() == recent
                    && file.part().buckets() == null
                    && !mergingPartIds.contains(file.part().getId()));
    int maxTaskCount = tasks.size() + RepairPlan.MAX_TASK_COUNT * group.size() / nodes.size() / 2;
    for (StorageNodeInfo source : sources) {
      List<LiveFile> files = requireNonNull(filesBySource.get(source.id()));
      List<StorageNodeInfo> targets =
          group.stream()
              .filter(node ->
                  getExcess.applyAsDouble(node) < 0
                      && (outliers.contains(node) || outliers.contains(source)))
              .sorted(byBytes)
              .toList();
      if (targets.isEmpty() || tasks.size() >= maxTaskCount) {
        continue;
      }
      files.sort(Comparator.comparingLong(RebalancePlan::computeMoveOrder));
      for (StorageNodeInfo target : targets) {
        for (LiveFile file : files) {
          if (getExcess.applyAsDouble(source) <= 0
              || getExcess.applyAsDouble(target) >= 0
              || tasks.size() >= maxTaskCount) {
            break;
          }
          if (getExcess.applyAsDouble(source) - getExcess.applyAsDouble(target)
              > 1.5 * file.file().byteCount()) {
            tryMove(file, source, target);
          }
        }
      }
    }
  }

  /** Groups files by replica set, in random order of days within it. */
  private static long computeMoveOrder(LiveFile file) {
    long replicaSetHash = 0;
    for (int nodeId : file.file().replicas()) {
      replicaSetHash += HashCommon.murmurHash3(nodeId);
    }
    return replicaSetHash << Integer.SIZE
        | Integer.toUnsignedLong(HashCommon.murmurHash3(file.file().id().hashCode()));
  }

  private void tryMove(LiveFile liveFile, StorageNodeInfo source, StorageNodeInfo target) {
    StoredFile file = liveFile.file();
    if (file.replicas().contains(target.id())
        || !hasRoom(target, file)
        || tasks.containsKey(file.id())
        || view.listIntactReplicas(file).size() != state.replicaCount()
        || view.isTombstoned(file.id(), target.id())
        || !view.keepsZones(file, source, target)) {
      return;
    }
    addMove(new ReplicaTask(liveFile, view.listIntactReplicas(file), target.id(), source.id()));
  }

  private boolean hasRoom(StorageNodeInfo target, StoredFile file) {
    return limits.hasRoom(target, storedBytes[target.id()] + file.byteCount());
  }

  private void addMove(ReplicaTask move) {
    LiveFile liveFile = move.liveFile();
    StoredFile file = move.getFile();
    tasks.put(file.id(), move);
    for (long[] bytes :
        liveFile.recent() ? List.of(storedBytes, recentBytes) : List.of(storedBytes)) {
      bytes[requireNonNull(move.droppedId())] -= file.byteCount();
      bytes[requireNonNull(move.targetId())] += file.byteCount();
    }
  }
}
