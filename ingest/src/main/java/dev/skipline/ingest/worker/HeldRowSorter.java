package dev.skipline.ingest.worker;

import dev.skipline.catalog.TemporaryTables;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.ingest.worker.WriteProtocol.SortResult;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.worker.read.HeldRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Adds the rows that storage nodes hold for a query to a {@link Shuffle}, each on its own node. */
public record HeldRowSorter(WriteJob job, Shuffle shuffle) {
  private static final int MAX_ATTEMPT_COUNT = 4;

  /**
   * Sorts the splits of {@code rows}, and returns their row count. After the loss of a node it
   * starts over, since a repeated stage may divide the rows differently.
   */
  public long sortRows(HeldRows rows, List<Column> columns, QueryContext context) {
    for (int attempt = 1; ; attempt++) {
      List<HeldRows.Split> splits = rows.takeSplits();
      TemporaryTables.checkInputSize(
          job.getSchema(), splits.stream().mapToLong(HeldRows.Split::byteCount).sum());
      Queue<SortResult> results = new ConcurrentLinkedQueue<>();
      TaskGroup sorts = new TaskGroup(job.getMaxTaskCount());
      try {
        // Neighboring splits are on one node.
        List<HeldRows.Split> shuffled = new ArrayList<>(splits);
        Collections.shuffle(shuffled);
        for (HeldRows.Split split : shuffled) {
          sorts.startTask(
              () -> results.add(sortSplit(new WriteProtocol.QueryRows(columns, split.source()))),
              context);
        }
        sorts.awaitTasks(context);
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE || attempt == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        continue;
      }
      results.forEach(shuffle::addSortResult);
      return results.stream().mapToLong(SortResult::rowCount).sum();
    }
  }

  private SortResult sortSplit(WriteProtocol.QueryRows rows) {
    NodeAddress holder = rows.source().address();
    StorageNodeInfo node =
        job.acquireNode(
            job.getWritableNodes().stream()
                .filter(candidate -> candidate.address().equals(holder))
                .toList());
    if (node == null) {
      node = job.acquireAnyNode();
    }
    try {
      return shuffle.sortInput(node, job.allocateSplitId(), rows, true);
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.DISK_FULL) {
        // The job has excluded the node. Starting over would write all other runs again.
        return sortSplit(rows);
      }
      if (Shuffle.isNodeFailure(failure) && node.address().equals(holder)) {
        job.excludeNode(
            new WriteProtocol.NodeFailure(node.id(), failure.getState(), failure.getMessage()));
      }
      throw Shuffle.convertNodeFailure(node, failure);
    }
  }
}
