package dev.skipline.ingest.learning;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * The disk space that learned data may take. Spills and uncommitted files lower the capacity that a
 * node reports for as long as they exist, so this keeps each node's recent maximum. Thread-safe.
 */
final class DiskCapacities {
  /** A maximum is kept for one to two of these periods. */
  static final Duration PERIOD = Duration.ofHours(2);

  /** The share of each disk that learned projections leave free. */
  private static final double RESERVED_SHARE = 0.1;

  private final LongSupplier nanoClock;
  private Map<Integer, Long> maximums = new HashMap<>();
  private Map<Integer, Long> previousMaximums = Map.of();
  private long periodStartNanos;

  DiskCapacities(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    periodStartNanos = nanoClock.getAsLong();
  }

  /** Returns the free bytes for one replica, which are infinite while a capacity is unknown. */
  static double computeFreeBytes(CatalogState state) {
    return sumFreeBytes(state, StorageNodeInfo::capacityBytes);
  }

  /**
   * Like {@link #computeFreeBytes}, but ignores the parts that only backups hold, and recent losses
   * of capacity, except on a node that refuses files for lack of space.
   */
  synchronized double computeLongTermFreeBytes(CatalogState state) {
    recordCapacities(state);
    boolean isAnyDiskFull =
        state.nodes().values().stream().anyMatch(node -> node.health() == NodeHealth.DISK_FULL);
    long heldBytes =
        isAnyDiskFull
            ? 0
            : CatalogState.countBytes(state.retained().holds().streamParts().toList());
    return heldBytes
        + sumFreeBytes(
            state,
            node ->
                node.health() == NodeHealth.DISK_FULL
                    ? node.capacityBytes()
                    : Math.max(
                        maximums.getOrDefault(node.id(), 0L),
                        previousMaximums.getOrDefault(node.id(), 0L)));
  }

  private void recordCapacities(CatalogState state) {
    long periodCount = (nanoClock.getAsLong() - periodStartNanos) / PERIOD.toNanos();
    if (periodCount > 0) {
      previousMaximums = periodCount == 1 ? maximums : Map.of();
      maximums = new HashMap<>();
      periodStartNanos += periodCount * PERIOD.toNanos();
    }
    state.nodes().forEach((id, node) -> maximums.merge(id, node.capacityBytes(), Math::max));
  }

  private static double sumFreeBytes(
      CatalogState state, ToLongFunction<StorageNodeInfo> getCapacity) {
    double freeBytes = 0;
    for (StorageNodeInfo node : state.nodes().values()) {
      if (node.capacityBytes() == 0) {
        return Double.POSITIVE_INFINITY;
      }
      freeBytes +=
          (1 - RESERVED_SHARE) * getCapacity.applyAsLong(node)
              - state.getNodeFiles(node.id()).storedBytes();
    }
    return freeBytes / state.replicaCount();
  }
}
