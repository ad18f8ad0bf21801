package dev.skipline.planner.access;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.database.QueryContext;
import java.util.List;

/**
 * An aggregation whose result needs only the first {@code limit} groups in {@code order}; more may
 * be returned.
 */
public record GroupQuery(ScanOutput.Groups groups, List<SortKey> order, long limit) {
  public List<Batch> buildFinalBatches(PartialMerger merger, QueryContext context) {
    return merger.buildFinalBatches(order, limit, context::checkCancellation);
  }
}
