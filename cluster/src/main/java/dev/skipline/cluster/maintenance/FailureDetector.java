package dev.skipline.cluster.maintenance;

import dev.skipline.cluster.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.cluster.catalog.NodeMetrics;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.NodeHealth;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Judges storage nodes by the heartbeats that this leader has received. Thread-safe. */
final class FailureDetector {
  static final Duration DOWN_AFTER = StorageMembership.HEARTBEAT_INTERVAL.multipliedBy(4);

  /** A disk counts as full below this, and until it has twice as much free again. */
  private static final long MIN_USABLE_BYTES = 8 << 20;

  private record Report(Heartbeat heartbeat, long receivedNanos) {}

  private record Registration(long position, long noticedNanos) {}

  private final Map<Integer, Report> reports = new ConcurrentHashMap<>();
  private final Map<Integer, Registration> registrations = new ConcurrentHashMap<>();

  void recordHeartbeat(Heartbeat heartbeat) {
    reports.put(heartbeat.nodeId(), new Report(heartbeat, System.nanoTime()));
  }

  /**
   * Returns the time since the last heartbeat, the node's registration or this leader's election.
   */
  Duration getSilence(CatalogState state, int nodeId) {
    long now = System.nanoTime();
    long position = state.getNodeFiles(nodeId).lastLossPosition();
    Registration registration =
        registrations.compute(
            nodeId,
            (_, known) ->
                known != null && known.position() >= position
                    ? known
                    : new Registration(position, now));
    Report report = reports.get(nodeId);
    long silenceNanos = now - registration.noticedNanos();
    return Duration.ofNanos(
        report == null ? silenceNanos : Math.min(silenceNanos, now - report.receivedNanos()));
  }

  Map<Integer, NodeHealth> findHealthChanges(CatalogState state) {
    reports
        .keySet()
        .removeIf(nodeId -> nodeId < state.nextNodeId() && !state.nodes().containsKey(nodeId));
    Map<Integer, NodeHealth> changes = new TreeMap<>();
    for (StorageNodeInfo node : state.nodes().values()) {
      NodeHealth health = judgeHealth(state, node);
      if (health != node.health()) {
        changes.put(node.id(), health);
      }
    }
    return changes;
  }

  private NodeHealth judgeHealth(CatalogState state, StorageNodeInfo node) {
    if (getSilence(state, node.id()).compareTo(DOWN_AFTER) > 0) {
      return NodeHealth.DOWN;
    }
    Report report = reports.get(node.id());
    if (report == null) {
      return node.health();
    }
    long requiredBytes =
        node.health() == NodeHealth.DISK_FULL ? 2 * MIN_USABLE_BYTES : MIN_USABLE_BYTES;
    return report.heartbeat().metrics().usableBytes() < requiredBytes
        ? NodeHealth.DISK_FULL
        : NodeHealth.UP;
  }

  /** Returns the position up to which the node has executed its tombstones. */
  long getDeletedPosition(int nodeId) {
    Report report = reports.get(nodeId);
    return report == null ? 0 : report.heartbeat().deletedPosition();
  }

  @Nullable NodeMetrics findMetrics(int nodeId) {
    Report report = reports.get(nodeId);
    return report == null ? null : report.heartbeat().metrics();
  }

  List<Heartbeat> listRecentHeartbeats() {
    long now = System.nanoTime();
    return reports.values().stream()
        .filter(report -> now - report.receivedNanos() < DOWN_AFTER.toNanos())
        .map(Report::heartbeat)
        .toList();
  }
}
