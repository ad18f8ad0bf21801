package dev.skipline.planner.binder;

import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.planner.pgcatalog.ComputedTable;
import dev.skipline.planner.plan.BrokerFunction;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.sql.RelationName;
import dev.skipline.storage.part.Table;
import org.jspecify.annotations.Nullable;

/** What the binder needs from the running statement. */
public interface BindingEnvironment {
  ExpressionFactory getFactory();

  @Nullable Table findTable(RelationName name);

  /** Throws unless the user may read stored rows. Definitions are visible to every user. */
  void checkReadPrivilege();

  Projection.@Nullable Rollup findRollup(RelationName name);

  @Nullable ComputedTable findComputedTable(RelationName name);

  Batch readComputedTable(ComputedTable table);

  @Nullable BrokerFunction findFunction(String name);

  /** Optimizes and runs a subquery. The caller charges the rows that it retains. */
  Batch runPlan(Plan plan, PlanContext context);

  MemoryBudget getMemory();
}
