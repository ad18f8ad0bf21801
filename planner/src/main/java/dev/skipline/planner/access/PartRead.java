package dev.skipline.planner.access;

import dev.skipline.core.filter.Filter;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import java.util.Arrays;
import java.util.List;

/**
 * A part that may hold matching rows, and what remains of the query's filter in it.
 *
 * @param expectedRowCount an estimate of the rows that a scan reads; all, unless an index tells
 * @param isLookup whether an index has planned it, so that it costs less than caching its partial
 *     aggregate. The other reads of a list are all of one projection.
 */
public record PartRead(Part part, Filter filter, long expectedRowCount, boolean isLookup) {
  public PartRead(Part part, Filter filter) {
    this(part, filter, part.rowCount(), false);
  }

  /** Whether both read one projection with one filter object, as the days of a window do. */
  @SuppressWarnings("ReferenceEquality") // Comparing long key lists would cost what this saves.
  boolean hasSameSelection(PartRead other) {
    return part.projectionId() == other.part.projectionId() && filter == other.filter;
  }

  public static List<FileId> listIds(List<PartRead> reads) {
    FileId[] ids = new FileId[reads.size()];
    Arrays.setAll(ids, index -> reads.get(index).part.getId());
    return List.of(ids);
  }

  public static long sumRows(List<PartRead> reads) {
    long rowCount = 0;
    for (PartRead read : reads) {
      rowCount += read.part.rowCount();
    }
    return rowCount;
  }
}
