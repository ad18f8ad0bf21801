package dev.skipline.broker.stage;

import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.scan.DistributedScan;
import dev.skipline.broker.scan.RemoteMerger;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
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
    StageContext context = createContext(queryContext);
    GroupMerge merge = ScanStage.planMerge(context, scan, query);
    ScanStage partials = ScanStage.ofPartials(context, scan, merge, brokerPartials);
    Fragment fragment = createFragment(query.groups(), merge.selection());
    BatchCursor cursor =
        gatherRows(
            context, new ComputeStage(context, fragment, List.of(partials), List.of()), fragment);
    return merge.valueBucketCount() == 0
        ? cursor
        : new CountAddingCursor(cursor, query, merge.shares(), queryContext.getMemory());
  }

  @Override
  public BatchCursor groupRows(Tasks tasks, GroupQuery query, QueryContext queryContext) {
    StageContext context = createContext(queryContext);
    Fragment fragment = createFragment(query.groups(), query.selection());
    Stage stage = KeyedStage.runStage(context, tasks, query, fragment);
    return gatherRows(
        context,
        stage.getMerge() == null
            ? stage
            : new ComputeStage(context, fragment, List.of(stage), List.of()),
        fragment);
  }

  private StageContext createContext(QueryContext query) {
    return StageContext.create(
        router,
        query,
        ExchangePolicy.DEFAULT,
        new OperatorContext(
            query.getMemory(), query.getCancellation(), router.getSpillSpace(), Map.of()));
  }

  /** Returns the fragment that sends a task's first final groups to the broker. */
  private static Fragment createFragment(ScanOutput.Groups groups, GroupSelection selection) {
    List<ColumnReference> columns = new ArrayList<>();
    Stream.concat(
            groups.keys().stream().map(Expression::type),
            groups.aggregates().stream().map(AggregateCall::type))
        .forEach(type -> columns.add(new ColumnReference(columns.size(), type)));
    Plan merged = Fragment.createInput(0, columns);
    return new Fragment(
        merged,
        selection.limit() == ScanOutput.NO_LIMIT
            ? merged
            : new Plan.Sort(merged, selection.order(), selection.limit()),
        new Partitioning.Single(),
        List.of(List.copyOf(columns.subList(0, groups.keys().size()))));
  }

  private static BatchCursor gatherRows(StageContext context, Stage stage, Fragment fragment) {
    return new GatherCursor(context, stage, Vectors.getTypes(fragment.taskPlan().outputs()));
  }
}
