package dev.skipline.engine.plan;

import dev.skipline.core.filter.Filter;
import dev.skipline.storage.part.FileId;

/**
 * The work on one segment.
 *
 * @param chunks ascending chunk indexes
 * @param filter what remains of the query's filter for these chunks
 * @param firstRow in a scan of unordered rows, the first row to read of the first chunk
 */
public record SegmentScan(FileId segment, int[] chunks, Filter filter, int firstRow) {
  public SegmentScan(FileId segment, int[] chunks, Filter filter) {
    this(segment, chunks, filter, 0);
  }

  public SegmentScan withFilter(Filter newFilter) {
    return new SegmentScan(segment, chunks, newFilter, firstRow);
  }

  /** Returns the scan of some of these chunks, from {@code startRow} of the first of them. */
  public SegmentScan selectChunks(int[] selected, int startRow) {
    return new SegmentScan(segment, selected, filter, startRow);
  }
}
