package dev.skipline.engine.plan;

import dev.skipline.core.filter.Filter;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.FileId;
import org.jspecify.annotations.Nullable;

/**
 * The work on one segment.
 *
 * @param chunks ascending chunk indexes
 * @param filter what remains of the query's filter for these chunks
 * @param firstRow in a scan of unordered rows, the first row to read of the first chunk
 * @param deletedRows null unless the segment has hidden rows
 */
public record SegmentScan(
    FileId segment, int[] chunks, Filter filter, int firstRow, @Nullable DeletedRows deletedRows) {
  public SegmentScan(FileId segment, int[] chunks, Filter filter) {
    this(segment, chunks, filter, 0, null);
  }

  public SegmentScan withFilter(Filter newFilter) {
    return new SegmentScan(segment, chunks, newFilter, firstRow, deletedRows);
  }

  /** Returns the scan of some of these chunks, from {@code startRow} of the first of them. */
  public SegmentScan selectChunks(int[] selected, int startRow) {
    return new SegmentScan(segment, selected, filter, startRow, deletedRows);
  }
}
