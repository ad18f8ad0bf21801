package dev.skipline.catalog.maintenance;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.placement.Bucket;
import dev.skipline.catalog.placement.BucketPlacement;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves index segments to the nodes of their buckets, after a resize or an outage. It finishes one
 * bucket before the next, since a lookup contacts more nodes while its bucket is divided.
 */
final class BucketMovePlan {
  private final ClusterView view;
  private final BucketPlacement placement;
  private final Map<Bucket, List<StorageNodeInfo>> targetsByBucket = new HashMap<>();
  private final Map<Bucket, List<ReplicaTask>> tasksByBucket = new LinkedHashMap<>();

  private BucketMovePlan(ClusterView view, PlacementInput input) {
    this.view = view;
    placement = new BucketPlacement(input);
  }

  static List<ReplicaTask> planMoves(ClusterView view, PlacementInput input) {
    if (input.listWritableNodes().size() < input.replicaCount()) {
      return List.of();
    }
    BucketMovePlan plan = new BucketMovePlan(view, input);
    for (Table table : view.getState().tables().values()) {
      int firstRecentDay = PlacementInput.findFirstRecentDay(table);
      table.partsByProjection().values().stream()
          .flatMap(PartSet::streamParts)
          .filter(part -> part.buckets() != null)
          .forEach(
              part -> plan.examinePart(table.schema().id(), part, part.day() >= firstRecentDay));
    }
    return plan.tasksByBucket.values().stream()
        .flatMap(List::stream)
        .limit(RepairPlan.MAX_TASK_COUNT / 2)
        .toList();
  }

  private void examinePart(long tableId, Part part, boolean isRecent) {
    for (int segment = 0; segment < part.segments().size(); segment++) {
      Bucket bucket = requireNonNull(Bucket.ofSegment(part, segment));
      StoredFile file = part.segments().get(segment);
      List<StorageNodeInfo> targets =
          targetsByBucket.computeIfAbsent(bucket, _ -> placement.chooseReplicas(bucket, Set.of()));
      for (StorageNodeInfo target : targets) {
        StorageNodeInfo source =
            file.replicas().contains(target.id())
                ? null
                : findSource(file, bucket, targets, target);
        if (source != null) {
          tasksByBucket
              .computeIfAbsent(bucket, _ -> new ArrayList<>())
              .add(
                  new ReplicaTask(
                      new LiveFile(tableId, part, file, isRecent),
                      view.listIntactReplicas(file),
                      target.id(),
                      source.id()));
          break;
        }
      }
    }
  }

  /**
   * Returns the replica that {@code target} can replace, or null. A home node keeps its files even
   * while it accepts no new ones, and a move never leaves a file in fewer zones.
   */
  private @Nullable StorageNodeInfo findSource(
      StoredFile file, Bucket bucket, List<StorageNodeInfo> targets, StorageNodeInfo target) {
    CatalogState state = view.getState();
    if (file.replicas().size() != state.replicaCount()
        || view.listIntactReplicas(file).size() != state.replicaCount()
        || view.isTombstoned(file.id(), target.id())) {
      return null;
    }
    return file.replicas().stream()
        .map(state::getNode)
        .filter(node -> !targets.contains(node) && !placement.getHomeNodes(bucket).contains(node))
        .filter(node -> view.keepsZones(file, node, target))
        .findFirst()
        .orElse(null);
  }
}
