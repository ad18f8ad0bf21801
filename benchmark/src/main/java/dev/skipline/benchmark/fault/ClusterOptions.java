package dev.skipline.benchmark.fault;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.server.node.Role;
import java.util.Map;
import picocli.CommandLine.Option;

/** The size of the cluster that receives the faults. */
final class ClusterOptions {
  @Option(
      names = "--catalog-members",
      paramLabel = "N",
      defaultValue = "3",
      description = "The number of catalog members, at least 3.")
  private int memberCount;

  @Option(
      names = "--storage-nodes",
      paramLabel = "N",
      defaultValue = "6",
      description =
          "The number of storage nodes, at least 6. Groupings merge differently from 16 on.")
  private int storageNodeCount;

  @Option(
      names = "--node-heap",
      paramLabel = "MIB",
      defaultValue = "640",
      description = "The heap of each node.")
  private int heapMebibytes;

  Map<Role, Integer> getHostCounts() {
    checkArgument(
        memberCount >= 3 && storageNodeCount >= 6,
        "the scenarios need 3 catalog members and 6 storage nodes: %s and %s",
        memberCount,
        storageNodeCount);
    return Map.of(Role.CATALOG, memberCount, Role.BROKER, 2, Role.STORAGE, storageNodeCount);
  }

  int getHeapMebibytes() {
    return heapMebibytes;
  }
}
