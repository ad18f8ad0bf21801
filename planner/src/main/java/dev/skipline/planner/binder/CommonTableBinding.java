package dev.skipline.planner.binder;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.optimizer.OptimizerPolicy;
import dev.skipline.planner.optimizer.StagedPlan;
import dev.skipline.sql.Query;

/**
 * A CTE in scope. Each reference gets its own copy of the query, which receives that reference's
 * predicates, unless several references could then see different rows, or it aggregates to a small
 * result: such a query runs once.
 */
final class CommonTableBinding {
  private final Query.CommonTable definition;
  private final EnclosingScope enclosing;

  private final BoundQuery checked;
  private final BindContext definingPass;
  private final boolean repeatable;
  private final boolean isVolatile;
  private final boolean hasSmallResult;

  CommonTableBinding(Query.CommonTable definition, EnclosingScope enclosing, BindContext context) {
    this.definition = definition;
    this.enclosing = enclosing;
    int unrepeatableCount = context.getUnrepeatableCount();
    int volatileCount = context.getVolatileCount();
    definingPass = context;
    context.addCommonTable();
    BindContext checkingPass = context.startCheckingPass();
    checked = bindDefinition(checkingPass);
    context.strings.resolveUntypedOutputs(checked);
    hasSmallResult =
        context.executing
            && definition.sharing() == Query.Sharing.IF_NEEDED
            && containsAggregate(checked.plan())
            && new StagedPlan(checked.plan(), checkingPass.plans).estimateRows()
                <= OptimizerPolicy.MAX_SHARED_RESULT_ROWS;
    repeatable = context.getUnrepeatableCount() == unrepeatableCount;
    isVolatile = context.getVolatileCount() > volatileCount;
  }

  private static boolean containsAggregate(Plan plan) {
    return plan instanceof Plan.Aggregate
        || plan.getInputs().stream().anyMatch(CommonTableBinding::containsAggregate);
  }

  Relation bindReference(BindContext context) {
    if (!repeatable) {
      context.markUnrepeatable();
    }
    if (isVolatile && definition.sharing() == Query.Sharing.SINGLE_REFERENCE) {
      // A CTE that holds this reference must not be inlined twice.
      context.markVolatile();
    }
    boolean inlined =
        switch (definition.sharing()) {
          // A reference in a subquery is bound again for each outer value.
          case SINGLE_REFERENCE -> !isVolatile || context == definingPass;
          case IF_VOLATILE -> !isVolatile;
          case IF_NEEDED -> repeatable && !hasSmallResult;
          case ALWAYS, RECURSIVE -> false;
        };
    Plan plan =
        context.executing && inlined
            ? bindDefinition(context).plan()
            : context.plans.createSource(
                definition.name(),
                () ->
                    definingPass
                        .getSubqueryResults()
                        .computeResult(definition, () -> computeRows(context)),
                context.plans.allocateColumns(checked.plan().outputs()));
    return Relation.of(context.replacePlan(checked, plan), null)
        .withAlias(definition.name(), definition.columnNames());
  }

  private Batch computeRows(BindContext context) {
    return context.retainRows(
        context.environment.runQuery(
            context.startQuery(true),
            pass -> {
              pass.enterNode();
              Plan plan =
                  new QueryBinder(pass)
                      .castOutputs(
                          bindDefinition(pass), Vectors.getTypes(checked.plan().outputs()));
              pass.exitNode();
              return plan;
            }));
  }

  private BoundQuery bindDefinition(BindContext context) {
    return definition.sharing() == Query.Sharing.RECURSIVE
        ? new RecursiveQuery(context, definition, enclosing).bindQuery()
        : new QueryBinder(context).bindQuery(definition.query(), enclosing);
  }
}
