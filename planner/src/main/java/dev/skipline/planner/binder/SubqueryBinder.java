package dev.skipline.planner.binder;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.plan.BrokerFunction;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.sql.Node;
import dev.skipline.planner.sql.SqlLimits;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Binds a subquery in an expression as a function of the outer columns that it reads. Each call
 * binds the subquery again with those values as constants, so they prune like literals. Without
 * outer columns the function is called during binding, and its result prunes the outer query.
 */
final class SubqueryBinder {
  private static final int BYTES_PER_CACHED_VALUE = 64;

  private final ExpressionBinder outer;
  private final Node.Subquery subquery;
  private final Map<Node.ColumnName, Expression> outerColumns = new LinkedHashMap<>();
  private final Map<List<@Nullable Object>, Result> results = new HashMap<>();

  private record Result(@Nullable Object value) {}

  SubqueryBinder(ExpressionBinder outer, Node.Subquery subquery) {
    this.outer = outer;
    this.subquery = subquery;
  }

  Expression bindSubquery() {
    BindContext context = outer.context;
    int volatileCount = context.getVolatileCount();
    Map<Expression, Expression> placeholders = new HashMap<>();
    EnclosingScope.ColumnResolver resolver =
        name -> {
          Expression column = outerColumns.computeIfAbsent(name, outer::findColumn);
          return column == null
              ? null
              : placeholders.computeIfAbsent(column, _ -> context.createPlaceholder(column.type()));
        };
    List<DataType> types =
        Vectors.getTypes(bindQuery(context.startNestedPass(false), resolver).plan().outputs());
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
                            ? new Result(computeResult(key, types))
                            : cached)
                .value;
    var function =
        new BrokerFunction(
            Vectors.getTypes(arguments), arguments.size(), resultType, false, isVolatile, body);
    return BrokerCalls.bindCall("subquery", function, arguments, context);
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
