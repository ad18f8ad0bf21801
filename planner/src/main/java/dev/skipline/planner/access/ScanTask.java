package dev.skipline.planner.access;

import dev.skipline.core.filter.Filter;
import dev.skipline.storage.part.Part;
import java.util.List;

/**
 * Chunks of one segment that survived pruning with the same residual filter.
 *
 * @param segmentIndex an index into the part's segments
 * @param rowCount the rows of {@code chunks}
 * @param resultGroup results of tasks with different groups are kept apart
 */
public record ScanTask(
    Part part, int segmentIndex, int[] chunks, Filter filter, long rowCount, int resultGroup) {
  public static long sumRows(List<ScanTask> tasks) {
    long rowCount = 0;
    for (ScanTask task : tasks) {
      rowCount += task.rowCount;
    }
    return rowCount;
  }
}
