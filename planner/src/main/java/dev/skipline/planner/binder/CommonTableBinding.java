package dev.skipline.planner.binder;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.sql.Query;
import org.jspecify.annotations.Nullable;

/**
 * A CTE in scope. Each reference gets its own copy of the query, which receives that reference's
 * predicates, unless several references could then see different rows: such a query runs once.
 */
final class CommonTableBinding {
  final Query.CommonTable definition;
  final EnclosingScope enclosing;

  private final BoundQuery checked;
  private final boolean repeatable;
  private @Nullable Batch rows;

  CommonTableBinding(Query.CommonTable definition, EnclosingScope enclosing, BindContext context) {
    this.definition = definition;
    this.enclosing = enclosing;
    int unrepeatableCount = context.getUnrepeatableCount();
    checked = bindDefinition(context.startNestedPass(false));
    repeatable = context.getUnrepeatableCount() == unrepeatableCount;
  }

  Relation bindReference(BindContext context) {
    if (!repeatable) {
      context.markUnrepeatable();
    }
    boolean inlined =
        switch (definition.sharing()) {
          case NEVER -> true;
          case IF_NEEDED -> repeatable;
          case ALWAYS -> false;
        };
    Plan plan =
        context.executing && inlined
            ? bindDefinition(context).plan()
            : new Plan.Source(
                definition.name(),
                () -> computeRowsOnce(context),
                context.plans.allocateColumns(checked.plan().outputs()));
    return Relation.of(plan, null, checked.names())
        .withAlias(definition.name(), definition.columnNames());
  }

  private Batch computeRowsOnce(BindContext context) {
    if (rows == null) {
      BindContext pass = context.startNestedPass(true);
      pass.enterNode();
      Plan plan =
          new QueryBinder(pass)
              .castOutputs(bindDefinition(pass), Vectors.getTypes(checked.plan().outputs()));
      rows = pass.environment.runPlan(plan, pass.plans);
      pass.environment.getMemory().reserveBytes(rows.estimateBytes());
      pass.exitNode();
    }
    return rows;
  }

  private BoundQuery bindDefinition(BindContext context) {
    return new QueryBinder(context).bindQuery(definition.query(), enclosing);
  }
}
