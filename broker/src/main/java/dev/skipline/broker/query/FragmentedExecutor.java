package dev.skipline.broker.query;

import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.operator.PlanExecutor;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.database.BrokerPlans;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.planner.fragment.ExchangePolicy;
import dev.skipline.planner.fragment.FragmentedPlan;
import dev.skipline.planner.plan.PlanContext;
import java.util.List;

/** Runs the broker's part of a fragmented plan, and has the snapshot run the rest. */
record FragmentedExecutor(
    FragmentedPlan plan,
    PlanContext names,
    Snapshot snapshot,
    QueryContext query,
    ExchangePolicy policy,
    OperatorContext operators)
    implements BrokerPlans {
  BatchCursor openCursor() {
    return new PlanExecutor(operators, this::openLeaf).openCursor(plan.plan());
  }

  @Override
  public TableQuery resolveScan(Plan.RemoteScan scan) {
    return TableQuery.of(names.getTable(scan.table()), scan);
  }

  @Override
  public BatchCursor openLeaf(Plan leaf) {
    FragmentedPlan.Gather gather = plan.findGather(leaf);
    if (gather != null) {
      return snapshot.executeGather(gather, this, query);
    }
    return leaf instanceof Plan.RemoteScan scan
        ? snapshot.executeQuery(resolveScan(scan), query)
        : BatchCursor.of(List.of(names.getSourceRows((Plan.Source) leaf).get()));
  }
}
