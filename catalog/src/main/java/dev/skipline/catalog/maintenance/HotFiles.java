package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Gives temporary extra replicas to segments that overload their nodes. Routing alone can spread a
 * segment's scans over no more nodes than hold it. Confined to the maintenance task.
 */
final class HotFiles {
  /** A node is overloaded above this share of its cores and this multiple of the mean share. */
  private static final double MIN_UTILIZATION = 0.25;

  private static final double MIN_UTILIZATION_OVER_MEAN = 1.3;

  /** One long scan overloads a small node for a second or two, which copies cannot prevent. */
  private static final double MIN_OVERLOAD_SECONDS = 5;

  /** The share of an overloaded node's CPU time that makes a segment hot. */
  private static final double MIN_FILE_SHARE = 0.1;

  private static final int MAX_EXTRA_REPLICAS = 45;
  private static final int MAX_HOT_FILES = 64;
  private static final long GROWTH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(2);

  private record HotFile(int extraReplicaCount, long grownNanos, long usedNanos) {}

  private final Map<FileId, HotFile> hotFiles = new HashMap<>();
  private final Map<Integer, Double> overloadSeconds = new HashMap<>();
  private final long createdNanos;
  private long nowNanos;

  HotFiles(long nowNanos) {
    createdNanos = nowNanos;
    this.nowNanos = nowNanos;
  }

  /**
   * Doubles the replicas of hot segments and forgets idle ones. Returns whether a count changed.
   */
  boolean updateCounts(Collection<Heartbeat> heartbeats, int replicaCount, long nowNanos) {
    double elapsedSeconds = (nowNanos - this.nowNanos) / 1e9;
    this.nowNanos = nowNanos;
    boolean changed =
        hotFiles.values().removeIf(file -> nowNanos - file.usedNanos() > RETENTION_NANOS);
    double mean = heartbeats.stream().mapToDouble(HotFiles::getUtilization).average().orElse(0);
    for (Heartbeat heartbeat : heartbeats) {
      boolean overloaded =
          overloadSeconds.merge(
                  heartbeat.nodeId(),
                  getUtilization(heartbeat)
                          > Math.max(MIN_UTILIZATION, MIN_UTILIZATION_OVER_MEAN * mean)
                      ? elapsedSeconds
                      : 0,
                  (sum, added) -> added > 0 ? sum + added : 0)
              >= MIN_OVERLOAD_SECONDS;
      for (Map.Entry<FileId, Double> scanned : heartbeat.scanShares().entrySet()) {
        HotFile known = hotFiles.get(scanned.getKey());
        boolean canGrow =
            known == null
                ? hotFiles.size() < MAX_HOT_FILES
                : nowNanos - known.grownNanos() > GROWTH_INTERVAL_NANOS;
        if (overloaded && canGrow && scanned.getValue() >= MIN_FILE_SHARE) {
          int extraCount = replicaCount + (known == null ? 0 : 2 * known.extraReplicaCount());
          hotFiles.put(
              scanned.getKey(),
              new HotFile(Math.min(extraCount, MAX_EXTRA_REPLICAS), nowNanos, nowNanos));
          changed = true;
        } else if (known != null) {
          hotFiles.put(
              scanned.getKey(),
              new HotFile(known.extraReplicaCount(), known.grownNanos(), nowNanos));
        }
      }
    }
    return changed;
  }

  /** A new leader keeps its predecessor's extra replicas for one retention period. */
  int getExtraReplicaCount(StoredFile file, int replicaCount) {
    HotFile hot = hotFiles.isEmpty() ? null : hotFiles.get(file.id());
    int inheritedCount =
        nowNanos - createdNanos < RETENTION_NANOS ? file.replicas().size() - replicaCount : 0;
    return Math.max(inheritedCount, hot == null ? 0 : hot.extraReplicaCount());
  }

  static double getUtilization(Heartbeat heartbeat) {
    return heartbeat.metrics().cpuCores() / heartbeat.metrics().processorCount();
  }
}
