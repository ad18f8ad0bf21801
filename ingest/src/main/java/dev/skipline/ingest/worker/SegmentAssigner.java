package dev.skipline.ingest.worker;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.ingest.worker.WriteProtocol.SegmentRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides segments into scans by single nodes. A scan of more rows leaves fewer groups per row, so
 * a day goes to few nodes, and the days of one write even out the nodes' work.
 */
final class SegmentAssigner {
  private static final long MAX_SCAN_ROWS = 6_000_000;

  /** Segments of one day that {@code node} stores; it is null if no replica is live. */
  record Scan(@Nullable StorageNodeInfo node, List<SegmentRows> segments) {
    long countRows() {
      return segments.stream().mapToLong(SegmentRows::estimatedRowCount).sum();
    }
  }

  private final Map<Integer, Long> workByNode = new HashMap<>();

  /** Returns scans of all {@code segments}, each of which is read {@code passCount} times. */
  List<Scan> assignSegments(List<SegmentRows> segments, int passCount, CatalogState state) {
    List<Scan> scans = new ArrayList<>();
    Map<Integer, Scan> openScans = new HashMap<>();
    for (SegmentRows segment : segments) {
      StorageNodeInfo node =
          segment.file().replicas().stream()
              .map(state::getNode)
              .filter(StorageNodeInfo::isLive)
              .min(
                  Comparator.comparingLong(replica ->
                      workByNode.getOrDefault(replica.id(), 0L)
                          - (openScans.containsKey(replica.id())
                              ? passCount * MAX_SCAN_ROWS / 2
                              : 0)))
              .orElse(null);
      if (node == null) {
        scans.add(new Scan(null, List.of(segment)));
        continue;
      }
      Scan scan = openScans.computeIfAbsent(node.id(), _ -> new Scan(node, new ArrayList<>()));
      if (scan.segments.isEmpty()) {
        scans.add(scan);
      }
      scan.segments.add(segment);
      workByNode.merge(node.id(), passCount * segment.estimatedRowCount(), Long::sum);
      if (scan.countRows() >= MAX_SCAN_ROWS) {
        openScans.remove(node.id());
      }
    }
    return scans;
  }
}
