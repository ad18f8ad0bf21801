package dev.skipline.broker.admission;

import dev.skipline.core.task.Overload;
import java.util.List;

/**
 * The capacity and load of the reachable storage nodes.
 *
 * @param memoryBytes the query memory of all nodes
 * @param cpuOverloads the recent reports of the nodes whose cores are overloaded
 * @param diskOverloads the same for their disks
 */
public record ClusterLoad(
    int nodeCount,
    int coreCount,
    long memoryBytes,
    List<Overload> cpuOverloads,
    List<Overload> diskOverloads) {
  /** The work of fewer nodes can move to other replicas, so only a majority refuses statements. */
  boolean isMajority(long count) {
    return 2 * count > nodeCount;
  }

  int getCoresPerNode() {
    return Math.ceilDiv(coreCount, nodeCount);
  }

  boolean isOverloaded() {
    return isMajority(cpuOverloads.size()) || isMajority(diskOverloads.size());
  }
}
