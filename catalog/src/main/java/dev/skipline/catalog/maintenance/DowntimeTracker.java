package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how long storage nodes have been down in a catalog member's applied state. Followers
 * measure too, so an election does not restart the repair delay. Thread-safe.
 */
public final class DowntimeTracker {
  private volatile Map<Integer, Long> startNanosByNode = Map.of();

  /** One thread must call this periodically with the member's latest state. */
  public void recordState(CatalogState state) {
    Map<Integer, Long> updated = new HashMap<>();
    for (StorageNodeInfo node : state.nodes().values()) {
      if (!node.isLive()) {
        updated.put(node.id(), startNanosByNode.getOrDefault(node.id(), System.nanoTime()));
      }
    }
    startNanosByNode = updated;
  }

  Duration getDowntime(int nodeId) {
    Long startNanos = startNanosByNode.get(nodeId);
    return Duration.ofNanos(startNanos == null ? 0 : System.nanoTime() - startNanos);
  }
}
