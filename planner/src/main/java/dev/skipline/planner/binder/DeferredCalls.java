package dev.skipline.planner.binder;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.sql.WindowDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The calls of one SELECT that need an operator of their own, and the columns of their results. */
final class DeferredCalls {
  final Map<String, WindowDefinition> namedWindows;
  final Set<@Nullable String> usedWindowNames = new HashSet<>();
  final Map<AggregateCall, ColumnReference> aggregates = new LinkedHashMap<>();
  final Map<WindowCall, ColumnReference> windows = new LinkedHashMap<>();

  /** The element column of each array that a set-returning function expands. */
  final Map<Expression, ColumnReference> sets = new LinkedHashMap<>();

  /** The result column for the arguments of each grouping() call. */
  final Map<List<Expression>, ColumnReference> groupings = new LinkedHashMap<>();

  /** An ORDER BY of an aggregate, whose {@code sortKeys} index into {@code values}. */
  private record AggregateOrder(List<Expression> values, List<SortKey> sortKeys) {}

  private final List<AggregateOrder> aggregateOrders = new ArrayList<>();

  /** With several orders, each input row is copied once per order. This is the copy's index. */
  private @Nullable ColumnReference orderIndexColumn;

  DeferredCalls(Map<String, WindowDefinition> namedWindows) {
    this.namedWindows = namedWindows;
  }

  /** Returns the column of the result of {@code call}. */
  ColumnReference addAggregate(AggregateCall call, PlanContext plans) {
    return aggregates.computeIfAbsent(call, _ -> plans.allocateColumn(call.type()));
  }

  /**
   * Makes an aggregate read its input in {@code order}, which indexes into {@code keys}.
   *
   * @return a condition that the aggregate must add to its filter
   */
  Expression requireAggregateOrder(List<Expression> keys, List<SortKey> order, PlanContext plans) {
    var required = new AggregateOrder(keys, order);
    if (!aggregateOrders.contains(required)) {
      aggregateOrders.add(required);
    }
    int orderIndex = aggregateOrders.indexOf(required);
    return orderIndex == 0 ? Expression.TRUE : createOrderFilter(orderIndex, plans);
  }

  /** Returns the aggregates, grouped by {@code keys}, each of which reads its order. */
  Plan.Aggregate createAggregate(
      Plan input, List<Expression> keys, List<ColumnReference> keyColumns, PlanContext plans) {
    Plan rows = input;
    List<Expression> groupKeys = keys;
    List<AggregateCall> calls = new ArrayList<>(aggregates.keySet());
    ColumnReference indexColumn = orderIndexColumn;
    if (indexColumn != null) {
      // All copies of a row must have the same keys, even volatile ones.
      List<ColumnReference> computedKeys = plans.allocateColumns(keys);
      groupKeys = List.copyOf(computedKeys);
      List<Long> indexes = LongStream.range(0, aggregateOrders.size()).boxed().toList();
      rows =
          new Plan.Unnest(
              Plan.Project.appendColumns(input, keys, computedKeys),
              List.of(new Constant(indexes, DataType.ofArray(DataType.INTEGER))),
              List.of(indexColumn));
      calls.replaceAll(call ->
          Expressions.collectColumns(call.filter()).contains(indexColumn)
              ? call
              : new AggregateCall(
                  call.function(),
                  call.arguments(),
                  call.distinct(),
                  combineFilters(createOrderFilter(0, plans), call.filter()),
                  call.type()));
    }
    return new Plan.Aggregate(
        aggregateOrders.isEmpty() ? rows : sortRows(rows, plans),
        new ScanOutput.Groups(groupKeys, calls),
        PlanExpressions.concatenate(keyColumns, List.copyOf(aggregates.values())));
  }

  private Plan sortRows(Plan input, PlanContext plans) {
    List<Expression> values = new ArrayList<>();
    List<ColumnReference> columns = new ArrayList<>();
    List<SortKey> sortKeys = new ArrayList<>();
    for (int orderIndex = 0; orderIndex < aggregateOrders.size(); orderIndex++) {
      AggregateOrder order = aggregateOrders.get(orderIndex);
      for (SortKey key : order.sortKeys) {
        Expression value = order.values.get(key.column());
        // The keys of one order are NULL in the copies for the others.
        values.add(
            orderIndexColumn == null
                ? value
                : new Call(
                    "case",
                    List.of(
                        createOrderFilter(orderIndex, plans),
                        value,
                        new Constant(null, value.type())),
                    value.type()));
        columns.add(plans.allocateColumn(value.type()));
        sortKeys.add(new SortKey(columns.getLast().column(), key.descending(), key.nullsFirst()));
      }
    }
    return new Plan.Sort(
        Plan.Project.appendColumns(input, values, columns), sortKeys, ScanOutput.NO_LIMIT);
  }

  /** The result is never folded, so it keeps the column of {@code orderFilter}. */
  static Expression combineFilters(Expression orderFilter, Expression filter) {
    if (orderFilter.equals(Expression.TRUE)) {
      return filter;
    }
    return filter.equals(Expression.TRUE)
        ? orderFilter
        : new Call("and", List.of(orderFilter, filter), DataType.BOOLEAN);
  }

  private Expression createOrderFilter(long orderIndex, PlanContext plans) {
    if (orderIndexColumn == null) {
      orderIndexColumn = plans.allocateColumn(DataType.INTEGER);
    }
    return new Call(
        "=",
        List.of(orderIndexColumn, new Constant(orderIndex, DataType.INTEGER)),
        DataType.BOOLEAN);
  }

  /** Calls with the same partition and order are adjacent, so they see ties in the same order. */
  List<Map.Entry<WindowCall, ColumnReference>> listWindowsByOrder() {
    if (windows.isEmpty()) {
      return List.of();
    }
    Map<List<List<?>>, List<Map.Entry<WindowCall, ColumnReference>>> byOrder =
        new LinkedHashMap<>();
    for (Map.Entry<WindowCall, ColumnReference> entry : windows.entrySet()) {
      WindowCall call = entry.getKey();
      byOrder
          .computeIfAbsent(
              List.of(call.partitionKeys(), call.orderKeys(), call.order()), _ -> new ArrayList<>())
          .add(entry);
    }
    return byOrder.values().stream().flatMap(List::stream).toList();
  }
}
