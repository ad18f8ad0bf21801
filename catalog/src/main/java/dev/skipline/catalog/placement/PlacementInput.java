package dev.skipline.catalog.placement;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Set;

/**
 * What a {@link Placement} needs to know of the cluster. It can be sent to storage nodes.
 *
 * @param nodes every registered node, writable or not
 */
public record PlacementInput(int replicaCount, List<NodeUsage> nodes) {
  /** Today and the seven days before it, which most queries read. */
  private static final int RECENT_DAY_COUNT = 8;

  /** A node with the bytes that it stores, in all and for each table's recent days. */
  public record NodeUsage(
      StorageNodeInfo node, long storedBytes, long recentBytes, int recentFileCount) {}

  public static PlacementInput of(CatalogState state) {
    long[] recentBytes = new long[state.nextNodeId()];
    int[] recentFileCounts = new int[state.nextNodeId()];
    for (Table table : state.tables().values()) {
      int firstRecentDay = findFirstRecentDay(table);
      table.partsByProjection().values().stream()
          .flatMap(parts -> parts.getPartsByDay().tailMap(firstRecentDay).values().stream())
          .flatMap(List::stream)
          .flatMap(part -> CatalogState.listFiles(part).stream())
          .forEach(file -> {
            for (int nodeId : file.replicas()) {
              recentBytes[nodeId] += file.byteCount();
              recentFileCounts[nodeId]++;
            }
          });
    }
    return new PlacementInput(
        state.replicaCount(),
        state.nodes().values().stream()
            .map(node ->
                new NodeUsage(
                    node,
                    state.getNodeFiles(node.id()).storedBytes(),
                    recentBytes[node.id()],
                    recentFileCounts[node.id()]))
            .toList());
  }

  /** Returns the first of the table's newest days, not counting days in the future. */
  public static int findFirstRecentDay(Table table) {
    return table.findFirstRecentDay(RECENT_DAY_COUNT);
  }

  public List<StorageNodeInfo> listWritableNodes() {
    return nodes.stream().map(NodeUsage::node).filter(StorageNodeInfo::isWritable).toList();
  }

  /**
   * Throws unless enough nodes of {@code state} are writable for one file. Call it before beginning
   * a write that adds files: on full disks, the markers of futile writes use up the reserve.
   */
  public static void checkAcceptsFiles(CatalogState state) {
    new PlacementInput(
            state.replicaCount(),
            state.nodes().values().stream().map(node -> new NodeUsage(node, 0, 0, 0)).toList())
        .checkWritable(Set.of());
  }

  /** Throws unless enough nodes outside {@code excludedNodeIds} are writable for one file. */
  public void checkWritable(Set<Integer> excludedNodeIds) {
    long writableCount =
        listWritableNodes().stream().filter(node -> !excludedNodeIds.contains(node.id())).count();
    if (writableCount < replicaCount) {
      long fullCount =
          nodes.stream().filter(usage -> usage.node().health() == NodeHealth.DISK_FULL).count();
      throw SqlException.of(
          writableCount + fullCount >= replicaCount
              ? SqlState.DISK_FULL
              : SqlState.CLUSTER_UNAVAILABLE,
          "%d replicas are required, but only %d of %d storage nodes accept files (%d have a full disk)%s",
          replicaCount,
          writableCount,
          nodes.size(),
          fullCount,
          nodes.stream().anyMatch(usage -> usage.node().hasNewDisk())
              ? "; some started with an empty directory: mount their volumes, or run `skipline admin accept-disks`"
              : "");
    }
  }
}
