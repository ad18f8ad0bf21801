package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanExpressions;
import dev.skipline.planner.sql.QueryBody;
import dev.skipline.planner.sql.SqlErrors;
import dev.skipline.planner.sql.SqlParser;
import dev.skipline.planner.sql.SqlStatement;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Converts between the query of a materialized view and its rollup. */
public final class RollupBinder {
  private RollupBinder() {}

  /** Returns the change that creates the rollup of {@code view}. */
  public static SchemaChange bindDefinition(
      SqlStatement.CreateView view, BindingEnvironment environment) {
    BindContext context = new BindContext(environment, Parameters.ofTypes(List.of(), 0));
    BoundQuery query = context.bindQuery(view.query());
    if (!(query.plan() instanceof Plan.Project project
        && project.input() instanceof Plan.Aggregate aggregate
        && aggregate.input() instanceof Plan.Scan scan
        && view.query().commonTables().isEmpty())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a materialized view must be SELECT keys, aggregates FROM table GROUP BY keys, with no other clause");
    }
    if (!PlanExpressions.concatenate(
            project.expressions(), PlanExpressions.listInputs(aggregate.groups()))
        .stream()
        .allMatch(RollupBinder::dependsOnRowAlone)) {
      throw SqlErrors.createUnsupportedError(
          "a subquery or session function in a materialized view");
    }
    if (context.factory.hasReadCurrentTime()) {
      throw SqlErrors.createUnsupportedError("the current date or time in a materialized view");
    }
    ScanOutput.Groups groups = shiftColumnIds(aggregate.groups(), -scan.idOffset());
    for (AggregateCall call : groups.aggregates()) {
      if (!AggregateStates.isStorable(call)) {
        throw SqlErrors.createUnsupportedError(
            "%s(%s%s) in a materialized view"
                .formatted(
                    call.function().name().toLowerCase(Locale.ROOT),
                    call.distinct() ? "DISTINCT " : "",
                    call.arguments().getFirst().type()));
      }
    }
    for (Expression key : groups.keys()) {
      if (key.type().getRepresentation() == Representation.OBJECT) {
        throw SqlErrors.createUnsupportedError("a materialized view key of type " + key.type());
      }
    }
    var rollup =
        new Projection.Rollup(
            0, view.name().name(), false, groups.keys(), groups.aggregates(), view.queryText());
    try {
      bindView(rollup, context);
    } catch (SqlException failure) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a materialized view must not name a column that has no effect on its result",
          failure);
    }
    return new SchemaChange.CreateProjection(scan.table().schema().id(), rollup);
  }

  /**
   * Returns the view as a query on its table, which the rollup then answers. The stored keys and
   * aggregates replace those of the text, because they carry the creating session's time zone.
   */
  static BoundQuery bindView(Projection.Rollup rollup, BindContext context) {
    var stored = new ScanOutput.Groups(rollup.keys(), rollup.aggregates());
    var select = (QueryBody.Select) SqlParser.parseQuery(rollup.definition()).body();
    Relation table =
        new FromBinder(context, EnclosingScope.NONE).bindItem(requireNonNull(select.from()));
    var scan = (Plan.Scan) table.plan();
    ScanOutput.Groups groups = shiftColumnIds(stored, scan.idOffset());
    // A column added later must not change the meaning of * or of an output name in GROUP BY.
    BitSet columnIds = PlanExpressions.collectColumnIds(PlanExpressions.listInputs(groups));
    Relation input =
        new Relation(
            scan,
            table.columns().stream()
                .filter(column -> PlanExpressions.readsOnly(column.value(), columnIds))
                .toList());
    BoundQuery query =
        new SelectBinder(context, select, input, EnclosingScope.NONE).bindSelect(List.of());
    var project = (Plan.Project) query.plan();
    var aggregate = (Plan.Aggregate) project.input();
    if (aggregate.groups().keys().size() != rollup.keys().size()
        || aggregate.groups().aggregates().size() != rollup.aggregates().size()) {
      throw SqlErrors.createUnsupportedError("reading \"" + rollup.name() + "\" in this time zone");
    }

    Plan plan =
        new Plan.Project(
            new Plan.Aggregate(scan, groups, aggregate.outputs()),
            project.expressions(),
            project.outputs());
    return new BoundQuery(plan, query.names(), Map.of());
  }

  private static boolean dependsOnRowAlone(Expression expression) {
    return expression instanceof Call call
        ? !PlanContext.requiresBroker(call)
            && call.arguments().stream().allMatch(RollupBinder::dependsOnRowAlone)
        : !(expression instanceof Parameter);
  }

  private static ScanOutput.Groups shiftColumnIds(ScanOutput.Groups groups, int offset) {
    return PlanExpressions.mapInputs(
        groups,
        expression ->
            Expressions.rewrite(
                expression,
                node ->
                    node instanceof ColumnReference(int id, DataType type)
                        ? new ColumnReference(id + offset, type)
                        : null));
  }
}
