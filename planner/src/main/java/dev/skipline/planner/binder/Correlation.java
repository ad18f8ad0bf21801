package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.sql.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A query as a function of the outer columns that it reads. Each call binds the query again with
 * those values as constants, so they prune like literals.
 */
final class Correlation {
  private static final int BYTES_PER_CACHED_VALUE = 64;

  /** The cache is full at this fraction of the statement's memory. */
  private static final int CACHE_MEMORY_DIVISOR = 8;

  /** Each row of one batch of outer rows may hold an uncharged result of this size. */
  private static final int MAX_UNCHARGED_RESULT_BYTES = 2048;

  private final BindContext context;
  private final EnclosingScope.ColumnResolver outer;
  private final Map<Node, Expression> outerColumns = new LinkedHashMap<>();
  private boolean isVolatile;
  private boolean hasRun;
  private long chargedBytes;

  /** Whether the query has one result, which has been computed. */
  private boolean isResultKnown;

  Correlation(BindContext context, EnclosingScope.ColumnResolver outer) {
    this.context = context;
    this.outer = outer;
  }

  /** Binds the query in a checking pass, and collects its outer columns. */
  <T> T checkQuery(BiFunction<BindContext, EnclosingScope.ColumnResolver, T> binder) {
    int volatileCount = context.getVolatileCount();
    Map<Expression, Expression> placeholders = new HashMap<>();
    T checked =
        binder.apply(
            context.startCheckingPass(),
            name -> {
              Expression column = outerColumns.computeIfAbsent(name, outer::findColumn);
              return column == null
                  ? null
                  : placeholders.computeIfAbsent(
                      column, _ -> context.createPlaceholder(column.type()));
            });
    isVolatile = !outerColumns.isEmpty() && context.getVolatileCount() > volatileCount;
    return checked;
  }

  Map<Node, Expression> getOuterColumns() {
    return outerColumns;
  }

  /** Whether two runs with equal outer values must not share a result. */
  boolean isVolatile() {
    return isVolatile;
  }

  /** Whether an outer column is not a constant. */
  boolean isCorrelated() {
    return !outerColumns.values().stream().allMatch(Constant.class::isInstance);
  }

  boolean isResultKnown() {
    return isResultKnown;
  }

  /**
   * Returns the result of the plan of {@code binder} as a function of the outer values. If they are
   * constants and the result is not yet known, it is requested from the caller of the pass.
   */
  <T> Function<List<@Nullable Object>, T> defineResults(
      Node syntax,
      BiFunction<BindContext, EnclosingScope.ColumnResolver, Plan> binder,
      Function<Batch, T> converter) {
    Function<List<@Nullable Object>, T> query = values -> converter.apply(runQuery(values, binder));
    if (!context.executing || isCorrelated() || isVolatile) {
      return cacheResults(query);
    }
    List<@Nullable Object> values = new ArrayList<>();
    outerColumns.values().forEach(column -> values.add(((Constant) column).value()));
    SubqueryResults results = context.getSubqueryResults();
    isResultKnown = results.findResult(syntax) != null;
    if (!isResultKnown) {
      results.requestResult(
          syntax,
          () -> query.apply(values),
          context.retainView(pass -> binder.apply(pass, outerColumns::get)));
    }
    return _ -> results.computeResult(syntax, () -> query.apply(values));
  }

  /**
   * Returns {@code function} with results cached by outer values. A full cache omits small ones.
   */
  <T> Function<List<@Nullable Object>, T> cacheResults(
      Function<List<@Nullable Object>, T> function) {
    Map<List<@Nullable Object>, T> results = new HashMap<>();
    MemoryBudget memory = context.environment.getMemory();
    return values -> {
      T result = results.get(values);
      if (result != null) {
        return result;
      }
      long earlierBytes = chargedBytes;
      result = function.apply(values);
      long resultBytes = chargedBytes - earlierBytes;
      if (resultBytes <= MAX_UNCHARGED_RESULT_BYTES
          && (isVolatile || earlierBytes > memory.getLimitBytes() / CACHE_MEMORY_DIVISOR)) {
        addCharge(-resultBytes);
      } else if (!isVolatile) {
        results.put(values, result);
      }
      return result;
    };
  }

  /** Charges {@code bytes} to the statement, or releases them if they are negative. */
  void addCharge(long bytes) {
    if (bytes > 0) {
      context.environment.getMemory().reserveBytes(bytes);
    } else {
      context.environment.getMemory().releaseBytes(-bytes);
    }
    chargedBytes += bytes;
  }

  /**
   * Returns a call of {@code body}, or its result if that of the query is known and the operands
   * are constant.
   *
   * @param operands the arguments that follow the outer columns
   */
  Expression bindCall(DataType resultType, List<Expression> operands, BrokerFunction.Body body) {
    List<Expression> arguments =
        PlanExpressions.concatenate(List.copyOf(outerColumns.values()), operands);
    var function =
        new BrokerFunction(
            Vectors.getTypes(arguments), arguments.size(), resultType, false, isVolatile, body);
    return isResultKnown || isVolatile
        ? BrokerCalls.bindCall("subquery", function, arguments, context)
        : context.plans.createBrokerCall(
            "subquery",
            function,
            BrokerCalls.coerceArguments("subquery", function, arguments, context));
  }

  /**
   * Runs the plan of {@code binder} for the outer {@code values}; they and its rows stay charged.
   */
  Batch runQuery(
      List<@Nullable Object> values,
      BiFunction<BindContext, EnclosingScope.ColumnResolver, Plan> binder) {
    Map<Node, Expression> constants = new HashMap<>();
    outerColumns.forEach((name, column) ->
        constants.put(name, new Constant(values.get(constants.size()), column.type())));
    BindingEnvironment environment = context.environment;
    // The size limit covers a statement's text, not the number of rows that call a subquery.
    BindContext firstPass = context.startQuery(!hasRun);
    hasRun = true;
    Batch rows;
    try (MemoryBudget planMemory =
        new MemoryBudget("subquery", Long.MAX_VALUE, environment.getMemory())) {
      rows =
          TaskMemory.callBound(
              planMemory,
              () -> environment.runQuery(firstPass, pass -> binder.apply(pass, constants::get)));
    }

    addCharge(
        rows.estimateBytes()
            + values.stream()
                .mapToLong(value ->
                    isVolatile
                        ? 0
                        : Math.max(BYTES_PER_CACHED_VALUE, ObjectVector.estimateValueBytes(value)))
                .sum()
            + (long) BYTES_PER_CACHED_VALUE * rows.rowCount());
    return rows;
  }

  /**
   * Returns the values of a one-column result of {@link #runQuery}, which the caller then drops.
   * Only the boxed values stay charged.
   */
  List<@Nullable Object> boxRows(Batch rows) {
    List<@Nullable Object> values = Vectors.boxValues(rows.getColumn(0));
    if (rows.getColumn(0) instanceof TextVector text) {
      addCharge(-Math.max(0, rows.estimateBytes() - Vectors.countTextBytes(text)));
    }
    return values;
  }
}
