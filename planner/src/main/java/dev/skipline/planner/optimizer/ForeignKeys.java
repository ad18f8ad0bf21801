package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.storage.part.Table;
import java.util.HashMap;
import java.util.Map;

/**
 * Infers distinct counts from a query's equi-joins. Synopses do not count the values of a text or a
 * sparse integer column, but such a column usually refers to the key of the smaller table that it
 * is joined to, and so has no more distinct values than that table has rows.
 */
final class ForeignKeys {
  private final PlanContext context;
  private final Map<Expression, Table> tablesByColumn = new HashMap<>();

  private ForeignKeys(PlanContext context) {
    this.context = context;
  }

  /** Records in {@code context} the limits that the joins of {@code plan} suggest. */
  static void limitDistinctCounts(Plan plan, PlanContext context) {
    new ForeignKeys(context).visitPlan(plan);
  }

  private void visitPlan(Plan plan) {
    plan.getInputs().forEach(this::visitPlan);
    if (plan instanceof Plan.Scan scan) {
      scan.outputs().forEach(column -> tablesByColumn.put(column, context.getTable(scan.table())));
    } else if (plan instanceof Plan.Join join) {
      JoinConditions conditions = JoinConditions.of(join);
      for (int index = 0; index < conditions.leftKeys().size(); index++) {
        Expression left = conditions.leftKeys().get(index);
        Expression right = conditions.rightKeys().get(index);
        limitColumn(left, right);
        limitColumn(right, left);
      }
    }
  }

  private void limitColumn(Expression key, Expression referencedKey) {
    Table referenced = tablesByColumn.get(referencedKey);
    if (key instanceof ColumnReference column && referenced != null) {
      context.limitForeignKey(
          column.column(), referenced.getParts(Projection.BASE_ID).getRowCount());
    }
  }
}
