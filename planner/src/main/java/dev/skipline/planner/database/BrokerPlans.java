package dev.skipline.planner.database;

import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.fragment.ExchangePolicy;

/** What the stages of a fragmented plan need of the statement that runs it. */
public interface BrokerPlans {
  ExchangePolicy policy();

  /** Returns the context of the operators that run on the broker. */
  OperatorContext operators();

  TableQuery resolveScan(Plan.RemoteScan scan);

  /** Opens a leaf of a broker plan, as for a {@link PlanExecutor}. */
  BatchCursor openLeaf(Plan leaf);
}
