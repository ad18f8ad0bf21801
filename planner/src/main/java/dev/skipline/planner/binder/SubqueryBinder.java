package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.plan.BrokerFunction;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.sql.Node;
import dev.skipline.planner.sql.Query;
import dev.skipline.planner.sql.SqlLimits;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Binds a subquery in an expression as a function of the outer columns that it reads. Each call
 * binds the subquery again with those values as constants, so they prune like literals. Without
 * outer columns the function is called during binding, and its result prunes the outer query.
 *
 * <p>An EXISTS that is correlated by one equality switches to reading all its keys once the calls
 * so far have cost as much as that scan.
 */
final class SubqueryBinder {
  private static final int BYTES_PER_CACHED_VALUE = 64;

  /** One call takes about as long as scanning this many rows. */
  private static final long ROWS_PER_CALL = 1 << 20;

  private final ExpressionBinder outer;
  private final Node.Subquery subquery;
  private final Map<Node.ColumnName, Expression> outerColumns = new LinkedHashMap<>();
  private final Map<List<@Nullable Object>, Result> results = new HashMap<>();

  private long tableRowCount;
  private boolean hasTriedKeys;

  /** Answers an EXISTS from the keys of all its matching rows. */
  private @Nullable Predicate<List<@Nullable Object>> keyTest;

  private record Result(@Nullable Object value) {}

  SubqueryBinder(ExpressionBinder outer, Node.Subquery subquery) {
    this.outer = outer;
    this.subquery = subquery;
  }

  /**
   * Binds the subquery without running it, collects its outer columns and returns its column types.
   */
  private List<DataType> checkSubquery() {
    BindContext context = outer.context;
    Map<Expression, Expression> placeholders = new HashMap<>();
    EnclosingScope.ColumnResolver resolver =
        name -> {
          Expression column = outerColumns.computeIfAbsent(name, outer::findColumn);
          return column == null
              ? null
              : placeholders.computeIfAbsent(column, _ -> context.createPlaceholder(column.type()));
        };
    Plan plan = bindQuery(context.startNestedPass(false), resolver).plan();
    tableRowCount = countTableRows(plan);
    return Vectors.getTypes(plan.outputs());
  }

  private static long countTableRows(Plan plan) {
    return plan instanceof Plan.Scan scan
        ? scan.table().getParts(Projection.BASE_ID).getRowCount()
        : plan.getInputs().stream().mapToLong(SubqueryBinder::countTableRows).sum();
  }

  Expression bindSubquery() {
    BindContext context = outer.context;
    int volatileCount = context.getVolatileCount();
    List<DataType> types = checkSubquery();
    if (subquery.kind() != Node.SubqueryKind.EXISTS && types.size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    DataType resultType =
        switch (subquery.kind()) {
          case EXISTS -> DataType.BOOLEAN;
          case SCALAR -> types.getFirst();
          case ARRAY, SET -> DataType.ofArray(types.getFirst());
        };
    List<Expression> arguments = List.copyOf(outerColumns.values());
    boolean isVolatile = !arguments.isEmpty() && context.getVolatileCount() > volatileCount;
    BrokerFunction.Body body =
        values ->
            results.compute(
                    values.values(),
                    (key, cached) ->
                        cached == null || isVolatile
                            ? new Result(
                                !isVolatile && prepareKeyTest()
                                    ? (Object) requireNonNull(keyTest).test(key)
                                    : computeResult(key, types))
                            : cached)
                .value;
    var function =
        new BrokerFunction(
            Vectors.getTypes(arguments), arguments.size(), resultType, false, isVolatile, body);
    return BrokerCalls.bindCall("subquery", function, arguments, context);
  }

  /** Returns whether {@link #keyTest} is available, reading the keys if that is due. */
  private boolean prepareKeyTest() {
    if (!hasTriedKeys
        && subquery.kind() == Node.SubqueryKind.EXISTS
        && outerColumns.size() == 1
        && results.size() * ROWS_PER_CALL > tableRowCount) {
      hasTriedKeys = true;
      outerColumns.forEach((name, column) -> keyTest = createKeyTest(name, column.type()));
    }
    return keyTest != null;
  }

  /** Returns null if the subquery has another form, or its keys are too many or raise an error. */
  private @Nullable Predicate<List<@Nullable Object>> createKeyTest(
      Node.ColumnName name, DataType type) {
    Query query = ExistsRewriter.selectKeys(subquery.query(), name);
    if (query == null) {
      return null;
    }
    SubqueryBinder keys =
        new SubqueryBinder(outer, new Node.Subquery(Node.SubqueryKind.SET, query));
    ExpressionEvaluator membership;
    try {
      List<DataType> keyTypes = keys.checkSubquery();
      if (!keys.outerColumns.isEmpty() || keyTypes.getFirst().elementType() != null) {
        return null;
      }
      Constant keyArray =
          new Constant(
              keys.computeResult(List.of(), keyTypes), DataType.ofArray(keyTypes.getFirst()));
      membership =
          ExpressionEvaluator.compile(
              outer.context.createCall(
                  "any", List.of(new Expression.ColumnReference(0, type), keyArray)));
    } catch (SqlException failure) {
      // The calls for single values read fewer rows, and repeat any error that concerns them.
      return null;
    }
    return values ->
        Long.valueOf(1)
            .equals(
                membership.evaluate(_ -> VectorBuilder.buildVector(type, values), 1).getValue(0));
  }

  private @Nullable Object computeResult(List<@Nullable Object> values, List<DataType> types) {
    Map<Node.ColumnName, Expression> constants = new HashMap<>();
    outerColumns.forEach((name, column) ->
        constants.put(name, new Constant(values.get(constants.size()), column.type())));
    BindingEnvironment environment = outer.context.environment;
    // The size limit covers a statement's text, not the number of rows that call a subquery.
    BindContext pass =
        results.isEmpty()
            ? outer.context.startNestedPass(true)
            : new BindContext(environment, outer.context.parameters);
    Plan plan = new QueryBinder(pass).castOutputs(bindQuery(pass, constants::get), types);
    Plan limited =
        switch (subquery.kind()) {
          case EXISTS -> new Plan.Limit(Plan.Project.selectColumns(plan, List.of()), 0, 1);
          case SCALAR -> new Plan.Limit(plan, 0, 2);
          case ARRAY -> new Plan.Limit(plan, 0, SqlLimits.MAX_SMALL_INPUT_ROWS + 1);
          case SET ->
              new Plan.Limit(
                  Plan.Aggregate.removeDuplicates(plan), 0, SqlLimits.MAX_SMALL_INPUT_ROWS + 1);
        };
    Batch rows = environment.runPlan(limited, pass.plans);
    SqlLimits.checkCount(rows.rowCount(), SqlLimits.MAX_SMALL_INPUT_ROWS, "values from a subquery");
    environment
        .getMemory()
        .reserveBytes(
            rows.estimateBytes()
                + (long) BYTES_PER_CACHED_VALUE * (values.size() + rows.rowCount()));
    return switch (subquery.kind()) {
      case EXISTS -> rows.rowCount() > 0;
      case ARRAY, SET -> Vectors.boxValues(rows.getColumn(0));
      case SCALAR -> {
        if (rows.rowCount() > 1) {
          throw new SqlException(
              SqlState.CARDINALITY_VIOLATION,
              "more than one row returned by a subquery used as an expression");
        }
        yield rows.rowCount() == 0 ? null : rows.getColumn(0).getValue(0);
      }
    };
  }

  private BoundQuery bindQuery(BindContext pass, EnclosingScope.ColumnResolver resolver) {
    return new QueryBinder(pass)
        .bindQuery(subquery.query(), new EnclosingScope(resolver, outer.enclosing.commonTables()));
  }
}
