package dev.skipline.catalog.maintenance;

import dev.skipline.storage.part.FileId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts a storage node's scans of each segment between two heartbeats. Thread-safe. */
public final class ScanActivity {
  /** A segment scanned less often than this gains nothing from more replicas. */
  private static final int MIN_SCAN_COUNT = 3;

  private static final double MIN_REPORTED_SHARE = 0.05;

  private record Activity(int scanCount, long cost) {}

  private volatile Map<FileId, Activity> activities = new ConcurrentHashMap<>();

  public void recordScan(FileId fileId, long cost) {
    activities.merge(
        fileId,
        new Activity(1, cost),
        (sum, _) -> new Activity(sum.scanCount() + 1, sum.cost() + cost));
  }

  /** Returns the busiest segments' shares of the cost since the previous call. */
  public Map<FileId, Double> drainShares() {
    Map<FileId, Activity> drained = activities;
    activities = new ConcurrentHashMap<>();
    double totalCost = drained.values().stream().mapToDouble(Activity::cost).sum();
    Map<FileId, Double> shares = new HashMap<>();
    drained.forEach((fileId, activity) -> {
      if (activity.scanCount() >= MIN_SCAN_COUNT
          && activity.cost() > MIN_REPORTED_SHARE * totalCost) {
        shares.put(fileId, activity.cost() / totalCost);
      }
    });
    return shares;
  }
}
