package dev.skipline.catalog.maintenance;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.placement.Bucket;
import dev.skipline.catalog.placement.BucketPlacement;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The next repair step of every file that needs one, most endangered first. */
final class RepairPlan {
  /** Bounds the work of one plan; the next plan finds the rest. */
  static final int MAX_TASK_COUNT = 2048;

  /** A step whose target is chosen only if it is among the most urgent. */
  private record Need(
      LiveFile file, List<Integer> intactIds, boolean needsCopy, @Nullable Integer replacedId) {}

  private final ClusterView view;
  private final CatalogState state;
  private final String[] zones;
  private final long writableZoneCount;
  private final List<Need> needs = new ArrayList<>();
  private final List<ReplicaTask> tasks = new ArrayList<>();
  long fileCount;
  long underReplicatedFileCount;
  long unavailableFileCount;

  /** The replicas of the unavailable files. */
  final Set<Integer> unavailableNodeIds = new HashSet<>();

  /**
   * {@code getExtraReplicaCount} gives the replicas that a file should have beyond the usual count.
   * No statement reads the parts that were released up to {@code deletablePosition}.
   */
  RepairPlan(
      ClusterView view, long deletablePosition, ToIntFunction<StoredFile> getExtraReplicaCount) {
    this.view = view;
    state = view.getState();
    zones = new String[state.nextNodeId()];
    state.nodes().values().forEach(node -> zones[node.id()] = node.zone());
    writableZoneCount =
        state.nodes().values().stream()
            .filter(StorageNodeInfo::isWritable)
            .map(StorageNodeInfo::zone)
            .distinct()
            .count();
    LiveFile.forEachFile(
        state, file -> examineFile(file, getExtraReplicaCount.applyAsInt(file.file())));
    LiveFile.forEachReleasedFile(state, deletablePosition, this::examineReleasedFile);
    if (!needs.isEmpty()) {
      PlacementInput input = PlacementInput.of(state);
      Placement placement = new Placement(input, ThreadLocalRandom.current().nextLong());
      BucketPlacement buckets = new BucketPlacement(input);
      needs.sort(
          Comparator.<Need>comparingInt(need -> need.intactIds().size())
              .thenComparing(need -> need.file().isReleased(state))
              .thenComparing(need -> !need.file().recent()));
      needs.stream()
          .takeWhile(_ -> tasks.size() < MAX_TASK_COUNT)
          .forEach(need -> addTask(need, placement, buckets));
    }
  }

  List<ReplicaTask> getTasks() {
    return tasks;
  }

  private void examineFile(LiveFile file, int extraReplicaCount) {
    List<Integer> replicas = file.file().replicas();
    List<Integer> intactIds = view.listIntactReplicas(file.file());
    fileCount++;
    underReplicatedFileCount += intactIds.size() < state.replicaCount() ? 1 : 0;
    if (intactIds.isEmpty()) {
      unavailableFileCount++;
      unavailableNodeIds.addAll(replicas);
      return; // Any of the replicas may yet return, so none is dropped.
    }
    addNeed(file, intactIds, state.replicaCount() + extraReplicaCount);
  }

  /**
   * Only a lack of copies matters, since the file will be deleted. Without any copy, it fails at
   * most the statements that read it, and no operator has to act.
   */
  private void examineReleasedFile(LiveFile file) {
    List<Integer> intactIds = view.listIntactReplicas(file.file());
    if (!intactIds.isEmpty() && intactIds.size() < state.replicaCount()) {
      underReplicatedFileCount++;
      addNeed(file, intactIds, state.replicaCount());
    }
  }

  private void addNeed(LiveFile file, List<Integer> intactIds, int requiredCount) {
    List<Integer> replicas = file.file().replicas();
    Integer replacedId = findReplicaToReplace(file.file(), intactIds);
    if (replacedId == null && intactIds.size() > requiredCount) {
      replacedId = intactIds.getLast();
    }
    if (replacedId != null) {
      int remainingCount = intactIds.size() - (intactIds.contains(replacedId) ? 1 : 0);
      needs.add(new Need(file, intactIds, remainingCount < requiredCount, replacedId));
    } else if (replicas.size() < requiredCount) {
      needs.add(new Need(file, intactIds, true, null));
    }
  }

  private @Nullable Integer findReplicaToReplace(StoredFile file, List<Integer> intactIds) {
    List<Integer> replicas = file.replicas();
    for (Integer nodeId : replicas) {
      boolean replace =
          switch (view.getOutage(nodeId)) {
            case NONE -> !intactIds.contains(nodeId);
            case SHORT -> false;
            case EXTENDED -> intactIds.size() == 1 && !hasDamagedReplica(replicas, intactIds);
            case PERMANENT -> !hasDamagedReplica(replicas, intactIds);
          };
      if (replace) {
        return nodeId;
      }
    }
    Set<String> usedZones = new HashSet<>();
    Integer sameZoneId = null;
    for (Integer nodeId : replicas) {
      if (state.getNode(nodeId).draining()
          || (intactIds.contains(nodeId) && view.isOnReadOnlyDrive(file.id(), nodeId))) {
        return nodeId;
      }
      if (!usedZones.add(zones[nodeId])) {
        sameZoneId = nodeId;
      }
    }
    boolean canSpread = usedZones.size() < Math.min(writableZoneCount, state.replicaCount());
    return canSpread && intactIds.size() == replicas.size() ? sameZoneId : null;
  }

  /** A damaged replica goes first, because it can be rebuilt even when no other node is free. */
  private boolean hasDamagedReplica(List<Integer> replicas, List<Integer> intactIds) {
    return replicas.stream()
        .anyMatch(nodeId -> view.getOutage(nodeId) == Outage.NONE && !intactIds.contains(nodeId));
  }

  private void addTask(Need need, Placement placement, BucketPlacement buckets) {
    Integer replacedId = need.replacedId();
    if (!need.needsCopy()) {
      tasks.add(new ReplicaTask(need.file(), need.intactIds(), null, replacedId));
      return;
    }
    StoredFile file = need.file().file();
    boolean replacedIsWritable = replacedId != null && state.getNode(replacedId).isRepairable();
    boolean canRebuildInPlace =
        replacedId != null && replacedIsWritable && !need.intactIds().contains(replacedId);
    ReplicaTask rebuild = new ReplicaTask(need.file(), need.intactIds(), replacedId, null);
    if (canRebuildInPlace
        && placement.hasRoom(state.getNode(requireNonNull(replacedId)), file.byteCount())) {
      tasks.add(rebuild);
      return;
    }
    List<Integer> keptIds =
        file.replicas().stream().filter(nodeId -> !nodeId.equals(replacedId)).toList();
    Set<Integer> excludedIds = new HashSet<>(file.replicas());
    state.nodes().keySet().stream()
        .filter(nodeId -> view.isTombstoned(file.id(), nodeId))
        .forEach(excludedIds::add);
    Bucket bucket = Bucket.ofFile(need.file().part(), file);
    StorageNodeInfo target =
        bucket == null
            ? placement.chooseAdditionalReplica(file.byteCount(), keptIds, excludedIds)
            : buckets.chooseAdditionalReplica(
                bucket, keptIds.stream().map(state::getNode).toList(), excludedIds);
    // An intact replica on a writable node moves only to gain a zone.
    if (target != null
        && !(replacedIsWritable
            && keptIds.stream().anyMatch(id -> zones[id].equals(target.zone())))) {
      tasks.add(new ReplicaTask(need.file(), need.intactIds(), target.id(), replacedId));
    } else if (canRebuildInPlace) {
      tasks.add(rebuild);
    }
  }
}
