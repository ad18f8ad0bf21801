package dev.skipline.catalog.placement;

import dev.skipline.catalog.state.StorageNodeInfo;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Keeps nodes with small or full disks from filling up. Below its limits a node gets as many bytes
 * as any other, since that is what levels the query load. A node of unknown capacity has no limits.
 */
public final class SpaceLimits {
  /** Above this share of its capacity, a node gets new files only if no other can take them. */
  private static final double WRITE_LIMIT = 0.85;

  /**
   * Rebalancing aims at no more than this share. With its tolerance, that is below the write limit.
   */
  private static final double REBALANCE_LIMIT = 0.75;

  private final double writeLimit;
  private final double rebalanceLimit;

  /** Both limits rise with the use of the fullest zone, so that its nodes fill up together. */
  public SpaceLimits(PlacementInput input) {
    double usedShare =
        input.nodes().stream()
            .filter(usage ->
                usage.node().capacityBytes() > 0
                    && usage.node().isLive()
                    && !usage.node().draining())
            .collect(Collectors.groupingBy(usage -> usage.node().zone()))
            .values()
            .stream()
            // The only node of a zone has no peer that could take its files.
            .filter(zone -> zone.size() > 1)
            .mapToDouble(SpaceLimits::computeUsedShare)
            .max()
            .orElse(0);
    writeLimit = Math.max(WRITE_LIMIT, (1 + usedShare) / 2);
    rebalanceLimit = Math.max(REBALANCE_LIMIT, (1 + 3 * usedShare) / 4);
  }

  private static double computeUsedShare(List<PlacementInput.NodeUsage> nodes) {
    return Math.min(
        1,
        nodes.stream().mapToDouble(PlacementInput.NodeUsage::storedBytes).sum()
            / nodes.stream().mapToDouble(usage -> usage.node().capacityBytes()).sum());
  }

  /** Returns whether {@code node} would be within its write limit with {@code storedBytes}. */
  public boolean hasRoom(StorageNodeInfo node, long storedBytes) {
    return computeExcess(node, storedBytes) == 0;
  }

  /** Returns the share of its capacity by which {@code node} would exceed its write limit, or 0. */
  double computeExcess(StorageNodeInfo node, long storedBytes) {
    return node.capacityBytes() == 0
        ? 0
        : Math.max(0, (double) storedBytes / node.capacityBytes() - writeLimit);
  }

  public double getRebalanceLimit(StorageNodeInfo node) {
    return node.capacityBytes() == 0 ? Double.MAX_VALUE : rebalanceLimit * node.capacityBytes();
  }

  /**
   * Returns the level at which each node holds that many bytes or its limit, and all hold {@code
   * totalBytes}.
   */
  public double computeLevel(List<StorageNodeInfo> nodes, double totalBytes) {
    double[] limits = nodes.stream().mapToDouble(this::getRebalanceLimit).sorted().toArray();
    double remainingBytes = totalBytes;
    int index = 0;
    while (index < limits.length - 1 && limits[index] < remainingBytes / (limits.length - index)) {
      remainingBytes -= limits[index++];
    }
    return remainingBytes / Math.max(1, limits.length - index);
  }
}
