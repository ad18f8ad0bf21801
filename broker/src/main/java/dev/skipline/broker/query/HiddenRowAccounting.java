package dev.skipline.broker.query;

import dev.skipline.core.schema.Projection;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.database.RowReadLimit;
import dev.skipline.planner.optimizer.SecurityBarriers;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.storage.part.Table;
import java.util.List;

/** Keeps the outcome of {@code max_rows_read} independent of the rows that a view hides. */
final class HiddenRowAccounting {
  private HiddenRowAccounting() {}

  /**
   * Exempts the hidden tables whose rows {@code plan} tests. Their keys can narrow the scan of any
   * other table, so each other table counts in full.
   */
  static void prepareLimit(Plan plan, PlanContext context, RowReadLimit limit) {
    List<Long> hiddenTableIds =
        SecurityBarriers.streamTestedScans(plan)
            .map(scan -> context.getTable(scan.table()).schema().id())
            .filter(context::isHiddenTable)
            .toList();
    if (!hiddenTableIds.isEmpty()) {
      hiddenTableIds.forEach(limit::exemptTable);
      chargeTables(plan, context, limit);
    }
  }

  private static void chargeTables(Plan plan, PlanContext context, RowReadLimit limit) {
    if (plan instanceof Plan.Scan scan) {
      Table table = context.getTable(scan.table());
      limit.chargeTable(table.schema().id(), table.getParts(Projection.BASE_ID).getRowCount());
    }
    plan.getInputs().forEach(input -> chargeTables(input, context, limit));
  }
}
