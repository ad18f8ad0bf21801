package dev.skipline.planner.access;

import dev.skipline.core.filter.Filter;
import dev.skipline.storage.part.Part;
import java.util.List;

/** A part that may hold matching rows, and what remains of the query's filter in it. */
record PartRead(Part part, Filter filter) {
  static long sumRows(List<PartRead> reads) {
    long rowCount = 0;
    for (PartRead read : reads) {
      rowCount += read.part.rowCount();
    }
    return rowCount;
  }
}
