package dev.skipline.planner.access;

import static com.google.common.base.Preconditions.checkState;

import dev.skipline.core.filter.Filter;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.Part;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chunks of one segment that survived pruning with the same residual filter.
 *
 * @param segmentIndex an index into the part's segments
 * @param rowCount the rows of {@code chunks}
 * @param resultGroup results of tasks with different groups are kept apart
 * @param firstRow the first row to read of the first chunk
 * @param deletedRows the hidden rows of {@code chunks}; null if and only if the part has no
 *     deletion vector
 */
public record ScanTask(
    long tableId,
    Part part,
    int segmentIndex,
    int[] chunks,
    Filter filter,
    long rowCount,
    int resultGroup,
    int firstRow,
    @Nullable DeletedRows deletedRows) {
  /**
   * Sending and merging a byte of a partial aggregate costs about as much as scanning these rows.
   */
  public static final int ROWS_PER_PARTIAL_BYTE = 4;

  /** Creates a task for a part without a deletion vector. */
  public ScanTask(
      long tableId,
      Part part,
      int segmentIndex,
      int[] chunks,
      Filter filter,
      long rowCount,
      int resultGroup) {
    this(tableId, part, segmentIndex, chunks, filter, rowCount, resultGroup, 0, null);
  }

  /** Returns the task for some of these chunks, from {@code startRow} of the first of them. */
  public ScanTask selectChunks(int[] selected, int startRow) {
    return new ScanTask(
        tableId,
        part,
        segmentIndex,
        selected,
        filter,
        rowCount * selected.length / Math.max(1, chunks.length),
        resultGroup,
        startRow,
        deletedRows);
  }

  /** Returns the request for this task, with {@code sharedFilter} in place of its equal filter. */
  public SegmentScan createSegmentScan(Filter sharedFilter) {
    checkState(
        deletedRows != null || part.deletions() == null,
        "the task lacks the deleted rows of its part");
    return new SegmentScan(
        part.segments().get(segmentIndex).id(),
        chunks,
        sharedFilter,
        firstRow,
        deletedRows == null || deletedRows.isEmpty() ? null : deletedRows);
  }

  /** Returns the result group of each partial in the reply to a request for {@code tasks}. */
  public static int[] listResultGroups(List<ScanTask> tasks) {
    IntArrayList groups = new IntArrayList();
    for (ScanTask task : tasks) {
      if (groups.isEmpty() || groups.topInt() != task.resultGroup) {
        groups.add(task.resultGroup);
      }
    }
    return groups.toIntArray();
  }

  public static int countDays(List<ScanTask> tasks) {
    IntSet days = new IntOpenHashSet();
    for (ScanTask task : tasks) {
      if (task.part.day() != Part.NO_DAY && !Part.isStrayDay(task.part.day())) {
        days.add(task.part.day());
      }
    }
    return days.size();
  }

  public static long sumRows(List<ScanTask> tasks) {
    long rowCount = 0;
    for (ScanTask task : tasks) {
      rowCount += task.rowCount;
    }
    return rowCount;
  }
}
