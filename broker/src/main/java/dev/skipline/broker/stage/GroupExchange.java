package dev.skipline.broker.stage;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.scan.DistributedScan;
import dev.skipline.broker.scan.RemoteMerger;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.aggregate.GroupFilter;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.fragment.ExchangePolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Merges partial aggregates that are too large for one broker, through a hash exchange. */
public final class GroupExchange implements RemoteMerger {
  private final Router router;

  public GroupExchange(Router router) {
    this.router = router;
  }

  @Override
  public BatchCursor mergeGroups(
      DistributedScan scan,
      GroupQuery query,
      List<Batch> brokerPartials,
      QueryContext queryContext) {
    MemoryBudget memory = queryContext.getMemory();
    StageContext context =
        StageContext.create(
            router,
            queryContext,
            ExchangePolicy.DEFAULT,
            new OperatorContext(
                memory, queryContext.getCancellation(), router.getSpillSpace(), Map.of()));
    ScanStage partials = ScanStage.ofPartials(context, scan, query, brokerPartials);
    GroupMerge merge = requireNonNull(partials.getMerge());
    List<ColumnReference> columns = new ArrayList<>();
    Stream.concat(
            query.groups().keys().stream().map(Expression::type),
            query.groups().aggregates().stream().map(AggregateCall::type))
        .forEach(type -> columns.add(new ColumnReference(columns.size(), type)));
    Plan merged = Fragment.createInput(0, columns);
    GroupSelection selection = merge.selection();
    Plan taskPlan =
        selection.limit() == ScanOutput.NO_LIMIT
            ? merged
            : new Plan.Sort(merged, selection.order(), selection.limit());
    Stage stage =
        new ComputeStage(
            context,
            new Fragment(
                merged,
                taskPlan,
                new Partitioning.Single(),
                List.of(List.copyOf(columns.subList(0, query.groups().keys().size())))),
            List.of(partials),
            List.of());
    BatchCursor cursor = new GatherCursor(context, stage, Vectors.getTypes(columns));
    return merge.valueBucketCount() == 0 ? cursor : addCounts(cursor, query, memory);
  }

  /** Combines the distinct counts that {@code cursor} has for each bucket of values. */
  private static BatchCursor addCounts(BatchCursor cursor, GroupQuery query, MemoryBudget memory) {
    List<Batch> groups = new ArrayList<>();
    try (cursor;
        MemoryReservation reservation = new MemoryReservation(memory)) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        reservation.addBytes(batch.estimateBytes());
        groups.add(batch);
      }
    }
    return new ChargedCursor(
        new GroupFilter(query.selection().conjuncts())
            .selectGroups(PartialPartitioner.addCounts(query.groups(), groups, memory)),
        memory);
  }
}
