package dev.skipline.catalog.maintenance;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.catalog.NodeMetrics;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Judges storage nodes by the heartbeats that this leader has received. Thread-safe. */
public final class FailureDetector {
  public static final Duration DOWN_AFTER = CatalogProtocol.HEARTBEAT_INTERVAL.multipliedBy(4);

  /** A disk counts as full below this, and until it has twice as much free again. */
  private static final long MIN_USABLE_BYTES = 8 << 20;

  private static final long MIN_CAPACITY_CHANGE_BYTES = 1 << 20;

  /** Keeps the sum over all nodes from overflowing. */
  private static final long MAX_USABLE_BYTES = 1L << 50;

  private record Report(Heartbeat heartbeat, long registrationPosition, long receivedNanos) {}

  private record Volume(String host, long deviceId) {}

  private record Registration(long position, long noticedNanos) {}

  private final Map<Integer, Report> reports = new ConcurrentHashMap<>();
  private final Map<Integer, Registration> registrations = new ConcurrentHashMap<>();

  private final DowntimeTracker downtimes;

  FailureDetector(DowntimeTracker downtimes) {
    this.downtimes = downtimes;
  }

  /**
   * Like {@link #getSilence}, but includes the time under earlier leaders once the node has also
   * missed its heartbeats to this one.
   */
  Duration getTotalSilence(CatalogState state, int nodeId) {
    Duration silence = getSilence(state, nodeId);
    return silence.compareTo(DOWN_AFTER) > 0
        ? Comparators.max(silence, downtimes.getDowntime(nodeId))
        : silence;
  }

  /**
   * {@code state} was read after {@code heartbeat} arrived, so it has the sender's registration.
   */
  void recordHeartbeat(CatalogState state, Heartbeat heartbeat) {
    long position = state.getNodeFiles(heartbeat.nodeId()).registrationPosition();
    reports.put(heartbeat.nodeId(), new Report(heartbeat, position, System.nanoTime()));
  }

  /**
   * Returns the time since the last heartbeat, the node's registration or this leader's election.
   */
  Duration getSilence(CatalogState state, int nodeId) {
    long registrationNanos = getRegistrationNanos(state, nodeId);
    Report report = reports.get(nodeId);
    long now = System.nanoTime();
    long silenceNanos = now - registrationNanos;
    return Duration.ofNanos(
        report == null ? silenceNanos : Math.min(silenceNanos, now - report.receivedNanos()));
  }

  /**
   * Returns whether the process that {@code state} has for {@code nodeId} has sent a heartbeat
   * since {@code otherId} registered. A process that registered after {@code state} may have
   * another disk.
   */
  boolean wasHeardSince(CatalogState state, int nodeId, int otherId) {
    Report report = reports.get(nodeId);
    return report != null
        && report.registrationPosition() == state.getNodeFiles(nodeId).registrationPosition()
        && report.receivedNanos() - getRegistrationNanos(state, otherId) > 0;
  }

  /** Returns when this leader first saw the node's current registration. */
  private long getRegistrationNanos(CatalogState state, int nodeId) {
    long position = state.getNodeFiles(nodeId).registrationPosition();
    return registrations
        .compute(
            nodeId,
            (_, known) ->
                known != null && known.position() >= position
                    ? known
                    : new Registration(position, System.nanoTime()))
        .noticedNanos();
  }

  Map<Integer, NodeHealth> findHealthChanges(CatalogState state) {
    reports
        .keySet()
        .removeIf(nodeId -> nodeId < state.nextNodeId() && !state.nodes().containsKey(nodeId));
    Map<Integer, NodeHealth> changes = new TreeMap<>();
    for (StorageNodeInfo node : state.nodes().values()) {
      NodeHealth health = classifyHealth(state, node);
      if (health != node.health()) {
        changes.put(node.id(), health);
      }
    }
    return changes;
  }

  /**
   * Returns the capacities that give a node's usable space with an error of over a quarter. The
   * nodes on one file system each get an equal share of its space.
   */
  Map<Integer, Long> findCapacityChanges(CatalogState state) {
    Multiset<Volume> volumes = HashMultiset.create();
    for (StorageNodeInfo node : state.nodes().values()) {
      NodeMetrics metrics = findMetrics(node.id());
      if (metrics != null && metrics.deviceId() != 0) {
        volumes.add(new Volume(node.address().host(), metrics.deviceId()));
      }
    }
    Map<Integer, Long> changes = new TreeMap<>();
    for (StorageNodeInfo node : state.nodes().values()) {
      NodeMetrics metrics = findMetrics(node.id());
      if (metrics != null && node.isLive()) {
        int nodeCount = volumes.count(new Volume(node.address().host(), metrics.deviceId()));
        long usableBytes =
            Math.clamp(metrics.usableBytes() - MIN_USABLE_BYTES, 0, MAX_USABLE_BYTES)
                / Math.max(1, nodeCount);
        long capacityBytes = Math.max(1, state.getNodeFiles(node.id()).storedBytes() + usableBytes);
        if (Math.abs(capacityBytes - node.capacityBytes())
            > usableBytes / 4 + capacityBytes / 100 + MIN_CAPACITY_CHANGE_BYTES) {
          changes.put(node.id(), capacityBytes);
        }
      }
    }
    return changes;
  }

  private NodeHealth classifyHealth(CatalogState state, StorageNodeInfo node) {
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

  long getKeptFileCount(int nodeId) {
    Report report = reports.get(nodeId);
    return report == null ? 0 : report.heartbeat().keptFileCount();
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
