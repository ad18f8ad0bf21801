package dev.skipline.broker.scan;

import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.KeyedGrouper;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.QueryContext;
import java.util.List;

/** Merges the partial aggregates that a scan has left on the storage nodes. */
public interface RemoteMerger extends KeyedGrouper {
  /**
   * Returns the final groups of the partials that {@code scan} holds and {@code brokerPartials}.
   */
  BatchCursor mergeGroups(
      DistributedScan scan,
      GroupQuery query,
      List<Batch> brokerPartials,
      QueryContext queryContext);
}
