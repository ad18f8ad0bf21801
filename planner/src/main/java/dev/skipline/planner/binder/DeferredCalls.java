package dev.skipline.planner.binder;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.sql.WindowDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The calls of one SELECT that need an operator of their own, and the columns of their results. */
final class DeferredCalls {
  final Map<String, WindowDefinition> namedWindows;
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

  /** Changes the filters of {@link #aggregates} if there are several orders. */
  Plan sortAggregateInput(Plan input, PlanContext plans) {
    if (aggregateOrders.isEmpty()) {
      return input;
    }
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
        Plan.Project.appendColumns(copyRowsPerOrder(input, plans), values, columns),
        sortKeys,
        ScanOutput.NO_LIMIT);
  }

  /** Also restricts the aggregates that have no order filter yet to the first copy. */
  private Plan copyRowsPerOrder(Plan input, PlanContext plans) {
    if (orderIndexColumn == null) {
      return input;
    }
    for (AggregateCall call : List.copyOf(aggregates.keySet())) {
      if (!Expressions.collectColumns(call.filter()).contains(orderIndexColumn)) {
        aggregates.put(
            addFilter(call, createOrderFilter(0, plans)), requireNonNull(aggregates.remove(call)));
      }
    }
    Constant indexes =
        new Constant(
            LongStream.range(0, aggregateOrders.size()).boxed().toList(),
            DataType.ofArray(DataType.INTEGER));
    return new Plan.Unnest(input, List.of(indexes), List.of(orderIndexColumn));
  }

  static AggregateCall addFilter(AggregateCall call, Expression condition) {
    if (condition.equals(Expression.TRUE)) {
      return call;
    }
    Expression filter =
        call.filter().equals(Expression.TRUE)
            ? condition
            : Expressions.combineConjuncts(List.of(condition, call.filter()));
    return new AggregateCall(
        call.function(), call.arguments(), call.distinct(), filter, call.type());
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
