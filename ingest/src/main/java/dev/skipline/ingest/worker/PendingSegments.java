package dev.skipline.ingest.worker;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.ingest.worker.WriteProtocol.SegmentRows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The segments of one day that no scan has taken yet. A scan of more rows leaves fewer groups per
 * row, so a node takes as many as it can.
 */
final class PendingSegments {
  private static final long MAX_SCAN_ROWS = 6_000_000;

  private final List<SegmentRows> segments;

  PendingSegments(List<SegmentRows> segments) {
    this.segments = new ArrayList<>(segments);
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  /** Returns the live nodes that store any of the segments. */
  List<StorageNodeInfo> listHolders(CatalogState state) {
    return segments.stream()
        .flatMap(segment -> state.listLiveReplicas(segment.file()).stream())
        .distinct()
        .toList();
  }

  List<SegmentRows> takeAllSegments() {
    List<SegmentRows> taken = List.copyOf(segments);
    segments.clear();
    return taken;
  }

  /** Removes and returns one scan's worth of the segments that {@code node} stores. */
  List<SegmentRows> takeScan(StorageNodeInfo node) {
    List<SegmentRows> scan = new ArrayList<>();
    long rowCount = 0;
    for (Iterator<SegmentRows> iterator = segments.iterator();
        iterator.hasNext() && rowCount < MAX_SCAN_ROWS; ) {
      SegmentRows segment = iterator.next();
      if (segment.file().replicas().contains(node.id())) {
        iterator.remove();
        scan.add(segment);
        rowCount += segment.estimatedRowCount();
      }
    }
    return scan;
  }
}
