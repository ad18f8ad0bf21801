package dev.skipline.broker.read;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.planner.access.KeyedPlan;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import java.util.List;
import java.util.function.Predicate;

/** Runs the grouping of a {@link KeyedPlan} on the storage nodes. */
public interface KeyedGrouper {

  /**
   * The chunks of the reads of a {@link KeyedPlan}.
   *
   * @param isSettled tells the parts of {@code indexTasks} whose groups the nodes may cache
   */
  record Tasks(
      ColumnReference key,
      int bucketCount,
      List<ScanTask> indexTasks,
      List<ScanTask> otherTasks,
      Predicate<Part> isSettled) {

    /** Whether the nodes return partials, which no consumer can read before they are merged. */
    public boolean returnsPartials(GroupQuery query) {
      return KeyedScan.countsKey(query.groups(), key);
    }
  }

  /**
   * Returns once all chunks are read. Throws CLUSTER_UNAVAILABLE if no live node has all segments
   * of a bucket, and the error of a segment that cannot be read.
   */
  BatchCursor groupRows(Tasks tasks, GroupQuery query, QueryContext context);
}
