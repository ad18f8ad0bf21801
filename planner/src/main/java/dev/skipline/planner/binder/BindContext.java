package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Parameter;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.schema.Column;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.sql.Query;
import dev.skipline.sql.SqlLimits;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one binding pass, which produces one plan.
 *
 * <p>An executing pass knows the parameters' values, and its plan can run. A checking pass puts
 * placeholders in their place; its plan gives types and errors. Neither reads a table.
 */
public final class BindContext {
  /** A node in the bound plan, in its optimized copies and in the evaluator. */
  private static final int BYTES_PER_NODE = 160;

  final BindingEnvironment environment;
  final Parameters parameters;
  final ExpressionFactory factory;
  final PlanContext plans;
  final boolean executing;
  final CanonicalSyntax syntax;
  final ExpressionOrigins origins;

  /** Null outside the text of a view. */
  final @Nullable ViewScope view;

  final ObjectIdentifiers objectIdentifiers = new ObjectIdentifiers(this);
  final StringOperands strings = new StringOperands(this);

  final FractionDigits fractionDigits;

  private final Counters counters;
  private final SubqueryResults subqueryResults;

  /** Shared by the passes over a statement and its subqueries. */
  private static final class Counters {
    int nodeCount;
    int depth;
    int placeholderCount;
    int unrepeatableCount;
    int volatileCount;
    int commonTableCount;
    int hiddenReadCount;
    boolean isDefinition;
  }

  /** Starts an executing pass if {@code parameters} has values, and otherwise a checking pass. */
  public BindContext(BindingEnvironment environment, Parameters parameters) {
    this(
        environment,
        parameters,
        parameters.hasValues(),
        new Counters(),
        new SubqueryResults(),
        new CanonicalSyntax(environment.getFactory()),
        new FractionDigits(),
        null);
  }

  private BindContext(
      BindingEnvironment environment,
      Parameters parameters,
      boolean executing,
      Counters counters,
      SubqueryResults subqueryResults,
      CanonicalSyntax syntax,
      FractionDigits fractionDigits,
      @Nullable ViewScope view) {
    this.syntax = syntax;
    this.fractionDigits = fractionDigits;
    this.view = view;
    origins = new ExpressionOrigins(syntax);
    this.subqueryResults = subqueryResults;
    this.environment = environment;
    this.parameters = parameters;
    this.factory =
        observeLiterals(
            view == null ? parameters.observeLiterals(environment.getFactory()) : view.getFactory(),
            executing,
            syntax);
    this.plans = new PlanContext(environment.getFactory(), environment.getStatistics());
    this.executing = executing;
    this.counters = counters;
  }

  private BindContext(BindContext source, ExpressionFactory factory, @Nullable ViewScope view) {
    this.view = view;
    environment = source.environment;
    parameters = source.parameters;
    this.factory = factory;
    plans = source.plans;
    syntax = source.syntax;
    origins = source.origins;
    fractionDigits = source.fractionDigits;
    executing = source.executing;
    counters = source.counters;
    subqueryResults = source.subqueryResults;
  }

  /** Only subqueries are compared by their literals, and each is first bound in a checking pass. */
  private static ExpressionFactory observeLiterals(
      ExpressionFactory factory, boolean executing, CanonicalSyntax syntax) {
    return executing ? factory : factory.withLiteralListener(syntax::addCoercion);
  }

  /** Continues this pass in the text of a view. */
  BindContext enterView(ViewScope scope) {
    return new BindContext(this, observeLiterals(scope.getFactory(), executing, syntax), scope);
  }

  /** See {@link ViewScope#recordRead}. */
  void recordReads(List<Relation.NamedColumn> columns, boolean isByPosition) {
    if (view != null) {
      columns.forEach(column -> view.recordRead(column, isByPosition));
    }
  }

  /**
   * Continues this pass in a materialized view of {@code zone}, which does not read the current
   * time.
   */
  BindContext withZone(ZoneOffsets zone) {
    return new BindContext(this, new ExpressionFactory(zone, 0), null);
  }

  /** A statement that is only described reads definitions, which every user may see. */
  boolean checksPrivileges() {
    return parameters.hasValues() && !counters.isDefinition;
  }

  /**
   * As in PostgreSQL, the privileges of a view are checked in each query, and not at its creation.
   */
  void markDefinition() {
    counters.isDefinition = true;
  }

  /** See {@link BindingEnvironment#markRestricted}. */
  void markHiddenRead() {
    counters.hiddenReadCount++;
    environment.markRestricted();
  }

  int getHiddenReadCount() {
    return counters.hiddenReadCount;
  }

  /** Returns {@code binder} for another pass, in which its names mean what they do here. */
  Function<BindContext, Plan> retainView(Function<BindContext, Plan> binder) {
    return pass -> binder.apply(view == null ? pass : pass.enterView(view));
  }

  /** Binds a statement's query. Its CHAR(n) results are padded, and OID aliases become names. */
  public BoundQuery bindQuery(Query query) {
    BoundQuery bound = new QueryBinder(this).bindQuery(query, EnclosingScope.NONE);
    List<Expression> values =
        PlanExpressions.mapExpressions(
            bound.plan().outputs(),
            output -> factory.padBlanks(objectIdentifiers.convertToName(output)));
    return values.equals(bound.plan().outputs())
        ? bound
        : replacePlan(bound, plans.createProject(bound.plan(), values));
  }

  /** Returns {@code query} with {@code plan}, whose outputs stand for those of {@code query}. */
  BoundQuery replacePlan(BoundQuery query, Plan plan) {
    fractionDigits.mergeRows(List.of(query.plan().outputs()), plan.outputs());
    return new BoundQuery(plan, query.names(), query.untypedValues(), query.stringTypes());
  }

  Plan.Scan createScan(Table table) {
    Plan.Scan scan = plans.createScan(table);
    List<Column> columns = table.schema().columns();
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      fractionDigits.declareType(scan.outputs().get(index), column.type(), column.fractionDigits());
    }
    return scan;
  }

  public FractionDigits getFractionDigits() {
    return fractionDigits;
  }

  public PlanContext getPlanContext() {
    return plans;
  }

  public SubqueryResults getSubqueryResults() {
    return subqueryResults;
  }

  /** Returns a pass that binds the same query again, with the subquery results known by then. */
  public BindContext restartPass() {
    return new BindContext(
        environment,
        parameters,
        true,
        new Counters(),
        subqueryResults,
        new CanonicalSyntax(environment.getFactory()),
        new FractionDigits(),
        view);
  }

  /**
   * Returns the first pass of a query that runs by itself.
   *
   * @param sharesLimits whether its size counts against the limits of this pass
   */
  public BindContext startQuery(boolean sharesLimits) {
    return new BindContext(
        environment,
        parameters,
        true,
        sharesLimits ? counters : new Counters(),
        new SubqueryResults(),
        new CanonicalSyntax(environment.getFactory()),
        new FractionDigits(),
        view);
  }

  /** Whether {@code failure} may be that of a clause that accepts only a constant. */
  public static boolean mayNeedConstant(SqlException failure) {
    return failure.getState() == SqlState.INVALID_COLUMN_REFERENCE
        || failure.getState() == SqlState.FEATURE_NOT_SUPPORTED;
  }

  /**
   * Returns null if {@code binder} fails at a clause that needs the constant of an outer column.
   */
  <T> @Nullable T tryBindWithoutConstants(Supplier<@Nullable T> binder) {
    int depth = counters.depth;
    try {
      return binder.get();
    } catch (SqlException failure) {
      if (!mayNeedConstant(failure)) {
        throw failure;
      }
      counters.depth = depth;
      return null;
    }
  }

  BindContext startCheckingPass() {
    return new BindContext(
        environment, parameters, false, counters, subqueryResults, syntax, fractionDigits, view);
  }

  /** Charges {@code rows} until the statement ends. */
  Batch retainRows(Batch rows) {
    environment.getMemory().reserveBytes(rows.estimateBytes());
    return rows;
  }

  /** Counts one node against the statement's limits, until the matching {@link #exitNode}. */
  void enterNode() {
    SqlLimits.checkDepth(++counters.depth);
    countNodes(1);
  }

  void exitNode() {
    counters.depth--;
  }

  void countNodes(int count) {
    Cancellation.checkCurrent();
    TaskMemory.retainBytes((long) BYTES_PER_NODE * count);
    counters.nodeCount += count;
    if (counters.nodeCount > SqlLimits.MAX_EXPANDED_NODES) {
      throw SqlException.of(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement expands to more than %d expressions",
          SqlLimits.MAX_EXPANDED_NODES);
    }
  }

  /** Returns a stand-in for a value that only an executing pass knows. */
  Expression createPlaceholder(DataType type) {
    return new Parameter(--counters.placeholderCount, type);
  }

  /**
   * Notes an operation that can give other rows when it runs again on the same snapshot: it chooses
   * among ties, sums floating-point values in some order, or is volatile.
   */
  void markUnrepeatable() {
    counters.unrepeatableCount++;
  }

  void markVolatile() {
    counters.volatileCount++;
    markUnrepeatable();
  }

  void addCommonTable() {
    counters.commonTableCount++;
  }

  int getCommonTableCount() {
    return counters.commonTableCount;
  }

  int getVolatileCount() {
    return counters.volatileCount;
  }

  int getUnrepeatableCount() {
    return counters.unrepeatableCount;
  }

  Expression createCall(String name, List<Expression> arguments) {
    Expression call = factory.createCall(name, arguments);
    // These may repeat an operand, so nesting them would double the expression at each level.
    if (name.equals("in") || name.equals("any")) {
      countCalls(call);
    }
    return parameters.inferTypes(call);
  }

  void countCalls(Expression expression) {
    if (expression instanceof Call call) {
      // A long IN list is cheap to traverse and may be the result of a subquery.
      countNodes(1 + call.arguments().size() / 16);
      call.arguments().forEach(this::countCalls);
    }
  }

  Expression createCast(Expression expression, DataType type) {
    return expression.type().equals(type)
        ? expression
        : parameters.inferTypes(factory.createCast(expression, type));
  }

  /** Converts {@code expression} as PostgreSQL does where a clause requires {@code type}. */
  Expression coerceToType(Expression expression, DataType type) {
    return parameters.inferTypes(factory.createAssignmentCast(expression, type));
  }

  Expression resolveUnknownType(Expression expression) {
    return expression.type().equals(DataType.UNKNOWN)
        ? factory.createCast(expression, DataType.TEXT)
        : expression;
  }

  /** Whether this pass has bound a call that differs from row to row by chance. */
  public boolean hasVolatileCall() {
    return getVolatileCount() > 0;
  }
}
