package dev.skipline.cluster.maintenance;

import static java.util.Objects.requireNonNull;

import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.placement.PlacementInput;
import dev.skipline.cluster.rewrite.CompactionPolicy;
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
import java.util.stream.Collectors;

/**
 * Moves replicas from the fullest nodes to the emptiest. Recent files are moved to level recent
 * bytes and then older files to level total bytes, so a new node gets its share of both.
 *
 * <p>A source gives up files in the order of their replica sets. Each pair of nodes thus creates a
 * few new copysets, not one per file.
 */
final class RebalancePlan {
  /** The deviation from the mean at which a node takes part. */
  private static final double TOLERANCE = 0.07;

  private static final long MIN_DEVIATION_BYTES = 64 << 10;

  /** Recent bytes may deviate by this many files, since every load and every day shifts them. */
  private static final int RECENT_TOLERANCE_FILES = 3;

  private final ClusterView view;
  private final IntPredicate isPersistent;
  private final Set<Integer> outlierIds = new HashSet<>();
  private final CatalogState state;
  private final List<StorageNodeInfo> nodes;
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
    double mean = group.stream().mapToLong(node -> bytes[node.id()]).average().orElse(0);
    double tolerance =
        Math.max((double) Math.max(MIN_DEVIATION_BYTES, minTolerance), TOLERANCE * mean);
    Set<StorageNodeInfo> outliers =
        group.stream()
            .filter(node -> Math.abs(bytes[node.id()] - mean) > tolerance)
            .collect(Collectors.toCollection(HashSet::new));
    outliers.forEach(node -> outlierIds.add(node.id()));
    outliers.removeIf(node -> !isPersistent.test(node.id()));
    if (outliers.isEmpty()) {
      return;
    }
    Comparator<StorageNodeInfo> byBytes = Comparator.comparingLong(node -> bytes[node.id()]);
    List<StorageNodeInfo> sources =
        group.stream().filter(node -> bytes[node.id()] > mean).sorted(byBytes.reversed()).toList();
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
            file -> file.recent() == recent && !mergingPartIds.contains(file.part().getId()));
    int maxTaskCount = tasks.size() + RepairPlan.MAX_TASK_COUNT * group.size() / nodes.size() / 2;
    for (StorageNodeInfo source : sources) {
      List<LiveFile> files = requireNonNull(filesBySource.get(source.id()));
      List<StorageNodeInfo> targets =
          group.stream()
              .filter(node ->
                  bytes[node.id()] < mean && (outliers.contains(node) || outliers.contains(source)))
              .sorted(byBytes)
              .toList();
      if (targets.isEmpty() || tasks.size() >= maxTaskCount) {
        continue;
      }
      files.sort(Comparator.comparingLong(RebalancePlan::computeMoveOrder));
      for (StorageNodeInfo target : targets) {
        for (LiveFile file : files) {
          if (bytes[source.id()] <= mean
              || bytes[target.id()] >= mean
              || tasks.size() >= maxTaskCount) {
            break;
          }
          if (bytes[source.id()] - bytes[target.id()] > file.file().byteCount() * 3 / 2) {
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
        || tasks.containsKey(file.id())
        || view.listIntactReplicas(file).size() != state.replicaCount()
        || view.isTombstoned(file.id(), target.id())
        || (!source.zone().equals(target.zone())
            && countInZone(file, target.zone()) >= countInZone(file, source.zone()))) {
      return;
    }
    tasks.put(
        file.id(),
        new ReplicaTask(liveFile, view.listIntactReplicas(file), target.id(), source.id()));
    for (long[] bytes :
        liveFile.recent() ? List.of(storedBytes, recentBytes) : List.of(storedBytes)) {
      bytes[source.id()] -= file.byteCount();
      bytes[target.id()] += file.byteCount();
    }
  }

  private long countInZone(StoredFile file, String zone) {
    return file.replicas().stream()
        .filter(nodeId -> state.getNode(nodeId).zone().equals(zone))
        .count();
  }
}
