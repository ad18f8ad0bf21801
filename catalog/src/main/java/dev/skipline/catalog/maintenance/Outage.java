package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** How long a storage node has been down, relative to the cost of replacing its replicas. */
enum Outage {
  NONE,
  /** The node may be restarting, so nothing is copied. */
  SHORT,
  /** Only files that are left with a single intact replica are copied. */
  EXTENDED,
  /** All of the node's replicas are replaced. */
  PERMANENT;

  private static final Duration MIN_REPAIR_DELAY = Duration.ofSeconds(30);
  private static final Duration MAX_REPAIR_DELAY = Duration.ofMinutes(10);
  private static final Duration ZONE_REPAIR_DELAY = Duration.ofHours(6);
  private static final long DELAY_BYTES_PER_SECOND = 25 << 20;
  private static final int MIN_ZONE_OUTAGE_NODES = 3;

  /** Returns each node's outage, indexed by node ID. */
  static Outage[] classifyNodes(CatalogState state, IntFunction<Duration> getSilence) {
    Set<String> failedZones = findFailedZones(state);
    Outage[] outages = new Outage[state.nextNodeId()];
    Arrays.fill(outages, NONE);
    for (StorageNodeInfo node : state.nodes().values()) {
      if (!node.isLive()) {
        outages[node.id()] =
            node.draining()
                ? PERMANENT
                : classifySilence(
                    getSilence.apply(node.id()),
                    state.getNodeFiles(node.id()).storedBytes(),
                    failedZones.contains(node.zone()));
      }
    }
    return outages;
  }

  /** Waits as long as one slow stream would take to copy the node's data, within limits. */
  private static Outage classifySilence(Duration silence, long storedBytes, boolean zoneFailed) {
    Duration delay =
        Duration.ofSeconds(
            Math.clamp(
                storedBytes / DELAY_BYTES_PER_SECOND,
                MIN_REPAIR_DELAY.toSeconds(),
                MAX_REPAIR_DELAY.toSeconds()));
    if (silence.compareTo(zoneFailed ? ZONE_REPAIR_DELAY : delay) >= 0) {
      return PERMANENT;
    }
    return silence.compareTo(delay.dividedBy(2)) >= 0 ? EXTENDED : SHORT;
  }

  /**
   * Returns the zones in which most nodes that hold data are down, which suggests a shared cause.
   */
  private static Set<String> findFailedZones(CatalogState state) {
    Set<String> zones = new HashSet<>();
    state.nodes().values().stream()
        .filter(node -> state.getNodeFiles(node.id()).storedBytes() > 0)
        .collect(Collectors.groupingBy(StorageNodeInfo::zone))
        .forEach((zone, nodes) -> {
          long downCount = nodes.stream().filter(node -> !node.isLive()).count();
          if (downCount >= MIN_ZONE_OUTAGE_NODES && downCount > nodes.size() / 2) {
            zones.add(zone);
          }
        });
    return zones;
  }
}
