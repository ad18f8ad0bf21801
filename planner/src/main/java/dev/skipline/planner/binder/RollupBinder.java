package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.RollupSemantics;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.ZoneDatabase;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.plan.FixedPointGrouping;
import dev.skipline.sql.FromItem;
import dev.skipline.sql.Query;
import dev.skipline.sql.QueryBody;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlParser;
import dev.skipline.sql.SqlStatement;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between the query of a materialized view and its rollup. */
public final class RollupBinder {
  /** Binding adds or rearranges these calls, whatever function the text names. */
  private static final Set<String> IMPLICIT_FUNCTIONS =
      Set.of("cast", "rpad", "rtrim", "timezone", "case", "coalesce", "and", "or", "not");

  private RollupBinder() {}

  /** Returns the change that creates the rollup of {@code view}. */
  public static SchemaChange.CreateProjection bindDefinition(
      SqlStatement.CreateMaterializedView view, String storedName, BindingEnvironment environment) {
    BindContext context = new BindContext(environment, Parameters.ofTypes(List.of(), 0));
    if (view.timeZone() != null) {
      context = context.withZone(TimeZones.parseName(view.timeZone()));
    }
    BoundQuery query = new QueryBinder(context).bindQuery(view.query(), EnclosingScope.NONE);
    if (!(query.plan() instanceof Plan.Project project
        && project.input() instanceof Plan.Aggregate aggregate
        && aggregate.input() instanceof Plan.Scan scan
        && view.query().commonTables().isEmpty()
        && readsTable(view.query(), environment))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a materialized view must be SELECT keys, aggregates FROM table GROUP BY keys, with no other clause");
    }
    // Folding can remove a subquery from the plan, but the text is bound again by each reader.
    if (SyntaxNodes.containsSubquery(view.query())
        || !PlanExpressions.concatenate(
                project.expressions(), PlanExpressions.listInputs(aggregate.groups()))
            .stream()
            .allMatch(RollupBinder::dependsOnRowAlone)) {
      throw SqlErrors.createUnsupportedError(
          "a subquery or session function in a materialized view");
    }
    if (context.factory.hasReadCurrentTime()) {
      throw SqlErrors.createUnsupportedError("the current date or time in a materialized view");
    }
    ScanOutput.Groups groups =
        FixedPointGrouping.convertRollup(
            shiftColumnIds(aggregate.groups(), -scan.idOffset()), context.plans);
    groups.streamExpressions().forEach(expression -> checkStoredDepth(expression, 1));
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
        Projection.Rollup.create(
            storedName,
            groups.keys(),
            groups.aggregates(),
            view.queryText(),
            context.factory.getZone().getId());
    Table table = context.plans.getTable(scan.table());
    try {
      bindText(table, rollup, context);
    } catch (SqlException failure) {
      if (!isTextError(failure)) {
        throw failure;
      }
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a materialized view must not name a column that has no effect on its result",
          failure);
    }
    return new SchemaChange.CreateProjection(table.schema().id(), rollup);
  }

  private static boolean readsTable(Query query, BindingEnvironment environment) {
    FromItem from = query.body() instanceof QueryBody.Select select ? select.from() : null;
    while (from instanceof FromItem.Aliased aliased) {
      from = aliased.item();
    }
    return from instanceof FromItem.Named(RelationName name)
        && environment.findRelation(name) instanceof NamedRelation.Stored;
  }

  /** Every node decodes the catalog recursively, with a smaller stack than a session has. */
  private static void checkStoredDepth(Expression expression, int depth) {
    SqlLimits.checkDepth(depth);
    if (expression instanceof Call call) {
      call.arguments().forEach(argument -> checkStoredDepth(argument, depth + 1));
    }
  }

  /**
   * Returns the view as a query on its table, which the rollup then answers. All its expressions
   * use the time zone of the session that created it.
   */
  static BoundQuery bindView(Table table, Projection.Rollup rollup, BindContext context) {
    try {
      // Without a recorded or matching zone, it shows only in the stored literals.
      String zoneName = findZoneName(table, rollup, context);
      ZoneOffsets zone =
          zoneName == null ? listCandidateZones(rollup).getLast() : TimeZones.parseName(zoneName);
      return restoreGroups(
          bindText(table, rollup, context.withZone(zone)),
          rollup,
          (bound, stored) ->
              restoreFunctions(zoneName == null ? restoreLiterals(bound, stored) : bound, stored),
          context);
    } catch (SqlException failure) {
      throw describeFailure(rollup, failure);
    }
  }

  /**
   * Whether the text of a view causes {@code failure}, unlike a cancellation or a lack of memory.
   */
  private static boolean isTextError(SqlException failure) {
    String code = failure.getState().getCode();
    return failure.getState().isValueError() || code.startsWith("42") || code.startsWith("3F");
  }

  /** Turns an error in the text of a view into one that names it, and that its listers ignore. */
  private static SqlException describeFailure(Projection.Rollup rollup, SqlException failure) {
    if (!isTextError(failure)) {
      return failure;
    }
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "the query of materialized view \"%s\" is no longer valid, so create the view again: %s"
            .formatted(rollup.name(), failure.getMessage()),
        failure);
  }

  /**
   * Returns the zone of a view. If none is recorded, it is one in which the text gives the stored
   * keys and aggregates or else the stored timestamps, or null.
   */
  public static @Nullable String findTimeZone(
      Table table, Projection.Rollup rollup, BindingEnvironment environment) {
    try {
      return inferTimeZone(
          table, rollup, new BindContext(environment, Parameters.ofTypes(List.of(), 0)));
    } catch (SqlException failure) {
      throw describeFailure(rollup, failure);
    }
  }

  private static @Nullable String inferTimeZone(
      Table table, Projection.Rollup rollup, BindContext context) {
    String zoneName = findZoneName(table, rollup, context);
    if (zoneName != null) {
      return zoneName;
    }
    Set<Expression> storedTimes =
        collectTimeLiterals(new ScanOutput.Groups(rollup.keys(), rollup.aggregates()));
    return Stream.concat(
            listCandidateZones(rollup).reversed().stream(),
            ZoneDatabase.listRegionNames().stream().map(TimeZones::parseSetting))
        .filter(zone ->
            storedTimes.equals(
                collectTimeLiterals(
                    getAggregate(bindText(table, rollup, context.withZone(zone))).groups())))
        .map(ZoneOffsets::getId)
        .findFirst()
        .orElse(null);
  }

  private static Set<Expression> collectTimeLiterals(ScanOutput.Groups groups) {
    return PlanExpressions.listInputs(groups).stream()
        .flatMap(input -> listTimeLiterals(input).stream())
        .collect(Collectors.toSet());
  }

  private static @Nullable String findZoneName(
      Table table, Projection.Rollup rollup, BindContext context) {
    if (rollup.timeZone() != null) {
      return rollup.timeZone();
    }
    var stored = new ScanOutput.Groups(rollup.keys(), rollup.aggregates());
    for (ZoneOffsets zone : listCandidateZones(rollup)) {
      Plan.Aggregate aggregate = getAggregate(bindText(table, rollup, context.withZone(zone)));
      if (aggregate.groups().equals(shiftColumnIds(stored, getIdOffset(aggregate)))) {
        return zone.getId();
      }
    }
    return null;
  }

  private static List<ZoneOffsets> listCandidateZones(Projection.Rollup rollup) {
    List<ZoneOffsets> zones = new ArrayList<>(List.of(ZoneOffsets.UTC));
    zones.addAll(new RollupSemantics(rollup.keys(), rollup.aggregates()).listZones());
    return zones;
  }

  /**
   * Applies {@code restoreInput} to each bound and stored input of the grouping, if the text now
   * gives another grouping than when an earlier release bound it.
   */
  private static BoundQuery restoreGroups(
      BoundQuery query,
      Projection.Rollup rollup,
      BinaryOperator<Expression> restoreInput,
      BindContext context) {
    Plan.Aggregate aggregate = getAggregate(query);
    ScanOutput.Groups stored =
        shiftColumnIds(
            new ScanOutput.Groups(rollup.keys(), rollup.aggregates()), getIdOffset(aggregate));
    ScanOutput.Groups converted =
        FixedPointGrouping.convertRollup(aggregate.groups(), context.plans);
    List<Expression> boundInputs = PlanExpressions.listInputs(aggregate.groups());
    List<Expression> storedInputs = PlanExpressions.listInputs(stored);
    if (converted.equals(stored) || boundInputs.size() != storedInputs.size()) {
      return query;
    }
    var project = (Plan.Project) query.plan();
    Plan plan =
        new Plan.Project(
            new Plan.Aggregate(
                aggregate.input(),
                PlanExpressions.mapInputs(
                    aggregate.groups(),
                    input ->
                        restoreInput.apply(input, storedInputs.get(boundInputs.indexOf(input)))),
                aggregate.outputs()),
            project.expressions(),
            project.outputs());
    return context.replacePlan(query, plan);
  }

  private static BoundQuery bindText(Table table, Projection.Rollup rollup, BindContext context) {
    var stored = new ScanOutput.Groups(rollup.keys(), rollup.aggregates());
    var select = (QueryBody.Select) SqlParser.parseQuery(rollup.definition()).body();
    if (SyntaxNodes.containsSubquery(select)) {
      throw SqlErrors.createUnsupportedError("a subquery in a materialized view");
    }
    Relation source = bindSource(table, rollup, requireNonNull(select.from()), context);
    var scan = (Plan.Scan) source.plan();
    ScanOutput.Groups groups = shiftColumnIds(stored, scan.idOffset());
    // A column added later must not change the meaning of * or of an output name in GROUP BY.
    BitSet columnIds = PlanExpressions.collectColumnIds(PlanExpressions.listInputs(groups));
    Relation input =
        new Relation(
            scan,
            source.columns().stream()
                .filter(column -> PlanExpressions.readsOnly(column.value(), columnIds))
                .toList());
    return new SelectBinder(context, select, input, EnclosingScope.NONE, false)
        .bindSelect(List.of());
  }

  /** The name in the text only qualifies columns, so the search path does not matter. */
  private static Relation bindSource(
      Table table, Projection.Rollup rollup, FromItem from, BindContext context) {
    if (from instanceof FromItem.Aliased(FromItem inner, String alias, var columnNames)) {
      return bindSource(table, rollup, inner, context).withAlias(alias, columnNames);
    }
    RelationName name = ((FromItem.Named) from).name();
    RelationName qualifier =
        new RelationName(
            requireNonNullElse(name.schema(), RelationName.PUBLIC_SCHEMA), name.name());
    Plan.Scan scan = context.createScan(table);
    List<Relation.NamedColumn> columns = new ArrayList<>();
    // These include dropped columns, which no key or aggregate reads but which aliases count.
    for (Column column : requireNonNullElse(rollup.sourceColumns(), table.schema().columns())) {
      columns.add(
          new Relation.NamedColumn(
              qualifier,
              column.name(),
              new ColumnReference(scan.idOffset() + column.id(), column.type()),
              StringType.of(column.type()),
              false,
              null));
    }
    return new Relation(scan, columns);
  }

  /** Returns the columns of a materialized view. */
  public static List<Column> listColumns(
      Table table, Projection.Rollup rollup, BindingEnvironment environment) {
    return bindView(table, rollup, new BindContext(environment, Parameters.ofTypes(List.of(), 0)))
        .listColumns();
  }

  private static Plan.Aggregate getAggregate(BoundQuery view) {
    return (Plan.Aggregate) ((Plan.Project) view.plan()).input();
  }

  private static int getIdOffset(Plan.Aggregate aggregate) {
    return ((Plan.Scan) aggregate.input()).idOffset();
  }

  /**
   * Returns {@code bound} with the stored call wherever the same syntax now selects another
   * function. A difference in conversions or conditionals is a correction, and stays.
   */
  private static Expression restoreFunctions(Expression bound, Expression stored) {
    if (!(bound instanceof Call(String function, List<Expression> arguments, DataType type)
        && stored instanceof Call storedCall)) {
      return bound;
    }
    if (function.equals(storedCall.function())
        && arguments.size() == storedCall.arguments().size()) {
      return new Call(
          function,
          Streams.zip(
                  arguments.stream(),
                  storedCall.arguments().stream(),
                  RollupBinder::restoreFunctions)
              .toList(),
          type);
    }
    boolean isOtherFunction =
        type.equals(stored.type())
            && !IMPLICIT_FUNCTIONS.contains(function)
            && !IMPLICIT_FUNCTIONS.contains(storedCall.function());
    return isOtherFunction ? stored : bound;
  }

  private static Expression eraseLiterals(Expression expression) {
    return Expressions.rewrite(
        expression, node -> node instanceof Constant ? new Constant(null, node.type()) : null);
  }

  /**
   * Returns {@code bound} with the literals of {@code stored}. If the earlier release gave it other
   * types, as to a CASE of several scales, only the timestamps carry over.
   */
  private static Expression restoreLiterals(Expression bound, Expression stored) {
    if (eraseLiterals(bound).equals(eraseLiterals(stored))) {
      return stored;
    }
    List<Expression> boundTimes = listTimeLiterals(bound);
    Iterator<Expression> storedTimes = listTimeLiterals(stored).iterator();
    return Expressions.rewrite(
        bound,
        node -> boundTimes.contains(node) && storedTimes.hasNext() ? storedTimes.next() : null);
  }

  private static List<Expression> listTimeLiterals(Expression expression) {
    return switch (expression) {
      case Call call ->
          call.arguments().stream()
              .flatMap(argument -> listTimeLiterals(argument).stream())
              .toList();
      case Constant constant when constant.type().equals(DataType.TIMESTAMPTZ) -> List.of(constant);
      default -> List.of();
    };
  }

  static boolean dependsOnRowAlone(Expression expression) {
    return expression instanceof Call call
        ? !BrokerExpressions.requiresBroker(call)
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
