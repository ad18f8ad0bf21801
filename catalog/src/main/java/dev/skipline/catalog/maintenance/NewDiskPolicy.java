package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Decides which new disks take new files without an operator. An empty directory is a replaced disk
 * or the mount point of a missing volume. The second is harmless for a minority of a file's
 * replicas, since the volume's return is then the return of an older disk. Successive minorities
 * add up, so a directory that is known to lack its volume always waits for an operator.
 */
final class NewDiskPolicy {
  private NewDiskPolicy() {}

  /**
   * Returns the nodes whose new disk is accepted.
   *
   * @param unavailableNodeIds the replicas of the files that have no intact copy
   * @param wasHeardSince whether the first node has sent a heartbeat since the second registered
   */
  static List<Integer> listAcceptedNodes(
      ClusterView view,
      Set<Integer> unavailableNodeIds,
      BiPredicate<Integer, Integer> wasHeardSince) {
    CatalogState state = view.getState();
    List<Integer> acceptedIds = new ArrayList<>();
    for (StorageNodeInfo candidate : state.nodes().values()) {
      if (!candidate.hasNewDisk()
          || !candidate.isLive()
          || candidate.lacksVolume()
          || unavailableNodeIds.contains(candidate.id())) {
        continue;
      }
      boolean hasWitness = false;
      // A node that has just gone silent may be restarting without its volume too.
      List<StorageNodeInfo> suspects = new ArrayList<>();
      for (StorageNodeInfo node : state.nodes().values()) {
        if (node.isLive() && !node.hasNewDisk() && wasHeardSince.test(node.id(), candidate.id())) {
          hasWitness = true;
        } else if (view.getOutage(node.id()) != Outage.PERMANENT) {
          suspects.add(node);
        }
      }
      if (hasWitness && !canHoldAllReplicas(state, suspects)) {
        acceptedIds.add(candidate.id());
      }
    }
    return acceptedIds;
  }

  private static boolean canHoldAllReplicas(CatalogState state, List<StorageNodeInfo> nodes) {
    int replicaCount = Math.max(2, state.replicaCount());
    return nodes.size() >= replicaCount
        && countZones(nodes) >= Math.min(replicaCount, countZones(state.nodes().values()));
  }

  private static long countZones(Collection<StorageNodeInfo> nodes) {
    return nodes.stream().map(StorageNodeInfo::zone).distinct().count();
  }
}
